#!/bin/bash
# A job restarts as a whole on new hosts, with a higher attempt and both cursors from its checkpoint. Its sender cannot
# read the earlier part again, so it has had a source_version from the start. Only the state folders knew that version,
# so both ends fail with `diverged`. CONTROL=1 takes the sender's folder along.
exec "$(dirname "$0")/../lib/programs" <<'PY'
def run(count, folders, cursors):
    stated = f"durable=True, receiver_name='rank-0', attempt={count}, peer_attempt={count}"
    source, target = Program(A, folders[0]), Program(B, folders[1])
    target.start(f"drain(endpoint.open_receiver('steps', {stated}, resume_from={cursors[1]}), got)")
    source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}, resume_from={cursors[0]}, source_version='run-7')")
    outcome = attempt(source, f"sender.send(b'step {count}'); sender.flush(timeout=15)")
    cursors = None if outcome else (source("sender.queued"), target("cursor"))
    source.kill(), target.kill()
    return outcome, cursors

outcome, checkpoint = run(0, ("s", "r"), ["tt.Cursor()"] * 2)
require(not outcome)
outcome, _ = run(1, ("s" if CONTROL else "new-s", "new-r"), checkpoint)
verdict(outcome, f"after the restart, the flush gave {outcome or 'success'}")
PY
