"""Each figure of `compare`'s estimate is the one that `sim` or `central` gives for that seed."""

import json
import os
import subprocess

import pytest

SCENARIO = """
seed = 7
duration = "2s"
[fabric]
nic = "100Mbit"
routing = "ecmp"
leaf_spine = { racks = 2, spines = 2, uplink = "100Mbit" }
[[job]]
name = "job"
count = 4
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "70ms"
burst = "300KB"
jitter = "1ms"
"""


def taketurns(*arguments):
    command = [os.environ["TAKETURNS_PROGRAM"], *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=600, check=True).stdout


def test_the_estimate_plays_each_case_with_each_seed(tmp_path):
    file = tmp_path / "jobs.toml"
    file.write_text(SCENARIO)
    printed = taketurns("compare", file, "--out", tmp_path, "--seeds", "2", "--connections", "3")
    assert "over 2 seeds" in printed and "3 connections" in printed
    first, second = json.loads((tmp_path / "estimate.json").read_text())["seeds"]
    assert first != second

    figures = {"central": taketurns("central", file, "--seed", "8", "--json")}
    for case, options in {"tcp": "tcp-cubic --paths 3", "fair": "fair", "adopted": "taketurns"}.items():
        taketurns("sim", file, "--seed", "8", "--out", tmp_path / case, "--policy", *options.split())
        figures[case] = (tmp_path / case / "figures.json").read_text()
    assert second == pytest.approx(
        {case: json.loads(text)["whole_run_slowdown"] for case, text in figures.items()}, abs=1e-4
    )


def test_a_scenario_that_is_too_long_for_the_central_order_keeps_its_other_figures(tmp_path):
    brief = SCENARIO[SCENARIO.index("[[job]]") :].replace('"job"', '"brief"').replace('"70ms"', '"1ms"')
    file = tmp_path / "jobs.toml"
    file.write_text(
        SCENARIO.replace('"2s"', '"60s"') + 'stop = "2s"\n' + brief.replace('"300KB"', '"1KB"') + 'stop = "1s"\n'
    )
    for _ in range(2):  # The second run replaces the first one's estimate.
        printed = taketurns("compare", file, "--out", tmp_path, "--seeds", "1")
    assert "central scheduler has no figure" in printed and "would add" not in printed
    (seed,) = json.loads((tmp_path / "estimate.json").read_text())["seeds"]
    assert seed.pop("central") is None and min(seed.values()) >= 1


def test_jobs_with_a_policy_of_their_own_are_counted_and_some_must_have_none(tmp_path):
    file = tmp_path / "jobs.toml"
    file.write_text(SCENARIO + 'policy = "taketurns"\n')
    command = [os.environ["TAKETURNS_PROGRAM"], "compare", file, "--out", tmp_path, "--seeds", "1"]
    refused = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert refused.returncode != 0 and "none is left to adopt" in refused.stderr

    file.write_text(file.read_text() + SCENARIO[SCENARIO.index("[[job]]") :].replace('"job"', '"free"'))
    assert "4 of the 8 jobs kept their own policy" in taketurns(*command[1:])


@pytest.mark.parametrize("text", ['{"gpus": 512}', '{"connections": 4, "seeds": [], "note": "mine"}', "notes", ""])
def test_only_an_earlier_estimate_is_replaced(tmp_path, text):
    file = tmp_path / "jobs.toml"
    file.write_text(SCENARIO)
    command = [os.environ["TAKETURNS_PROGRAM"], "compare", file, "--out", tmp_path, "--seeds", "1"]
    for _ in range(2):
        taketurns(*command[1:])
    (tmp_path / "estimate.json").write_text(text)
    refused = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert refused.returncode != 0 and "estimate.json is not from an earlier run" in refused.stderr
    assert (tmp_path / "estimate.json").read_text() == text and (tmp_path / "everybody/figures.json").exists()


@pytest.mark.parametrize("name", ["host.json", "law.txt", "links.csv", "figures.json", "report.html"])
def test_a_folder_with_an_earlier_run_keeps_the_users_files(tmp_path, name):
    file = tmp_path / "jobs.toml"
    file.write_text(SCENARIO)
    play, report = ("sim", file, "--out", tmp_path, "--law", ""), ("report", tmp_path)
    for command in (play, report, report, play):
        taketurns(*command)
    (tmp_path / name).write_text("precious")
    for command in (play, report) if name == "report.html" else (play,):
        with pytest.raises(subprocess.CalledProcessError):
            taketurns(*command)
        assert (tmp_path / name).read_text() == "precious"
