#!/bin/bash
# A rank posts one slice of 4 MiB on a link that needs 4 s for it, and then deregisters and closes, as NCCL does.
# Closing should wait for a send that is still making progress. The control's link needs half a second.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts; shape h1 "$([ "$CONTROL" ] && echo 64mbit || echo 8mbit)"
cat > job.py <<'J'
from proxy import *
from check import *
SIZE, communicator = 4 << 20, Communicator()
if os.environ["RANK"] == "0":
    sender = communicator.connect("handle")
    buffer = sender.register(SIZE); buffer.raw = b"x" * SIZE
    hear("posted"); sender.send(buffer)
    start = time.monotonic(); sender.close(); tell("closed", f"{time.monotonic() - start:.1f}")
else:
    receiver = communicator.accept(communicator.listen("handle"))
    buffer = receiver.register(SIZE); request = receiver.receive(buffer); tell("posted")
    try: finish(request); outcome = "the slice arrived"
    except NetError as error: outcome = f"{buffer.raw.count(b'x') / SIZE:.0%} of the slice arrived: {error}"
    verdict(buffer.raw != b"x" * SIZE or "gave" in outcome, f"closing took {hear('closed').decode()} s, and {outcome}")
J
host_ranks
conclude
