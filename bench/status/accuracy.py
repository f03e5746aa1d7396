"""Compares what `taketurns status` says of real processes with the truth. It needs root, and takes three minutes.

usage: accuracy.py [CASE]...
"""

import csv
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system/hosts"))
from conftest import BUILD, PROGRAM, World, succeeds  # type: ignore
from status_rig import report, shape, shaped_hosts, start_job, verdicts  # type: ignore

SECONDS = 25


def stragglers(world: Any) -> str:
    _, hosts = shaped_hosts(world, 4, "1gbit")
    for compute, jitter in [(0.05, 0.01), (0.2, 0.03), (0.3, 0.1), (1, 0.02)]:
        start_job(world, hosts, f"slow2-{compute}-{jitter}", compute, compute * 4, jitter, slow=2)
        start_job(world, hosts, f"healthy-{compute}-{jitter}", compute, compute * 4, jitter)
    time.sleep(SECONDS)
    return str(verdicts(world))


def bad_nic(world: Any, count: int, rate: str = "400mbit", lost_in_1000: int = 0) -> str:
    """Rank 1 has the bad NIC."""
    router, hosts = shaped_hosts(world, count, "400mbit")
    shape(router, "port2", rate)
    shape(hosts[1], "eth0", rate)
    drop = f"numgen random mod 1000 < {lost_in_1000} drop"
    router.filter("forward", [f"iifname port2 {drop}", f"oifname port2 {drop}"])
    start_job(world, hosts, "job")
    time.sleep(SECONDS)
    return str(verdicts(world))


def lost_time(world: Any, jobs: list[tuple[int, float]], policy: str, fabric: str) -> str:
    """Each job is its milliseconds of computing and its megabytes. A twin with a link to itself gives the truth."""
    places = [(f"{kind}{n}", "" if kind == "job" else n, job) for n, job in enumerate(jobs) for kind in ("job", "twin")]
    links = ", ".join(f'{{ between = ["a{n}", "b{n}"], rate = "300Mbit" }}' for n in ["", *range(len(jobs))])
    text = f'duration = "{SECONDS}s"\n[fabric]\nnic = "1Gbit"\nlinks = [{links}]\n'
    for name, link, (compute, size) in places:
        text += f'[[job]]\nname = "{name}"\nworkers = ["a{link}", "b{link}"]\npattern = "pairs"\n'
        text += f'compute = "{compute}ms"\njitter = "{compute / 20}ms"\nburst = "{size}MB"\n'
    (world.folder / "s.toml").write_text(text)
    command = [PROGRAM, "run", "s.toml", "--out", "out", "--policy", policy, "--fabric", fabric, "--random-starts"]
    subprocess.run(["env", "TAKETURNS_STATUS_DIR=status", *command], cwd=world.folder, capture_output=True, check=True)
    said = report(world)
    rows = list(csv.DictReader((world.folder / "out/bursts.csv").open()))

    def mean(job: str, start: str) -> float:
        return statistics.mean(float(row["burst_end"]) - float(row[start]) for row in rows if row["job"] == job)

    lines = [str([(each["jobs"], each["take_turns"], each["is_certain"]) for each in said["meetings"]])]
    for job in said["jobs"]:
        name = job["name"]
        lost = mean(name, "burst_start") - mean(name.replace("job", "twin"), "burst_start")
        lines.append(f"{name} {job['lost_fraction']:.1%} (truly {lost / mean(name, 'compute_start'):.1%})")
    return ", ".join(lines)


def plugin(world: Any, count: int, buckets: int) -> str:
    def start(hosts: list[Any], name: str) -> Any:
        spaces = [f"../../proc/{host.pid}/ns/net" for host in hosts]
        variables = [f"TAKETURNS_JOB={name}", "TAKETURNS_STATUS_DIR=status", "TAKETURNS_KEY_FILE=key"]
        work = f"--bytes 3000000 --slice 262144 --compute-ms 200 --iterations 70 --buckets {buckets}".split()
        program = [BUILD / "bench/nccl/nccl_bench", BUILD / "libnccl-net-taketurns.so"]
        return world.spawn(["env", *variables, "NCCL_SOCKET_IFNAME=eth0", *program, *work, "--namespaces", *spaces])

    Path("/run/netns").mkdir(exist_ok=True)  # The benchmark names namespaces from there.
    shared = shaped_hosts(world, 2, "300mbit")[1]
    alone = shaped_hosts(world, 2, "300mbit")[1]
    time.sleep(2)  # A new link takes up to a second to count as running.
    jobs = [start(shared, f"job{n}") for n in range(count)] + [start(alone, "twin")]
    times = [float(succeeds(job).split()[0]) for job in jobs]
    pairs = zip(report(world)["jobs"], times, strict=True)
    return ", ".join(
        f"{job['name']} {job['lost_fraction']:.1%} (truly {1 - times[-1] / own:.1%})" for job, own in pairs
    )


CASES: dict[str, Callable[[Any], str]] = {
    "stragglers": stragglers,
    "good-nics": partial(bad_nic, count=4),
    "half-rate": partial(bad_nic, count=4, rate="200mbit"),
    "quarter-rate": partial(bad_nic, count=3, rate="100mbit"),
    "loses-1%": partial(bad_nic, count=6, lost_in_1000=10),
    "loses-3%": partial(bad_nic, count=4, lost_in_1000=30),
    "plugin": partial(plugin, count=4, buckets=1),
    "plugin-buckets": partial(plugin, count=3, buckets=4),
}
MIXES = {"two": [(150, 4.0)] * 2, "four": [(200, 3.0)] * 4, "unlike": [(100, 1.0), (230, 4.0), (400, 8.0)]}
for mix in MIXES:
    for chosen in ("taketurns", "fair"):
        CASES[f"{mix}-{chosen}"] = partial(lost_time, jobs=MIXES[mix], policy=chosen, fabric="kernel")


def play(name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        world = World(Path(folder))
        try:
            print(f"{name}: {CASES[name](world)}\n", end="", flush=True)
        finally:
            for process in world.processes:
                process.kill()


# More at once would make even a lone job's rate uneven.
with ThreadPoolExecutor(3) as pool:
    list(pool.map(play, sys.argv[1:] or CASES))
