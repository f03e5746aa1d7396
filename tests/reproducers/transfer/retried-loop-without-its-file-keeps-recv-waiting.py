#!/usr/bin/env -S python3 -B
"""The second source of a batch is missing, and a supervisor retries the sender's loop. Each try asks for the first
file, which restarts the timeout of the waiting `recv`. The second `send` fails before it has a socket, so `recv` never
hears that its asker has failed, and never times out. CONTROL=1 runs the sender's loop only once more."""

from lib.commands import *

write("first", os.urandom(MB))
ends = recv("--name=first", out="first.copy"), send("--name=first", file="first")
if [end.wait() for end in ends] != [0, 0]:
    cannot("a plain transfer failed")
receiver = recv("--name=second", out="second.copy", timeout="4s")
began, tries = time.monotonic(), 0
while receiver.wait(1) is None and time.monotonic() < began + 20:
    if not (CONTROL and tries):
        tries += 1
        if send("--name=first", file="first").wait() == 0 and send("--name=second", file="second").wait() != 1:
            cannot("the send of a missing file did not fail")
waited = time.monotonic() - began
verdict(receiver.code is None, f"after {waited:.0f} s and {tries} tries, a recv with 4 s had exit code {receiver.code}")
