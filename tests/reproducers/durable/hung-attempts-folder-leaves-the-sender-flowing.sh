#!/bin/bash
# A receiver's mount of the attempts_folder hangs between two steps, so its lease runs out. The next message is never
# handed over. The sender's flush waits, but its stream shows as flowing until the receiver's timeout, and the receiver
# blames a silent sender. CONTROL=1 lets the receiver's state folder hang instead.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', resume_from=tt.Cursor()"
hung = dict(DISK_PATH="/state/", DISK_CALLS="sync") if CONTROL else dict(DISK_PATH="/shared/", DISK_CALLS="open")
target, source = Program(B, "state", LD_PRELOAD="./disk.so", DISK_HOLD="hold", **hung), Program(A, "s")
target(f"receiver = endpoint.open_receiver('steps', {stated})")
target.start("drain(receiver, got)")
source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}); sender.send(b'step 1'); sender.flush(timeout=10)")
shell("touch hold")
sleep(4)
source("sender.send(b'step 2')")
flush = source.start("sender.flush()")
sleep(8)
require(not flush.done(), "the disk did not hang")
states = [source("sender.status.state"), source("sender.status.stall_cause"), target("receiver.status.state"), target("receiver.status.stall_cause")]
verdict(states[0] == "flowing", "8 s into the flush, the sender is {} ({!r}), and the receiver is {} ({!r})".format(*states))
PY
