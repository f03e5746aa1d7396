#!/usr/bin/env -S python3 -B
"""F4: a file was delivered to one receiver under release 0.2. After the upgrade, `send` is run with the same state
folder toward two other hosts, which are down and never had it. Each time it prints the whole file as `acked` and exits
0, which the manual allows only toward an address that it has finished with. Format 1 names no receiver, so FileSender's
`was_delivered_` holds for every address, and no name is ever saved. Release 0.2 fails with `peer_silent`. CONTROL=1
delivers it on this build."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play

OLD = Path(os.environ.get("OLD_TAKETURNS", "missing")).resolve()
OPTIONS = ["--key", "key", "--timeout", "1s"]


def send(program, host):
    return Process(program, "send", "--to", f"{host}:9000", "--state", "send-state", *OPTIONS, "data")


def script():
    first = PROGRAM if CONTROL else OLD
    if not first.exists():
        cannot("OLD_TAKETURNS does not name release 0.2")
    Path("data").write_bytes(os.urandom(MB))
    receiver = Process(first, "recv", "--listen", "127.0.0.1:9000", "--state", "recv-state", "--out", "copy", *OPTIONS)
    if (send(first, "127.0.0.1").wait(), receiver.wait()) != (0, 0):
        cannot("a plain transfer failed")
    results = []
    for host in ("127.0.0.2", "127.0.0.3"):
        sender = send(PROGRAM, host)
        results.append((sender.wait(), sender.acked))
    return any(code == 0 or acked for code, acked in results), f"exit codes and acked bytes: {results}"


play(script)
