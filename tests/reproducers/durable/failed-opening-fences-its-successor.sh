#!/bin/bash
# A sender opens its stream while its host's mount of the attempts_folder hangs. It fails with `storage`, and the program
# closes the stream and its endpoint. A successor on another host takes over. When the mount answers, the closed stream's
# thread still takes an attempt, which fences the only live sender. CONTROL=1 never lets the mount answer.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl && touch hold")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor()"
target = Program(B, "r")
target(f"receiver = endpoint.open_receiver('steps', {stated})")
target.start("drain(receiver, got)")
elder = Program(A, "old", LD_PRELOAD="./disk.so", DISK_PATH="/shared/", DISK_CALLS="open", DISK_HOLD="hold")
opening = f"with endpoint.open_sender('{B}:7000', 'steps', {stated}, timeout=2) as sender: sender.send(b'step 1'), sender.flush()"
require(attempt(elder, opening) == "StorageError")
elder("endpoint.close()")

successor = Program(C, "new")
successor(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated})")
successor("sender.send(b'step 1'), sender.flush(timeout=10)")
if not CONTROL:
    os.remove("hold")
sleep(1)
flushed = attempt(successor, "sender.send(b'step 2'), sender.flush(timeout=8)")
verdict(isinstance(flushed, str), f"the successor's flush gave {flushed if isinstance(flushed, str) else 'success'}")
PY
