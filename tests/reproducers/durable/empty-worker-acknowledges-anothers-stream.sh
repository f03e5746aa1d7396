#!/bin/bash
# A seekable sender has delivered 3 messages to "worker1". That worker restarts at another address with its state, and
# a new worker 2 gets its old address, while the name is out of date for 8 s. Worker 2 is handed worker 1's whole shard, and the
# sender finishes. Worker 1 never gets the rest. CONTROL=1 lets the name follow at once.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def name(address):
    with open("hosts", "w") as hosts:
        hosts.write(f"127.0.0.1 localhost\n{address} worker1\n")

def start(host, folder):
    worker = Worker(host, folder)
    receiver = worker.receiver("shard", **SEEKABLE)
    receiver.start("drain")
    return worker, receiver

def send_all():
    for _ in range(5):
        if place := sender.seek_request():
            sender.seek(place=place)
        if sender.send(data=b"for worker 1", times=10 - sender.queued().messages) and sender.finish(wait=25):
            return True

name(B)
shell("mount --bind hosts /etc/hosts")
one, _ = start(B, "r1")
sender = Worker(A, "s").sender(f"worker1:{PORT}", "shard", **SEEKABLE)
require(sender.send(data=b"for worker 1", times=3) and sender.flush())
one.kill()
name(C) if CONTROL else threading.Timer(8, name, [C]).start()
(_, first), (_, second) = start(C, "r1"), start(B, "r2")
finished = attempt(send_all)
right, wrong = 3 + len(first.texts()), len(second.texts())
verdict(wrong, f"finish: {finished}; worker 1 got {right} of its 10 messages, and worker 2 got {wrong}")
PY
