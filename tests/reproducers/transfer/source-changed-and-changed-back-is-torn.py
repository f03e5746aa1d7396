#!/usr/bin/env -S python3 -B
"""A program keeps a flag at each end of a mapped file. It raises the first before the last and lowers the last
before the first, so the file never has only its last flag up. Some copies do, with exit code 0. CONTROL=1 has no
writer."""

from lib.commands import *

write("data", bytes(4 * MB))
if not CONTROL:
    Process(
        [
            sys.executable,
            "-c",
            """if True:
        import mmap, random, time
        file = open("data", "r+b"); flags = mmap.mmap(file.fileno(), 0)
        while True:
            flags[0] = 1; flags[-1] = 1; time.sleep(random.random() / 2000)
            flags[-1] = 0; flags[0] = 0; time.sleep(random.random() / 2000)""",
        ]
    )
    time.sleep(0.5)
tries = accepted = torn = 0
end = time.monotonic() + (5 if CONTROL else 60)
while torn == 0 and time.monotonic() < end:
    sh("rm -rf copy send-state recv-state")
    receiver, sender = recv(), send()
    tries += 1
    if sender.wait() == 0 and receiver.wait() == 0:
        copy = read("copy")
        accepted += 1
        torn += (copy[0], copy[-1]) == (0, 1)
    receiver.kill()
verdict(torn > 0, f"of {tries} transfers, {accepted} exited 0; copies of a state that the source never had: {torn}")
