#!/usr/bin/env -S python3 -B
"""A finished transfer is run again after the receiver has lost its state. It waits out a lease, as each file of a batch
would, although the last receiver had committed the end. CONTROL=1 removes the sender's state instead."""

from lib.commands import *

write("data", os.urandom(MB))
transfer()
os.rename("send-state" if CONTROL else "recv-state", "lost")
start = time.monotonic()
transfer()
seconds = time.monotonic() - start
verdict(seconds > 3, f"the second run took {seconds:.1f} s")
