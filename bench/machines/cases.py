"""The jobs that play.py runs on many machines. Every host derives the same ones from a case's name and seed."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field, replace

LOAD = 0.85  # of each host's link
BURST = 0.12  # an equal job's time on the link, in seconds
JOBS_ON_A_HOST = 3
LENGTH = 32.0
FAULTS_BEGIN = 20.0
OUTAGE = 3.0


@dataclass(frozen=True)
class Job:
    """Times are in seconds, and count from the start of the run."""

    hosts: tuple[int, ...]  # by rank
    size: int  # the bytes of each sum
    compute: float
    start: float
    end: float = LENGTH  # All ranks are killed then,
    first_dies: float | None = None  # and rank 0 at this time.

    def limit(self, rate: float) -> float:
        """A call's least time, if each host sends `rate` bytes a second."""
        hosts = len(set(self.hosts))
        return 2 * (hosts - 1) / hosts * self.size / rate


@dataclass(frozen=True)
class Case:
    jobs: list[Job]
    length: float = LENGTH
    frozen: dict[int, float] = field(default_factory=dict)  # These hosts' processes stop then, for an OUTAGE.


@dataclass
class Cluster:
    hosts: int
    rate: float  # of each host, in bytes a second
    draw: random.Random

    def job(self, hosts: list[int], burst: float, period: float) -> Job:
        size = round(burst * self.rate * len(hosts) / (2 * (len(hosts) - 1)) / 4) * 4
        return Job(tuple(hosts), size, period - burst, start=self.draw.uniform(0, BURST / 2))

    def rings(self, width: int) -> list[list[int]]:
        """Deals all hosts into rings at random."""
        order = self.draw.sample(range(self.hosts), self.hosts)
        count = max(1, self.hosts // width)
        return [order[ring::count] for ring in range(count)]

    def equal(self, width: int, layers: int = JOBS_ON_A_HOST) -> Case:
        period = JOBS_ON_A_HOST * BURST / LOAD
        return Case([self.job(ring, BURST, period) for _ in range(layers) for ring in self.rings(width)])

    def uneven(self) -> Case:
        jobs = []
        for width, part in ((8, 0.2), (16, 0.3), (32, 0.5)):
            for ring in self.rings(width):
                period = self.draw.uniform(0.3, 0.8)
                jobs.append(self.job(ring, LOAD * part * period, period))
        return Case(jobs)

    def faults(self) -> Case:
        """A rank dies, a host freezes, and half of the jobs start again together, FAULTS_BEGIN apart."""
        length = 4 * FAULTS_BEGIN
        jobs = [replace(job, end=length) for job in self.equal(8).jobs]
        jobs.append(replace(jobs[0], start=FAULTS_BEGIN + OUTAGE))
        jobs[0] = replace(jobs[0], first_dies=FAULTS_BEGIN, end=FAULTS_BEGIN + OUTAGE)
        for index in self.draw.sample(range(1, len(jobs)), len(jobs) // 2):
            jobs.append(replace(jobs[index], start=3 * FAULTS_BEGIN + 1))
            jobs[index] = replace(jobs[index], end=3 * FAULTS_BEGIN)
        return Case(jobs, length, {self.draw.randrange(self.hosts): 2 * FAULTS_BEGIN})

    def crowd(self, size: int) -> Case:
        """One job with eight ranks on each host."""
        return Case([Job(tuple(host for host in range(self.hosts) for _ in range(8)), size, compute=0.5, start=12)])


CASES: dict[str, Callable[[Cluster], Case]] = {
    "lone": lambda cluster: replace(cluster.equal(cluster.hosts, layers=1), length=12),
    "equal-all": lambda cluster: cluster.equal(cluster.hosts),
    "equal-8": lambda cluster: cluster.equal(8),
    "uneven": Cluster.uneven,
    "faults": Cluster.faults,
    "crowd-4MB": lambda cluster: cluster.crowd(4_000_000),
    "crowd-25MB": lambda cluster: cluster.crowd(25_000_000),
}


def make_case(name: str, seed: int, hosts: int, rate: float) -> Case:
    return CASES[name](Cluster(hosts, rate, random.Random(seed)))
