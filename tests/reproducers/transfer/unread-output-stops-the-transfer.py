#!/usr/bin/env -S python3 -B
"""Whatever reads the `acked` lines of send pauses for 8 s, as a log shipper or a terminal may. Once the pipe is
full, send stops serving the network, and a healthy transfer fails. CONTROL=1 reads at once."""

import fcntl

from lib.commands import *

write("data", os.urandom(10 * MB))
reading, writing = os.pipe()
fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)  # A pipe of the usual size fills after some 4,000 lines.
receiver, sender = recv(timeout="2s"), send("--burst", "10KB", "--every", "4ms", timeout="2s", stdout=writing)
os.close(writing)
time.sleep(0 if CONTROL else 8)
Process(["cat"], stdin=reading)
codes = sender.wait(), receiver.wait()
verdict(codes != (0, 0), f"send exited {codes[0]} and recv {codes[1]} {receiver.last_error}")
