#!/usr/bin/env -S python3 -B
"""A batch's first file is delivered. The sender then loses its state, and makes that file anew, with other bytes. A
supervisor keeps running its loop from the top, which fails there each time. The `recv` that waits for the second file
counts each of its own answers as progress, so it never times out. CONTROL=1 changes the size too."""

from lib.commands import *

write("data", os.urandom(100 * MB))
transfer()
shutil.rmtree("send-state")
write("data", os.urandom(100 * MB + CONTROL))
waiting, start, tries = recv("--name=second", out="second", timeout="3s"), time.monotonic(), 0
while waiting.code is None and time.monotonic() - start < 15:
    tries += 1
    if send().wait() != 1:
        cannot("a changed source was not refused")
    time.sleep(0.5)
took = time.monotonic() - start
verdict(waiting.code is None, f"timeout 3 s; recv's exit code after {took:.0f} s and {tries} sends: {waiting.code}")
