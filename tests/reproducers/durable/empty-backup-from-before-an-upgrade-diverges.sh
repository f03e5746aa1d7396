#!/bin/bash
# O9, S7: a stream is opened under release 0.2, and carries its first bytes after the upgrade, so its digest is the
# fingerprint. The receiver saves its own cursor, and gets its state folder back from before the upgrade. The sender has
# lost its state. That cursor is taken for a CRC, although the old state has no bytes, and both ends fail with
# `diverged`. CONTROL=1 restores a backup from after the upgrade.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
accept_new_peers()
import time

new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, total, receiver_from=None):
    """Delivers the stream up to this message, kills both ends, and returns the acknowledged cursor."""
    os.environ["WORKER"] = program
    a, b = Worker(A, "a"), Worker(B, "b")
    sender, receiver = a.sender(B, **DURABLE), b.receiver(resume_from=receiver_from, **DURABLE)
    if total == 0:
        time.sleep(0.5)
        end = None
    else:
        sender.send(data=b"step", times=total - sender.queued().messages)
        while (end := receiver.receive().end).messages < total:
            pass
        receiver.commit(place=end)
        sender.flush()
    a.kill()
    b.kill()
    return end


run(old, 0)
shutil.copytree("b", "before")
run(new, 10)
shutil.copytree("b", "after")
cursor = run(new, 20)
wipe("a")
wipe("b")
shutil.copytree("after" if CONTROL else "before", "b")
result = attempt(lambda: run(new, 30, receiver_from=cursor).messages)
verdict(result != 30, f"with the saved cursor and an old state folder: {result}")
END
