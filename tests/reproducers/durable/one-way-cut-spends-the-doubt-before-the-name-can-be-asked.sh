#!/bin/bash
# B1, S15. A firewall on the sender's host drops all that it sends, its lookups included, while its receiver's packets
# arrive. The job goes on with two new ends, and the name moves to the new receiver alone. After the repair the old pair
# delivers and acknowledges a second step 2, although the name server is healthy: a lookup that failed during the cut counts
# as the one that must precede the Offer. SILENT=1 loses the packets further on, so that lookups hang instead of failing.
# CONTROL=1 cuts both directions.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
import socket

SERVER, NEW, listed = "127.0.0.53", "127.0.0.5", B

def serve(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(listed) if question[-4:-2] == b"\0\1" else b""
        server.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([bool(record), 0, 0, 0, 0]) + question + record, client)

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((SERVER, 53))
threading.Thread(target=serve, args=[server], daemon=True).start()
shell(f"echo 'nameserver {SERVER}' >resolv && mount --bind resolv /etc/resolv.conf")
shell("echo 'hosts: dns' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")

def deliver(sending, receiving, peer, text, **options):
    receiver = Worker(receiving, receiving, shared_memory=0).receiver(**DURABLE, **options)
    receiver.start("drain")
    sender = Worker(sending, sending, shared_memory=0).sender(peer, **DURABLE, **options)
    require(sender.send(data=text) and sender.flush(wait=15))
    return sender, receiver

old_sender, old_receiver = deliver(A, B, f"worker.test:{PORT}", b"step 1")
place = old_receiver.committed()
sleep(0.5)
rules = [f"ip saddr {A}", f"ip daddr {SERVER}"] + [f"ip daddr {A}"] * CONTROL
hook = "input" if os.environ.get("SILENT") else "output"
chain = f"type filter hook {hook} priority 0; " + "".join(f"{rule} drop; " for rule in rules)
shell(f"nft 'table ip faults {{ chain cut {{ {chain} }}; }}'")
listed = NEW
began = now()
# The new sender is given the address, since the processes of this script share one resolver.
new_sender, new_receiver = deliver(C, NEW, NEW, b"step 2", resume_from=place)
sleep(float(os.environ.get("CUT", 8.5)) - (now() - began))
drop()
result = attempt(lambda: old_sender.send(data=b"stale step 2") and old_sender.flush(wait=6))
stale = old_receiver.texts()[1:]
verdict(result is True or stale, f"the replaced sender's flush gave {result}, and its receiver was handed {stale}; "
                                 f"the successor was handed {new_receiver.texts()}, and is {new_sender.status().state}")
PY
