#!/bin/bash
# S7, S20. Ten steps are delivered. The sender restarts from step 5 while the receiver is away, queues five other steps, and
# saves queued() as its checkpoint. Its next run resumes from that cursor, which is neither refused nor found to diverge.
# It finishes, and the other five steps are never delivered. CONTROL=1 queues the same steps again.
exec "$(dirname "$0")/../lib/workers" <<'PY'
target, source = Worker(B, "r"), Worker(A, "s")
receiver = target.receiver(**DURABLE)
receiver.start("drain")
sender = source.sender(B, **DURABLE)
require(sender.send(data=b"old", times=5) and sender.flush())
checkpoint = sender.acknowledged()
require(sender.send(data=b"old", times=5) and sender.flush())
source.kill(), target.pause()

def second_run():
    source = Worker(A, "s")
    sender = source.sender(B, **DURABLE, resume_from=checkpoint)
    require(sender.send(data=b"old" if CONTROL else b"new", times=5))
    place = sender.queued()
    source.kill()
    return place

def third_run(place):
    target.wake()
    sender = Worker(A, "s").sender(B, **DURABLE, resume_from=place)
    return sender.send(data=b"end") and sender.finish()

finished = attempt(lambda: third_run(second_run()))
missing = 0 if CONTROL else 5 - receiver.texts().count("new")
verdict(finished is True and missing, f"finish: {finished}; messages before the checkpoint that were never delivered: {missing}")
PY
