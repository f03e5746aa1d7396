#!/bin/bash
# S8, S10. Eight workers each send 100 small urgent messages to a receiver that is paused for 4 s. It wakes, and every
# message is acknowledged. The idle streams then stall for good, and fail at their timeout of 8 s, on a perfect network.
# CONTROL=1 leaves the pause out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell("ip link set lo mtu 1500")
target = Worker(B)
senders = []
for number in range(8):
    target.receiver(f"from{number}", timeout=8).start("drain", quiet=1)
    senders.append(Worker(f"127.0.1.{number + 1}").sender(B, f"from{number}", urgent=1, timeout=8))
    require(senders[-1].send(size=100, times=300) and senders[-1].flush())
if not CONTROL:
    target.pause()
require(all([sender.send(size=100, times=100) for sender in senders]))
sleep(4)
target.wake()
require(all([sender.flush() for sender in senders]))
sleep(10)
broken = [status for sender in senders if (status := sender.status()).state != "flowing"]
for status in broken[:2]:
    print("   ", status.state, status.text or status.cause)
verdict(broken, f"idle streams that are stalled or failed 10 s after their last acknowledgement: {len(broken)} of 8")
PY
