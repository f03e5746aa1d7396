"""The tuner in lab/tune, and `sim --law`."""

import math
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
sys.path.insert(0, str(ROOT / "lab/tune"))

from cases import CaseError, default_law, expand, play, prepare  # noqa: E402
from plan import Constant, Group, Plan, excess, read_plan  # noqa: E402
from tune import Search  # noqa: E402

PROGRAM = Path(os.environ.get("TAKETURNS_PROGRAM", ROOT / "build/taketurns"))
SMALL = "two-jobs:3:x4000"


def test_braces_expand_as_in_a_shell():
    assert list(expand("g{1..2}:{,real}")) == ["g1:", "g1:real", "g2:", "g2:real"]


def test_changes_reach_the_scenario_and_the_options():
    case = prepare("four-jobs:2.5:b250us:busy:untuned:s7")
    assert all(line in case.text for line in ['duration = "2.5s"', 'buffer = "250us"', 'longest_absence = "6ms"'])
    assert case.options == ["--untuned", "--seed", "7"]


@pytest.mark.parametrize("name", ["nowhere", "four-jobs:nothing"])
def test_an_unknown_case_is_named(name):
    with pytest.raises(CaseError, match=name.split(":")[-1]):
        prepare(name)


def test_the_plan_names_only_real_constants_and_valid_scenarios(tmp_path):
    plan = read_plan(ROOT / "lab/tune/plan.toml", default_law(PROGRAM))
    for text in {prepare(case).text for group in plan.groups for case in group.cases if not case.startswith("g")}:
        (tmp_path / "case.toml").write_text(text)
        subprocess.run([PROGRAM, "check", tmp_path / "case.toml"], check=True, stdout=subprocess.DEVNULL)


def test_the_law_decides_the_run():
    defaults = ",".join(f"{name}={value}" for name, value in default_law(PROGRAM).items())
    assert play(PROGRAM, SMALL) == play(PROGRAM, SMALL, defaults) != play(PROGRAM, SMALL, "steepness=1")


@pytest.mark.parametrize("law", ["sharpness=1", "steepness", "steepness=1x", "steepness=-1", "steepness=nan"])
def test_a_bad_law_is_refused(law):
    with pytest.raises(CaseError, match=law.split("=")[0]):
        play(PROGRAM, SMALL, law)


def test_a_duel_has_a_cost_for_each_leader():
    ours, fair = (play(PROGRAM, f"duel:x1000:{policy}").duel_costs for policy in ("", "fair"))
    assert len(ours) == 3
    assert sum(ours) < sum(fair) == pytest.approx(3, abs=0.6)


def test_bursts_cost_more_the_nearer_they_come_to_the_bound():
    assert [excess([ratio], 1.2) for ratio in (1, 1.35, 1.5, 9)] == pytest.approx([0, 0.25, 1, 4])


@pytest.mark.parametrize("seed", range(5))
def test_the_search_finds_a_minimum_through_noise_and_keeps_to_limits(seed):
    rng = random.Random(seed)
    constants = {"free": Constant(1, 0.2), "limited": Constant(1, 0.2, limit=1.5)}
    search = Search(Plan(constants, [Group("bowl", ["bowl"], plays=1, varies=list(constants))]), rng)

    def values(law):
        return [float(constant.split("=")[1]) for constant in law.split(",")]

    def cost(law):
        return sum(0.1 * math.log(value / 3) ** 2 for value in values(law)) + rng.gauss(0, 0.01)

    for _ in range(60):
        for trial in [search.draw_trial() for _ in range(50)]:
            search.count(trial, tuple(map(cost, trial.laws)))
        search.step(0.2)
    assert values(search.law(search.average)) == pytest.approx([3, 1.5], rel=0.1)


def test_the_command_prints_a_law_that_the_simulator_takes(tmp_path):
    case = "two-jobs:6:x4000"  # Long enough for the jobs to separate at this low rate.
    plan = tmp_path / "plan.toml"
    plan.write_text(f'constants.law.steepness = 0.1\n[[group]]\nname = "a"\ncases = ["{case}"]\nplays = 1\nspeed = 1')
    options = ["--program", PROGRAM, "--steps", "1", "--trials", "2", "--jobs", "1"]
    said = subprocess.check_output([sys.executable, ROOT / "lab/tune/tune.py", plan, *options], text=True)
    assert play(PROGRAM, case, said.split("LAW ")[1].strip()).slowdown < 1.5
