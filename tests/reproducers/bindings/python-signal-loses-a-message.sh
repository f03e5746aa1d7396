#!/bin/bash
# A signal whose handler raises KeyboardInterrupt arrives while receive() blocks, and a message comes 10 ms later.
# The program catches the exception and calls receive() again. It should get every message once.
# Then the same for a send() that waits for room: a program that repeats an interrupted send() should send it once.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import os, signal, time, taketurns
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
COUNT, key, rank = 20, taketurns.Key.from_file("key"), int(os.environ["RANK"])
def again(call):
    while True:
        try: return call()
        except KeyboardInterrupt: pass
def numbers(receiver, before=lambda: None, timeout=20):
    got = []
    while before() or not (message := again(lambda: receiver.receive(timeout=timeout))).ended:
        got.append(message.data[0])
    receiver.commit(message.end, timeout=10)
    return got
with taketurns.Endpoint(key, f"127.0.0.1:{7000 + rank}") as endpoint:
    sender, receiver = endpoint.open_sender(f"127.0.0.1:{7001 - rank}", "s", queue_limit=1000), endpoint.open_receiver("s")
    if rank == 0:  # This rank takes the signals.
        tell("pid", os.getpid())
        got = numbers(receiver)
        verdict(got != list(range(COUNT)), f"receive(): {COUNT - len(got)} of {COUNT} messages were acknowledged but never returned")
        for number in range(COUNT): again(lambda: sender.send(bytes([number]) * 2000, timeout=20))
        signal.signal(signal.SIGINT, signal.SIG_IGN); tell("queued")
        sender.finish(timeout=20)
    else:
        pid = int(hear("pid"))
        def interrupt():
            time.sleep(0.113)
            if not CONTROL and not was_told("queued"): os.kill(pid, signal.SIGINT)
            time.sleep(0.01)
        for number in range(COUNT): interrupt(); sender.send(bytes([number]))
        time.sleep(0.1); sender.finish(timeout=20)
        left = iter(range(COUNT - 3))
        got = numbers(receiver, lambda: next(left, None) is not None and interrupt())
        verdict(got != list(range(COUNT)), f"send(): {len(got) - COUNT} extra copies arrived for {COUNT} messages")
J
local_ranks
[ "$(wc -l < verdicts)" = 2 ] || exit 2
conclude
