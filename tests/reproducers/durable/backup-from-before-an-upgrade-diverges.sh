#!/bin/bash
# O9, S7: a stream begins under release 0.2, and its CRC is replaced after the upgrade as docs/promises.md says. Its
# receiver saves its own cursor, so it should resume from an old state folder. But with a backup from before the upgrade,
# both ends fail with `diverged` although no byte differs. CONTROL=1 restores a backup from after the upgrade.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
accept_new_peers()
new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, total, folders="ab", sender_from=None, receiver_from=None):
    """Delivers the stream up to this message, kills both ends, and returns the receiving application's cursor."""
    os.environ["WORKER"] = program
    a, b = Worker(A, folders[0]), Worker(B, folders[1])
    sender, receiver = a.sender(B, resume_from=sender_from, **DURABLE), b.receiver(resume_from=receiver_from, **DURABLE)
    sender.send(data=b"step", times=total - sender.queued().messages)
    while (end := receiver.receive().end).messages < total:
        pass
    receiver.commit(place=end)
    a.kill()
    b.kill()
    return end


fingerprint_at_10 = run(new, 10, folders="xy")
run(old, 10)
shutil.copytree("b", "before")
cursor = run(new, 20, sender_from=START, receiver_from=fingerprint_at_10)
shutil.copytree("b", "after")
cursor = run(new, 30, receiver_from=cursor)
wipe("b")
shutil.copytree("after" if CONTROL else "before", "b")
result = attempt(lambda: run(new, 40, receiver_from=cursor).messages)
verdict(result != 40, f"with the saved cursor and an old state folder: {result}")
END
