#!/bin/bash
# S8, S12: the write of a receiver's commit hangs, while its disk still serves other files. A FIFO in the place of the state file
# stands in for that. The sender goes on with a message every 0.2 s, and both ends must still fail at the timeout.
# In the control the sender stops after one message.
exec "$(dirname "$0")/../lib/workers" <<'PY'
sender, receiver = Worker(A, "s").sender(B, timeout=3, **DURABLE), Worker(B, "r").receiver(timeout=3, **DURABLE)
receiver.start("drain")
require(sender.send(data=b"step") and sender.flush())
sleep(0.5)
os.mkfifo("fifo")
os.replace("fifo", f"r/{b'steps'.hex()}.receiver")
sender.start("send", data=b"step", times=1 if CONTROL else 1000, gap=0.2)
failed = until(lambda: sender.status().code == receiver.status().code == "storage", 12)
states = sender.status().state, receiver.status().state
verdict(not failed, f"{states} with {len(receiver.log())} received and {sender.acknowledged().messages} acknowledged")
PY
