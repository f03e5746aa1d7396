#!/bin/bash
# S15, B1. A name has the addresses of a receiver and of its standby. The receiver is paused before the sender attaches, and the
# standby takes 3 messages. The old receiver wakes, and the link to the standby is cut for 2.5 s. The old one takes the stream
# over, and is handed the 3 messages again and a new one. CONTROL=1 keeps the old receiver paused until the end.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
with open("hosts", "w") as hosts, open("host.conf", "w") as configuration:
    hosts.write(f"127.0.0.1 localhost\n{B} worker\n{C} worker\n")
    configuration.write("multi on\n")
shell("mount --bind hosts /etc/hosts && mount --bind host.conf /etc/host.conf")

def send_up_to(count):
    while True:
        if place := sender.seek_request():
            sender.seek(place=place)
        if sender.send(data=b"step", times=count - sender.queued().messages) and sender.flush():
            return True

paused = Worker(B, "old")
old = paused.receiver(**SEEKABLE)
old.start("drain")
paused.pause()
sender = Worker(A, "s").sender(f"worker:{PORT}", **SEEKABLE)
successor = Worker(C, "new").receiver(**SEEKABLE)
successor.start("drain")
require(send_up_to(3) and len(successor.texts()) == 3)
if not CONTROL:
    paused.wake()
drop(one_way(A, C))
sleep(2.5)
drop()
result = attempt(send_up_to, 4)
paused.wake()
verdict(old.texts(), f"flush: {result}; the successor has {len(successor.texts())} of 4 messages, and the woken receiver was handed {len(old.texts())}")
PY
