#!/bin/bash
# A sender of release 0.5 is killed behind its receiver. The upgrade adds a source_version as the changelog says, with
# checks_source "until a message has been acknowledged". That message is one that the receiver had already, so neither
# end saves the version, and the next run fails with `diverged`. CONTROL=1 stops the old sender level with its receiver.
exec "$(dirname "$0")/../lib/programs" <<'PY'
target, source = Program(B, "r", "RELEASE_0_5"), Program(A, "s", "RELEASE_0_5")
target("receiver = endpoint.open_receiver('steps', durable=True, resume_from=tt.Cursor())")
source(f"sender = endpoint.open_sender('{B}:7000', 'steps', durable=True); sender.send(b'step 0')")
target("receiver.commit(end := receiver.receive(timeout=10).end, timeout=10)")
if not CONTROL:
    source("for n in 1, 2, 3: sender.send(b'step %d' % n)")
    target("ends = [receiver.receive(timeout=10).end for _ in range(3)]")
    source.kill()
    target("for end in ends: receiver.start_commit(end)")
    require(until(lambda: target("receiver.committed == end")))
cursor = target("end")
source.kill(), target.kill()

target = Program(B, "r")
target.start(f"drain(endpoint.open_receiver('steps', durable=True, no_rivals=True, resume_from={cursor}), got)")

def step(checks_source):
    source = Program(A, "s")
    source(f"sender = endpoint.open_sender('{B}:7000', 'steps', durable=True, no_rivals=True, source_version='run-7', checks_source={checks_source})")
    outcome = attempt(source, "sender.send(b'step %d' % sender.queued.messages); sender.flush(timeout=10)")
    source.kill()
    return outcome

require(not step(True))
outcome = step(False)
verdict(outcome, f"the first run without checks_source gave {outcome or 'success'}")
PY
