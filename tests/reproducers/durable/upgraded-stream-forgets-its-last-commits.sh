#!/bin/bash
# B1, S2, S4: a durable stream that began under release 0.2 is upgraded, and delivers 20,000 more messages. Both ends are
# often restarted on their own, sound disks. Thousands of acknowledged messages are then handed over again, with no
# error, or else the stream fails with `history_lost`. Such a stream's state file is a ring of 1.5 MiB, but
# StateFolder::read stops at 1 MiB, so for a third of the time the latest saves are not read. The control begins the
# stream on this build.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, count, **options):
    """Delivers so many more messages, and kills both ends. Returns the first one's number, and the last acknowledged."""
    os.environ["WORKER"] = program
    a, b = Worker(A, "a"), Worker(B, "b")
    sender, receiver = a.sender(B, **DURABLE, **options), b.receiver(**DURABLE)
    require(sender.send(data=b"step", times=count))
    first = receiver.receive().end
    receiver.start_commit(place=first)
    receiver.drain(count=count - 1, quiet=1)
    require(sender.flush(wait=30))
    last = sender.acknowledged().messages
    a.kill()
    b.kill()
    return first.messages, last


run(new if CONTROL else old, 10)
_, acknowledged = run(new, 8000, checks_source=1)  # This adds the version.
for _ in range(6):  # How fast the ring turns depends on the disk.
    try:
        first, last = run(new, 2000)
    except Failure as failure:
        verdict(True, f"with sound disks: {failure}")
    if first <= acknowledged:
        verdict(True, f"{acknowledged} messages were acknowledged, and the restarted receiver was handed number {first}")
    acknowledged = last
verdict(False, f"each of {acknowledged} messages was handed over once")
END
