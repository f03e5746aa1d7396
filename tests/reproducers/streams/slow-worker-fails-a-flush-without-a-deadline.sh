#!/bin/bash
# S19, S11. One thread receives, and another works on each message for 12 s and then commits it. Nobody is deadlocked, but the
# sender's flush without a deadline throws `deadline` after 10 s. Release 0.4 waits. With the default timeout it takes 30 s of work.
# CONTROL=1 works for 6 s, as slow-worker-thread-is-taken-for-a-deadlock.sh does.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(timeout=3)
sender = Worker(A).sender(B, timeout=3)
sender.send(data=b"task")
flush = sender.start("flush", wait="inf")
task = receiver.receive()
receiver.start("receive", wait="inf")
sleep(6 if CONTROL else 12)
receiver.commit(place=task.end)
result = attempt(flush.result)
verdict(result is not True, f"the flush gave {result}")
PY
