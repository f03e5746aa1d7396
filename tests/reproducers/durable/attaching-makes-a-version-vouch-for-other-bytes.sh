#!/bin/bash
# A job has sent two lines of a file, under that file's version. It restarts on its own folders, but loads the checkpoint
# of another file's transfer, which is at line 3. No record vouches for those bytes, so a sender that sends at once fails
# with `diverged`. One that attaches first saves that cursor beside its old version, which then vouches for it. Both ends
# finish with half of each file. CONTROL=1 loads the right checkpoint.
exec "$(dirname "$0")/../lib/programs" <<'PY'
def run(file, count, checkpoint=([], "tt.Cursor()", "tt.Cursor()")):
    stated, (held, received, sent) = "durable=True, no_rivals=True", checkpoint
    source, target = Program(A, f"s-{file}"), Program(B, f"r-{file}")
    target.start(f"drain(endpoint.open_receiver('lines', {stated}, resume_from={received}), got)")
    outcome = attempt(source, f"""
sender = endpoint.open_sender('{B}:7000', 'lines', {stated}, resume_from={sent}, source_version='{file}')
time.sleep(1)  # The program loads its file.
for number in range(sender.queued.messages, {count}):
    sender.send(b'{file} %d' % number)
sender.{'finish' if held else 'flush'}(timeout=10)
""")
    checkpoint = held + target("got"), outcome or target("cursor"), outcome or source("sender.queued")
    source.kill(), target.kill()
    return outcome, checkpoint

(failed, other), (failed_too, own) = run("old", 3), run("new", 2)
require(not failed and not failed_too)
outcome, (held, _, _) = run("new", 5, own if CONTROL else other)
verdict(held != ([f"new {number}" for number in range(5)] if CONTROL else other[0]),
        f"finish gave {outcome or 'success'}, and the receiver holds {held}")
PY
