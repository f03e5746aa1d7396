#!/bin/bash
# S4, S10: a closed stream's endpoint repeats the news that the end is acknowledged until the timeout. A durable receiver is killed
# between its commit of the end and that news. The sender gives up at its call's deadline, closes the stream and stays up.
# Outbox::last_words() has no Offer, so the restarted receiver never hears them, and its commit fails with `peer_silent`.
# In the control the sender leaves the finished stream open.
exec "$(dirname "$0")/../lib/workers" <<'PY'
two = Worker(B, "r")
receiver = two.receiver(**DURABLE)
sender = Worker(A, "s").sender(B, **DURABLE)
require(sender.send(data=b"all of it"))
finish = sender.start("finish", wait=3)
end = [receiver.receive(), receiver.receive()][-1].end
drop(one_way(A, B))
receiver.start_commit(place=end)
require(until(lambda: sender.acknowledged().ended))
two.kill()
drop()
require(attempt(finish.result) == "deadline" and sender.acknowledged().ended)
if not CONTROL:
    sender.close()
result = attempt(Worker(B, "r").receiver(**DURABLE, timeout=4).commit, place=end) or "success"
verdict(result != "success", f"the restarted receiver's commit ended with {result}")
PY
