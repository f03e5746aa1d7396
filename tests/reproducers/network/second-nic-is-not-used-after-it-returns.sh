#!/bin/bash
# A host has two NICs, and its usual route leaves by the first. The endpoint listens on the second one's address, and
# the router drops packets that come in by the wrong link. The second NIC then goes away and comes back:
#   flap:   it is down for 11 s, of a timeout of 18 s.
#   reload: it is removed and created again at once, with the same name and address, as when its driver is reloaded.
# Data must move within 250 ms of the repair (this allows 1 s more than plain UDP needs on that NIC).
# CONTROL=1 makes the second NIC the usual route.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import taketurns as tt
from fabric import Host, Router, sh
from procs import *
from repair import receiver, sender

dispatch(globals())
router, key, delays = Router(), tt.Key.generate().to_text(), {}
for number, fault in ((1, "flap"), (3, "reload")):
    a, b, net = Host(number), Host(number + 1), f"10.2.{number}"
    a.sh(f"ip route del default; ip route add default via 10.1.{number}.1 metric 50")
    router.add(fault, f"iifname h{number} ip saddr {net}.2 drop")

    def plug_in():
        sh(f"ip link add name second{number} type veth peer name eth1 netns {a.holder.pid}\n"
           f"ip addr add {net}.1/24 dev second{number}; ip link set second{number} up")
        a.sh(f"echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 0 > /proc/sys/net/ipv4/conf/eth1/rp_filter\n"
             f"ip addr add {net}.2/24 dev eth1")
        bring_up()

    def bring_up():
        a.sh(f"ip link set eth1 up; ip route add default via {net}.1 metric {10 if CONTROL else 100}")

    plug_in()
    Child(receiver, key, 18, host=b)
    stream = Child(sender, key, 18, f"{net}.2:0", b.address, b.address, "eth1", host=a)
    stream.expect("working")
    if fault == "flap":
        a.sh("ip link set eth1 down")
        time.sleep(11)
        bring_up()
    else:
        a.sh("ip link del eth1")
        plug_in()
    stream.tell(time.monotonic())
    data, ping, error = stream.expect("moved", 25)
    print(f"{fault}: plain UDP worked in {ping:.2f} s, and the stream", f"in {data:.2f} s" if data else f"failed: {error}")
    delays[fault] = data - ping if data else float("inf")
verdict(max(delays.values()) > 1, "delay after the repair: " + ", ".join(f"{fault} {delay:.2f} s" for fault, delay in delays.items()))
PY
