#!/bin/bash
# A durable receiver is killed just after it has committed the end, and is run again 4 s later, well within the default
# timeout. Meanwhile the sender's `finish`, with a deadline of 3 s, has succeeded, and its process has exited. The receiver has
# everything, and all of it was acknowledged, but it waits for its timeout and fails. CONTROL=1 keeps the sender's process.
exec "$(dirname "$0")/../lib/workers" <<'PY'
for number in range(10):  # The receiver must not hear that the end was acknowledged.
    drop()
    source, target = Worker(A, f"s{number}"), Worker(B, f"r{number}")
    sender, receiver = source.sender(B, **DURABLE), target.receiver(**DURABLE)
    end = sender.send(data=b"step") and sender.start_finish()
    last = receiver.receive() and receiver.receive()
    drop(one_way(A, B))
    receiver.start_commit(place=last.end)
    if until(lambda: sender.acknowledged().ended, 2):
        break
    source.kill(), target.kill()
target.kill()
drop()
finished = attempt(sender.finish, wait=3)
if finished is True and not CONTROL:
    source.kill()
sleep(1)
receiver = Worker(B, f"r{number}").receiver(**DURABLE, timeout=8)
committed = attempt(receiver.commit, place=last.end, wait=20)
verdict(committed is not None, f"the sender's finish: {finished}; the restarted receiver's commit of the end: {committed or 'ok'}")
PY
