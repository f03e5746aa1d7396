#!/usr/bin/env -S python3 -B
"""L7, L8: a host is replaced, and rejoins with an empty --out and --state. The beginning of its logs is missing, but
the audit takes that for bytes that were acknowledged and never held, and exits 1. CONTROL=1 keeps the folder."""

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
        shutil.rmtree("host1")
    hosts[1] = start_host(1, 2)
    if [host.wait() for host in hosts] != [0, 0]:
        cannot(f"the run did not end: {[host.err for host in hosts]}")
    audit = taketurns("audit", "host0", "host1")
    verdict = " ".join(" ".join(audit.out.partition("\n1. ")[2].splitlines()[:2]).split())
    return audit.wait() == 1, f"the audit exited {audit.wait()}: {verdict or audit.err}"


play(script)
