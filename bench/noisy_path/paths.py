"""The paths that run.py plays, and the jobs on them."""

import argparse
from dataclasses import dataclass, replace


@dataclass(frozen=True)
class NoisyPath:
    """Times are in ms. A job's bursts fill 1 / (jobs + 1) of its iteration, so turns leave the link some room."""

    mbit: float
    round_trip: float
    buffer: float
    burst: float  # the time of a burst's bytes on the link
    traces: str = "none"  # the hosts take these in turn
    after: float = 1  # how many times a trace's times and delays are stretched at a receiver
    before: float = 0  # the same between a sender and its link
    ranks: int = 2  # with 2, each job has hosts of its own at a trunk; with more, the jobs share capped hosts
    jobs: int = 3
    mtu: int = 1500
    stated_mbit: int = 0  # what the driver says, where zero is unknown
    loss: float = 0
    absent: float = 0  # the part of the time for which a host's processes are stopped
    iterations: int = 40
    beside: str = ""  # a TCP, on which one more job never pauses

    @property
    def has_caps(self) -> bool:
        return self.ranks > 2

    def host_of(self, job: int, rank: int) -> int:
        return rank if self.has_caps else 2 * job + rank

    def sum_bytes(self) -> int:
        """The size of an all-reduce whose ring over TCP keeps the link busy for `burst`."""
        carried = self.mbit * 125 * self.burst * (self.mtu - 52) / (self.mtu + 14)
        return round(carried * self.ranks / (2 * (self.ranks - 1)))

    def bound(self, jobs: int) -> float:
        return 1.5 * (jobs + bool(self.beside)) * self.burst + self.buffer + 2 * self.round_trip


CAPS = NoisyPath(200, 1.5, 50, 120, "usual/stolen/usual/calm", ranks=4, mtu=9000, stated_mbit=10_000, iterations=30)
PATHS = {
    "quiet": NoisyPath(500, 0.2, 10, 80),
    "vm-caps": CAPS,
    "vm-beside-tcp": replace(CAPS, burst=60, jobs=2, beside="cubic", iterations=18),
    "vm-small-packets": replace(CAPS, mbit=300, round_trip=2, buffer=30, burst=80, mtu=1500, iterations=40),
    "vm-trunk": NoisyPath(1000, 1.5, 30, 80, "usual", mtu=9000),
    "vm-stolen": NoisyPath(300, 2, 30, 80, "stolen", after=0.5, before=0.5, absent=0.1),
    "vm-unlike": NoisyPath(500, 1, 30, 80, "stolen/stolen/usual/usual/none/none"),
    "vm-shallow": NoisyPath(500, 2, 2, 80, "usual/stolen"),
    "mild": NoisyPath(1000, 0.3, 5, 80, "stolen", after=0.1),
    "wild": NoisyPath(100, 10, 100, 400, "stolen", after=3, iterations=20),
    "metro": NoisyPath(300, 20, 50, 270, "usual", mtu=9000, iterations=20),
    "regions": NoisyPath(300, 80, 50, 1500, "usual", jobs=2, iterations=12),
}
QUICK = ("quiet", "vm-caps", "vm-beside-tcp", "vm-trunk", "vm-stolen", "vm-unlike", "metro")


def parse_path(text: str) -> tuple[str, NoisyPath]:
    """A name, and any changes, as in vm-caps,buffer=5."""
    name, *changes = text.split(",")
    if name not in PATHS:
        raise argparse.ArgumentTypeError(f"{name!r} is not one of {', '.join(PATHS)}")
    path, types = PATHS[name], NoisyPath.__annotations__
    for key, _, value in (change.partition("=") for change in changes):
        if key not in types:
            raise argparse.ArgumentTypeError(f"{key!r} is not one of {', '.join(types)}")
        path = replace(path, **{key: types[key](value)})
    return text, path
