"""The cases that the control law is tuned on, and how one of them is played.

A case is the name of a scenario and some changes to it, such as `rack-ecmp:12:noisy:untuned:s3`. The scenario `gN` is
the generator's, from seed N. Others are files in lab/tune/scenarios or scenarios. The changes are:

    a number  the duration in seconds     sN       the seed
    bTIME     the buffer, as in b250us    xN       the scale
    ecmp      hashed routes               classes  a priority class for acks
    real      a quiet host's noise        noisy    far more of it
    busy      absences of up to 6 ms      random   the jobs start at random times
    fastnic   all NICs are 800 Gbit/s     nics     every other job's are
    fair      play it under that policy   guests   every third job keeps the policy `fair`
    untuned   default settings            mltcp    that policy in place of a neighbour's CUBIC
"""

import csv
import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench/scenarios"))

from generate import generate  # noqa: E402

FOLDERS = [ROOT / "lab/tune/scenarios", ROOT / "scenarios"]
FABRIC_KEYS = {
    "ecmp": {"routing": '"ecmp"'},
    "classes": {"classes": "2"},
    "real": {"timer_lateness": '"30us"', "delay_jitter": '"10us"'},
    "noisy": {"timer_lateness": '"100us"', "delay_jitter": '"150us"'},
    "busy": {"longest_absence": '"6ms"'},
    "fastnic": {"nic": '"800Gbit"'},
}
OPTIONS = {"random": ["--random-starts"], "untuned": ["--untuned"], "fair": ["--policy", "fair"]}

Row = dict[str, str]


class CaseError(Exception):
    pass


@dataclass
class Case:
    text: str  # of the scenario file
    options: list[str] = field(default_factory=list)  # for `taketurns sim`

    def set_key(self, key: str, value: str, table: str = "[fabric]\n") -> None:
        line = f"{key} = {value}\n"
        self.text, replaced = re.subn(rf"^{key} = .*\n", line, self.text, count=1, flags=re.MULTILINE)
        if not replaced:
            self.text = self.text.replace(table, table + line, 1)

    def add_to_jobs(self, every: int, line: str) -> None:
        index = count(1)
        self.text = re.sub(r"\[\[job]]\n", lambda job: job[0] + (line if next(index) % every == 0 else ""), self.text)

    def apply(self, change: str) -> None:
        if change in FABRIC_KEYS:
            for key, value in FABRIC_KEYS[change].items():
                self.set_key(key, value)
        elif change in OPTIONS:
            self.options += OPTIONS[change]
        elif change == "nics":
            self.add_to_jobs(2, 'nic = "800Gbit"\n')
        elif change == "guests":
            self.add_to_jobs(3, 'policy = "fair"\n')
        elif change == "mltcp":
            self.text = self.text.replace("tcp-cubic", "mltcp")
        elif re.fullmatch(r"[sx]\d+", change):
            self.options += ["--seed" if change[0] == "s" else "--scale", change[1:]]
        elif re.fullmatch(r"b[\d.]+[mu]?s", change):
            self.set_key("buffer", f'"{change[1:]}"')
        elif re.fullmatch(r"[\d.]+", change):
            self.set_key("duration", f'"{change}s"', table="")
        else:
            raise CaseError(f'there is no change "{change}"')


@dataclass
class Outcome:
    slowdown: float | None  # of the whole run, if any job got past its first iterations
    dropped: float  # the part of all packets that full queues dropped
    over_equal_share: list[float]  # each judged burst's time over its fair-share time, in both forms
    over_replay: list[float]
    guests_over_equal_share: list[float]  # of jobs with a policy of their own, other than those named tcp
    tcp_over_equal_share: list[float]
    duel_costs: list[float]  # what a newcomer cost each leader, as a part of what equal shares would have


def expand(pattern: str) -> Iterator[str]:
    """Expands braces as a shell does: `g{1..3}` and `a:{,real}`."""
    braces = re.search(r"\{([^{}]*)}", pattern)
    if not braces:
        yield pattern
        return
    span = re.fullmatch(r"(\d+)\.\.(\d+)", braces[1])
    choices = [str(number) for number in range(int(span[1]), int(span[2]) + 1)] if span else braces[1].split(",")
    for choice in choices:
        yield from expand(pattern[: braces.start()] + choice + pattern[braces.end() :])


def scenario_text(name: str) -> str:
    if re.fullmatch(r"g\d+", name):
        return generate(int(name[1:]))
    for folder in FOLDERS:
        if (path := folder / f"{name}.toml").exists():
            return path.read_text()
    raise CaseError(f'there is no scenario "{name}"')


def prepare(name: str) -> Case:
    scenario, *changes = name.split(":")
    case = Case(scenario_text(scenario))
    for change in filter(None, changes):
        case.apply(change)
    return case


def read_rows(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def duel_costs(bursts: list[Row]) -> list[float]:
    """In duel.toml, each job named leaderN is alone in iteration 3, and meets newcomerN in iteration 4."""
    spans = {(row["job"], row["iteration"]): (float(row["burst_start"]), float(row["burst_end"])) for row in bursts}
    costs = []
    for leader in sorted({job for job, _ in spans if job.startswith("leader")}):
        usual = spans[leader, "3"][1] - spans[leader, "3"][0]
        start, end = spans[leader, "4"]
        left = start + usual - spans[leader.replace("leader", "newcomer"), "4"][0]
        costs.append((end - start - usual) / max(left, usual / 10))
    return costs


def simulate(program: Path, case: Case, law: str, folder: Path) -> str:
    """Plays the case into `folder`, and returns what the program printed."""
    scenario = folder.with_suffix(".toml")
    scenario.write_text(case.text)
    command = [str(program), "sim", str(scenario), "--out", str(folder), "--threads", "1", "--law", law, *case.options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise CaseError((result.stderr or result.stdout).strip())
    return result.stdout


def default_law(program: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as temporary:
        simulate(program, prepare("two-jobs:0.01"), "", Path(temporary, "run"))
        constants = Path(temporary, "run/law.txt").read_text().split(",")
    return {name: float(value) for name, value in (constant.split("=") for constant in constants)}


def play(program: Path, name: str, law: str = "") -> Outcome:
    """`law` is as `taketurns sim --law` takes it."""
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary, "run")
        said = simulate(program, prepare(name), law, folder)
        figures = json.loads((folder / "figures.json").read_text())
        bounds, bursts = read_rows(folder / "bounds.csv"), read_rows(folder / "bursts.csv")
    [(packets, dropped)] = re.findall(r"(\d+) packets in \d+ batches, (\d+) dropped", said)
    judged = [row for row in bounds if row["status"] == "judged"]
    others = [row for row in bounds if row["status"] == "own_policy"]
    return Outcome(
        slowdown=figures.get("whole_run_slowdown"),
        dropped=int(dropped) / max(int(packets), 1),
        over_equal_share=[float(row["over_equal_share"]) for row in judged],
        over_replay=[float(row["over_replay"]) for row in judged],
        guests_over_equal_share=[float(row["over_equal_share"]) for row in others if not row["job"].startswith("tcp")],
        tcp_over_equal_share=[float(row["over_equal_share"]) for row in others if row["job"].startswith("tcp")],
        duel_costs=duel_costs(bursts),
    )
