#!/bin/bash
# The receiver's name has three addresses, of which only the first can be reached. The link is cut for about 12 s, three
# times. Data must move within 250 ms of each repair (this allows 500). CONTROL=1 gives the name one address.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import taketurns as tt
from fabric import Host, Router, sh
from procs import *
from repair import receiver, sender

dispatch(globals())
router, a, b, key = Router(), Host(1), Host(2), tt.Key.generate().to_text()
with open("hosts", "w") as hosts:
    hosts.writelines(f"{address} peer\n" for address in [b.address, "10.1.8.2", "10.1.9.2"][:1 if CONTROL else 3])
sh("mount --bind hosts /etc/hosts")
Child(receiver, key, 30, host=b)
stream = Child(sender, key, 30, "0.0.0.0:0", "peer", b.address, "eth0", host=a)
stream.expect("working")
delays = []
for length in (10.5, 11.5, 12.5):
    router.add("cut", "drop")
    time.sleep(length)
    router.remove("cut")
    stream.tell(time.monotonic())
    data, ping, error = stream.expect("moved")
    print(f"after a cut of {length} s, plain UDP worked in {ping:.2f} s, and the stream", f"in {data:.2f} s" if data else error)
    delays.append(data - ping if data else float("inf"))
    time.sleep(1)
verdict(max(delays) > 0.5, f"the longest delay after a repair: {max(delays):.2f} s")
PY
