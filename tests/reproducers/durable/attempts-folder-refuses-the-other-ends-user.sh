#!/bin/bash
# The two ends run as different users, and all may write in their attempts_folder. The end that opens first makes the
# other's subfolder too, under its own umask. So the other can never take an attempt. CONTROL=1 runs both as one user.
export NEEDS_ROOT=1
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell("chmod 755 . && mkdir -m 1777 shared homes")
os.umask(0o022)
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor(), timeout=5"

def program(host, user):
    one = Program(None, None)
    one(f"key = tt.Key.from_file('key'); os.setgid({user}); os.setuid({user})")
    one(f"endpoint = tt.Endpoint(key, '{host}:7000', state_folder='homes/{host}')")
    return one

target, source = program(B, 1001), program(A, 1001 if CONTROL else 1002)
target(f"receiver = endpoint.open_receiver('steps', {stated})")
target.start("drain(receiver, got)")
sleep(0.5)
outcome = attempt(source, f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}); sender.send(b'step 1'); sender.flush(timeout=10)")
verdict(outcome, f"the flush gave {outcome or 'success'}")
PY
