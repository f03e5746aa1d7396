#!/bin/bash
# S9, S10. Two endpoints share a durable and an ephemeral stream, and the receiver's name also lists two idle standbys. The
# sender is cut off for 8.7 s, and the timeouts are 10 s. The durable stream's tour takes the flow away for 2 s, and only that
# stream is excused. CONTROL=1 has no durable stream.
exec "$(dirname "$0")/../lib/workers" <<'PY'
HOSTS = [f"127.0.1.{host}" for host in range(1, 4)]
with open("hosts", "w") as hosts:
    hosts.writelines(f"{host} worker\n" for host in HOSTS)
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiving, sending = Worker(HOSTS[0], "r", shared_memory=0), Worker(A, "s", shared_memory=0)
for name, durable in (("steps", int(not CONTROL)), ("logs", 0)):
    receiving.receiver(name, durable=durable, timeout=10).start("drain")
    sender = sending.sender(f"worker:{PORT}", name, durable=durable, timeout=10)
    require(sender.send(data=b"1") and sender.flush())
standbys = [Worker(host, host, shared_memory=0) for host in HOSTS[1:]]
sleep(0.5)
drop(f"ip daddr {A}", "ip daddr 127.0.1.0/24")
sleep(8.7)
drop()
sleep(3)
result = attempt(lambda: sender.send(data=b"2") and sender.flush())
verdict(result is not True, f"after a cut of 8.7 s, the ephemeral stream with a timeout of 10 s gave {result}")
PY
