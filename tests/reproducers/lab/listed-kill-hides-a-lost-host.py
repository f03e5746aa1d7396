#!/usr/bin/env -S python3 -B
"""L7 and L10: one of two hosts is lost for 4 s and rejoins, and meanwhile the scenario kills every job for 0.3 s. The
audit takes the workers' restart for the listed one, and lost_host() reads `rejoined` only of a host with no workers. So
it reports no unlisted outage, and calls promise 3 broken instead of `untested`. CONTROL=1 leaves the listed kill
out."""

import time
from pathlib import Path

from lib.lab import logged_bursts, scenario, start_host
from lib.rig import CONTROL, cannot, play, taketurns, until

KILL = '[[event]]\nat = "4s"\nfor = "0.3s"\ndo = "kill"\njobs = ["job0", "job1"]\n'


def script():
    Path("scenario.toml").write_text(scenario(9, racks=2) + ("" if CONTROL else KILL))
    hosts = [start_host(index, 2) for index in range(2)]
    until(lambda: logged_bursts("host1") >= 8, "the jobs had sent some bursts")
    hosts[1].kill()
    time.sleep(4)
    hosts[1] = start_host(1, 2)
    if [host.wait() for host in hosts] != [0, 0]:
        cannot(f"a host failed: {hosts[0].err} {hosts[1].err}")
    audit = taketurns("audit", "host0", "host1")
    verdict = next((" ".join(line.split()) for line in audit.out.splitlines() if line.startswith("3. ")), audit.err)
    return "The times are in doubt" not in audit.out or "BROKEN" in verdict, f"audit exited {audit.wait()}: {verdict}"


play(script)
