#!/bin/bash
# N8, S10. A name lists a receiver and two idle standbys, and the name server has stopped answering. The sender is cut off
# for 4 s. It should then wait at most 8 s for the name, but waits that long before its tour, at each standby, and back at
# its receiver. So the healthy stream fails 30 s after the repair. With STANDBYS=1 it stands still for 24 s. Release 0.4 goes
# on at once. CONTROL=1 leaves the name server up.
exec "$(dirname "$0")/../lib/workers" <<'PY'
import socket

HOSTS = [f"127.0.1.{host + 1}" for host in range(1 + int(os.environ.get("STANDBYS", 2)))]
SERVER = "127.0.0.53"

def serve(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        records = [b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(host) for host in HOSTS if question[-4:-2] == b"\0\1"]
        server.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([len(records), 0, 0, 0, 0]) + question + b"".join(records), client)

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((SERVER, 53))
threading.Thread(target=serve, args=[server], daemon=True).start()
shell(f"echo 'nameserver {SERVER}' >resolv && mount --bind resolv /etc/resolv.conf")
shell("echo 'hosts: dns' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")

receiver = Worker(HOSTS[0], "r", shared_memory=0).receiver(**DURABLE)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker.test:{PORT}", **DURABLE)
require(sender.send(data=b"step 1") and sender.flush())
standbys = [Worker(host, host, shared_memory=0) for host in HOSTS[1:]]
outage = [] if CONTROL else [f"ip daddr {SERVER}"]
drop(f"ip daddr {A}", "ip daddr 127.0.1.0/24", *outage)
sleep(4)
drop(*outage)
repaired = now()
result = attempt(lambda: sender.send(data=b"step 2") and sender.flush(wait=45))
took = now() - repaired
verdict(result is not True or took > 9 + len(standbys), f"{took:.1f} s after the repair of a cut of 4 s, the flush gave {result}")
PY
