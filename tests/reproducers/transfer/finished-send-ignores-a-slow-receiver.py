#!/usr/bin/env -S python3 -B
"""A finished transfer's output is lost, and both ends are run again, the receiver first. Its state folder takes 1.2
s to sync, so it tells the sender to wait. The sender hears that, and exits 0 all the same. CONTROL=1 has a fast
disk."""

from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
os.remove("copy")
receiver = recv(timeout="8s", env=None if CONTROL else disk(".receiver", "sync", delay_ms=1200))
time.sleep(3)
sender = send(timeout="8s")
sender.wait(), receiver.wait()
held = os.path.getsize("copy")
verdict(
    sender.code == 0 and not same("data", "copy"),
    f"send exited {sender.code} after 'acked {sender.acked}', and recv {receiver.code}; bytes in the output: {held}",
)
