#!/bin/bash
# A pair with an attempts_folder is frozen, and replaced on other hosts. The old hosts see that folder through a mount that
# remembers missing names for a minute, as NFS does with `nocto`. When the old pair wakes, it finds no later attempt, and
# delivers and acknowledges beside its successors. CONTROL=1 uses the same mount without its cache.
exec "$(dirname "$0")/../lib/workers" <<'PY'
os.mkdir("shared")
subprocess.Popen([sys.executable, os.environ["LIB"] + "/caching_mount.py", "shared", "mounted", "0" if CONTROL else "60"])
require(until(lambda: os.path.ismount("mounted")), "FUSE cannot be mounted")

def start_pair(sending, receiving, folder, shared):
    workers = Worker(sending, f"{folder}-sender"), Worker(receiving, f"{folder}-receiver")
    stated = dict(durable=1, attempts_folder=shared, receiver_name="worker")
    receiver = workers[1].receiver(**stated)
    receiver.start("drain")
    return workers, workers[0].sender(receiving, **stated), receiver

def deliver(sender, text):
    sender.send(data=text, times=3)
    return sender.flush(wait=8)

try:
    sleepers, old_sender, old_receiver = start_pair(A, B, "old", "mounted")
    require(deliver(old_sender, b"first"))
except Failure as failure:
    require(failure.code in ("storage", "invalid_argument") and not CONTROL, str(failure))
    verdict(False, f"such a folder is refused: {failure}")
for worker in sleepers:
    worker.pause()
shell("sleep 0.1; cp -a old-sender new-sender; cp -a old-receiver new-receiver")
_, new_sender, new_receiver = start_pair("127.0.0.5", C, "new", "shared")
require(deliver(new_sender, b"new") and new_receiver.texts() == ["new"] * 3)
sleep(4)
for worker in sleepers:
    worker.wake()
sleep(3)
attempt(deliver, old_sender, b"stale")
again, handed = old_sender.acknowledged().messages - 3, old_receiver.texts()[3:]
verdict(again or handed, f"the replaced sender is {old_sender.status().state}, with {again} more messages acknowledged; "
                         f"the replaced receiver was handed {handed}; the new sender is {new_sender.status().state}")
PY
