#!/bin/bash
# Two hosts have two NICs each, on two subnets, and a sender sends urgent messages of 3,000 bytes. The receiver's NICs take
# turns to drop every packet of over 400 bytes silently, with a healthy pause in between. One NIC is always healthy, so
# the stream must go on. It is played twice. With CONTROL=1, the faulty NIC drops all packets.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import logging
import taketurns as tt
from nics import *
from procs import *

logging.disable()
dispatch(globals())
a, b, key, failures = Host(1), Host(2), tt.Key.generate().to_text(), 0
time.sleep(1.1)
for _ in range(2):
    taker = End(receiver, key, b.at(), {"interfaces": b.names}, {}, host=b)
    options = {"urgent": True, "timeout": 5}
    giver = End(sender, key, a.at(0, 0), b.at(), {"interfaces": a.names}, options, 3000, 0.01, host=a)
    time.sleep(1)
    for nic in 0, 1, 0, 1, 0:
        taker.facts()
        drop(*(rule + ("" if CONTROL else " meta length > 400") for rule in both_ways(b, nic)))
        time.sleep(1)
        if taker.facts()["pause"] > 0.8:
            time.sleep(6)
        drop()
        time.sleep(0.7)
        if error := giver.facts()["error"]:
            print(f"while only eth{nic} was faulty: {error}")
            failures += 1
            break
    taker.kill()
    giver.kill()
verdict(failures, f"urgent streams that failed beside a healthy NIC: {failures} of 2")
PY
