#!/bin/bash
# One mkdir makes a primary's and a standby's state folder, so both have the same time of birth. The primary's state is later
# copied to the standby's. A sender that starts on that copy, with no higher attempt, must fail with fenced. But the lock file
# carries the folder's name along, so it takes over and fences the running primary. CONTROL=1 makes the standby's folder later.
exec "$(dirname "$0")/../lib/programs" <<'PY'
for _ in range(20):
    shell("rm -rf primary standby; mkdir primary; sleep 0.1; mkdir standby" if CONTROL else "rm -rf primary standby; mkdir primary standby")
    births = subprocess.getoutput("stat -c %w primary standby").split("\n")
    if CONTROL or births[0] == births[1]: break
print("    tries:", _ + 1, births)
stated = "durable=True, attempt=0, peer_attempt=0, receiver_name='rank-0'"
target, source = Program(B, "r"), Program(A, "primary")
target.start(f"drain(endpoint.open_receiver('steps', {stated}, resume_from=tt.Cursor()), got)")
OPEN = f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}, source_version='1')"
source(OPEN), source("sender.send(b'step 1'); sender.flush(timeout=10)")
sleep(0.3)
shell("cp -a primary/. standby/")
copy = Program(C, "standby")
copy(OPEN)
outcome = attempt(copy, "sender.send(b'step 2 of the copy'); sender.flush(timeout=10)") or "success"
own = attempt(source, "sender.send(b'step 2'); sender.flush(timeout=10)") or "success"
verdict(outcome != "FencedError", f"the copy's flush gave {outcome}, the primary's {own}, and the receiver got {target('got')}")
PY
