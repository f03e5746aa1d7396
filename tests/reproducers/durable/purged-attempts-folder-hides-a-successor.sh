#!/bin/bash
# A job is at its third attempt, and a cleaner removes the oldest files from the attempts_folder. The pair is then
# replaced. Its successors find no first attempt and count from zero, so neither pair sees a later attempt than its own,
# and both deliver and acknowledge. CONTROL=1 has no cleaner.
exec "$(dirname "$0")/../lib/programs" <<'PY'
os.mkdir("shared")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor()"

def start(sending, receiving, prefix):
    target, source = Program(receiving, prefix + "-r"), Program(sending, prefix + "-s")
    target.start(f"drain(endpoint.open_receiver('steps', {stated}, seekable=True), got)")
    opening = f"sender = endpoint.open_sender('{receiving}:7000', 'steps', {stated}, seekable=True)"
    return source, target, attempt(source, f"{opening}; sender.send(b'step 1'); sender.flush(timeout=15)")

for _ in range(2):
    source, target, outcome = start(A, B, "old")
    require(not outcome)
    source.kill(), target.kill()
old_files = [path for path in Path("shared").rglob("*") if not path.is_dir()]
source, target, outcome = start(A, B, "old")
require(not outcome)
for path in [] if CONTROL else old_files:
    path.unlink()

_, _, outcome = start(C, D, "new")
sleep(4)
flushed = attempt(source, "sender.send(b'stale step 2'); sender.flush(timeout=8)")
verdict(not outcome and "stale step 2" in target("got"),
        f"the successors: {outcome or 'flushed'}. The elders: {flushed or 'flushed'}, and their receiver was handed {target('got')}")
PY
