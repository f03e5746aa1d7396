#!/bin/bash
# B1, S4, S15: a standby receiver has its stream open, and waits. The primary was started after it, and is killed. The
# service's name then moves to the standby. That is older than the primary, but has the higher attempt, so the
# seekable sender must repair it. The control starts the standby after the primary.
. "$(dirname "$0")/../lib/releases.sh"
echo "127.0.0.2 service" >hosts
mount --bind hosts /etc/hosts || exit 2
cat >sender.py <<'J'
import taketurns as tt
from check import *
endpoint = tt.Endpoint(tt.Key.from_file("key"), state_folder="sender")
sender = endpoint.open_sender("service:7000", "s", durable=True, no_rivals=True, seekable=True, timeout=8, receiver_name="service")
while True:
    try:
        for number in range(sender.queued.messages, 20):
            sender.send(b"%03d" % number)
            sender.flush()
        sender.finish()
        break
    except tt.SeekRequestedError:
        assert sender.seek_request == tt.Cursor()
        sender.seek(tt.Cursor())
J
cat >receiver.py <<'J'
import os, sys, taketurns as tt
from check import *
role, address = sys.argv[1:]
endpoint = tt.Endpoint(tt.Key.from_file("key"), address, state_folder=role)
receiver = endpoint.open_receiver("s", durable=True, no_rivals=True, seekable=True, timeout=20, attempt=int(role == "standby"), receiver_name="service")
tell(role)
try:
    while not (message := receiver.receive()).ended:
        receiver.commit(message.end)
        if role == "primary" and message.end.messages == 10: os._exit(0)
    receiver.commit(message.end)
    verdict(False, "the standby took the stream over")
except tt.Error as error:
    verdict(True, f"the only living receiver: {type(error).__name__}: {error}")
J
start() { new receiver.py "$@" & until [ -e "note-$1" ]; do sleep 0.05; done; sleep 1; }
[ "${CONTROL:-0}" != 0 ] || start standby 127.0.0.3:7000
start primary 127.0.0.2:7000
primary=$!
[ "${CONTROL:-0}" = 0 ] || start standby 127.0.0.3:7000
new sender.py 2>/dev/null &
wait $primary
echo "127.0.0.3 service" >hosts
wait
conclude
