#!/usr/bin/env -S python3 -B
"""The output of a finished transfer is lost. The user follows the manual, and starts recv first, with the default
timeout. The link is cut for the first 4 s of send, which prints that the whole file is acknowledged and exits 0.
CONTROL=1 cuts it for 1 s."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
os.remove("copy")
receiver = recv(timeout="30s")
until(lambda: os.path.exists("copy"), "recv had started")
time.sleep(0.5)
sh("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; policy drop; }'")
sender = send(timeout="30s")
time.sleep(1 if CONTROL else 4)
sh("nft delete table ip cut")
if sender.wait() is None:
    cannot("send did not end")
receiver.wait(5)
print(sender.err)
verdict(
    (sender.code == 0 or sender.acked > 0) and not same("data", "copy"),
    f"send exited {sender.code} after 'acked {sender.acked}'; bytes in the output: {os.path.getsize('copy')}",
)
