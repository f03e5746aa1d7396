#!/usr/bin/env -S python3 -B
"""L7, L8, L10: the machines that hold only switches are lost during a run, with their folders. load_whole_run() counts
the workers' logs and not the hosts' folders, so the audit judges the rest as a whole, healthy run, and blames the
transport for the outage. CONTROL=1 names the lost hosts' folders too."""

from pathlib import Path

from lib.lab import logged_bursts, lone_job, start_host, verdict
from lib.rig import CONTROL, cannot, play, taketurns, until

HOSTS = 4


def script():
    Path("scenario.toml").write_text(lone_job(6))
    hosts = {f"host{index}": start_host(index, HOSTS) for index in range(HOSTS)}
    until(lambda: sum(map(logged_bursts, hosts)) >= 6, "the job had sent some bursts")
    others = [name for name in hosts if list(Path(name).glob("logs/*"))]
    for name in hosts.keys() - others:
        hosts[name].kill()
    if any(hosts[name].wait() for name in others):
        cannot(f"a host failed: {[hosts[name].err for name in others]}")
    audit = taketurns("audit", *(hosts if CONTROL else others))
    if audit.wait() == 3:
        return False, audit.err
    if not CONTROL and "too busy" in verdict(audit, 3):
        cannot(verdict(audit, 3))
    return "BROKEN" in verdict(audit, 3), f"audit exited {audit.wait()}: {verdict(audit, 3)}"


play(script)
