#!/bin/bash
# S1, S10: an endpoint has 30,000 idle senders with the default timeout. 300 receivers open late, with a timeout of 1 s.
# Many fail with `peer_silent` though their senders are alive and their session is busy, since an idle sender repeats
# its Offer only every 1.5 s (Outbox::next_idle_offer). The control has 3,000 senders.
. "$(dirname "$0")/../lib/releases.sh"
cat >ends.py <<'J'
import os, sys, time, taketurns as tt
from check import *
key, count, late = tt.Key.from_file("key"), 3000 if CONTROL else 30000, 300
if sys.argv[1] == "sender":
    hear("listening")
    endpoint = tt.Endpoint(key)
    senders = []
    for number in range(count):
        senders.append(endpoint.open_sender("127.0.0.1:7000", str(number)))
        if number % 100 == 0: time.sleep(0.01)
    tell("opened"), hear("done"), os._exit(0)
endpoint = tt.Endpoint(key, "127.0.0.1:7000")
early = [endpoint.open_receiver(str(number), timeout=60) for number in range(late, count)]
tell("listening"), hear("opened"), time.sleep(2)
receivers = [endpoint.open_receiver(str(number), timeout=1) for number in range(late)]
time.sleep(2)
errors = []
for receiver in receivers:
    try: receiver.try_receive()
    except tt.PeerSilentError as error: errors.append(str(error))
verdict(errors, f"{len(errors)} of {late} late receivers failed: {errors[:1]}")
tell("done"), os._exit(0)
J
"$PY" ends.py sender &
"$PY" ends.py receiver
conclude
