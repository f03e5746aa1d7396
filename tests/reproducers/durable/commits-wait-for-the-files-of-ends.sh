#!/bin/bash
# internals/protocol.md says that no commit waits for a file of ends. But those files share the disk's 16 threads with the
# commits. With 64 streams and syncs of 150 ms, a step whose two messages are committed together takes twice as long
# as a step of one message. CONTROL=1 compares steps of one message.
export DISK_SOURCE
DISK_SOURCE=$(realpath "$(dirname "$0")/../lib/disk.c")
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell('cc -shared -fPIC -o disk.so "$DISK_SOURCE" -ldl')
one = Worker(A, "s")
os.environ.update(LD_PRELOAD=os.path.abspath("disk.so"), DISK_PATH="/receiving/", DISK_CALLS="sync", DISK_DELAY="150")
two = Worker(B, "receiving")
pairs = [(one.sender(B, str(name), **DURABLE), two.receiver(str(name), **DURABLE)) for name in range(64)]

def time_of_a_step(messages):
    def work(pair):
        for _ in range(10):
            pair[0].send(data=b"step", times=messages)
            pair[1].commit(place=[pair[1].receive() for _ in range(messages)][-1].end)

    began = now()
    list(concurrent.futures.ThreadPoolExecutor(64).map(work, pairs))
    return (now() - began) / 10

time_of_a_step(1)
single, double = time_of_a_step(1), time_of_a_step(1 if CONTROL else 2)
verdict(double > 1.5 * single, f"a step takes {double:.2f} s, against {single:.2f} s")
PY
