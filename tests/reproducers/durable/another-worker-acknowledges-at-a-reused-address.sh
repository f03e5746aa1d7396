#!/bin/bash
# B1, S4, N8. A durable sender is attached to "worker1:7000". Workers 1 and 2 both receive a stream called "shard". They
# restart with their own state folders and swap addresses, and the names follow. Worker 2 now acknowledges worker 1's shard.
# CONTROL=1 gives worker 2 a new address, so that nobody answers at the old one.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def name(first, second):
    with open("hosts", "w") as hosts:
        hosts.write(f"127.0.0.1 localhost\n{first} worker1\n{second} worker2\n")

def start(host, folder):
    worker = Worker(host, folder)
    receiver = worker.receiver("shard", **DURABLE)
    receiver.start("drain")
    return worker, receiver

name(B, C)
shell("mount --bind hosts /etc/hosts")
(one, _), (two, _) = start(B, "r1"), start(C, "r2")
sender = Worker(A, "s").sender(f"worker1:{PORT}", "shard", **DURABLE)
require(until(lambda: sender.status().state == "flowing"))
sleep(0.3)
one.kill(), two.kill()
other = "127.0.0.5" if CONTROL else B
name(C, other)
(_, first), (_, second) = start(C, "r1"), start(other, "r2")
sleep(3)
finished = attempt(lambda: sender.send(data=b"for worker 1", times=10) and sender.finish())
right, wrong = len(first.texts()), len(second.texts())
verdict(wrong or (finished is True and right < 10), f"finish: {finished}; worker 1 got {right} of its 10 messages, and worker 2 got {wrong}")
PY
