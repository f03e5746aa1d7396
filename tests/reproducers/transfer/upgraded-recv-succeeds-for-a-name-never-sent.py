#!/usr/bin/env -S python3 -B
"""F4, O8. Release 0.3 receives a checkpoint. After the upgrade, `recv` is started for the next one under a new name, as
the manual asks, with the same folder and output. The old state takes that name, so `recv` exits 0 with the old file,
although nobody has ever sent that name. With CONTROL=1, this release receives the first checkpoint too. RELEASE_0_3
names the program of release 0.3."""

from lib.commands import *

old = os.environ.pop("RELEASE_0_3", None) or cannot("set RELEASE_0_3 to the program of release 0.3")
write("data", os.urandom(MB))
first, name = (T, ("--name", "step-100")) if CONTROL else (old, ())
if [end.wait() for end in (recv(*name, program=first), send(*name, program=first))] != [0, 0]:
    cannot("the first transfer failed")
code = recv("--name", "step-200").wait()
verdict(code == 0, f"recv exited {code} for step-200, which nobody has sent")
