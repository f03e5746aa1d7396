#!/usr/bin/env -S python3 -B
"""A source on a disk is changed and changed back through a mapping, so that both of send's passes see the same
mixture. CONTROL=1 has no writer."""

import tempfile

from lib.flags import *

with tempfile.TemporaryDirectory(dir=os.path.dirname(T)) as beside_the_program:  # /tmp may be a tmpfs.
    send_while_flags_move(f"{beside_the_program}/data")
