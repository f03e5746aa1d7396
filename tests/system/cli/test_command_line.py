"""What the program does with mistyped commands and options."""

import fcntl
import json
import os
import subprocess
from pathlib import Path

import pytest

SCENARIO = Path(__file__).parents[3] / "scenarios/two-jobs.toml"


def run(*arguments, stdout=subprocess.PIPE, stdin_text=None):
    command = [os.environ["TAKETURNS_PROGRAM"], *arguments]
    return subprocess.run(command, input=stdin_text, stdout=stdout, stderr=subprocess.PIPE, text=True, timeout=120)


@pytest.mark.parametrize("arguments", [[], ["simulate"]])
def test_a_missing_or_unknown_command_gets_the_list_of_them(arguments):
    result = run(*arguments)
    assert result.returncode != 0
    assert "Play a scenario in virtual time" in result.stderr


@pytest.mark.parametrize("seed", ["-1", str(2**64), "1.5", ""])
def test_a_seed_that_is_no_whole_number_in_range_is_refused(seed):
    result = run("check", SCENARIO, "--seed", seed)
    assert result.returncode != 0
    assert "--seed" in result.stderr


def test_a_seed_with_leading_zeros_is_decimal(tmp_path):
    assert run("sim", SCENARIO, "--scale", "20000", "--seed", "010", "--out", tmp_path).returncode == 0
    assert json.loads((tmp_path / "run.json").read_text())["seed"] == 10


def test_other_numbers_with_leading_zeros_are_decimal(tmp_path):
    options = ["--scale", "20000", "--out", tmp_path / "out", "--paths", "010"]
    assert run("sim", SCENARIO, *options, "--threads", "08").returncode == 0
    assert json.loads((tmp_path / "out/run.json").read_text())["paths"] == 10
    (tmp_path / "hosts").write_text("127.0.0.2\n")
    result = run("run", SCENARIO, *options, "--hosts", tmp_path / "hosts", "--host-index", "010")
    assert "--host-index is 10," in result.stderr


@pytest.mark.parametrize(("widths", "adopters"), [([4, 4, 2], {"j0"}), ([6, 2, 2], {"j1", "j2"}), ([2, 2], {"j0"})])
def test_compare_lets_no_more_than_half_the_workers_adopt_first(tmp_path, widths, adopters):
    text = 'duration = "1s"\n[fabric]\nnic = "100Mbit"\nlinks = [{ between = ["a", "b"], rate = "100Mbit" }]\n'
    for index, width in enumerate(widths):
        text += f'[[job]]\nname = "j{index}"\nworkers = {["a", "b"] * (width // 2)}\n'
        text += 'pattern = "ring"\ncompute = "200ms"\nburst = "200KB"\n'
    (tmp_path / "jobs.toml").write_text(text)
    assert run("compare", tmp_path / "jobs.toml", "--out", tmp_path).returncode == 0
    rows = (tmp_path / "some/bounds.csv").read_text().splitlines()
    assert {row.split(",")[0] for row in rows if ",judged," in row} == adopters


def test_compare_refuses_before_it_erases_and_reads_a_pipe(tmp_path):
    text = 'duration = "1s"\n[fabric]\nnic = "100Mbit"\n[[job]]\nname = "j"\ncount = 2\nworkers = ["a", "a"]\n'
    text += 'pattern = "ring"\ncompute = "200ms"\nburst = "200KB"\n'
    assert run("compare", "/dev/stdin", "--out", tmp_path, stdin_text=text).returncode == 0
    (tmp_path / "jobs.toml").write_text(text)
    refused = run("compare", tmp_path / "jobs.toml", "--out", tmp_path, "--policy", "tcp-bbr")
    assert refused.returncode == 1 and "tcp-bbr" in refused.stderr
    assert all((tmp_path / name / "bursts.csv").exists() for name in ("everybody", "some", "nobody"))


@pytest.mark.parametrize("arguments", [["check", SCENARIO], ["--version"], ["--help"]])
def test_output_that_cannot_be_written_is_a_failure(arguments):
    with open("/dev/full", "w") as full:
        result = run(*arguments, stdout=full)
    assert result.returncode == 1
    assert "cannot write to standard output" in result.stderr


def check_pair(folder, duration, compute, burst):
    path = folder / "pair.toml"
    path.write_text(
        f'duration = "{duration}"\n[fabric]\nnic = "100Gbit"\nlinks = [{{ between = ["a", "b"], rate = "100Gbit" }}]\n'
        f'[[job]]\nname = "j"\nworkers = ["a", "b"]\npattern = "pairs"\ncompute = "{compute}"\nburst = "{burst}"\n'
    )
    result = run("check", path)
    assert result.returncode == 0, result.stderr
    return result


def test_check_calls_a_tiny_load_small_and_gives_no_warning(tmp_path):
    result = check_pair(tmp_path, "168h", "200ms", "1B")
    assert "under 0.1 busy cores" in result.stdout
    assert result.stderr == ""


@pytest.mark.parametrize(("burst", "remedy"), [("1B", "shorter duration"), ("1GB", "larger --scale")])
def test_check_warns_of_a_long_simulation_and_names_what_shortens_it(tmp_path, burst, remedy):
    assert remedy in check_pair(tmp_path, "168h", "1ms", burst).stderr


def test_sim_leaves_a_folder_that_another_run_is_using(tmp_path):
    folder = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    result = run("sim", SCENARIO, "--scale", "20000", "--out", tmp_path)
    os.close(folder)
    assert "in use by another run" in result.stderr
    assert not list(tmp_path.iterdir())
