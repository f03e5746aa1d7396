#!/bin/bash
# S4: pausing a process may cost time, but must not fail its stream. Each end here is the only process that ever opens
# it. It is frozen for 1.2 s before its peer first starts, or for 4 s while its peer is down. It fails with `fenced`,
# since it cannot rule out a successor. In the control it is not frozen.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def start(role, folder):
    if role == "sender":
        return Worker(A, folder + "-s").sender(B, **DURABLE)
    receiver = Worker(B, folder + "-r").receiver(**DURABLE)
    receiver.start("drain")
    return receiver


def step(sender):
    return attempt(lambda: sender.send(data=b"step") and sender.flush(wait=6))


results = {}
for (role, peer), has_attached in itertools.product(itertools.permutations(("sender", "receiver")), (False, True)):
    name = f"{'attached' if has_attached else 'new'}-{role}"
    ends = {role: start(role, name)}
    if has_attached:
        ends[peer] = start(peer, name)
        require(step(ends["sender"]) is True)
        ends[peer].worker.kill()
    if not CONTROL:
        ends[role].worker.pause()
    sleep(4 if has_attached else 1.2)
    ends[role].worker.wake()
    ends[peer] = start(peer, name)
    results[name] = step(ends["sender"]) is True or ends[role].status().code
    for end in ends.values():
        end.worker.kill()
verdict(any(result is not True for result in results.values()), f"the next step after each pause: {results}")
PY
