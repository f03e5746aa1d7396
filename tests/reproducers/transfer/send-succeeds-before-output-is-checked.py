#!/usr/bin/env -S python3 -B
"""The sender is killed after the receiver has stored the end. Both are run again, but the output was changed meanwhile.
The receiver answers for the whole file while it is still checking it. CONTROL=1 leaves the output alone."""

from lib.commands import *

write("data", os.urandom(200 * MB))
write("hold", "")  # The receiver first reads its output when the end has arrived, so this only marks that moment.
receiver, sender = recv(timeout="2s", env=disk("/copy", "read", hold="hold")), send()
until(lambda: os.path.exists("hold.reached"), "the receiver had the end")
sender.kill()
os.remove("hold")
if receiver.wait() != 0:
    cannot("the first recv failed: " + receiver.err)
if not CONTROL:
    with open("copy", "r+b") as file:
        file.write(b"changed")
sender = send()
time.sleep(1)
receiver = recv(env=disk("/copy", "read", delay_ms=1))  # About 200 MB/s.
sender.wait(), receiver.wait()
right = same("data", "copy")
verdict(
    (sender.code == 0) != right,
    f"send exited {sender.code} after 'acked {sender.acked}', and recv {receiver.code}; the copy is right: {right}",
)
