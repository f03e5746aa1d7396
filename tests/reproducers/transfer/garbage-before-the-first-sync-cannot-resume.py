#!/usr/bin/env -S python3 -B
"""F2 and F6: the power fails while the first bytes of a new output are being synced, and spoils all of them. The same
commands must resume. CONTROL=1 leaves the bytes as they are."""

from lib.boot import reboot
from lib.commands import *

write("data", os.urandom(3 * MB))
receiver = recv(env=disk("/copy", "sync", delay_ms=2000))
sender = send()
until(lambda: os.path.exists("copy") and os.path.getsize("copy") == 3 * MB, "the bytes were written")
receiver.kill(), sender.kill()
reboot()
if not CONTROL:
    write("garbage", os.urandom(3 * MB))
    sh("cp garbage copy")
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
verdict(not same("data", "copy") or receiver.code != 0, f"send exited {sender.code} and recv {receiver.code}")
