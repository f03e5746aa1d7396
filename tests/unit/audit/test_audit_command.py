import csv
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

SCENARIO = Path(__file__).parents[3] / "scenarios" / "four-jobs.toml"


def taketurns(*arguments):
    return subprocess.run([os.environ["TAKETURNS_PROGRAM"], *arguments], capture_output=True, text=True, check=False)


def simulate(folder, *options, scenario=SCENARIO):
    assert taketurns("sim", scenario, "--out", folder, *options).returncode == 0
    return folder


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("played"))


@pytest.fixture
def ours(played, tmp_path):
    return shutil.copytree(played, tmp_path / "ours")


def test_a_sound_run_keeps_all_four_promises(tmp_path):
    scenario = tmp_path / "cut.toml"
    cut = '[[event]]\nat = "1s"\ndo = "cut"\nlink = ["left", "right"]\nfor = "2s"\n'
    scenario.write_text(SCENARIO.read_text() + cut)
    fair = simulate(tmp_path / "fair", "--policy", "fair", scenario=scenario)
    result = taketurns("audit", simulate(tmp_path / "cut", scenario=scenario), "--against", fair)
    assert result.returncode == 0
    assert result.stdout.count(" kept ") == 4
    assert "(0 late)" in result.stdout


def test_a_run_without_an_outage_keeps_three_promises_and_leaves_the_second_untested(ours, tmp_path):
    result = taketurns("audit", ours, "--against", simulate(tmp_path / "fair", "--policy", "fair"))
    assert result.returncode == 0
    assert result.stdout.count(" kept ") == 3
    assert re.search(r"Failures show +untested", result.stdout)
    assert "(0 late)" in result.stdout


def test_a_broken_delivery_promise_exits_1(ours):
    log = ours / "logs" / "worker-1.csv"
    log.write_text(log.read_text().replace(",held,", ",corrupt,", 1))
    result = taketurns("audit", ours)
    assert result.returncode == 1
    assert "gpt0/0>1" in result.stdout


def test_a_verdict_that_cannot_be_written_exits_3(ours):
    with open("/dev/full", "w") as full:
        command = [os.environ["TAKETURNS_PROGRAM"], "audit", ours]
        result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert result.returncode == 3
    assert "cannot write to standard output" in result.stderr


def test_a_broken_timing_promise_exits_2(tmp_path):
    fair = simulate(tmp_path / "fair", "--policy", "fair")
    result = taketurns("audit", fair, "--against", fair)
    assert result.returncode == 2
    assert "no measurable gain" in result.stdout


def test_an_overloaded_link_leaves_nothing_to_gain(tmp_path):
    fair = tmp_path / "fair"
    # With so short a compute the link is all but always busy, however the jobs' bursts fall.
    overload = tmp_path / "overload.toml"
    overload.write_text(SCENARIO.with_name("overload.toml").read_text().replace('"200ms"', '"20ms"'))
    assert taketurns("sim", overload, "--out", fair, "--policy", "fair").returncode == 0
    assert "nothing to gain" in taketurns("audit", fair, "--against", fair).stdout


def test_bad_input_names_its_cause_and_exits_3(ours, tmp_path):
    def complaint(*arguments):
        result = taketurns("audit", *arguments)
        assert result.returncode == 3
        return result.stderr

    assert "holds no run" in complaint(tmp_path / "nowhere")
    assert "--policy fair" in complaint(ours, "--against", ours)
    (ours / "logs" / "worker-3.csv").unlink()
    assert "no log of worker gpt1/1" in complaint(ours)
    (ours / "run.json").write_text("{")
    assert "run.json" in complaint(ours)


def rewrite(file, change):
    lines = file.read_text().splitlines(keepends=True)
    change(lines)
    file.write_text("".join(lines))


@pytest.mark.parametrize(
    "line",
    [
        "5,0,corupt,0,0,0,1,1,0000000000000000\n",
        "5,0,held,0,0,0,1,1,0\n",
        "5,0,held,0,0,0,1,1,0000000000000000,7\n",
        "5;0;corrupt;0;0;0;1;1;0000000000000000\n",
        "5,0,hel\n",
        "9223372036854775807,0,held,0,0,0,1,1,0000000000000000\n",
    ],
)
@pytest.mark.parametrize("command", ["audit", "report"])
def test_an_unreadable_line_is_named(ours, command, line):
    rewrite(ours / "logs" / "worker-1.csv", lambda lines: lines.insert(9, line))
    result = taketurns(command, ours)
    assert result.returncode == {"audit": 3, "report": 1}[command]
    assert "worker-1.csv:10:" in result.stderr


@pytest.mark.parametrize(
    ("tail", "code"), [("5,0,held,0,0", 0), ("5,0\0\0", 0), ("5,0,held\n", 3), ("5,0,corrupt,0", 3)]
)
def test_only_a_torn_last_line_is_passed_over(ours, tail, code):
    rewrite(ours / "logs" / "worker-1.csv", lambda lines: lines.append(tail))
    assert taketurns("audit", ours).returncode == code


def test_blanks_case_and_line_ends_hide_no_corruption(ours):
    log = ours / "logs" / "worker-1.csv"
    log.write_text("\ufeff" + log.read_text().replace(",held,", ", Corrupt,", 1), newline="\r\n")
    assert taketurns("audit", ours).returncode == 1


def test_what_no_check_would_look_at_is_refused(ours):
    stray = ours / "logs" / "worker-8.csv"
    stray.write_text("")
    assert "worker-8.csv" in taketurns("audit", ours).stderr
    stray.unlink()
    rewrite(ours / "logs" / "worker-1.csv", lambda lines: lines.append("5,0,corrupt,0,7,0,1,1,0000000000000000\n"))
    assert "from rank 7" in taketurns("audit", ours).stderr


def test_an_unreadable_link_sample_is_named_unless_it_is_torn(ours):
    rewrite(ours / "links.csv", lambda lines: lines.append("1.5,0,0."))
    assert taketurns("report", ours).returncode == 0
    rewrite(ours / "links.csv", lambda lines: lines.insert(3, "1.5,0,full,0,0,left>right\n"))
    assert "links.csv:4:" in taketurns("report", ours).stderr


def write_scenario(folder, jobs, fabric="", duration="20s"):
    """Each job is a name and further keys."""
    text = f'duration = "{duration}"\nscale = 2000\n[fabric]\nnic = "200Gbit"\n{fabric}\n'
    text += 'links = [{ between = ["a", "b"], rate = "200Gbit" }]\n'
    for name, keys in jobs.items():
        text += f'[[job]]\nname = "{name}"\nworkers = ["a", "b"]\npattern = "pairs"\nburst = "1.5GB"\n{keys}\n'
    (folder / "play.toml").write_text(text)
    return folder / "play.toml"


@pytest.mark.parametrize("name", ["=1+1", "+x", "-x", "@x", " =x"])
def test_a_name_that_is_a_formula_is_refused(tmp_path, name):
    assert "formula" in taketurns("check", write_scenario(tmp_path, {name: 'compute = "1s"'})).stderr


def test_a_gain_on_part_of_the_cluster_keeps_no_promise(tmp_path):
    scenario = write_scenario(tmp_path, {"quick": 'count = 4\ncompute = "200ms"', "slow": 'compute = "2500ms"'})
    for policy in ("taketurns", "fair"):
        taketurns("sim", scenario, "--out", tmp_path / policy, "--policy", policy)
    printed = taketurns("audit", tmp_path / "taketurns", "--against", tmp_path / "fair").stdout
    assert re.search(r"^4\. .* untested .* only 80% of the workers", printed, re.M)
    for text in (printed, taketurns("report", tmp_path / "taketurns").stdout):
        assert re.search(r"leaves out 2 of 10 workers.*: slow\.", text)

    with open(tmp_path / "fair" / "bursts.csv", newline="") as file:
        rows = [row for row in csv.DictReader(file) if int(row["iteration"]) >= 5]
    taken = sum(float(row["burst_end"]) - float(row["compute_start"]) for row in rows)
    figures = json.loads((tmp_path / "fair" / "figures.json").read_text())
    assert figures["whole_run_slowdown"] == pytest.approx(taken / sum(float(row["alone"]) for row in rows), abs=1e-4)
    assert (figures["part_of_workers_in_slowdown"], figures["jobs_left_out_of_slowdown"]) == (0.8, ["slow"])


def test_a_coarse_scale_gets_a_warning_that_names_a_sound_one(tmp_path):
    scenario = write_scenario(tmp_path, {"job": 'compute = "200ms"'}, 'buffer = "250us"', "2s")
    for command in (["check", scenario], ["sim", scenario, "--out", tmp_path / "out"], ["report", tmp_path / "out"]):
        result = taketurns(*command)
        assert "holds only 2.1 packets" in result.stdout + result.stderr
    sound = re.search(r"--scale (\d+) or less", taketurns("check", scenario).stderr)[1]
    assert "coarse" not in taketurns("check", scenario, "--scale", sound).stderr


@pytest.mark.parametrize("seed", range(4))
def test_the_scenarios_own_clock_drift_breaks_no_promise(tmp_path, seed):
    scenario = write_scenario(tmp_path, {"job": 'count = 2\ncompute = "20s"'}, "clock_drift_ppm = 10000", "200s")
    taketurns("sim", scenario, "--out", tmp_path / "out", "--seed", str(seed))
    assert taketurns("audit", tmp_path / "out").returncode == 0


def test_programs_get_the_figures_and_each_bursts_ratios(ours):
    figures = json.loads(taketurns("audit", ours, "--json").stdout)
    assert figures == json.loads((ours / "figures.json").read_text())
    with open(ours / "bounds.csv", newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["status"] == "judged"]
    assert len(rows) == figures["bursts_judged"]
    for bound in ("over_equal_share", "over_replay"):
        assert max(float(row[bound]) for row in rows) == pytest.approx(figures[f"worst_{bound}"], abs=1e-4)

    (ours / "flows.csv").unlink()  # As in a folder of release 0.1.
    assert json.loads(taketurns("audit", ours, "--json").stdout) == figures


@pytest.mark.parametrize("name", ["bursts.csv", "flows.csv"])
def test_a_record_that_is_not_what_the_logs_say_gets_a_warning(ours, name):
    (ours / name).write_text("\ufeff" + (ours / name).read_text(), newline="\r\n")
    assert taketurns("audit", ours).stderr == ""
    rewrite(ours / name, lambda lines: lines.pop(20))
    assert re.search(f"line 21, .*{name} is not what", taketurns("audit", ours).stderr)


def test_noise_excuses_nothing_in_a_run_that_did_not_play_it(tmp_path):
    scenario = write_scenario(tmp_path, {"job": 'compute = "200ms"'}, 'longest_absence = "200ms"', "8s")
    taketurns("sim", scenario, "--out", tmp_path / "out")
    assert "out of reach" in taketurns("audit", tmp_path / "out").stdout
    description = tmp_path / "out" / "run.json"
    description.write_text(description.read_text().replace('"sim"', '"software"'))
    (tmp_path / "out" / "host.json").write_text("{}")
    assert taketurns("audit", tmp_path / "out").returncode == 2


def test_a_baseline_whose_scenario_was_edited_gets_a_warning(ours, tmp_path):
    file = simulate(tmp_path / "fair", "--policy", "fair") / "scenario.toml"
    file.write_text("# Edited.\n" + file.read_text())
    assert f"{file} was edited" in taketurns("audit", ours, "--against", file.parent).stderr


def test_a_scenario_that_was_edited_after_its_run_gets_a_warning(ours):
    file = ours / "scenario.toml"
    played = file.read_text()
    for harmless in ("\ufeff" + played, played.rstrip(), played + "\n# More may be added here.\n"):
        file.write_text(harmless, newline="\r\n")
        assert taketurns("audit", ours).stderr == ""
    file.write_text(played + 'policy = "fair"\n')
    assert "scenario.toml was edited" in taketurns("audit", ours).stderr
    file.write_text(played.replace('compute = "200ms"', 'compute = "100ms"'))
    for result in (taketurns("audit", ours), taketurns("report", ours)):
        assert "scenario.toml was edited" in result.stdout + result.stderr


@pytest.mark.parametrize("separator", [",", ";", "\t"])
def test_files_saved_by_a_spreadsheet_give_the_same_report(ours, separator):
    before = taketurns("report", ours).stdout, (ours / "report.html").read_text()
    for name in ("logs/worker-1.csv", "links.csv", "bursts.csv", "flows.csv"):
        with open(ours / name, newline="") as file:
            rows = [[f"my{separator} note", *reversed(row)] for row in csv.reader(file)]
        with open(ours / name, "w", newline="", encoding="utf-8-sig") as file:
            csv.writer(file, delimiter=separator).writerows(rows)
    assert (taketurns("report", ours).stdout, (ours / "report.html").read_text()) == before


@pytest.mark.parametrize("option", ["--paths=1", "--untuned", "--random-starts", "--ephemeral"])
def test_a_fair_run_with_other_options_is_no_baseline(ours, tmp_path, option):
    unlike = simulate(tmp_path / "unlike", "--policy", "fair", option)
    name = option.partition("=")[0]
    result = taketurns("audit", ours, "--against", unlike)
    assert result.returncode == 3 and name in result.stderr
    assert re.search(r"^4\. .*? untested", taketurns("report", ours, unlike).stdout, re.M)


def test_the_order_of_the_folders_does_not_choose_the_baseline(ours, tmp_path):
    options = {"a": ["--paths=1"], "b": ["--seed=7"], "c": ["--seed=8"]}
    fair = [simulate(tmp_path / name, "--policy", "fair", *more) for name, more in options.items()]

    def change(*baselines):
        return re.search(
            r"^whole-run slowdown against fair +(\S+)", taketurns("report", ours, *baselines).stdout, re.M
        )[1]

    assert change(*fair) == change(*reversed(fair)) == change(fair[1])


def as_release_0_2_wrote_it(folder):
    description = json.loads((folder / "run.json").read_text())
    description.pop("closes_logs", None)
    (folder / "run.json").write_text(json.dumps(description))
    for log in folder.glob("logs/*"):
        log.write_text(re.sub(r".*,closed,.*\n", "", log.read_text()))


def test_a_folder_of_release_0_2_gets_the_same_verdicts(ours):
    before = taketurns("audit", ours)
    as_release_0_2_wrote_it(ours)
    after = taketurns("audit", ours)
    assert (after.returncode, after.stdout, after.stderr) == (0, before.stdout, "")


@pytest.mark.parametrize(("is_old", "short_of_line_end"), [(False, 0), (False, 20), (True, 20)])
def test_a_log_that_was_cut_short_is_refused(ours, is_old, short_of_line_end):
    if is_old:
        as_release_0_2_wrote_it(ours)
    log = ours / "logs" / "worker-1.csv"
    text = log.read_text()
    log.write_text(text[: text.index("\n", len(text) // 2) + 1 - short_of_line_end])
    result = taketurns("audit", ours)
    assert result.returncode == 3 and "worker-1.csv" in result.stderr
