#!/usr/bin/env -S python3 -B
"""L7, L8: a host is killed and rejoins, but its --state is empty, as /tmp is after a reboot. The transport sees the
loss and the job recovers, yet the audit says that an end restarted at 0 "on its own disk", and exits 1. CONTROL=1
keeps the state."""

import shutil
from pathlib import Path

from lib.lab import logged_bursts, scenario, start_host
from lib.rig import CONTROL, cannot, play, taketurns, until


def script():
    Path("scenario.toml").write_text(scenario(8))
    hosts = [start_host(index, 2) for index in range(2)]
    until(lambda: logged_bursts("host1") >= 20, "the run was under way")
    hosts[1].kill()
    if not CONTROL:
        shutil.rmtree("host1/taketurns-disks")
    hosts[1] = start_host(1, 2)
    if [host.wait() for host in hosts] != [0, 0]:
        cannot(f"the run did not end: {[host.err for host in hosts]}")
    audit = taketurns("audit", "host0", "host1")
    if audit.wait() == 3:
        cannot(audit.err)
    return audit.wait() == 1, f"the audit exited {audit.wait()}; {audit.out.count('on its own disk')} ends are blamed"


play(script)
