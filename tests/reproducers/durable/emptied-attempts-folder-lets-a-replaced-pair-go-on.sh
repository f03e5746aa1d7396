#!/bin/bash
# A pair with an attempts_folder is frozen. The folder is emptied, as a launcher's script or a cleaner may do, and
# successors start on other hosts. They take the same numbers again, so the elders find their own files there when they
# wake, and both pairs deliver and acknowledge. CONTROL=1 does not empty the folder.
exec "$(dirname "$0")/../lib/programs" <<'PY'
os.mkdir("shared")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor()"

def start(sending, receiving, prefix):
    target, source = Program(receiving, prefix + "-r"), Program(sending, prefix + "-s")
    target.start(f"drain(endpoint.open_receiver('steps', {stated}), got)")
    opening = f"sender = endpoint.open_sender('{receiving}:7000', 'steps', {stated})"
    return source, target, attempt(source, f"{opening}; sender.send(b'step 1'); sender.flush(timeout=15)")

source, target, outcome = start(A, B, "old")
require(not outcome)
source.pause(), target.pause()
if not CONTROL:
    shell("rm -r shared/*")
_, _, outcome = start(C, D, "new")
source.wake(), target.wake()
sleep(4)
flushed = attempt(source, "sender.send(b'stale step 2'); sender.flush(timeout=8)")
verdict(not outcome and len(target("got")) > 1,
        f"the successors: {outcome or 'flushed'}. The elders: {flushed or 'flushed'}, and their receiver was handed {target('got')}")
PY
