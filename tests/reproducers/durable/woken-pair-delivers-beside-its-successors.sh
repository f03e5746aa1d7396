#!/bin/bash
# B1, S15. A job is frozen, and started again on other hosts from copies of its disks. The receiver's name moves. The new
# pair delivers messages 4 to 6. Then the old pair wakes, and each end vouches for the other, so it delivers and
# acknowledges other messages 4 to 6, beside its running successors. CONTROL=1 leaves the old receiver frozen.
exec "$(dirname "$0")/../lib/workers" <<'PY'
count_attempts()
def publish(host):
    with open("hosts", "w") as hosts:
        hosts.write(f"127.0.0.1 localhost\n{host} worker\n")

def start_pair(sending, receiving, folder):
    workers = Worker(sending, f"{folder}-sender"), Worker(receiving, f"{folder}-receiver")
    receiver = workers[1].receiver(**DURABLE)
    receiver.start("drain")
    return workers, workers[0].sender(f"worker:{PORT}", **DURABLE), receiver

def deliver(sender, text):
    sender.send(data=text, times=3)
    return sender.flush(wait=8)

publish(B)
shell("mount --bind hosts /etc/hosts")
sleepers, old_sender, old_receiver = start_pair(A, B, "old")
require(deliver(old_sender, b"first"))
for worker in sleepers:
    worker.pause()
shell("sleep 0.1; cp -a old-sender new-sender; cp -a old-receiver new-receiver")
publish(C)
_, new_sender, new_receiver = start_pair("127.0.0.5", C, "new")
require(deliver(new_sender, b"new") and new_receiver.texts() == ["new"] * 3)
sleep(5)
for worker in sleepers[: 2 - CONTROL]:
    worker.wake()
sleep(3)
attempt(deliver, old_sender, b"stale")
again = old_sender.acknowledged().messages - 3
handed = [] if CONTROL else old_receiver.texts()[3:]
verdict(again or handed, f"the replaced sender is {old_sender.status().state}, with {again} more messages acknowledged; "
                         f"the replaced receiver was handed {handed}; the new sender is {new_sender.status().state}")
PY
