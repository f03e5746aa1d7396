#!/bin/bash
# A sender with an attempts_folder restarts at a cursor of other bytes, and fails with `diverged` at its opening. It never
# takes an attempt, so it tells its receiver nothing, and that waits out its timeout for a "silent" peer. CONTROL=1 gives
# a launcher's counts in place of the folder.
exec "$(dirname "$0")/../lib/programs" <<'PY'
os.mkdir("shared")

def stated(count):
    counts = f"attempt={count}, peer_attempt=0" if CONTROL else "attempts_folder='shared'"
    return f"durable=True, receiver_name='rank-0', timeout=8, {counts}"

target, source = Program(B, "r"), Program(A, "s")
receiving = target.start(f"drain(endpoint.open_receiver('steps', {stated(0)}, resume_from=tt.Cursor()), got)")
source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated(0)}); sender.send(b'old'); sender.flush(timeout=10)")
source.kill()

source = Program(A, "s")
source("cursor = tt.Cursor(1, 3, endpoint.extend_digest(0, b'new'))")
opening = f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated(1)}, resume_from=cursor)"
require(attempt(source, f"{opening}; sender.flush(timeout=5)") == "DivergedError")
outcome = attempt(receiving.result)
verdict(outcome != "DivergedError", f"the sender failed with DivergedError, and the receiver with {outcome}")
PY
