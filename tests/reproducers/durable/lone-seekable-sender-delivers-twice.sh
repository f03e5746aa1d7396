#!/bin/bash
# S2, S5. Only the sender is seekable. It has 10 messages acknowledged, and keeps that cursor with its own checkpoint.
# Both workers restart on empty state folders, and the sender passes its cursor as resume_from. The stream must fail with
# history_lost, but the sender is asked to seek to 0, and a receiver that never agreed to that is handed all 10 again.
# CONTROL=1 makes the sender not seekable either.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
options = DURABLE if CONTROL else SEEKABLE
target, source = Worker(B, "r"), Worker(A, "s")
target.receiver(**DURABLE).start("drain")
sender = source.sender(B, **options)
require(sender.send(data=b"step", times=10) and sender.flush())
checkpoint = sender.acknowledged()
source.kill(), target.kill()

receiver = Worker(B, "empty-r").receiver(**DURABLE)
receiver.start("drain")
sender = Worker(A, "empty-s").sender(B, **options, resume_from=checkpoint)
until(lambda: sender.seek_request() or sender.status().code, 5)
if place := sender.seek_request():
    sender.seek(place=place)
    attempt(lambda: sender.send(data=b"step", times=10 - place.messages) and sender.flush())
status, again = sender.status(), len(receiver.texts())
verdict(again, f"sender {status.state} {status.code}; acknowledged messages handed over again: {again}")
PY
