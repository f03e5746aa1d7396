#!/bin/bash
# S9, S10. A receiver's name has an IPv4 and an IPv6 address, and there is no standby. For 4 s, the sender's packets are lost,
# while the receiver's pass. The sender then waits to visit the other address until its session is answered, but sends
# nothing in that session. So it is mute until the receiver forgets the session, 10 s after the cut began. A receiver that
# holds the stream's end never forgets it, and the stream fails at its timeout. END=0 shows the stall in mid-stream.
# Release 0.4 goes on at once. CONTROL=1 lists one address.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.write(f"{B} worker\n" + ("" if CONTROL else "::1 worker\n"))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
receiver = Worker(B, "r", shared_memory=0).receiver(**DURABLE)
sender = Worker(A, "s", shared_memory=0).sender(f"worker:{PORT}", **DURABLE)
require(sender.send(data=b"step"))
call = "finish" if os.environ.get("END") != "0" else "flush"
result = sender.start(call, wait=45)
last = [receiver.receive() for _ in range(2 if call == "finish" else 1)][-1]
drop(f"ip daddr {B} udp dport {PORT}")
sleep(3.5)  # The receiver works on what it has received.
receiver.start_commit(place=last.end)
sleep(0.5)
drop()
repaired = now()
outcome = attempt(result.result)
took = now() - repaired
verdict(outcome is not True or took > 2, f"{took:.2f} s after the repair, the {call} gave {outcome}, and the receiver is {receiver.status().state}")
PY
