#!/bin/bash
# A program calls extend_digest() on a large mapping, as a seekable sender must to answer a seek. Its endpoint should go
# on answering, so that another of its streams, with a timeout of 1 s, lives. The control digests the same in pieces.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import mmap, os, time, taketurns
from check import *
rank, PIECE = int(os.environ["RANK"]), 16 << 20
endpoint = taketurns.Endpoint(taketurns.Key.from_file("key"), f"127.0.0.1:{7000 + rank}")
def zeros(size): return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, mmap.PROT_READ))
if rank == 0:
    hear("opened"); receiver = endpoint.open_receiver("s", timeout=1)
    try: receiver.receive(timeout=5); tell("flowing"); receiver.receive(timeout=60); outcome = None
    except taketurns.Error as error: outcome = f"{type(error).__name__}: {error}"
    verdict(outcome, f"{hear('took').decode()}, and the other stream " + (f"failed with {outcome}" if outcome else "lived")); tell("over")
else:
    start = time.monotonic(); endpoint.extend_digest(0, zeros(1 << 30))
    source = zeros(int(4 / (time.monotonic() - start) + 1) << 30)  # About 4 s of work. It takes no memory.
    sender = endpoint.open_sender("127.0.0.1:7000", "s"); sender.send(b"first"); tell("opened"); hear("flowing")
    start, digest, step = time.monotonic(), 0, PIECE if CONTROL else len(source)
    for offset in range(0, len(source), step): digest = endpoint.extend_digest(digest, source[offset : offset + step])
    tell("took", f"digesting {len(source) >> 30} GiB took {time.monotonic() - start:.1f} s")
    try: sender.send(b"second")
    except taketurns.Error: pass
    hear("over")
J
local_ranks
conclude
