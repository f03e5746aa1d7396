#!/bin/bash
# A name has the addresses of a receiver and of its standby. The receiver takes 3 messages and is cut off. The standby
# takes over at its cursor, and acknowledges messages 4 to 6. The sender restarts on an empty folder, and the cut heals. Although the
# successor is running and reachable, the replaced receiver gets the stream. It is handed messages 4 to 6 a second time, and
# acknowledges message 7, which the successor never gets. CONTROL=1 keeps the sender's folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
with open("hosts", "w") as hosts, open("host.conf", "w") as configuration:
    hosts.write(f"127.0.0.1 localhost\n{B} worker\n{C} worker\n")
    configuration.write("multi on\n")
shell("mount --bind hosts /etc/hosts && mount --bind host.conf /etc/host.conf")

def send_up_to(count):
    for number in range(sender.queued().messages, count):
        sender.send(data=b"%d" % (number + 1))
    return sender.flush(wait=20)

old = Worker(B, "old").receiver(**DURABLE)
old.start("drain")
worker = Worker(A, "s")
sender = worker.sender(f"worker:{PORT}", **DURABLE)
require(send_up_to(3))
drop(one_way(A, B), one_way(B, A))
successor = Worker(C, "new").receiver(**DURABLE, resume_from=old.committed())
successor.start("drain")
require(send_up_to(6) and successor.texts() == ["4", "5", "6"])
worker.kill()
drop()
sender = Worker(A, "s" if CONTROL else "empty").sender(f"worker:{PORT}", **DURABLE)
flushed = attempt(send_up_to, 7)
verdict(old.texts()[3:], f"flush: {flushed}; the successor was handed {successor.texts()}, and the replaced receiver {old.texts()[3:]}")
PY
