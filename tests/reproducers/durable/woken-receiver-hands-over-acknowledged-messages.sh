#!/bin/bash
# A name has the addresses of a receiver and of its standby. The receiver takes 3 messages and is frozen. The sender sends 3
# more, and the standby takes over at the receiver's cursor and acknowledges them. No state is lost. When the old receiver wakes,
# it finds those messages in its socket, hands them to its application, and commits them. CONTROL=1 sends them only once the
# successor has taken over.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
with open("hosts", "w") as hosts, open("host.conf", "w") as configuration:
    hosts.write(f"127.0.0.1 localhost\n{B} worker\n{C} worker\n")
    configuration.write("multi on\n")
shell("mount --bind hosts /etc/hosts && mount --bind host.conf /etc/host.conf")

def send(*numbers):
    for number in numbers:
        sender.send(data=b"%d" % number)

sleeper = Worker(B, "old")
old = sleeper.receiver(**DURABLE)
old.start("drain")
sender = Worker(A, "s").sender(f"worker:{PORT}", **DURABLE)
send(1, 2, 3)
require(sender.flush())
cursor = old.committed()
sleeper.pause()
sleep(0.1)
if not CONTROL:
    send(4, 5, 6)
successor = Worker(C, "new").receiver(**DURABLE, resume_from=cursor)
successor.start("drain")
if CONTROL:
    require(until(lambda: successor.status().state == "flowing", 20))
    send(4, 5, 6)
require(sender.flush(wait=20) and successor.texts() == ["4", "5", "6"])
sleep(2)
sleeper.wake()
sleep(2)
again = old.texts()[3:]
verdict(again, f"after the successor had acknowledged {successor.texts()}, the woken receiver was handed {again}; "
               f"it has committed {old.committed().messages} messages, and is {old.status().state}")
PY
