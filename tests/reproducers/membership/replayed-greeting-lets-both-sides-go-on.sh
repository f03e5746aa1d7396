#!/bin/bash
# Three ranks make sums, and shrink after a failure. A client without the key has seen the first bytes of their TCP
# connections. Rank 2 is then cut off from the others, which go on without it. The client, on rank 2's side, sends those
# bytes again on connections of its own, and closes them. It never touches a connection of the job.
# Rank 2 is a minority, so it must not go on too.
# With CONTROL=1, the client sends zeros instead.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import socket
import taketurns as tt
from cluster import *
from procs import *
from recording import Recording

MEMBERS = [f"10.0.0.{number}:7000" for number in (1, 2, 3)]


def rank(number):
    logging.disable()
    endpoint = tt.GroupEndpoint(tt.Key.of_user(), MEMBERS[number], interfaces="eth0,eth1")
    group = tt.Group(endpoint, number, MEMBERS, silence=4, timeout=15)
    say("open")
    try:
        for _ in range(600):
            group.all_reduce(array("i", [1]), "sum")
            time.sleep(0.1)
    except tt.PeerSilentError:
        pass
    try:
        group, count = group.shrink(), array("i", [1])
        group.all_reduce(count, "sum")
        say("went on", count[0])
    except tt.Error as error:
        say("stopped", type(error).__name__)
    hear()


def stranger(openings):
    hear()
    for host, port, text in openings:
        try:
            with socket.create_connection((host, port), 1) as connection:
                connection.send(bytes(len(text) // 2) if CONTROL else bytes.fromhex(text))
                connection.recv(100)
        except OSError:
            pass


dispatch(globals())
hosts = [Host(number) for number in (1, 2, 3, 4)]
for host in hosts:
    host.sh("; ".join(f"ip addr add 10.0.{nic}.{host.number}/24 dev eth{nic}" for nic in (0, 1)))
recordings = [Recording(f"h3n{nic}") for nic in (0, 1)]
ranks = [Child(rank, number, host=hosts[number]) for number in range(3)]
if errors := refusals(ranks):
    fabric.cannot(errors)
seen = [each for recording in recordings for each in recording.openings(3)]
openings = [(host, port, data.hex()) for _, host, port, data in seen if host.endswith(".3")]
client = Child(stranger, openings, host=hosts[3])
for nic in 0, 1:
    sh(f"ip link add name other{nic} up type bridge; for n in 3 4; do ip link set h${{n}}n{nic} master other{nic}; done")
client.tell()
outcomes = [each.hear(35) or ["no answer"] for each in ranks]
verdict(outcomes[2][0] == "went on" == outcomes[0][0], f"the ranks, with the sizes of their new groups: {outcomes}")
PY
