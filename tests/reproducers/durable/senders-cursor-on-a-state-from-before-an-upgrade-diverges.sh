#!/bin/bash
# O9, S3, S7: a stream is opened under release 0.2, and has the fingerprint after the upgrade: in "empty" it had no bytes,
# and otherwise its CRC is replaced as docs/promises.md says. Both applications save their cursors, and the sender's is a
# little behind. The sender's state folder is restored from a backup of before the upgrade, and the receiver's is restored
# too or lost. Both ends then fail with `diverged` over the same bytes, since the sender takes its application's
# fingerprint for a CRC, and the receiver follows it. CONTROL=1 restores backups from after the upgrade.
[ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
OLD_BUILD=$(dirname "$(realpath "$OLD_TAKETURNS")") exec "$(dirname "$0")/../lib/workers" <<'END'
accept_new_peers()
new, old = os.environ["WORKER"], os.path.abspath("old-worker")
shell('c++ -std=c++20 -pthread -I"$OLD_BUILD/../include" "$LIB/worker.cpp" -o old-worker -L"$OLD_BUILD" -Wl,-rpath,"$OLD_BUILD" -ltaketurns')


def run(program, folder, total, sender_from=START, receiver_from=None):
    """Sends the stream up to this message, kills both ends, and returns the receiver's cursor."""
    os.environ["WORKER"] = program
    os.makedirs(folder, exist_ok=True)
    a, b = Worker(A, f"{folder}/a"), Worker(B, f"{folder}/b")
    try:
        sender = a.sender(B, resume_from=sender_from, checks_source=1, **DURABLE)
        receiver = b.receiver(resume_from=receiver_from, **DURABLE)
        if total == 0:
            return sleep(0.5)
        sender.send(data=b"step", times=total - sender_from.messages)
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
for case in ("empty", "converted", "empty-and-receiver-lost", "converted-and-receiver-lost"):
    is_empty = case.startswith("empty")
    run(old, case, 0 if is_empty else 10)
    shutil.copytree(case, f"{case}-before")
    senders = run(new, case, 20, START, None if is_empty else fingerprint_at_10)
    shutil.copytree(case, f"{case}-after")
    receivers = run(new, case, 22, senders, senders)
    restored = f"{case}-after" if CONTROL else f"{case}-before"
    if case.endswith("lost"):
        wipe(f"{restored}/b")
    results[case] = attempt(lambda: run(new, restored, 40, senders, receivers).messages)
verdict(set(results.values()) != {40}, f"with both saved cursors and old state folders: {results}")
END
