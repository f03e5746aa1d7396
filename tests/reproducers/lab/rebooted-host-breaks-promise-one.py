#!/usr/bin/env -S python3 -B
"""One host of two gets SIGTERM, as at a reboot or a preemption, and rejoins with the same command. Its launcher has
deleted its workers' disks, so the audit reports lost data. CONTROL=1 loses the host by SIGKILL instead."""

from lib.two_jobs import *

file = scenario(10, "300KB", "20Mbit")
hosts = [start_host(index, file) for index in (0, 1)]
until(lambda: has_bursts("host0", 5) or has_bursts("host1", 5), "the run was under way")
lost = 1 if has_bursts("host1", 1) else 0
hosts[lost].child.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
hosts[lost].wait()
time.sleep(0.5)
hosts[lost] = start_host(lost, file)
if [host.wait() for host in hosts] != [0, 0]:
    cannot(f"the run did not end: {[host.err for host in hosts]}")
audit = taketurns("audit", "host0", "host1")
verdict(audit.code == 1, f"audit exited {audit.code}; promise 1 is {outcome(audit, 1)}")
