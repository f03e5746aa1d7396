#!/bin/bash
# S4 and S8: a durable stream resumes after a kill, and a slow application fails no stream. The sender has queued ten
# messages when it is killed. The receiver is busy with the first for longer than the timeout, and holds the rest
# unread. The restarted sender queues the first again and flushes, as one that saves a checkpoint by the clock may. The
# receiver's commit would end that wait, but Outbox::obstacle() takes any wait short of the receiver's unread messages
# for the sender's own fault, so both ends fail with `aborted`. CONTROL=1 leaves the kill out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
OPTIONS = {"durable": 1, "timeout": 2}
receiver = Worker(B, "r").receiver(**OPTIONS)
worker = Worker(A, "s")
sender = worker.sender(B, **OPTIONS)
sender.send(data=b"step", times=1 if CONTROL else 10)
first = receiver.receive()
sleep(0.3)
if not CONTROL:
    worker.kill()
    sender = Worker(A, "s").sender(B, **OPTIONS)
    require(sender.queued().messages == 0)
    sender.send(data=b"step")
flush = sender.start("flush", wait=10)
sleep(1.5)
status = sender.status()
sleep(2)
committed = attempt(receiver.commit, place=first.end, wait=3)
flushed = attempt(flush.result)
verdict(flushed is not True, f"while it waited: {status.state}; commit: {committed or 'ok'}; flush: {flushed}")
PY
