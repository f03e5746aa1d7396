#!/usr/bin/env -S python3 -B
"""B2, F9. The loops in docs/transfer.md end a failure with `break`, whose status is 0. So a script that holds one
succeeds, even under `set -e`, after its sender has died and left a file cut short. CONTROL=1 has `exit` in its
place."""

from pathlib import Path

from lib.commands import *

page = (Path(T).parents[1] / "docs/transfer.md").read_text().splitlines()
loop = next(line for line in page if "for f in" in line and "taketurns recv" in line)
loop = loop.replace("taketurns recv", f"'{T}' recv --key key --timeout 2s")
write("data", os.urandom(4 * MB))
script = Process(["bash", "-ec", loop.replace("|| break", "|| exit") if CONTROL else loop])
sender = send("--name", "step-100/a.pt", "--burst", "1MB", "--every", "60s")
until(lambda: sender.acked >= MB, "a part was acknowledged")
sender.kill()
code = script.wait()
verdict(code == 0, f"the guide's loop exited {code} with {os.path.getsize('a.pt')} of {4 * MB} bytes of its first file")
