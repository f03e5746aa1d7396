#!/bin/bash
# S4, S5: both ends are killed. The receiver comes back with an empty disk, and is paused for 0.5 s while it waits. The
# seekable sender comes back after 5 s with a wall clock that is 5 s behind, as on a host that restores the time of its
# last shutdown. It takes the only living receiver for older than the dead one, and fails it with `fenced`. The control
# leaves the clock alone.
. "$(dirname "$0")/../lib/releases.sh"
cc -shared -fPIC -o behind.so -x c - <<'C' || exit 2
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 5;
  return result;
}
C
cat >sender.py <<'J'
import os, sys, time, taketurns as tt
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("127.0.0.1:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=8, source_version="1")
while True:
    try:
        for number in range(sender.queued.messages, 20):
            sender.send(b"%03d" % number)
            sender.flush()
            if number == int(sys.argv[1]): time.sleep(2), os._exit(0)
        sender.finish()
        break
    except tt.SeekRequestedError:
        sender.seek(tt.Cursor())
J
cat >receiver.py <<'J'
import os, sys, taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), "127.0.0.1:7000", state_folder=sys.argv[1])
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=30, accepts_new_peer=True)
tell(sys.argv[1], os.getpid())
try:
    while not (message := receiver.receive()).ended: receiver.commit(message.end)
    receiver.commit(message.end)
    verdict(False, "the successor took the stream over")
except tt.Error as error:
    verdict(True, f"the only living receiver: {type(error).__name__}: {error}")
J
new receiver.py first 2>/dev/null &
new sender.py 10 && kill -KILL "$(cat note-first)" && wait
new receiver.py second 2>/dev/null &
until [ -e note-second ]; do sleep 0.05; done
kill -STOP "$(cat note-second)" && sleep 0.5 && kill -CONT "$(cat note-second)" && sleep 4.5 || exit 2
LD_PRELOAD=$([ "${CONTROL:-0}" != 0 ] || echo "$PWD/behind.so") new sender.py -1 2>/dev/null
wait
conclude
