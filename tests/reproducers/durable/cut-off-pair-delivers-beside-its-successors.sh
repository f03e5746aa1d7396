#!/bin/bash
# B1. The switch of a job's two hosts fails, so they reach neither each other nor the name server. The job is started again
# elsewhere from its application's cursor, on empty folders, and the receiver's name moves. Nobody is frozen, and no state is
# copied. The switch returns. The old ends, whose leases have both run out, renew each other's, and deliver and acknowledge
# other messages 4 to 6 beside their running successors. CONTROL=1 lets the old sender reach the name server first.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
import socket
SERVER, published, is_cut = "127.0.0.53", [B], threading.Event()

def serve_names(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        if is_cut.is_set() and b"new" not in question:  # The search domain tells the hosts apart.
            continue
        is_ipv4 = question[-3] == 1
        record = bytes.fromhex("c00c00010001000000000004") + socket.inet_aton(published[0])
        server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_ipv4, 0, 0, 0, 0]) + question + record * is_ipv4, client)

def start_pair(sending, receiving, folder, **options):
    os.environ["LOCALDOMAIN"] = f"{folder}.test"
    receiver = Worker(receiving, f"{folder}-receiver").receiver(**DURABLE, **options)
    receiver.start("drain")
    return Worker(sending, f"{folder}-sender").sender(f"worker:{PORT}", **DURABLE, **options), receiver

def deliver(sender, text):
    sender.send(data=text, times=3)
    return sender.flush(wait=8)

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((SERVER, 53))
threading.Thread(target=serve_names, args=[server], daemon=True).start()
shell(f"printf 'nameserver {SERVER}\\n' >resolv && mount --bind resolv /etc/resolv.conf")
shell("echo 'hosts: dns' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")
old_sender, old_receiver = start_pair(A, B, "old")
require(deliver(old_sender, b"first"))
drop(*[f"ip {side} {host}" for host in (A, B) for side in ("saddr", "daddr")])
is_cut.set()
published[0] = C
new_sender, new_receiver = start_pair("127.0.0.5", C, "new", resume_from=old_receiver.committed())
require(deliver(new_sender, b"new") and new_receiver.texts() == ["new"] * 3)
if CONTROL:
    is_cut.clear()
sleep(7)
is_cut.clear()
drop()
sleep(5)
attempt(deliver, old_sender, b"stale")
again, handed = old_sender.acknowledged().messages - 3, old_receiver.texts()[3:]
verdict(again or handed, f"the replaced sender is {old_sender.status().state}, with {again} more messages acknowledged; "
                         f"the replaced receiver was handed {handed}; the new sender is {new_sender.status().state}")
PY
