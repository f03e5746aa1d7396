#!/bin/bash
# Two ranks have two NICs each. They have no free descriptor for the 3 s in which they first meet, and then plenty.
# Some seconds later one host's first NIC drops all packets, and the traffic must move to the second.
# With CONTROL=1, descriptors never run out.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import contextlib
import resource
import taketurns as tt
from cluster import *
from procs import *

MEMBERS = ["10.0.0.1:7000", "10.0.0.2:7000"]


def rank(number):
    logging.disable()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    endpoint, held = tt.GroupEndpoint(tt.Key.of_user(), MEMBERS[number], interfaces="eth0,eth1"), []
    with contextlib.suppress(OSError):
        for _ in range(0 if CONTROL else 1024):
            held.append(os.dup(0))
    threading.Timer(3, lambda: list(map(os.close, held))).start()
    say("listening")
    group = tt.Group(endpoint, number, MEMBERS, silence=6, timeout=20)
    work(lambda: group.all_reduce(array("i", [1]) * 100_000, "sum"))


dispatch(globals())
hosts = [Host(number) for number in (1, 2)]
for host in hosts:
    host.sh("; ".join(f"ip addr add 10.0.{nic}.{host.number}/24 dev eth{nic}" for nic in (0, 1)))
time.sleep(2)
second = Rank(rank, 1, host=hosts[1])
second.expect("listening")
first = Rank(rank, 0, host=hosts[0])
first.expect("listening")
if errors := refusals([first, second]):
    verdict(True, f"the ranks did not join: {errors}")
time.sleep(15)
sent = hosts[1].sent()
first.ask()
hosts[1].cut(0)
time.sleep(9)
facts = first.ask()
verdict(facts["error"] or facts["pause"] > 5, f"the NICs sent {sent} bytes; after the first one's loss: {facts['error']}")
PY
