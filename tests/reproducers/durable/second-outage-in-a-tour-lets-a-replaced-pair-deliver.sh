#!/bin/bash
# B1, S15. A name lists a receiver, a spare host and an idle standby. The job is frozen for 4 s, runs for 0.8 s, and is
# frozen again. Only now is it replaced, by a new sender and a receiver on the spare host. The old pair wakes, and the name
# still lists its receiver. So it delivers and acknowledges a second step 2 beside its running successors. CONTROL=1 gives
# all ends an attempts_folder.
exec "$(dirname "$0")/../lib/workers" <<'PY'
share_attempts() if CONTROL else count_attempts()
OLD, SPARE, IDLE = (f"127.0.1.{host}" for host in range(1, 4))
start = lambda host: Worker(host, f"state-{host}", shared_memory=0)
with open("hosts", "w") as hosts:
    hosts.writelines(f"{host} worker\n" for host in (OLD, SPARE, IDLE))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")

def deliver(sending, receiving, text, **options):
    receiver = start(receiving).receiver(**DURABLE, **options)
    receiver.start("drain")
    sender = start(sending).sender(f"worker:{PORT}", **DURABLE, **options)
    require(sender.send(data=text) and sender.flush(wait=15))
    return sender, receiver

old_sender, old_receiver = deliver(A, OLD, b"step 1")
place = old_receiver.committed()
start(IDLE)
sleep(0.5)
old_sender.worker.pause(), old_receiver.worker.pause()
sleep(4)
old_receiver.worker.wake(), old_sender.worker.wake()
sleep(0.8)
old_sender.worker.pause(), old_receiver.worker.pause()
new_sender, new_receiver = deliver(C, SPARE, b"step 2", resume_from=place)
sleep(4)
old_receiver.worker.wake(), old_sender.worker.wake()
result = attempt(lambda: old_sender.send(data=b"stale step 2") and old_sender.flush())
stale = old_receiver.texts()[1:]
verdict(result is True or stale, f"the replaced sender's flush gave {result}, and its receiver was handed {stale}; "
                                 f"the successor was handed {new_receiver.texts()}, and is {new_sender.status().state}")
PY
