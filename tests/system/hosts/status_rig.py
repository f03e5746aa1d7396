"""Jobs on a World's hosts that keep status files."""

import json
import subprocess
import time

from conftest import PATIENCE, PROGRAM


def shape(host, interface, rate):
    host.run(f"tc qdisc replace dev {interface} root tbf rate {rate} burst 70k latency 10ms")


def shaped_hosts(world, count, rate):
    router, *hosts = world.routed(count)
    for number in range(1, count + 1):
        shape(router, f"port{number}", rate)
    return router, hosts


def start_rank(host, job, rank, address, members, *numbers):
    variables = [f"TAKETURNS_JOB={job}", f"RANK={rank}", f"WORLD_SIZE={len(members)}", "TAKETURNS_STATUS_DIR=status"]
    script = __file__.replace("status_rig", "status_rank")
    return host.start("env", *variables, "/usr/bin/python3", script, *map(str, numbers), address, *members)


def start_job(world, hosts, name, compute=0.2, megabytes=2, jitter=0.01, slow=None):
    """Starts a rank on each host. The rank `slow` computes for a tenth longer."""
    members = [f"10.0.{number + 1}.2:{9000 + len(world.processes)}" for number in range(len(hosts))]
    return [
        start_rank(host, name, rank, members[rank], members, compute * (1.1 if rank == slow else 1), jitter, megabytes)
        for rank, host in enumerate(hosts)
    ]


def status(world, *options):
    (world.folder / "status").mkdir(exist_ok=True)
    return subprocess.check_output([PROGRAM, "status", "status", *options], cwd=world.folder, text=True)


def report(world):
    return json.loads(status(world, "--json"))


def verdicts(world):
    """The kind and the ranks of each finding, by job."""
    return {
        job["name"]: [(each["kind"], *(rank["rank"] for rank in each["ranks"])) for each in job["findings"]]
        for job in report(world)["jobs"]
    }


def becomes(read, expected, within=PATIENCE):
    deadline = time.monotonic() + within
    while (seen := read()) != expected:
        assert time.monotonic() < deadline, seen
        time.sleep(1)
