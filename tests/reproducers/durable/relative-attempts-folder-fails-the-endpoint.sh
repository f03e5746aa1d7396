#!/bin/bash
# A program's working folder has been removed, and it opens a stream with a relative attempts_folder. Only that opening
# should fail, but every stream of the endpoint fails with `system`. CONTROL=1 keeps the working folder.
exec "$(dirname "$0")/../lib/programs" <<'PY'
target, source = Program(B, "r"), Program(A, "s")
target.start("drain(endpoint.open_receiver('gradients'), got)")
source(f"other = endpoint.open_sender('{B}:7000', 'gradients'); os.mkdir('job'); os.chdir('job')")
if not CONTROL:
    os.rmdir("job")
opening = f"endpoint.open_sender('{B}:7000', 'steps', durable=True, attempts_folder='missing', receiver_name='rank-0')"
require(attempt(source, f"with {opening} as sender: sender.send(b'step 1'), sender.flush(timeout=5)"))
outcome = attempt(source, "other.send(b'step 1'); other.flush(timeout=5)")
verdict(outcome, f"the other stream's flush gave {outcome or 'success'}")
PY
