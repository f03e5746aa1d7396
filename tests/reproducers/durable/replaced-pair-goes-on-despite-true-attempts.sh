#!/bin/bash
# B1 and S15b: "A process that was replaced delivers nothing more". Both ends of a stream are frozen, and a launcher starts
# them again elsewhere at the receiver's cursor, with true `attempt` and `peer_attempt` values. The receiver's name moves.
# The successors deliver messages 4 to 6. The old pair then wakes, and has other messages 4 to 6 handed over and
# acknowledged. The control gives an `attempts_folder` in place of the counts.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def statement(count):
    counts = {"attempts_folder": "."} if CONTROL else {"attempt": count, "peer_attempt": count}
    return {**DURABLE, **counts, "receiver_name": "worker"}

def start_pair(sending, receiving, count, **options):
    open("hosts", "r+").write(f"{receiving} worker\n")
    workers = Worker(sending, f"sender{count}"), Worker(receiving, f"receiver{count}")
    receiver = workers[1].receiver(**statement(count), **options)
    receiver.start("drain")
    return workers, workers[0].sender(f"worker:{PORT}", **statement(count), **options), receiver

def deliver(sender, text):
    sender.send(data=text, times=3)
    return sender.flush(wait=8)

shell("touch hosts; mount --bind hosts /etc/hosts; echo 'hosts: files' >nsswitch; mount --bind nsswitch /etc/nsswitch.conf")
old_workers, old_sender, old_receiver = start_pair(A, B, 0)
require(deliver(old_sender, b"first"))
place = old_receiver.committed()
[worker.pause() for worker in old_workers]
_, new_sender, new_receiver = start_pair("127.0.0.5", C, 1, resume_from=place)
require(deliver(new_sender, b"new") and new_receiver.texts() == ["new"] * 3)
sleep(4)
[worker.wake() for worker in old_workers]
sleep(3)
attempt(deliver, old_sender, b"stale")
again, handed = old_sender.acknowledged().messages - 3, old_receiver.texts()[3:]
verdict(again or handed, f"the replaced sender had {again} more messages acknowledged, and the replaced receiver was handed {handed}")
PY
