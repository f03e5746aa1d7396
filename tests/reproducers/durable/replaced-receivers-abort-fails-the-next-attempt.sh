#!/bin/bash
# A receiver aborts its stream, and the job restarts as a whole. The new sender knows that its peer's attempt is 1, but
# starts while the process of attempt 0 still has the address. That one answers with its old failure before any attempt
# is compared, so the new sender fails too. CONTROL=1 leaves the abort out.
exec "$(dirname "$0")/../lib/programs" <<'PY'
stated = lambda count: f"durable=True, receiver_name='rank-0', attempt={count}, peer_attempt={count}, resume_from=tt.Cursor()"

def sender(count):
    source = Program(A, "s")
    source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated(count)})")
    return source

target, source = Program(B, "r"), sender(0)
source("sender.send(b'step 1')")
target(f"receiver = endpoint.open_receiver('steps', {stated(0)}); receiver.receive(timeout=10)")
if not CONTROL:
    target("receiver.abort('attempt 0 has failed')")
    require(until(lambda: source("sender.status.state") == "failed"))
source.kill()

source = sender(1)
sleep(1)
target.kill()
target = Program(B, "r")
target.start(f"drain(endpoint.open_receiver('steps', {stated(1)}), got)")
outcome = attempt(source, "sender.send(b'step 1'); sender.flush(timeout=10)")
verdict(outcome, f"the flush of attempt 1 gave {outcome or 'success'}")
PY
