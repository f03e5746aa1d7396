#!/bin/bash
# B1, S15. A name lists a replaced receiver, an idle standby and the running successor. Round trips take 0.27 s and lookups
# 0.4 s, and nothing is lost. The old sender wakes about 1.4 s before its receiver, so its search of 250 ms for each address
# is at the successor when the tour begins. The tour counts that as its visit, and the old pair delivers a second step 2.
# Six jobs try different gaps. CONTROL=1 wakes both ends together.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
import socket

SERVER, names = "127.0.0.53", {}

def serve(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        hosts = names[int(question[4:5])] if question[-4:-2] == b"\0\1" else []
        records = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(host) for host in hosts)
        reply = query[:2] + b"\x85\x80\0\1\0" + bytes([len(hosts), 0, 0, 0, 0]) + question + records
        threading.Timer(0.4, server.sendto, [reply, client]).start()

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((SERVER, 53))
threading.Thread(target=serve, args=[server], daemon=True).start()
shell(f"echo 'nameserver {SERVER}' >resolv && mount --bind resolv /etc/resolv.conf")
shell("echo 'hosts: dns' >nsswitch && mount --bind nsswitch /etc/nsswitch.conf")
JOBS = range(1, 7)
for job, host in itertools.product(JOBS, (1, 2, 3)):
    relay(f"127.{job}.1.{host}", f"127.{job}.2.{host}", 120, 30)

def run(job):
    start = lambda host: Worker(f"127.{job}.2.{host}", f"state-{job}-{host}", shared_memory=0)

    def deliver(sending, receiving, text, **options):
        names[job] = [f"127.{job}.1.{receiving}"]
        receiver = start(receiving).receiver(**DURABLE, **options)
        receiver.start("drain")
        sender = start(sending).sender(f"job{job}.test:{PORT}", **DURABLE, **options)
        require(sender.send(data=text) and sender.flush(wait=20))
        return sender, receiver

    old_sender, old_receiver = deliver(4, 1, b"step 1")
    place = old_receiver.committed()
    start(2)
    sleep(0.5)
    old_sender.worker.pause(), old_receiver.worker.pause()
    deliver(5, 3, b"step 2", resume_from=place)
    names[job] = [f"127.{job}.1.{host}" for host in (1, 2, 3)]
    old_sender.worker.wake()
    sleep(0 if CONTROL else 1.27 + 0.03 * job)
    old_receiver.worker.wake()
    attempt(lambda: old_sender.send(data=b"stale step 2") and old_sender.flush(wait=15))
    return old_receiver.texts()[1:]

stale = sum(map(bool, concurrent.futures.ThreadPoolExecutor(len(JOBS)).map(run, JOBS)))
verdict(stale > 0, f"{stale} of {len(JOBS)} replaced pairs delivered a stale step 2")
PY
