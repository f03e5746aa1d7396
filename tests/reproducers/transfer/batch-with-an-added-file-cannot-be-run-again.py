#!/usr/bin/env -S python3 -B
"""F9: the guide's loops have moved b. The file a is added, and both loops are run again. The sending one is interrupted
after a, and is run again from the top. Both folders first finished b before a, so the wrong end answers: the `recv`
that waits at b exits, and leaves the `send` of a alone. Release 0.4 succeeds. CONTROL=1 has a in the first run too."""

from concurrent.futures import ThreadPoolExecutor

from lib.commands import *


def loop(end, names):
    """Returns the first failure."""
    for name in names:
        file = {"out": f"{name}.copy"} if end is recv else {"file": name}
        process = end("--name", name, timeout="8s", **file)
        if process.wait() != 0:
            return process.last_error
    return ""


def both(received, sent):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(loop, (recv, send), (received, sent)))


for name in "ab":
    write(name, os.urandom(1000))
first = "ab" if CONTROL else "b"
if any(both(first, first)):
    cannot("the first run failed")
failures = both("ab", "aab")
verdict(any(failures), f"the loops' failures: {failures}")
