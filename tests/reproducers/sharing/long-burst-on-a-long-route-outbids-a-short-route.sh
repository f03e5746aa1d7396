#!/bin/bash
# B3. Two jobs share one link, with default settings. The bursts of one take 1.6 s alone, and reach that link over three
# more trunks, which are empty. The other's take 80 ms, and must end within 1.5 times their equal-share time. In the
# control, both jobs have the short route.
exec "$(dirname "$0")/../lib/bench" <<'PY'
RATE, BUFFER, USUAL, LONG = 30, 20, 300_000, setting("LONG", 6_000_000)


def start(router):
    net = dumbbell("b", RATE, BUFFER).link("left", "r1").link("r1", "r2").link("r2", "r3")
    net.hosts(router, "a").hosts("right", "a2").build()
    net.job("a", "a2", burst=LONG, compute=LONG / 20_000, open=0.5, start=1, stop=31)
    return net.job("b", "b2", burst=USUAL, compute=30, open=0.5, start=2.75, stop=30)


job = start("left" if CONTROL else setting("ROUTER", "r3"))
judge("the job on the short route", job.bursts(5), share_time(USUAL, RATE, 2), BUFFER)
PY
