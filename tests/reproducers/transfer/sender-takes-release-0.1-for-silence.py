#!/usr/bin/env -S python3 -B
"""`send` of this release meets `recv` of release 0.1. It waits for its whole timeout, and fails with `peer_silent`,
which points to the key. Releases 0.2 and 0.3 fail at once with `incompatible`, as the changelog says of this one.
CONTROL=1 has a receiver of release 0.2."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

write("data", os.urandom(MB))
recv(program=release("0.2" if CONTROL else "0.1"), timeout="8s")
sender = send()
sender.wait()
verdict("incompatible" not in sender.err, sender.last_error)
