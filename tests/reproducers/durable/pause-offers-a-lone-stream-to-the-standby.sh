#!/bin/bash
# S4, S10. As waiting-standby-fails-a-healthy-stream, but the durable stream is the flow's only one. A name lists a receiver and
# its waiting standby. Nobody is replaced, but the sender is paused for 4 s. It then makes the standby a full Offer in place of
# an inquiry, and fails with `fenced`, although its receiver is well and was never away. That is a race with the name's lookup,
# so four such jobs run. Release 0.4 goes on. CONTROL=1 pauses for 2 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.writelines(f"127.0.{job}.{host} worker{job}\n" for job in range(4) for host in (3, 4))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
deliver = lambda sender: sender.send(data=b"step") and sender.flush()
senders = []
for job in range(4):
    Worker(f"127.0.{job}.3", f"r{job}").receiver(**DURABLE).start("drain")
    senders.append(Worker(f"127.0.{job}.2", f"s{job}").sender(f"worker{job}:{PORT}", **DURABLE))
    require(deliver(senders[-1]))
    Worker(f"127.0.{job}.4", f"standby{job}").receiver(**DURABLE).start("drain")
sleep(0.5)
for sender in senders:
    sender.worker.pause()
sleep(2 if CONTROL else 4)
for sender in senders:
    sender.worker.wake()
results = [attempt(deliver, sender) for sender in senders]
verdict(results != [True] * 4, f"the next step of each job: {results}")
PY
