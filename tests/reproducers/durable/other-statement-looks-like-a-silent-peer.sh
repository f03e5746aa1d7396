#!/bin/bash
# One end is upgraded with no_rivals, and the other with attempts and the receiver_name that those need. The sender should
# fail at once with `incompatible`. The names are compared first, so it waits for its timeout and fails with
# `peer_silent`. CONTROL=1 gives the end with no_rivals that name too.
exec "$(dirname "$0")/../lib/programs" <<'PY'
target, source = Program(B, "r"), Program(A, "s")
target("receiver = endpoint.open_receiver('steps', durable=True, attempt=0, peer_attempt=0, receiver_name='rank-0', at_least_once=True)")
source(f"sender = endpoint.open_sender('{B}:7000', 'steps', durable=True, no_rivals=True, receiver_name='{'rank-0' if CONTROL else ''}', timeout=10)")
outcome = attempt(source, "sender.send(b'step 1'); sender.flush()")
verdict(outcome != "IncompatibleError", f"the sender gave {outcome}")
PY
