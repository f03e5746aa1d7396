#!/bin/bash
# S10: "Time for which this process was frozen does not count." A sender is paused for longer than its own timeout, but
# not its receiver's. The receiver commits meanwhile, and that Status says for how long it has not heard the sender.
# Outbox::on_frame() takes this for silence on the network, so the sender fails with `peer_silent` as soon as it wakes.
# In the control the receiver commits after the pause.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
sender, receiver = one.sender(B, timeout=3), two.receiver(timeout=60)
sender.send(data=b"step")
message = receiver.receive()
one.pause()
sleep(4)
if not CONTROL:
    receiver.commit(place=message.end)
sleep(0.5)
one.wake()
sleep(0.5)
receiver.start("drain")
result = attempt(lambda: sender.send(data=b"step") and sender.finish())
verdict(result is not True, f"the sender's next step after its pause: {result}")
PY
