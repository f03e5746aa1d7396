#!/usr/bin/env -S python3 -B
"""F4. A file goes to two receivers. The first copy finishes, and the second is interrupted. The second receiver comes
back at the first one's address, as a pod may, and that `send` runs again. The receiver refuses it as a stranger, but
`send` says that no receiver was heard, prints the whole size as acked and exits 0. With CONTROL=1 that receiver has
lost its state."""

from lib.commands import *

OTHER = "127.0.0.1:9001"
write("data", os.urandom(4 * MB))
transfer()
receiver = recv(at=OTHER, state="second-state", out="second")
sender = send("--burst", "1MB", "--every", "60s", to=OTHER, state="send-to-second")
until(lambda: sender.acked >= MB, "a part was acknowledged")
sender.kill(), receiver.kill()
if CONTROL:
    shutil.rmtree("second-state")
receiver = recv(state="second-state", out="second", timeout="10s")
time.sleep(1)
sender = send()
code = sender.wait()
verdict(
    code == 0 and not same("data", "second"),
    f"send exited {code} with acked {sender.acked}, and the receiver holds {os.path.getsize('second')} bytes",
)
