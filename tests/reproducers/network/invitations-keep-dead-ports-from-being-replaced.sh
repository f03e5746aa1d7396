#!/bin/bash
# Two ranks use `paths=4`, and the hashed paths of all four ports of rank 0 toward rank 1 are dead. Any other port would
# work. A plain stream replaces a silent port and connects within seconds. In a group, rank 1 keeps inviting rank 0, and
# each invitation ties rank 0's Hellos to a port that it already has. No port is ever replaced, and the group fails
# with an error that blames a firewall (N2, N3).
# CONTROL=1 opens a plain stream each way on the same network, so that there are no invitations.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
from concurrent.futures import ThreadPoolExecutor

import fabric
import taketurns as tt
from procs import CONTROL, Child, dispatch, hear, say, verdict

PORTS, SILENCE = range(7000, 7004), 25  # Each job has a port.


def member(key, rank):
    def meet(port):
        addresses = [f"10.1.{host}.2:{port}" for host in range(2)]
        try:
            if CONTROL:
                kept.append(sender := endpoints[port].open_sender(addresses[1 - rank], f"from {rank}", timeout=SILENCE))
                kept.append(receiver := endpoints[port].open_receiver(f"from {1 - rank}", timeout=SILENCE))
                sender.send(b"hello")
                receiver.receive()
            else:
                kept.append(group := tt.Group(endpoints[port], rank, addresses, timeout=SILENCE + 5, silence=SILENCE))
                group.barrier()
        except tt.Error as error:
            return repr(error)

    kind = tt.Endpoint if CONTROL else tt.GroupEndpoint
    endpoints, kept = {port: kind(tt.Key.from_text(key), f"10.1.{rank}.2:{port}", paths=4) for port in PORTS}, []
    say("listening")
    hear()
    say(*ThreadPoolExecutor(len(PORTS)).map(meet, PORTS))
    hear()


dispatch(globals())
router = fabric.Router()
key = tt.Key.generate().to_text()
ranks = [Child(member, key, rank, host=fabric.Host(rank)) for rank in range(2)]
for rank in ranks:
    rank.expect("listening")
toward_rank_1 = f"ip saddr 10.1.0.2 udp dport {PORTS[0]}-{PORTS[-1]}"
router.add("paths", f"{toward_rank_1} drop")
for rank in ranks:
    rank.tell()
time.sleep(1.5)
with open(f"/proc/{ranks[0].process.pid}/net/udp") as sockets:
    dead = {int(line.split()[1].split(":")[1], 16) for line in sockets.readlines()[1:]}
router.add("paths", f"{toward_rank_1} udp sport {dead} drop")
began = time.monotonic()
results = [rank.hear(began + SILENCE + 15 - time.monotonic()) or ["no answer"] * len(PORTS) for rank in ranks]
errors = [first or second for first, second in zip(*results) if first or second]
print(*errors[:1])
verdict(bool(errors), f"with {len(dead)} dead ports, {len(errors)} of {len(PORTS)} jobs had failed after {time.monotonic() - began:.1f} s")
PY
