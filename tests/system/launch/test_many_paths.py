"""ECMP over three tiers, in the simulator and on real processes. Nothing here depends on how fast the machine is."""

import csv
import json
import os
import random
import subprocess
from collections import Counter

import pytest

PROGRAM = os.environ["TAKETURNS_PROGRAM"]
PODS = [(f"rack{rack}", f"pod{rack // 2}{side}") for rack in range(3) for side in "ab"]
CORES = [(f"pod{pod}{side}", f"core{side}{number}") for pod in range(2) for side in "ab" for number in range(2)]
LINKS = ",".join(f'{{ between = ["{a}", "{b}"], rate = "10Mbit" }}' for a, b in PODS + CORES)
# The ring's flows cross two, four and four trunks. One of the four cores is dead, and another is further away.
SCENARIO = f"""
duration = "3s"
[fabric]
nic = "100Mbit"
routing = "ecmp"
links = [{LINKS}]
[[job]]
name = "job"
workers = ["rack0", "rack1", "rack2"]
pattern = "ring"
compute = "50ms"
burst = "200KB"
nic = "20Mbit"
[[event]]
at = "0s"
do = "kill"
switches = ["corea0"]
[[event]]
at = "0s"
do = "degrade"
link = ["pod0b", "coreb1"]
delay = "1ms"
"""


def table(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def play(*commands):
    copies = [subprocess.Popen([PROGRAM, *map(str, each)], stdout=subprocess.PIPE, text=True) for each in commands]
    for copy in copies:
        output = copy.communicate(timeout=120)[0]
        assert copy.returncode == 0, output


def check_record(folder):
    bursts = [row for row in table(folder / "bursts.csv") if row["outcome"] == "ok"]
    assert len(bursts) >= 3
    flows = table(folder / "flows.csv")
    for burst in bursts:
        own = [f for f in flows if float(burst["compute_start"]) <= float(f["start"]) < float(burst["burst_end"])]
        assert sorted((flow["source"], flow["target"]) for flow in own) == [("0", "1"), ("1", "2"), ("2", "0")]
        assert max(float(flow["start"]) for flow in own) == float(burst["burst_start"])
        assert max(float(flow["end"]) for flow in own) == float(burst["burst_end"])
        assert float(burst["burst_end"]) - float(burst["burst_start"]) > 0.07


def use_of_links(*folders):
    use = Counter()
    for folder in folders:
        for row in table(folder / "links.csv"):
            use[row["name"]] += float(row["utilization"])
    return use


def check_spread(*folders):
    use = use_of_links(*folders)
    for side in "ab":
        assert use[f"rack0>pod0{side}"] > 0.1 * (use["rack0>pod0a"] + use["rack0>pod0b"])
        assert use[f"pod1{side}>rack2"] > 0.1 * (use["pod1a>rack2"] + use["pod1b>rack2"])


@pytest.fixture
def scenario(tmp_path):
    (tmp_path / "tiers.toml").write_text(SCENARIO)
    return tmp_path / "tiers.toml"


@pytest.mark.parametrize("mode", ["sim", "run", "run --untuned", "run --policy fair", "run --fabric kernel"])
def test_flows_spread_over_the_live_paths(tmp_path, scenario, mode):
    if "kernel" in mode and subprocess.run(["unshare", "-Urn", "true"]).returncode != 0:
        pytest.skip("user namespaces are not allowed")
    play([*mode.split(), scenario, "--out", tmp_path / "out"])
    check_record(tmp_path / "out")
    check_spread(tmp_path / "out")
    assert json.loads((tmp_path / "out/run.json").read_text())["untuned"] == ("untuned" in mode)


def test_ports_are_carried_between_hosts(tmp_path, scenario):
    net = f"127.{random.SystemRandom().randrange(100, 250)}.{random.SystemRandom().randrange(256)}"
    (tmp_path / "hosts").write_text("".join(f"{net}.{index + 1}\n" for index in range(3)))
    folders = [tmp_path / f"host{index}" for index in range(3)]
    common = ["run", scenario, "--hosts", tmp_path / "hosts"]
    play(*([*common, "--host-index", i, "--listen", f"{net}.{i + 1}", "--out", folders[i]] for i in range(3)))
    play(["report", *folders])
    check_record(folders[0])
    check_spread(*folders)


@pytest.mark.parametrize("mode", ["sim", "run"])
@pytest.mark.parametrize("choice", [["--paths", "1"], ["--policy", "mltcp"]])
def test_one_port_takes_one_path(tmp_path, scenario, mode, choice):
    scenario.write_text(SCENARIO.split("[[event]]")[0].replace('"3s"', '"1s"'))
    play([mode, scenario, "--out", tmp_path / "out", *choice])
    use = use_of_links(tmp_path / "out")
    less, more = sorted([use["rack0>pod0a"], use["rack0>pod0b"]])
    assert less < 0.1 * more
