"""The jobs that play.py runs on many machines. Every host derives the same ones from a case's name and seed."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field, replace

LOAD = 0.85  # of each host's link
JOBS_ON_A_HOST = 3
PERIODS = 60  # A run lasts for so many of an equal job's iterations alone,
BETWEEN_FAULTS = 30  # and faults come this many apart.
OUTAGE = 3.0  # in seconds
FULL_SIZE_JOBS = 60
FULL_SIZE_BURST = 0.04  # one of those jobs' time on the link, in seconds


@dataclass(frozen=True)
class Job:
    """Times are in seconds, and count from the start of the run."""

    hosts: tuple[int, ...]  # by rank
    size: int  # the bytes of each sum
    compute: float
    start: float
    end: float = math.inf  # All ranks are killed then,
    first_dies: float | None = None  # and rank 0 at this time.
    nic: float = math.inf  # The stated rate of each rank's NIC, in bytes a second.
    foreign: str = ""  # The TCP of a job that is only other traffic, whatever the run's transport.

    def limit(self, rate: float) -> float:
        """A call's least time, if each host sends `rate` bytes a second."""
        hosts = len(set(self.hosts))
        return 2 * (hosts - 1) / hosts * self.size / min(rate, self.nic)


@dataclass(frozen=True)
class Case:
    jobs: list[Job]
    length: float
    frozen: dict[int, float] = field(default_factory=dict)  # These hosts' processes stop then, for an OUTAGE.
    jobs_on_a_host: int = JOBS_ON_A_HOST
    joining: float = 4.0  # A job's processes start so many seconds before its first call.


@dataclass
class Cluster:
    hosts: int
    rate: float  # of each host, in bytes a second
    burst: float  # an equal job's time on the link, in seconds
    draw: random.Random

    @property
    def period(self) -> float:
        return JOBS_ON_A_HOST * self.burst / LOAD

    def job(self, hosts: list[int], burst: float, period: float) -> Job:
        size = round(burst * self.rate * len(hosts) / (2 * (len(hosts) - 1)) / 4) * 4
        return Job(tuple(hosts), size, period - burst, start=self.draw.uniform(0, self.burst / 2))

    def rings(self, width: int) -> list[list[int]]:
        """Deals all hosts into rings at random."""
        order = self.draw.sample(range(self.hosts), self.hosts)
        count = max(1, self.hosts // width)
        return [order[ring::count] for ring in range(count)]

    def equal(self, width: int, layers: int = JOBS_ON_A_HOST) -> Case:
        jobs = [self.job(ring, self.burst, self.period) for _ in range(layers) for ring in self.rings(width)]
        return Case(jobs, (PERIODS if layers > 1 else PERIODS / 5) * self.period)

    def uneven(self) -> Case:
        jobs = []
        for width, part in ((8, 0.2), (16, 0.3), (32, 0.5)):
            for ring in self.rings(width):
                period = self.period * self.draw.uniform(0.7, 1.9)
                jobs.append(self.job(ring, LOAD * part * period, period))
        return Case(jobs, PERIODS * self.period)

    def beside_tcp(self) -> Case:
        """Two jobs with bursts of half the length, and a ring on CUBIC that never pauses."""
        hosts = list(range(self.hosts))
        jobs = [self.job(hosts, self.burst / 2, self.period - self.burst / 2) for _ in range(2)]
        return Case([*jobs, replace(self.job(hosts, self.period, self.period), foreign="cubic")], PERIODS * self.period)

    def faults(self) -> Case:
        """A rank dies, a host freezes, and half of the jobs start again together.

        The time of a fourth fault is left free, for cutting a host off by other means.
        """
        gap = BETWEEN_FAULTS * self.period
        jobs = self.equal(8).jobs
        jobs.append(replace(jobs[0], start=gap + OUTAGE))
        jobs[0] = replace(jobs[0], first_dies=gap, end=gap + OUTAGE)
        for index in self.draw.sample(range(1, len(jobs)), len(jobs) // 2):
            jobs.append(replace(jobs[index], start=3 * gap + 1))
            jobs[index] = replace(jobs[index], end=3 * gap)
        return Case(jobs, 5 * gap, {self.draw.randrange(self.hosts): 2 * gap})

    def full_size(self, periods: int, layers: int = FULL_SIZE_JOBS) -> Case:
        """Each host stands for a rack, and has one rank of every job. All jobs are launched together."""
        burst = FULL_SIZE_BURST * FULL_SIZE_JOBS / layers
        period = layers * burst / LOAD
        jobs = [self.job(list(range(self.hosts)), burst, period) for _ in range(layers)]
        return Case(jobs, periods * period, jobs_on_a_host=layers, joining=10)

    def full_size_with_nics(self) -> Case:
        """The link is as fast as 15 ranks' NICs, so a job that is alone does not fill it."""
        case = self.full_size(PERIODS)
        return replace(case, jobs=[replace(job, nic=self.rate / 15, compute=2) for job in case.jobs])

    def full_size_faults(self) -> Case:
        """Half of the jobs start again together at 20 s, and a host freezes at 50 s. Cut another off at 70 s."""
        case = self.full_size(34)
        again = [replace(job, start=job.start + 21 + case.joining) for job in case.jobs[1::2]]
        jobs = [replace(job, end=20) if index % 2 else job for index, job in enumerate(case.jobs)]
        return replace(case, jobs=jobs + again, frozen={self.draw.randrange(self.hosts): 50})

    def crowd(self, size: int) -> Case:
        """One job with eight ranks on each host."""
        hosts = tuple(host for host in range(self.hosts) for _ in range(8))
        return Case([Job(hosts, size, compute=0.5, start=0)], length=28, joining=16)


CASES: dict[str, Callable[[Cluster], Case]] = {
    "lone-all": lambda cluster: cluster.equal(cluster.hosts, layers=1),
    "lone-8": lambda cluster: cluster.equal(8, layers=1),
    "equal-all": lambda cluster: cluster.equal(cluster.hosts),
    "equal-8": lambda cluster: cluster.equal(8),
    "uneven": Cluster.uneven,
    "beside-tcp": Cluster.beside_tcp,
    "faults": Cluster.faults,
    "full-size": lambda cluster: cluster.full_size(PERIODS),
    "full-size-short": lambda cluster: cluster.full_size(PERIODS // 4),
    "full-size-8": lambda cluster: cluster.full_size(PERIODS, layers=8),
    "full-size-nics": Cluster.full_size_with_nics,
    "full-size-faults": Cluster.full_size_faults,
    "crowd-4MB": lambda cluster: cluster.crowd(4_000_000),
    "crowd-25MB": lambda cluster: cluster.crowd(25_000_000),
}


def make_case(name: str, seed: int, hosts: int, rate: float, burst: float) -> Case:
    return CASES[name](Cluster(hosts, rate, burst, random.Random(seed)))
