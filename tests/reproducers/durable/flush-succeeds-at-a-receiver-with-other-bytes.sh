#!/bin/bash
# S7: a reopened sender's flush waits for its receiver, which may have other bytes. Ten messages are acknowledged. The receiver is
# wiped, and gets twenty others from another run. The first sender is reopened. The Answer shows another digest at its tenth
# message, but its flush returns true. CONTROL=1 lets the other run send only five, and the flush fails.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
for run, data, count in (("first", b"step", 10), ("second", b"else", 5 if CONTROL else 20)):
    target, source = Worker(B, f"{run}-r"), Worker(A, f"{run}-s")
    target.receiver(**DURABLE).start("drain")
    sender = source.sender(B, **DURABLE)
    require(sender.send(data=data, times=count) and sender.flush())
    target.kill(), source.kill()
receiver = Worker(B, "second-r").receiver(**DURABLE)
sender = Worker(A, "first-s").sender(B, **DURABLE)
result = attempt(sender.flush)
sleep(4.5)
verdict(result is True, f"the receiver has none of its bytes; its flush: {result}; later: {sender.status().code}")
PY
