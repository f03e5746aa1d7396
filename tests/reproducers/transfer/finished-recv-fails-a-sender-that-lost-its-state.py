#!/usr/bin/env -S python3 -B
"""The sender's state is lost after a finished transfer, which the manual says resumes. Reading the file takes 4 s at
each end and the timeout is 2 s, as a file of 30 GB would with the default timeout. CONTROL=1 has fast disks."""

from lib.commands import *

write("data", os.urandom(100 * MB))
transfer()
slow = lambda name: None if CONTROL else disk(name, "read", delay_ms=10)
results = []
for lead in (0, 3.5):  # The sender starts together with the receiver, and then just before that has checked its file.
    shutil.rmtree("send-state")
    receiver = recv(timeout="2s", env=slow("/copy"))
    time.sleep(0 if CONTROL else lead)
    sender = send(timeout="2s", env=slow("/data"))
    results.append((sender.wait(), receiver.wait()))
    print(sender.last_error)
verdict(results[0] != (0, 0), f"exit codes of send and recv, in two orders of starting: {results}")
