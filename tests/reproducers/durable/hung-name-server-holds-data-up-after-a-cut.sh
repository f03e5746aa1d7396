#!/bin/bash
# S9. A durable sender dials its receiver by a name with one address, and the name server stops answering. The link to the receiver
# is cut for 4 s. Data must move within 250 ms of the repair, but waits for a quarter of the stream's timeout.
# Release 0.4 goes on at once. CONTROL=1 leaves the name server reachable.
exec "$(dirname "$0")/../lib/workers" <<'PY'
import socket

CUT, TIMEOUT = float(os.environ.get("CUT", 4)), 30
SERVER = "127.0.0.53"

def serve(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(B) if question[-4:-2] == b"\0\1" else b""
        server.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([bool(record), 0, 0, 0, 0]) + question + record, client)

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((SERVER, 53))
threading.Thread(target=serve, args=[server], daemon=True).start()
shell(f"echo 'nameserver {SERVER}' >resolv && mount --bind resolv /etc/resolv.conf")
shell("echo 'hosts: dns' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")

receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE, timeout=TIMEOUT)
receiver.start("drain")
sender = Worker(A, "s", shared_memory=0).sender(f"worker.test:{PORT}", **DURABLE, timeout=TIMEOUT)
require(sender.send(data=b"step 1") and sender.flush())
outage = [] if CONTROL else [f"ip daddr {SERVER}"]
drop(one_way(A, B), one_way(B, A), *outage)
sender.send(data=b"step 2")
sleep(CUT)
drop(*outage)
repaired = now()
result = attempt(sender.flush, wait=15)
took = now() - repaired
verdict(result is not True or took > 0.6, f"{took:.2f} s after the repair of a cut of {CUT:g} s, the flush gave {result}")
PY
