#!/bin/bash
# Two hosts have two NICs each on one IPv4 subnet, with Linux's default ARP and working IPv6 link-local addresses. The
# receiver's first NIC is removed, and the receiver restarts. That NIC comes back, and 1.5 s later the second is removed.
# One NIC is healthy at all times, so the stream must go on. It is played on eight pairs of hosts at once.
# With CONTROL=1, the hosts have the ARP settings of docs/nics.md, which it gives as the alternative to IPv6.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import logging
from concurrent.futures import ThreadPoolExecutor
import taketurns as tt
from nics import *
from procs import *

logging.disable()
dispatch(globals())
key, options = tt.Key.generate().to_text(), {"durable": True, "no_rivals": True, "timeout": 5}


def play(a, b):
    def start_receiver():
        return End(receiver, key, b.at(), {"interfaces": b.names, "state_folder": str(b.number)}, options, host=b)

    taker, settings = start_receiver(), {"interfaces": a.names, "state_folder": str(a.number)}
    giver = End(sender, key, a.at(0, 0), b.at(), settings, options, 30_000, 0.01, host=a)
    time.sleep(1)
    b.sh("ip link del eth0")
    time.sleep(2)
    taker.kill()
    taker = start_receiver()
    time.sleep(2)
    b.plug_in(0)
    time.sleep(1.5)
    taker.facts()
    b.sh("ip link del eth1")
    time.sleep(7)
    pause, error = taker.facts()["pause"], giver.facts()["error"]
    print(f"the longest pause was {pause:.2f} s, and the error is {error}", flush=True)
    return error is not None


hosts = [Host(number, layout="ipv4" if CONTROL else "ipv4-plain") for number in range(1, 17)]
time.sleep(1.1)
failures = sum(ThreadPoolExecutor(8).map(play, hosts[::2], hosts[1::2]))
verdict(failures, f"streams that failed beside a healthy NIC: {failures} of 8")
PY
