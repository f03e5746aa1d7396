#!/bin/bash
# S4, S12: as slow-syncs-fail-a-restart-of-many-streams, with receivers that commit two messages together. Each opening
# syncs the `.receiver` file and then the `.ends` file, so the last of 400 streams open after 40 s, and their senders have
# failed with `peer_silent`. CONTROL=1 commits one message.
export DISK_SOURCE LIMIT=120
DISK_SOURCE=$(realpath "$(dirname "$0")/../lib/disk.c")
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell('cc -shared -fPIC -o disk.so "$DISK_SOURCE" -ldl')
names = [f"shard-{number}" for number in range(400)]
one, two = Worker(A, "s"), Worker(B, "receiving")
senders = [one.sender(B, name, **DURABLE) for name in names]
receivers = [two.receiver(name, **DURABLE) for name in names]
for sender, receiver in zip(senders, receivers):
    require(sender.send(data=b"step", times=2))
    if not CONTROL:
        receiver.receive()
    receiver.commit(place=receiver.receive().end)
two.kill()
killed = now()
os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH="/receiving/", DISK_CALLS="sync", DISK_DELAY="50")
two = Worker(B, "receiving")
for name in names:
    two.receiver(name, **DURABLE)
opened = now() - killed
failed = sum(sender.status().state == "failed" for sender in senders)
verdict(failed > 0, f"the streams were open after {opened:.0f} s, and {failed} of {len(names)} senders had failed")
PY
