#!/bin/bash
# S6: the receiver can check at the end of each of the last 4,096 messages that it has handed over. This one reads behind a backlog, and
# its disk takes 5 ms for a sync. Inbox::follow_arrivals() remembers each place, and CursorFile::save() remembers it again, which counts
# it twice as unwritten. So the file's ring holds as little as half the history, and most of that is the backlog. After both ends are
# killed, a sender that has lost its state cannot flush those steps again. In the control there is no backlog beyond the last message read.
export DISK_SOURCE
DISK_SOURCE=$(realpath "$(dirname "$0")/../lib/disk.c")
exec "$(dirname "$0")/../lib/workers" <<'PY'
READ = 20000
one = Worker(A, "s")
shell('cc -shared -fPIC -o disk.so "$DISK_SOURCE" -ldl')
os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH=".arrivals", DISK_CALLS="sync", DISK_DELAY="5")
two = Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
require(sender.send(data=b"step", times=READ if CONTROL else READ + 6000))
receiver.drain(count=READ, every=READ, gap=0.00005, quiet=1)
require(until(lambda: sender.acknowledged().messages == READ))
one.kill()
two.kill()
wipe("s")

Worker(B, "r").receiver(**DURABLE)
sender = Worker(A, "s").sender(B, **DURABLE)
stuck = []
for back in range(4000, 0, -500):
    require(sender.send(data=b"step", times=READ - back - sender.queued().messages))
    if attempt(sender.flush, wait=2) is not True:
        stuck.append(back)
verdict(stuck, f"no flush was possible so many messages before the last one that was handed over: {stuck}")
PY
