#!/bin/bash
# S1, N8. A name lists a receiver and a standby's address. The receiver's host stops hearing for 4 s, so it is killed and
# taken out of the name, and the stream goes on at the other address. Later the name lists the first host again, as the new
# standby. From then on no new stream of that sender to this name attaches, although the receiver is healthy and serves the
# first stream: the tour that the failover had broken off is in force again. CONTROL=1 does not list the first host again.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def list_hosts(*hosts):
    with open("hosts", "w") as file:
        file.writelines(f"{host} worker\n" for host in hosts)

list_hosts(B, C)
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
first = Worker(B, "r", shared_memory=0).receiver(**DURABLE)
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step 1"))
message = first.receive()
drop(f"ip daddr {B}")
sleep(3.5)  # The receiver works on what it has received.
first.start_commit(place=message.end)
sleep(0.5)
first.worker.kill()
list_hosts(C)
drop()
second = Worker(C, "r", shared_memory=0).receiver(**DURABLE)
second.start("drain")
require(sender.send(data=b"step 2") and sender.flush())
sleep(2)
if not CONTROL:
    list_hosts(C, B)
sleep(2)
second.worker.receiver("logs", timeout=8).start("drain")
logs = sender.worker.sender(f"worker:{PORT}", "logs", timeout=8)
result = attempt(lambda: logs.send(data=b"line") and logs.flush(wait=15))
verdict(result is not True, f"a new stream's flush gave {result}, while the first stream is {sender.status().state}")
PY
