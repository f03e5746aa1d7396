#!/bin/bash
# O9, S3, S7: a stream is opened under release 0.2, and has the fingerprint after the upgrade: in "empty" it had no bytes,
# and otherwise its CRC is replaced as docs/promises.md says. The receiver saves its own cursor. Both state folders are
# restored from a backup of before the upgrade, or one is restored and the other lost. The sender repeats the same bytes
# from the start, and both ends fail with `diverged`, since the receiver takes its fingerprint for a CRC. CONTROL=1
# restores backups from after the upgrade.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
accept_new_peers()
new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, folder, total, receiver_from=None):
    """Sends the stream from its start up to this message, kills both ends, and returns the receiver's cursor."""
    os.environ["WORKER"] = program
    os.makedirs(folder, exist_ok=True)
    a, b = Worker(A, f"{folder}/a"), Worker(B, f"{folder}/b")
    try:
        sender, receiver = a.sender(B, resume_from=START, **DURABLE), b.receiver(resume_from=receiver_from, **DURABLE)
        if total == 0:
            return sleep(0.5)
        sender.send(data=b"step", times=total)
        while (end := receiver.receive().end).messages < total:
            pass
        receiver.commit(place=end)
        sender.flush()
        return end
    finally:
        a.kill()
        b.kill()


fingerprint_at_10 = run(new, "other", 10)
results = {}
for case in ("empty", "converted", "sender-lost", "receiver-lost"):
    run(old, case, 0 if case == "empty" else 10)
    shutil.copytree(case, f"{case}-before")
    cursor = run(new, case, 20, None if case == "empty" else fingerprint_at_10)
    shutil.copytree(case, f"{case}-after")
    cursor = run(new, case, 30, cursor)
    restored = f"{case}-after" if CONTROL else f"{case}-before"
    if lost := {"sender-lost": "a", "receiver-lost": "b"}.get(case):
        wipe(f"{restored}/{lost}")
    results[case] = attempt(lambda: run(new, restored, 40, cursor).messages)
verdict(set(results.values()) != {40}, f"with the saved cursor and old state folders: {results}")
END
