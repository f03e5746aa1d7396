#!/bin/bash
# One endpoint sends two files that begin alike, and stops within that part. One file is then replaced. The program
# passes the start of each to show_source, and leaves the comparison to the library. The other file's digest counted
# for both, so a receiver got half of each version. CONTROL=1 replaces neither.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import taketurns as tt
from check import *
key, held = tt.Key.from_file("key"), {"left": [], "right": []}

def run(sources, count):
    with tt.Endpoint(key, "127.0.0.1:7000", state_folder="r") as one, tt.Endpoint(key, state_folder="s") as two:
        senders = {name: two.open_sender("127.0.0.1:7000", name, durable=True, no_rivals=True) for name in sources}
        for name, sender in senders.items():
            sender.show_source(0, sources[name][:sender.queued.bytes])
        for name, sender in senders.items():
            receiver = one.open_receiver(name, durable=True, no_rivals=True, resume_from=held[name][-1].end if held[name] else tt.Cursor())
            for at in range(sender.queued.bytes, count):
                sender.send(sources[name][at:at + 1])
                held[name].append(receiver.receive(timeout=10))
                receiver.commit(held[name][-1].end)

run({"left": b"aaaa", "right": b"aacc"}, 2)
try:
    run({"left": b"aaaa" if CONTROL else b"bbbb", "right": b"aacc"}, 4)
except tt.InvalidArgumentError as error:
    print(error)
got = b"".join(message.data for message in held["left"])
verdict(got != (b"aaaa" if CONTROL else b"aa"), f"the receiver holds {got}")
J
new job.py
conclude
