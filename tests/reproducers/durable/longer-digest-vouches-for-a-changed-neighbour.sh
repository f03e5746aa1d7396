#!/bin/bash
# One endpoint sends two files that begin alike, and they stop at different places. The file that is behind is then
# replaced. The program passes the start of each to its sender, message by message, and leaves the comparison to the
# library. The other file's digest passes the changed one's cursor on its way and counts for it, so a receiver gets half
# of each version. CONTROL=1 replaces neither.
exec "$(dirname "$0")/../lib/programs" <<'PY'
JOB = f"""
senders = {{name: endpoint.open_sender('{B}:7000', name, durable=True, no_rivals=True) for name in sources}}
for name, sender in senders.items():
    digest = 0
    for line in sources[name][:sender.queued.messages]:
        digest = sender.show_source(digest, line)
for name, sender in senders.items():
    for line in sources[name][sender.queued.messages:counts[name]]:
        sender.send(line)
    sender.flush(timeout=10)
"""
target = Program(B, "r")
target("logs = {'left': [], 'right': []}")
for name in "left", "right":
    target.start(f"drain(endpoint.open_receiver('{name}', durable=True, no_rivals=True, resume_from=tt.Cursor()), logs['{name}'])")

def run(lines, **counts):
    source = Program(A, "s")
    source(f"sources, counts = {{'left': {lines}, 'right': [b'a', b'a', b'c', b'c']}}, {counts}")
    outcome = attempt(source, JOB)
    source.kill()
    return outcome

require(run([b"a"] * 4, left=2, right=3) is None)
outcome = run([b"a" if CONTROL else b"b"] * 4, left=4, right=4)
got = "".join(target("logs['left']"))
verdict(got != ("aaaa" if CONTROL else "aa"), f"the receiver holds {got}, and the sender's outcome is {outcome or 'success'}")
PY
