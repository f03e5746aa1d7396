#!/bin/bash
# Ranks 0 and 1 wait in a barrier. Rank 2 is killed, and its supervisor restarts it at once at the same address. As the
# documents advise, the new process creates a group with a new name. The others must fail at once (this allows 3 s),
# so that they can join it. They wait for all of `silence`, which is 10 s here and 60 s by default.
# The router drops ICMP. Without that, this shows only if no heartbeat meets the closed port.
# CONTROL=1 gives the new process's group the old name.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members, name):
    say("loaded")
    hear()
    group = tt.Group(tt.GroupEndpoint(tt.Key.from_text(key), members[own]), own, members, name=name, silence=10)
    try:
        group.barrier()
        say("joined")
        hear() if own == 2 else group.barrier()
    except tt.Error as error:
        say("error", time.monotonic(), type(error).__name__, str(error))
    hear()

dispatch(globals())
Router().add("no ICMP", "meta l4proto icmp drop")
hosts, delays = [Host(number) for number in range(3)], []
for port in range(7000, 7004):
    key, members = tt.Key.generate().to_text(), [f"{host.address}:{port}" for host in hosts]
    ranks = [Child(rank, key, own, members, "attempt 1", host=hosts[own]) for own in range(3)]
    successor = Child(rank, key, 2, members, "attempt 1" if CONTROL else "attempt 2", host=hosts[2])
    for each in ranks + [successor]:
        each.expect("loaded")
    for each in ranks:
        each.tell()
    for each in ranks:
        each.expect("joined")
    time.sleep(1)
    ranks[2].kill()
    killed = time.monotonic()
    successor.tell()
    errors = [each.expect("error", 15) for each in ranks[:2]]
    delays.append(max(error[0] for error in errors) - killed)
    print(f"after {delays[-1]:.1f} s:", *errors[0][1:])
    for each in ranks + [successor]:
        each.kill()
late = sum(delay > 3 for delay in delays)
verdict(late, f"restarts that took over 3 s to show, of {len(delays)}: {late}")
PY
