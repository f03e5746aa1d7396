#!/usr/bin/env -S python3 -B
"""A source is renamed while it is sent, and another program writes it through a mapping. The last check opens the
source by its old name to write its pages back, so nothing is written back, and later writes move no time. Both ends
exit 0 with a copy of a state that the source never had. CONTROL=1 leaves the name alone."""

import tempfile

from lib.commands import *

with tempfile.TemporaryDirectory(dir=os.path.dirname(T)) as beside_the_program:  # /tmp may be a tmpfs.
    path = f"{beside_the_program}/data.tmp"
    write(path, bytes(4 * MB))
    sh(f"cc -shared -fPIC -O1 '{LIB}/flags.c' -o flags.so -ldl")
    sender = send(file=path, env={"FLAGS_FILE": path, "LD_PRELOAD": os.path.abspath("flags.so")})
    until(lambda: os.path.exists("send-state"), "send had opened its source")
    if not CONTROL:
        os.rename(path, f"{beside_the_program}/data")
    receiver = recv()
    codes = sender.wait(), receiver.wait()
is_torn = codes[0] == 0 and read("copy")[-1] == 1
verdict(is_torn, f"send exited {codes[0]} and recv {codes[1]}; the copy is of a state that never was: {is_torn}")
