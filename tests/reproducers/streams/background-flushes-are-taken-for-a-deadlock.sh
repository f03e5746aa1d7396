#!/bin/bash
# S8, S10: each of two workers sends and flushes on a background thread, while its main thread computes for longer than
# the timeout and then receives. Release 0.2 ends well. Now both streams fail with `aborted`, because one blocked thread
# is taken for the whole application. In the control only one worker flushes.
. "$(dirname "$0")/../lib/releases.sh"
cat >worker.py <<'J'
import concurrent.futures, sys, taketurns as tt
from check import *
me = int(sys.argv[1])
endpoint = tt.Endpoint(tt.Key.from_file("key"), f"127.0.0.1:{7000 + me}")
sender = endpoint.open_sender(f"127.0.0.1:{7001 - me}", f"from-{me}", timeout=3)
receiver = endpoint.open_receiver(f"from-{1 - me}", timeout=3)
def push():
    sender.send(b"gradients")
    if not (CONTROL and me): sender.flush()
try:
    pushed = concurrent.futures.ThreadPoolExecutor(1).submit(push)
    time.sleep(8)
    receiver.commit(receiver.receive().end)
    pushed.result()
    verdict(False, f"worker {me} exchanged its messages")
    time.sleep(2)
except tt.Error as error:
    verdict(True, f"worker {me}: {type(error).__name__}: {error}")
J
new worker.py 0 &
new worker.py 1
wait
conclude
