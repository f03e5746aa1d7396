#!/usr/bin/env -S python3 -B
"""A run under `fair` stands in for a policy that gains nothing. It is compared with a fair run that was played with
--paths 1, and promise 4 comes out as kept. Refusing the pair would be right. CONTROL=1 gives both the same options."""

from lib.two_jobs import *

file = scenario(fabric='leaf_spine = { racks = 2, spines = 2, uplink = "100Mbit" }\nrouting = "ecmp"')
sim(file, "judged", "--policy", "fair")
sim(file, "baseline", "--policy", "fair", *([] if CONTROL else ["--paths", "1"]))
audit = taketurns("audit", "judged", "--against", "baseline")
verdict(outcome(audit, 4) == "kept", audit.out.partition("\n4. ")[2].partition("\n")[0] or audit.last_error)
