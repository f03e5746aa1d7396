#!/bin/bash
# G9, G13: a live rank is called dead after a pause far shorter than `silence`. Of 70 ranks, all but 28 and 45 exit. Rank 45
# is behind a stateful firewall that passes no TCP, and is paused for 4 s just then. Rank 28 later sends it a message.
# Rank 28 counts rank 45's silence from its notice of the gap, which no rank is left to carry. Rank 45 dials out only
# when its own neighbours have been silent for `silence`, and its pause does not count. The control has no pause.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
SIZE, OUTSIDE, INSIDE = 70, 28, 45
hosts(6)
firewall("iifname eth0 ct state new drop", "meta l4proto tcp drop", host=5, hook="input")
members = on_hosts([5 if number == INSIDE else number * 5 // SIZE for number in range(SIZE)])

def rank(number):
    group = join(number, members, settings={"local_processes": 64}, silence=12, timeout=40)
    group.barrier()
    put(f"joined{number}")
    if number not in (OUTSIDE, INSIDE):
        time.sleep(80)
    while not get("talk", 0, needed=False):
        time.sleep(0.1)
    if number == OUTSIDE:
        return attempt(lambda: group.send(np.zeros(1), INSIDE))
    put("received", attempt(lambda: group.receive(np.zeros(1), OUTSIDE)))
    time.sleep(80)

ranks = start(rank, SIZE)
for number in range(SIZE):
    get(f"joined{number}", 30)
time.sleep(1)
if not CONTROL:
    ranks[INSIDE].signal(signal.SIGSTOP)
for number in set(range(SIZE)) - {OUTSIDE, INSIDE}:
    ranks[number].signal(signal.SIGKILL)
time.sleep(4)
ranks[INSIDE].signal(signal.SIGCONT)
time.sleep(16)
put("talk")
result = ranks[OUTSIDE].result(15) or cannot("the send never ended")
verdict(result["code"] != "ok", f"{result['code']}: {result['text']}")
J
