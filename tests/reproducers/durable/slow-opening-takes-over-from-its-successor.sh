#!/bin/bash
# A sender opens its stream while its host's mount of the attempts_folder hangs, and is replaced for that. The successor
# takes over and delivers. The mount then answers, and the earlier opening takes the higher attempt. It fences its
# successor, and delivers. CONTROL=1 lets the mount answer before the successor starts.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl && touch hold")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor()"
target = Program(B, "r")
target(f"receiver = endpoint.open_receiver('steps', {stated})")
target.start("drain(receiver, got)")
elder = Program(A, "old", LD_PRELOAD="./disk.so", DISK_PATH="/shared/", DISK_CALLS="open", DISK_HOLD="hold")
opening = elder.start(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated})")
require(until(lambda: os.path.exists("hold.reached")))
if CONTROL:
    os.remove("hold")
sleep(2)
has_opened = opening.done()  # An opening that has not returned yet may rightly count as the later one.

successor = Program(C, "new")
successor(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated})")
successor("sender.send(b'step 1'), sender.flush(timeout=10)")
shell("rm -f hold")
flushed = attempt(opening.result) or attempt(elder, "sender.send(b'step 1'), sender.send(b'stale step 2'), sender.flush(timeout=8)")
sleep(1)
state = successor("sender.status.state")
verdict(has_opened and (state != "flowing" or len(target("got")) > 1),
        f"the elder's flush gave {flushed if isinstance(flushed, str) else 'success'}, the receiver was handed "
        f"{target('got')}, and the successor is {state}: {successor('sender.status.error')}")
PY
