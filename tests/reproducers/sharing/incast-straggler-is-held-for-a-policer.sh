#!/bin/bash
# 27 workers each send a burst of 16 MB, in messages of 100 KB, to one receiver with one lane. The network drops nothing,
# and the receiver is the bottleneck, so with equal shares all bursts end together. No burst may take over 1.5 times the
# median of its round. Each job runs six rounds. It needs about four cores.
# CONTROL=1 makes a link of 2 Gbit/s the bottleneck.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import taketurns as tt
from fabric import Host, Router
from procs import *

WORKERS = 27

def receiver(key):
    endpoint, selector = tt.Endpoint(tt.Key.from_text(key), "0.0.0.0:7000", lanes=1), tt.Selector()
    for stream in (streams := [endpoint.open_receiver(f"from {worker}") for worker in range(WORKERS)]):
        selector.watch_receive(stream)
    while True:
        for stream in selector.wait():
            while message := stream.try_receive():
                stream.start_commit(message.end)

def sender(key, peer, worker):
    endpoint = tt.Endpoint(tt.Key.from_text(key), lanes=1)
    stream, message = endpoint.open_sender(peer, f"from {worker}"), bytes(100_000)
    stream.send(b"")
    stream.flush()
    say("ready")
    while True:
        began = hear()
        for _ in range(160):
            stream.send(message)
        stream.flush()
        say(time.monotonic() - began, endpoint.statistics().flows[0].policer_bits_per_second)

dispatch(globals())
router, hosts, key = Router(), [Host(number) for number in range(WORKERS + 1)], tt.Key.generate().to_text()
if CONTROL:
    router.shape(hosts[0], "2gbit")
ratios, end = [], time.monotonic() + 45
while time.monotonic() < end:
    job = [Child(receiver, key, host=hosts[0])]
    job += [Child(sender, key, f"{hosts[0].address}:7000", worker, host=hosts[worker + 1]) for worker in range(WORKERS)]
    for each in job[1:]:
        each.expect("ready")
    for number in range(1, 7):
        began = time.monotonic()
        for each in job[1:]:
            each.tell(began)
        bursts = sorted(each.hear() for each in job[1:])
        (median, _), (longest, limit) = bursts[WORKERS // 2], bursts[-1]
        ratios.append(longest / median)
        if ratios[-1] > 1.5:
            print(f"round {number}: median {median:.2f} s, longest {longest:.2f} s, with a policer limit of {limit / 1e6:.0f} Mbit/s")
        time.sleep(0.2)
    for each in job:
        each.kill()
hosts[0].sh("awk '/^Udp: [0-9]/ { print \"datagrams that overflowed the receiving socket:\", $6 }' /proc/net/snmp")
late = [ratio for ratio in ratios if ratio > 1.5]
verdict(late, f"rounds with a late burst, of {len(ratios)}: {len(late)}; the worst took {max(ratios):.1f} times the median")
PY
