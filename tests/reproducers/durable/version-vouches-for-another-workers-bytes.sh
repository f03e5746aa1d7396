#!/bin/bash
# Two workers have a seekable stream of one name, with the run's ID as its version. The job restarts on its own folders,
# and one sender is given the other's receiver, which is further on. Its state showed that this receiver holds other
# bytes, but the equal version let it seek there unread. CONTROL=1 gives it its own receiver.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def run(folder, target, text, count, **options):
    workers = Worker(target, f"r-{target}"), Worker(A, folder)
    try:
        receiver = workers[0].receiver(**SEEKABLE, **options)
        receiver.start("drain")
        sender = workers[1].sender(target, **SEEKABLE, **options, source_version="run-7")
        while not (sender.send(data=text, times=count - sender.queued().messages) and sender.flush()):
            sender.seek(place=sender.seek_request())
        return receiver.texts()
    finally:
        workers[0].kill(), workers[1].kill()

require(run("one", B, b"one", 2) and run("two", C, b"two", 3))
try:
    got = run("one", B if CONTROL else C, b"one", 5, attempt=1, peer_attempt=1)
except Failure as failure:
    require(failure.code == "diverged", failure)
    got = []
verdict(got != ["one"] * 3 * CONTROL, f"the receiver was handed {got}")
PY
