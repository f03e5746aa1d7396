"""Times the two-class plugin over the TCP plugin, against that plugin alone in one class.

usage: python3 bench/traffic_classes/run.py BUILD_FOLDER [lone | four | unlike | slice]...

Each run has a link of its own, which the kernel serves in two classes. It needs root. `unlike` draws new jobs.
"""

import os
import random
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

MEGABITS = 1000
SHAPER = Path(__file__).resolve().parents[2] / "tests/system/nccl_classes/two_classes.sh"


class Job(NamedTuple):
    compute_ms: float = 200
    slices: int = 112  # Four of these jobs load the link to 91%.
    channels: int = 1
    iterations: int = 60
    slice: int = 32768

    def burst_ms(self, flows: int) -> float:
        """The burst's time without headers, if so many flows share the link equally."""
        return self.slices * self.slice * 8e-3 * flows / MEGABITS


@contextmanager
def link() -> Iterator[list[str]]:
    """Yields the words that run a command on it."""
    name = f"classes-bench-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        subprocess.run(["ip", "netns", "exec", name, SHAPER, str(MEGABITS)], check=True)
        yield ["ip", "netns", "exec", name]
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=False)


def play(build: Path, jobs: list[Job], wrapped: bool, *flags: str, inner: str = "tcp") -> list[list[list[float]]]:
    """Returns the numbers in each line that each job prints."""
    plugin = str(build / f"libnccl-net-{inner}.so")
    variables = {"TAKETURNS_INNER_PLUGIN": plugin, "TAKETURNS_LOW_CLASS": "72", "TAKETURNS_HIGH_CLASS": "104"}
    environment = os.environ | variables | {"NCCL_SOCKET_IFNAME": "lo"}
    choice = [str(build / "libnccl-net-taketurns-classes.so")] if wrapped else [plugin, "--traffic-class=104"]
    with link() as prefix:
        started = []
        for job in jobs:
            options = [f"--{name.replace('_', '-')}={value}" for name, value in job._asdict().items()]
            command = [*prefix, str(build / "bench/traffic_classes/classes_bench"), *choice, *options, *flags]
            started.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True))
        outputs = [each.communicate()[0] for each in started]
    if any(each.returncode for each in started):
        sys.exit("a job failed")
    return [[[float(word) for word in line.split()] for line in output.splitlines()] for output in outputs]


def iteration_ms(build: Path, jobs: list[Job], wrapped: bool) -> float:
    """The mean over the second half of the run, with the computing at its nominal time."""
    records = play(build, jobs, wrapped)
    return mean(jobs[0].compute_ms + burst for rows in records for _, burst in rows[len(rows) // 2 :])


def lone(build: Path) -> None:
    bare, wrapped = (iteration_ms(build, [Job(iterations=30)], each) for each in (False, True))
    print(f"A lone job: {bare:.2f} ms in one class, {wrapped:.2f} in two ({wrapped / bare - 1:+.2%})")


def four(build: Path) -> None:
    alone = iteration_ms(build, [Job(iterations=12)], False)
    bare, wrapped = (iteration_ms(build, [Job()] * 4, each) / alone - 1 for each in (False, True))
    print(f"Four equal jobs, against {alone:.1f} ms alone: {bare:+.1%} in one class, {wrapped:+.1%} in two")


def unlike_job(load: float) -> Job:
    """Its slices have the usual size, since flows share a class's queue in the ratio of their bytes in flight."""
    period_ms, channels = random.uniform(150, 600), random.choice([1, 2, 4])
    slices = round(load * period_ms / Job(slices=1).burst_ms(2 * channels))
    return Job(round(period_ms * (1 - load)), slices, channels, int(12_000 / period_ms))


def unlike(build: Path) -> None:
    jobs = [unlike_job(random.uniform(0.1, most)) for most in [0.8, 0.2, 0.4, 0.3][: random.randint(2, 4)]]
    flows = sum(2 * job.channels for job in jobs)
    print(*jobs, sep="\n")
    for wrapped in (False, True):
        records = list(zip(jobs, play(build, jobs, wrapped), strict=True))
        ratios = [burst / job.burst_ms(flows) for job, rows in records for _, burst in rows]
        print(
            f"Unlike jobs in {'two classes' if wrapped else 'one class'}: {sum(each > 1.5 for each in ratios)} of",
            f"{len(ratios)} bursts over the bound, and the worst took {max(ratios):.2f} times its equal-share time",
        )


def slice_cost(build: Path) -> None:
    for inner in ("idle", "tcp"):
        jobs = [Job(compute_ms=3, slices=200, iterations=60, slice=16)]
        # A slice over TCP varies by more from run to run than the wrapper adds, so many short runs alternate.
        pairs = [
            [play(build, jobs, wrapped, "--slice-cost", inner=inner)[0][0][0] for wrapped in (False, True)]
            for _ in range(15)
        ]
        bare, added = median(one for one, _ in pairs), median(two - one for one, two in pairs)
        print(f"Both ends of a slice over {inner}: {bare:.0f} ns, to which the wrapper adds {added:.0f}")


CASES: dict[str, Callable[[Path], None]] = {"lone": lone, "four": four, "unlike": unlike, "slice": slice_cost}

if __name__ == "__main__":
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= CASES.keys():
        sys.exit(__doc__)
    for case in sys.argv[2:] or CASES:
        CASES[case](Path(sys.argv[1]).resolve())
