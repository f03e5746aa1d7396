#!/bin/bash
# S9, S10. A receiver's name lists the addresses of its eight NICs, and there is no standby. The network is out for 7 s, and the
# timeout is 10 s. After the repair the sender visits the seven other addresses, although its own receiver answers at each,
# so no data moves for 3.5 s more, and the stream fails. CONTROL=1 lists one address.
exec "$(dirname "$0")/../lib/workers" <<'PY'
with open("hosts", "w") as hosts:
    hosts.writelines(f"127.0.{nic}.3 worker\n" for nic in range(1 if CONTROL else 8))
shell("echo 'multi on' >host.conf && mount --bind host.conf /etc/host.conf && mount --bind hosts /etc/hosts")
sending = Worker(A, "s")
PORT += 1
Worker("0.0.0.0", "r").receiver(**DURABLE, timeout=10).start("drain")
sender = sending.sender(f"worker:{PORT}", **DURABLE, timeout=10)
deliver = lambda: sender.send(data=b"step") and sender.flush()
require(deliver())
drop("meta l4proto udp")
sleep(7)
drop()
repaired = now()
result = attempt(deliver)
verdict(result is not True or now() - repaired > 2, f"the next step gave {result}, {now() - repaired:.2f} s after the repair")
PY
