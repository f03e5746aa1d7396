#!/usr/bin/env -S python3 -B
"""A source on a tmpfs is changed and changed back through a mapping, so that both of send's passes see the same
mixture. Such writes move none of the file's times. CONTROL=1 has no writer."""

import tempfile

from lib.flags import *

with tempfile.TemporaryDirectory(dir="/dev/shm") as in_memory:
    send_while_flags_move(f"{in_memory}/data")
