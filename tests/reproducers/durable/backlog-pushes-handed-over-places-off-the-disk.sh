#!/bin/bash
# S4: a receiver reads behind a backlog, on a disk that takes 5 ms for a sync, and commits once. After both ends are
# killed, a sender that has lost its state cannot flush again at any of the last 4,096 messages that were handed over.
# In the control the receiver commits every 500 messages.
export DISK_SOURCE
DISK_SOURCE=$(realpath "$(dirname "$0")/../lib/disk.c")
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
READ = 20000
one = Worker(A, "s")
shell('cc -shared -fPIC -o disk.so "$DISK_SOURCE" -ldl')
os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH=".receiver", DISK_CALLS="sync", DISK_DELAY="5")
two = Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
require(sender.send(data=b"step", times=READ + 6000))
receiver.drain(count=READ, every=500 if CONTROL else READ, gap=0.00005, quiet=1)
require(until(lambda: sender.acknowledged().messages == READ))
one.kill()
two.kill()
wipe("s")

Worker(B, "r").receiver(**DURABLE)
sender = Worker(A, "s").sender(B, **DURABLE)
sleep(3.25)  # It waits out its predecessor's lease.
stuck = []
for back in range(4000, 0, -500):
    require(sender.send(data=b"step", times=READ - back - sender.queued().messages))
    if attempt(sender.flush, wait=2) is not True:
        stuck.append(back)
verdict(stuck, f"no flush was possible so many messages before the last one that was handed over: {stuck}")
PY
