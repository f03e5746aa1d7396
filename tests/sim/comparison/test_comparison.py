"""The scenario generator and bench/compare."""

import math
import os
import subprocess
import sys
from itertools import accumulate
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
sys.path.insert(0, str(ROOT / "bench/scenarios"))

from generate import generate, write  # noqa: E402
from recovery import Outage, Recovery, outages, recovery_from, slowdown_of_part  # noqa: E402
from runs import Iteration  # noqa: E402

PROGRAM = os.environ.get("TAKETURNS_PROGRAM", ROOT / "build/taketurns")

SCENARIO = """
duration = "12s"
scale = 1000
fabric = { nic = "200Gbit", links = [{ between = ["a", "b"], rate = "200Gbit" }] }
job = [{ name = "j", count = 3, workers = ["a", "b"], pattern = "pairs", compute = "200ms", burst = "1.5GB" }]
"""
PAUSE = 'event = [{ at = "2s", do = "pause", jobs = ["j0"], for = "1500ms" }]\n'


def compare(folder, mode, *options, text=SCENARIO):
    """Returns the rows of the first table."""
    scenario = folder / "small.toml"
    scenario.write_text(text)
    command = [sys.executable, "-B", ROOT / "bench/compare", mode, scenario, "--seeds", "1", "--jobs", "2", *options]
    result = subprocess.run([*command, "--program", PROGRAM, "--cache", folder], capture_output=True, text=True)
    assert result.stderr == ""
    assert result.returncode == int("Misses:" in result.stdout)
    table = result.stdout[result.stdout.index("| ") :].split("\n\n")[0]
    return [line.strip("| ").split(" | ") for line in table.splitlines()[2:]]


def mean(cell):
    return float(cell.split()[0])


def job(*lengths):
    return [Iteration(end - length, end, 1) for length, end in zip(lengths, accumulate(lengths), strict=True)]


def test_a_seed_gives_its_own_scenario():
    assert generate(1) == generate(1)
    assert len({generate(seed).split("[fabric]")[1] for seed in range(10)}) == 10


@pytest.mark.parametrize("seed", range(20))
def test_generated_scenarios_are_valid(seed, tmp_path):
    subprocess.run([PROGRAM, "check", write(seed, tmp_path)], check=True)


def test_outages_end_at_their_repair():
    found = outages((ROOT / "scenarios/outages.toml").read_text())
    assert found[0] == Outage("pause at 4s", 4, 7, 9)
    assert found[-1] == Outage("degrade at 22s", 22, 26, math.inf)
    assert outages(PAUSE) == [Outage("pause at 2s", 2, 3.5, math.inf)]


def test_recovery_counts_only_bystanders_and_to_their_last_slow_iteration():
    record = {"hit": job(1, 9, *[1] * 30), "bystander": job(*[1] * 5, 1.5, 1, 1.25, *[1] * 30)}
    assert recovery_from(Outage("", 1.5, 5.5, math.inf), record) == Recovery(1, 1.5, 3)
    assert recovery_from(Outage("", 1.5, 5.5, 9), record) == Recovery(1, 1.5, math.inf)
    assert recovery_from(Outage("", 1.5, 1.6, math.inf), record) is None


def test_parts_of_a_run():
    assert [slowdown_of_part([job(2, 2, 1, 1), job(4, 3)], part, 2) for part in (0, 1)] == [8 / 3, 5 / 3]


def test_the_table_shows_the_gain_and_caches_only_baselines(tmp_path):
    rows = compare(tmp_path, "table", "--no-mltcp")
    assert [row[0] for row in rows] == ["small", "small, random starts"]
    assert 1 < mean(rows[0][1]) < 1.05 < mean(rows[0][2])
    assert len(list(tmp_path.glob("*.json"))) == 3
    assert compare(tmp_path, "table", "--no-mltcp") == rows


def test_guests(tmp_path):
    rows = compare(tmp_path, "guests")
    assert [row[0] for row in rows] == ["small, one job in 2", "small, one job in 4"]
    assert all(0.5 < mean(row[3]) < 1.5 for row in rows)


def test_recovery(tmp_path):
    [row] = compare(tmp_path, "recovery", text=SCENARIO + PAUSE)
    assert row[:2] == ["small, pause at 2s", "2"]
    assert 1 < mean(row[2]) < 1.5


def test_drift(tmp_path):
    [row] = compare(tmp_path, "drift", "--iterations", "50")
    assert 45 <= mean(row[1]) <= 50
    assert 1 < mean(row[3]) < mean(row[2])


def cases(folder, *arguments):
    command = [sys.executable, "-B", ROOT / "bench/compare", "cases", *arguments, "--jobs", "2"]
    return subprocess.run([*command, "--program", PROGRAM, "--cache", folder], capture_output=True, text=True)


def test_cases_are_pooled_with_and_without_overloads(tmp_path):
    pattern = "{four-jobs,overload}:6:x1000:s{1..2}"
    rows = [line.strip("| ").split(" | ") for line in cases(tmp_path, pattern).stdout.splitlines()[2:6]]
    assert [row[:3] for row in rows] == [
        [pattern, "taketurns", "4"],
        [pattern, "fair", "4"],
        [f"{pattern}, not overloaded", "taketurns", "2"],
        [f"{pattern}, not overloaded", "fair", "2"],
    ]
    assert mean(rows[2][4]) < min(mean(rows[0][4]), mean(rows[3][4]))


def test_an_unknown_case_is_named(tmp_path):
    result = cases(tmp_path, "four-jobs:sideways")
    assert (result.returncode, result.stderr) == (2, 'compare: there is no change "sideways"\n')
