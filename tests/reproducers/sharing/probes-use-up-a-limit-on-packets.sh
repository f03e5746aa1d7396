#!/bin/bash
# B3, T8. A router lets 200 packets a second through, whatever their size, and a lone job sends bursts of 400 packets.
# Each loss draws small probes, which must not use up what the router allows.
# In the control, the router lets the same number of full packets through, but counts bytes.
exec "$(dirname "$0")/../lib/bench" <<'PY'
PACKETS = setting("PACKETS", 200)
net = dumbbell("a", 0).build()
limit = f"{PACKETS * 1500} bytes/second" if CONTROL else f"{PACKETS}/second burst {PACKETS // 10} packets"
net.drop("left", f"oifname to-right limit rate over {limit}")
size = 2 * PACKETS * 1400
job = net.job("a", "a2", burst=size, compute=100, stop=12)
verdict(job.sender.wait() != 0, f"the job ended with status {job.sender.wait()}", is_last=False)
judge("a lone job", job.bursts(), share_time(size, PACKETS * 1500 * 8e-6))
PY
