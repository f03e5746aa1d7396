#!/bin/bash
# Two ranks list two NICs each in TAKETURNS_INTERFACE, and run in a sandbox that forbids netlink. The first NIC then
# fails. The job must go on, or else have been refused or warned at its start that the list cannot be used.
# With CONTROL=1, netlink is allowed.
. "$(dirname "$0")/../lib/fabric.sh"
cc -shared -fPIC "$LIB/no_netlink.c" -o "$WORK/sandbox.so" || exit 2
run_python <<'PY'
import taketurns as tt
from cluster import *
from procs import *

MEMBERS = ["10.0.0.1:7000", "10.0.0.2:7000"]


def rank(number):
    os.dup2(os.open(f"log{number}", os.O_WRONLY | os.O_CREAT), 2)
    logging.basicConfig(level=logging.WARNING)
    try:
        group = tt.Group(tt.GroupEndpoint(tt.Key.of_user(), MEMBERS[number]), number, MEMBERS, silence=6, timeout=20)
    except tt.Error as error:
        return say("refused", repr(error))
    work(lambda: group.all_reduce(array("i", [1]) * 100_000, "sum"))


dispatch(globals())
hosts = [Host(number) for number in (1, 2)]
for host in hosts:
    host.sh("; ".join(f"ip addr add 10.0.{nic}.{host.number}/24 dev eth{nic}" for nic in (0, 1)))
settings = {"TAKETURNS_INTERFACE": "eth0,eth1", "LD_PRELOAD": "" if CONTROL else os.path.abspath("sandbox.so")}
ranks = [Rank(rank, n, host=hosts[n], env=settings) for n in range(2)]
errors = refusals(ranks)
time.sleep(2)
said = " ".join(errors) + open("log0").read()
if any(word in said.lower() for word in ("netlink", "interface")):
    verdict(False, f"it said: {said}")
if errors:
    fabric.cannot(errors)
hosts[1].cut(0)
time.sleep(9)
facts = ranks[0].ask()
verdict(facts["error"] or facts["pause"] > 5, f"no warning; after the first NIC's loss: {facts['error']}")
PY
