#!/bin/bash
# Rank 1's host lets in only packets of flows that it began. Its table of flows is emptied, as when the firewall is
# reloaded, between a large all_reduce and some barriers. Rank 1 can reach rank 0 throughout, and all settings but `silence` (4 s) are the defaults.
# The group must go on. CONTROL=1 leaves the table alone.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import socket, struct, time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own])
    try:
        with tt.Group(endpoint, own, members, timeout=30, silence=4) as group:
            for step in range(20):
                group.all_reduce(np.ones(500_000))
            say("working")
            hear()
            for step in range(3):
                group.barrier()
            say("done")
    except tt.Error as error:
        say("error", str(error))

def forget_flows():
    link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12)
    link.send(struct.pack("IHHIIBBH", 20, 0x102, 5, 1, 0, socket.AF_INET, 0, 0))  # IPCTNL_MSG_CT_DELETE, for all.
    say("forgot" if struct.unpack_from("i", link.recv(4096), 16)[0] == 0 else "refused")

dispatch(globals())
Router()
hosts, failed, runs = [Host(1), Host(2)], 0, 6
hosts[1].sh("nft -f -", """table ip wall { chain coming { type filter hook input priority 0; policy drop;
                                                         iifname lo accept; ct state established,related accept; }; }""")
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    ranks = [Child(rank, key, own, [f"{host.address}:{port}" for host in hosts], host=hosts[own]) for own in (0, 1)]
    for each in ranks:
        each.expect("working")
    if not CONTROL:
        Child(forget_flows, host=hosts[1]).expect("forgot")
    for each in ranks:
        each.tell()
    began = time.monotonic()
    result = ranks[0].hear(10)
    print(f"after {time.monotonic() - began:.1f} s: {result}")
    failed += result != ["done"]
    for each in ranks:
        each.kill()
verdict(failed, f"jobs that failed, of {runs}: {failed}")
PY
