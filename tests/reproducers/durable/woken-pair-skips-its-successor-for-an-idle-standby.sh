#!/bin/bash
# B1, S15. A name lists a receiver and two standbys, whose endpoints run and open the stream only when they take over. The job is
# frozen, and goes on with a new sender and the first standby, which is 5 ms away. The old pair wakes. Its sender leaves the first
# standby's address before that can answer, asks the idle one, and returns to its old receiver. So the old pair delivers and
# acknowledges a second step 2, beside its running successors. No packet is lost. CONTROL=1 starts no idle standby.
exec "$(dirname "$0")/../lib/workers" <<'PY'
share_attempts()
FIRST, SECOND, OLD, BEHIND_RELAY = (f"127.0.1.{host}" for host in range(1, 5))
start = lambda host: Worker(host, f"state-{host}", shared_memory=0)
with open("hosts", "w") as hosts:
    hosts.writelines(f"{host} worker\n" for host in (FIRST, SECOND, OLD))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
relay(FIRST, BEHIND_RELAY, 5)

def deliver(sending, receiving, text, **options):
    receiver = start(receiving).receiver(**DURABLE, **options)
    receiver.start("drain")
    sender = start(sending).sender(f"worker:{PORT}", **DURABLE, **options)
    require(sender.send(data=text) and sender.flush(wait=15))
    return sender, receiver

old_sender, old_receiver = deliver(A, OLD, b"step 1")
place = old_receiver.committed()
sleep(0.5)
old_sender.worker.pause(), old_receiver.worker.pause()
new_sender, new_receiver = deliver(C, BEHIND_RELAY, b"step 2", resume_from=place)
if not CONTROL:
    start(SECOND)
old_receiver.worker.wake(), old_sender.worker.wake()
result = attempt(lambda: old_sender.send(data=b"stale step 2") and old_sender.flush())
stale = old_receiver.texts()[1:]
verdict(result is True or stale, f"the replaced sender's flush gave {result}, and its receiver was handed {stale}; "
                                 f"the successor was handed {new_receiver.texts()}, and is {new_sender.status().state}")
PY
