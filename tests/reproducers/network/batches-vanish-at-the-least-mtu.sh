#!/bin/bash
# N7: if batches are lost but single datagrams pass, the sender stops using GSO. On a route whose MTU is 576 it never does, since
# MtuDiscovery::on_lost() ignores every datagram of up to that size, also for its count of lost batches. The stream fails with
# `peer_silent`. In the control the MTU is 600.
exec "$(dirname "$0")/../lib/workers" <<'PY'
shell(f"ip link set lo mtu {600 if CONTROL else 576}")
drop("meta length > 600")  # On loopback the filter sees a batch whole.
sender = Worker(A).sender(B, timeout=5)
Worker(B).receiver().start("drain", quiet=1)
result = attempt(lambda: sender.send(size=100_000, times=20) and sender.flush(wait=20))
verdict(result is not True, f"the flush of 2 MB: {result}")
PY
