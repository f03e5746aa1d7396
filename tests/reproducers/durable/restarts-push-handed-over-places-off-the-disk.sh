#!/bin/bash
# S4: a receiver commits 1,000 messages at once, and is then killed 12 times behind a backlog. A sender that has lost
# its state cannot flush again shortly before that commit. In the control the receiver commits every ten messages.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
READ = 1000
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
require(sender.send(data=b"step", times=READ) and receiver.drain(count=READ, every=10 if CONTROL else READ, quiet=1) is False)
require(sender.flush() and sender.send(data=b"step", times=5000))
for _ in range(12):
    two.kill()
    two = Worker(B, "r")
    receiver = two.receiver(**DURABLE)
    receiver.watch_receive()
    require(receiver.select())
    sleep(0.5)
one.kill()
two.kill()
wipe("s")

Worker(B, "r").receiver(**DURABLE)
sender = Worker(A, "s").sender(B, **DURABLE)
sleep(3.25)  # It waits out its predecessor's lease.
require(sender.send(data=b"step", times=READ - 10))
result = attempt(sender.flush, wait=3)
verdict(result is not True, f"a flush 10 messages before the last one that was handed over: {result}")
PY
