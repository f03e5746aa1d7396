#!/bin/bash
# A sender is replaced, with an attempts_folder, by one of release 0.6, as in a rollback or on a host that still has the old wheel.
# That one only adds an empty file, and this build reads only its own, which still says 'held'. So both count as the latest, and the
# elder goes on delivering. An elder of 0.6 was fenced. CONTROL=1 has a successor of this build. RELEASE_0_6 names the old program.
exec "$(dirname "$0")/../lib/programs" <<'PY'
os.mkdir("shared")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', timeout=8"
OPEN = f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}); sender.send(b'step 1'); sender.flush(timeout=8)"
target, elder = Program(B, "r"), Program(A, "old")
target.start(f"drain(endpoint.open_receiver('steps', {stated}, resume_from=tt.Cursor()), got)")
elder(OPEN)
successor = Program(C, "new", "TAKETURNS" if CONTROL else "RELEASE_0_6")
successor(OPEN)
sleep(4)
outcome = attempt(elder, "sender.send(b'stale step 2'); sender.flush(timeout=5)") or "success"
verdict(len(target("got")) > 1, f"the elder's flush gave {outcome}, and the receiver got {target('got')}")
PY
