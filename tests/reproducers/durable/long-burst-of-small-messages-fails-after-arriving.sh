#!/bin/bash
# S10, S17: "Committing only at a burst's end never deadlocks." A durable sender sends bursts of 300,000 small messages over
# a path that reorders packets and loses 5%. The receiver takes them all, and works for a while before it commits. The path
# has by then been mended, yet the sender stalls and fails. CONTROL=1 commits every 1,000 messages.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell("ip link set lo mtu 1500")
path = relay(C, B, delay_ms=3, jitter_ms=20, loss=0.05)
target = Worker(B, "r")
receiver = target.receiver(**DURABLE, timeout=4)
sender = Worker(A, "s").sender(C, **DURABLE, timeout=4)
bursts, deadline = 0, now() + (12 if CONTROL else 40)
while now() < deadline and target.start("rejected").result() < 10 and sender.status().state != "failed":
    draining = receiver.start("drain", quiet=1, count=300_000, every=1000 if CONTROL else 10**9)
    attempt(lambda: sender.send(size=4, times=300_000) and draining.result())
    bursts += 1
    sleep(1.5)
path.kill(), path.wait()
relay(C, B, delay_ms=3)
receiver.start("drain", quiet=1, every=1 if CONTROL else 10**9)
sleep(0.3)
attempt(sender.send, size=4)  # This clears the fault of idle-stream-fails-after-a-pause.sh, which the same path can cause.
sleep(6)
status = sender.status()
verdict(status.state != "flowing", f"after {bursts} bursts the receiver has rejected {target.start('rejected').result()} packets; the sender is {status.state} {status.text}")
PY
