#!/bin/bash
# S9, S10. An endpoint has thousands of idle durable streams to a name with an IPv4 and an IPv6 address, and there is no standby.
# The network is out for 5 s. After the repair, each stream that hears its receiver again starts the flow's visit anew, and no
# Offer leaves meanwhile. So data stands still for many seconds, and 10,000 streams fail at their timeout.
# Release 0.4 goes on at once. CONTROL=1 lists one address.
exec "$(dirname "$0")/../lib/workers" <<'PY'
STREAMS = int(os.environ.get("STREAMS", 10000))
with open("hosts", "w") as hosts:
    hosts.write(f"{B} worker\n" + ("" if CONTROL else "::1 worker\n"))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiving, sending = Worker(B, "/run/r", shared_memory=0), Worker(A, "/run/s", shared_memory=0)
receivers = [receiving.receiver(f"s{index}", **DURABLE) for index in range(STREAMS)]
senders = [sending.sender(f"worker:{PORT}", f"s{index}", **DURABLE) for index in range(STREAMS)]
busy = senders[:: STREAMS // 20]
for receiver in receivers[:: STREAMS // 20]:
    receiver.start("drain")

def deliver():
    for sender in busy:
        sender.send(data=b"step")
    return {attempt(sender.flush, wait=35) for sender in busy}

require(deliver() == {True})
sleep(5)
drop("meta l4proto udp")
sleep(5)
drop()
repaired = now()
results = attempt(deliver)
took = now() - repaired
failed = sum(end.status().state == "failed" for end in senders[::10] + receivers[::10])
verdict(results != {True} or took > 3, f"{took:.1f} s after the repair, the flushes gave {results}; {failed} of {STREAMS // 5} sampled ends failed")
PY
