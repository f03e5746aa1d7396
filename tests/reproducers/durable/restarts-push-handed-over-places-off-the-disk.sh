#!/bin/bash
# S6: the receiver can check at the end of each of the last 4,096 messages that it has handed over. This one is killed 12 times before
# it takes another message. Each time the same backlog arrives again, and its places go to new pages of the `.arrivals` ring, until they
# have replaced the pages of all that was handed over. A sender that has lost its state then cannot flush those steps again.
# In the control the receiver is killed once.
exec "$(dirname "$0")/../lib/workers" <<'PY'
READ = 1000
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
require(sender.send(data=b"step", times=READ) and receiver.drain(count=READ, every=READ, quiet=1) is False)
require(sender.flush() and sender.send(data=b"step", times=5000))
for _ in range(1 if CONTROL else 12):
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
require(sender.send(data=b"step", times=READ - 10))
result = attempt(sender.flush, wait=3)
verdict(result is not True, f"a flush 10 messages before the last one that was handed over: {result}")
PY
