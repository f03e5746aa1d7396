#!/bin/bash
# A third host has no key. It has seen the first bytes of one TCP connection between two ranks, and sends the same bytes
# on 1,100 connections of its own. The ranks have the usual limit of 1,024 descriptors, and must still be able to open a
# file, as for a checkpoint.
# With CONTROL=1, it sends zeros instead.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import resource
import socket
from cluster import *
from procs import *
from recording import Recording


def stranger(host, port, text):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
    kept, answered = [], 0
    try:
        for _ in range(1100):
            kept.append(socket.create_connection((host, port), 2))
            kept[-1].send(bytes.fromhex(text))
            answered += len(kept[-1].recv(100)) > 0
    except OSError:
        pass
    say("answered", answered)
    hear()


dispatch(globals())
hosts = [Host(number, [0]) for number in (1, 2, 3)]
for host in hosts:
    host.sh(f"ip addr add 10.0.0.{host.number}/24 dev eth0")
recording, members = Recording("h1n0"), ["10.0.0.1:7000", "10.0.0.2:7000"]
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 2048))
ranks = [Rank(summing_rank, rank, members, members[rank], {}, 10, host=hosts[rank]) for rank in range(2)]
if errors := refusals(ranks):
    fabric.cannot(errors)
openings = recording.openings(2) or fabric.cannot("the ranks made no TCP connection")
_, host, port, data = openings[0]
data = bytes(len(data)) if CONTROL else data
third = Child(stranger, host, port, data.hex(), host=hosts[2])
(answered,) = third.expect("answered", 40)
errors = [error for rank in ranks if (error := rank.ask("open('checkpoint', 'w').close()") or rank.ask()["error"])]
verdict(errors, f"{answered} connections without the key were answered; saving a file: {errors or 'worked'}")
PY
