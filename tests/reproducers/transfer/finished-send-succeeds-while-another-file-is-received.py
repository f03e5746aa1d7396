#!/usr/bin/env -S python3 -B
"""Two hosts each send a file to one address, where a loop of recv takes them in turn. The receiving machine is replaced
by an empty one, and all is run again with the default timeout and with recv first, as the manual asks. The second send
hears the first file's recv, and at once prints that its file is acknowledged and exits 0. Its own recv starts seconds
later. CONTROL=1 gives the second send an empty state folder, so that it waits as it did the first time."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *


def start(end, name):
    options = {"timeout": "30s", "env": {"TAKETURNS_TRANSFER": name}}
    return recv(out=f"{name}.copy", **options) if end == "recv" else send(file=name, state=f"send-{name}", **options)


def run_all():
    receiver = start("recv", "a")
    until(lambda: os.path.exists("a.copy"), "recv had started")
    first, second = start("send", "a"), start("send", "b")
    if (receiver.wait(), first.wait()) != (0, 0):
        cannot(f"the first file failed: {first.err} {receiver.err}")
    receiver = start("recv", "b")
    second.wait(), receiver.wait(5)
    return second


for name in "ab":
    write(name, os.urandom(MB))
if run_all().code != 0 or not same("b", "b.copy"):
    cannot("the first run failed")
sh("rm -r a.copy b.copy recv-state" + " send-b" * CONTROL)
sender = run_all()
verdict(
    (sender.code == 0 or sender.acked > 0) and not same("b", "b.copy"),
    f"the second send exited {sender.code} after 'acked {sender.acked}'; "
    f"bytes in its output: {os.path.getsize('b.copy')}",
)
