#!/usr/bin/env -S python3 -B
"""The receiving machine is replaced by an empty one at the same address, and both commands are run again. The manual
says that they can start in either order, and that a missing output is sent again. CONTROL=1 starts recv first."""

from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
os.remove("copy")
shutil.rmtree("recv-state")
if CONTROL:
    receiver = recv()
sender = send()
time.sleep(2)
if not CONTROL:
    receiver = recv()
sender.wait(), receiver.wait()
verdict(
    sender.code == 0 and not same("data", "copy"),
    f"send exited {sender.code} after 'acked {sender.acked}', and recv {receiver.code}; "
    f"bytes in the output: {os.path.getsize('copy')}",
)
