"""The scorecard, the clusters, and the generator of clusters at true rates."""

import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
sys.path.insert(0, str(ROOT / "bench/scenarios"))

from clusters import Result  # noqa: E402
from generate import generate  # noqa: E402
from scorecard import regressions  # noqa: E402
from scorecard_rows import ROWS, SLOW_ROWS, draw_case  # noqa: E402
from trials import Outcome  # noqa: E402
from true_rate_clusters import RATES_GBIT, Trait  # noqa: E402

PROGRAM = os.environ.get("TAKETURNS_PROGRAM", ROOT / "build/taketurns")


def taketurns(command, text, *options):
    return subprocess.check_output([PROGRAM, command, "/dev/stdin", *options], input=text, text=True)


def bench(name, cache, *arguments):
    command = [sys.executable, "-B", ROOT / "bench" / name, *arguments, "--program", PROGRAM, "--cache", cache]
    return subprocess.run([*command, "--jobs", "2"], capture_output=True, text=True)


def number(text):
    return float(re.match(r"[\d.]+", text)[0])


def test_42_seeds_give_valid_clusters_with_every_trait_at_every_rate():
    seen = set()
    for seed in range(1000, 1042):
        text = generate(seed, true_rate=True)
        assert text == generate(seed, true_rate=True)
        cluster = tomllib.loads(text)
        fabric, jobs = cluster["fabric"], cluster["job"]
        load = max(map(int, re.findall(r"(\d+)%$", taketurns("check", text), re.MULTILINE)))
        assert "scale" not in cluster
        assert 1.9e6 < number(fabric["buffer"]) * number(fabric["links"][0]["rate"]) * 125 < 5.1e6
        has = {
            Trait.RANKS: any(job["pattern"] == "pairs" and len(job["workers"]) >= 8 for job in jobs),
            Trait.ALL_TO_ALL: any(job["pattern"] == "all-to-all" for job in jobs),
            Trait.TINY: any(number(job["burst"][0]) * 8 / number(fabric["nic"]) < 500 for job in jobs),
            Trait.DELAYS: len({link.get("delay") for link in fabric["links"]}) > 1,
            Trait.UNDECLARED: any(job.get("declare") == "none" for job in jobs),
            Trait.OVERLOAD: load >= 109,
            Trait.FAILURES: load >= 87 and len(cluster.get("event", [])) == 2,
        }
        for trait in map(Trait, text.splitlines()[0].split(": ")[1].split(", ")):
            assert has[trait], (seed, trait)
            seen.add((number(fabric["nic"]), trait))
    assert seen == {(rate, trait) for rate in RATES_GBIT for trait in Trait}


@pytest.mark.parametrize("row", [*ROWS, *SLOW_ROWS])
def test_each_row_draws_valid_cases(row):
    for seed in (1, 2):
        assert draw_case(row, seed) == draw_case(row, seed)
        taketurns("check", draw_case(row, seed).text)


def test_the_scorecard_agrees_with_the_audit_and_plays_nothing_twice(tmp_path):
    arguments = ["3", "taketurns", "even:--policy fair", "--rows", "chain"]
    printed = bench("scorecard", tmp_path, *arguments).stdout
    head, ours, fair = (cell.split() for cell in printed.splitlines()[2].split("|"))
    case = draw_case("chain", 3)
    taketurns("sim", case.text, "--out", tmp_path / "out", *case.options())
    figures = json.loads((tmp_path / "out/figures.json").read_text())
    assert head == ["chain", str(figures["bursts_judged"])]
    assert float(ours[2]) == pytest.approx(figures["worst_over_equal_share"], abs=0.006)
    assert ours != fair
    kept = {file: file.stat().st_mtime_ns for file in tmp_path.glob("*.json")}
    assert len(kept) == 2
    assert bench("scorecard", tmp_path, *arguments).stdout == printed
    assert kept == {file: file.stat().st_mtime_ns for file in tmp_path.glob("*.json")}


def test_the_gate_lets_chance_and_small_slowdowns_pass():
    def outcomes(slowdown=1.1, over=0, bursts=500):
        return [Outcome({}, slowdown, None, bursts, over, 1, 0)]

    assert regressions(outcomes(1.125, over=2), outcomes()) == []
    assert regressions(outcomes(over=55), outcomes(over=50)) == []
    assert regressions(outcomes(1.135), outcomes()) == ["slower by 0.035"]
    assert regressions(outcomes(over=9), outcomes(over=1)) == ["9 late against 1"]
    assert regressions(outcomes(over=50, bursts=100), outcomes(over=50)) == ["50 late against 50"]


def test_the_gate_fails_only_for_the_worse_law(tmp_path):
    for laws, code in (["taketurns", "fair"], 0), (["fair", "taketurns"], 1):
        assert bench("scorecard", tmp_path, "4", *laws, "--rows", "equal", "--gate").returncode == code


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["6-1"], "neither a seed nor a range"),
        (["1", "--rows", "tcp,tpc"], "'tpc' does not begin a row's name"),
        (["1", "fair", "--gate"], "--gate needs two laws"),
        (["1", "fiar", "--rows", "chain"], '"fiar" is not one of'),
        (["1", "old:--program missing", "--rows", "chain"], "No such file"),
    ],
)
def test_bad_arguments_are_named(tmp_path, arguments, cause):
    result = bench("scorecard", tmp_path, *arguments)
    assert result.returncode == 2
    assert cause in result.stderr


def test_a_cluster_is_shown_beside_fair_and_the_central_order(tmp_path):
    lines = bench("clusters", tmp_path, "0", "--scaled").stdout.splitlines()
    rows = [[cell.strip() for cell in line.split("|")[2:-1]] for line in lines[2:]]
    central = json.loads(taketurns("central", generate(0), "--json"))["whole_run_slowdown"]
    assert [row[0] for row in rows] == ["taketurns", "fair"] * 2
    assert {row[2] for row in rows} == {f"{central:.3f}"}
    assert rows[1][6] == "1.00"


def test_each_target_is_missed_by_itself():
    def outcome(slowdown=1.1, job=1.2, over=0, loss=0.0):
        figures = {"whole_run_slowdown": slowdown, "whole_run_job_slowdowns": {"a": job}}
        figures |= {"over_equal_share_bound": over, "bursts_failed_without_cause": 0}
        return Outcome(figures, slowdown, None, 10, over, 1, loss)

    assert Result(outcome(), outcome(1.2), 1.08).misses() == []
    assert Result(outcome(), outcome(1.2), 1.06).misses() == ["central"]
    assert Result(outcome(loss=0.001), outcome(1.2), 1.08).misses() == ["loss"]
    assert Result(outcome(over=1), outcome(1.2), 1.08).misses() == ["bound"]
    assert Result(outcome(), outcome(1.09), 1.08).misses() == ["fair"]
    assert Result(outcome(job=1.33), outcome(1.2), 1.08).misses() == ["job"]
    assert Result(outcome(job=None), outcome(1.2), 1.08).misses() == ["job"]
