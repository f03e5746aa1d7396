#!/bin/bash
# Each opening of a file in the receiver's attempts_folder takes 1.6 s, so a look takes longer than the lease that it grants. No
# message is handed over, but each look's end restarts the disk's timeout. So the stall outlasts the timeout of 10 s, and a
# flush without a deadline hangs. CONTROL=1 has each take 1.2 s.
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"mkdir shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', timeout=10"
target, source = Program(B, "r", LD_PRELOAD="./disk.so", DISK_PATH="/shared/", DISK_CALLS="open", DISK_DELAY="0"), Program(A, "s")
target.start(f"drain(endpoint.open_receiver('steps', {stated}, resume_from=tt.Cursor()), got)")
source(f"sender = endpoint.open_sender('{B}:7000', 'steps', {stated}); sender.send(b'step 1'); sender.flush(timeout=10)")
target(f"os.environ['DISK_DELAY'] = '{1200 if CONTROL else 1600}'")
sleep(4)
flush = source.start("sender.send(b'step 2'); sender.flush()")
until(flush.done, 45)
verdict(not flush.done(), f"the flush has {'ended' if flush.done() else 'not ended in 45 s'}, the sender is {source('sender.status.state')}, and the receiver got {target('got')}")
PY
