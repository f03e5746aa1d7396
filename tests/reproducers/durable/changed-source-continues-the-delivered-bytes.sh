#!/bin/bash
# A sender delivers half of a file and exits. The file is then replaced, and the sender resumes at its cursor. The
# receiver got half of each file, and both ends finished. The sender is tried with no check, with a digest that it does
# not compare, and with a version. CONTROL=1 leaves the file as it is.
. "$(dirname "$0")/../lib/releases.sh"
cat >job.py <<'J'
import os, sys, taketurns as tt
from check import *
from stated import SOURCE_VERSION
key = tt.Key.from_file("key")

def run(style, source, count, held):
    with tt.Endpoint(key, "127.0.0.1:7000", state_folder="r") as one, tt.Endpoint(key, state_folder="s") as two:
        receiver = one.open_receiver(style, durable=True, no_rivals=True, resume_from=held[-1].end if held else tt.Cursor())
        version = {"source_version": source.decode()} if style == "version" and SOURCE_VERSION else {}
        sender = two.open_sender("127.0.0.1:7000", style, durable=True, no_rivals=True, **version)
        if style == "digest": sender.show_source(0, source[:sender.queued.bytes])
        for at in range(sender.queued.bytes, count):
            sender.send(source[at:at + 1])
            held.append(receiver.receive(timeout=10))
            receiver.commit(held[-1].end)

results, second = {}, b"aaaa" if os.environ.get("CONTROL") == "1" else b"bbbb"
for style in ("unchecked", "digest", "version"):
    run(style, b"aaaa", 2, held := [])
    try:
        run(style, second, 4, held)
    except (tt.InvalidArgumentError, tt.DivergedError) as error:
        print(error)
    results[style] = b"".join(message.data for message in held)
verdict(any(b"b" in got for got in results.values()), f"the receivers hold {results}")
J
new job.py
conclude
