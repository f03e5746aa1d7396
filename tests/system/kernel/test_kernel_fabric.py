"""Plays small scenarios on the kernel fabric, without root. No limit here depends on the machine being idle."""

import csv
import json
import os
import shutil
import subprocess
import tempfile
import zlib
from pathlib import Path

import pytest

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}
pytestmark = pytest.mark.skipif(
    subprocess.run(["unshare", "-Urn", "true"], **NOBODY).returncode != 0, reason="user namespaces are not allowed"
)

# A burst takes 50 ms on an uplink, which is slower than a NIC.
SCENARIO = """
duration = "3s"
[fabric]
nic = "100Mbit"
leaf_spine = { racks = 2, spines = 3, uplink = "40Mbit" }
[[job]]
name = "job"
count = 5
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "250ms"
burst = "250KB"
"""


@pytest.fixture(params=["tbf", "polled"])
def play(request):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o777)
        program = shutil.copy(os.environ["TAKETURNS_PROGRAM"], folder)

        def run(text, policy="taketurns", *more):
            (folder / "case.toml").write_text(text)
            command = [program, "run", "case.toml", "--out", "out", "--fabric", "kernel", "--policy", policy, *more]
            command += ["--links", request.param]
            result = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=120, **NOBODY)
            if "this kernel does not offer" in result.stderr:
                pytest.skip(result.stderr)
            if result.returncode != 0:
                raise RuntimeError(result.stdout + result.stderr)
            assert json.loads((folder / "out/figures.json").read_text())["bursts_failed_without_cause"] == 0
            rows = csv.DictReader((folder / "out/bursts.csv").read_text().splitlines())
            return [(r["job"], float(r["burst_start"]), float(r["burst_end"])) for r in rows if r["outcome"] == "ok"]

        yield run


@pytest.mark.parametrize("policy", ["taketurns", "tcp-cubic", "tcp-reno", "tcp-bbr"])
def test_bursts_arrive_no_faster_than_the_link_allows(play, policy):
    bursts = play(SCENARIO, policy)
    assert len({job for job, _, _ in bursts}) == 5
    assert min(end - start for _, start, end in bursts) > 0.049


def test_a_cut_stops_just_the_jobs_that_are_routed_over_it_until_repaired(play):
    event = '[[event]]\nat = "0.1s"\nfor = "2s"\ndo = "cut"\nlink = ["spine1", "rack1"]'
    bursts = play(SCENARIO + event)
    jobs = {f"job{index}" for index in range(5)}
    spared = {job for job in jobs if zlib.crc32(f"{job}/0>1".encode()) % 3 != 1}
    assert set() < spared < jobs
    assert {job for job, _, end in bursts if end < 2.1} == spared
    assert {job for job, _, _ in bursts} == jobs


def test_what_tbf_cannot_do_is_refused(play):
    with pytest.raises(RuntimeError, match="cannot play random corruption"):
        play(SCENARIO + '[[event]]\nat = "1s"\ndo = "degrade"\nlink = ["spine1", "rack1"]\ncorrupt = 0.1')


@pytest.mark.parametrize("fault", ['do = "cut"', 'do = "degrade"\nloss = 1'])
def test_under_ecmp_every_job_goes_round_a_dead_link(play, fault):
    scenario = SCENARIO.replace("[fabric]", '[fabric]\nrouting = "ecmp"')
    bursts = play(scenario + f'[[event]]\nat = "0s"\nlink = ["spine1", "rack1"]\n{fault}')
    assert len({job for job, _, _ in bursts}) == 5


def test_tcp_deals_its_bytes_to_several_connections(play):
    bursts = play(SCENARIO.replace("[fabric]", '[fabric]\nrouting = "ecmp"'), "tcp-reno", "--paths", "8")
    assert len({job for job, _, _ in bursts}) == 5
    assert min(end - start for _, start, end in bursts) > 0.019


@pytest.mark.parametrize("policy", ["taketurns", "tcp-cubic"])
def test_a_degrade_lengthens_a_link(play, policy):
    one_spine = SCENARIO.replace("spines = 3", "spines = 1").replace("count = 5", "count = 1").replace("250KB", "5KB")
    event = '[[event]]\nat = "1s"\ndo = "degrade"\nlink = ["spine0", "rack1"]\ndelay = "100ms"'
    bursts = play(one_spine + event, policy)
    assert min(end - start for _, start, end in bursts if start > 1.3) > 0.1
    assert min(end - start for _, start, end in bursts) < 0.1


@pytest.mark.parametrize("link", ['policer = "5ms" }]', "}]\nclasses = 8"])
def test_policers_and_classes_keep_the_rate_through_events(play, link):
    links = 'links = [{ between = ["rack0", "rack1"], rate = "40Mbit"' + (", " if "policer" in link else " ") + link
    text = SCENARIO.replace('leaf_spine = { racks = 2, spines = 3, uplink = "40Mbit" }', links)
    for at, fault in [(0.5, 'do = "cut"'), (1, 'do = "degrade"\nrate = "20Mbit"')]:
        text += f'[[event]]\nat = "{at}s"\nfor = "0.2s"\nlink = ["rack0", "rack1"]\n{fault}\n'
    bursts = play(text.replace("count = 5", "count = 1"))
    assert max(end for _, _, end in bursts) > 1.5
    assert min(end - start for _, start, end in bursts) > 0.043


@pytest.mark.parametrize(("weights", "first"), [([1, 7], "marked"), ([7, 1], "plain")])
def test_round_robin_classes_share_a_link_by_their_weights(play, weights, first):
    text = f"""
        duration = "0.3s"
        [fabric]
        nic = "100Mbit"
        buffer = "50ms"
        links = [{{ between = ["left", "right"], rate = "20Mbit" }}]
        class_weights = {weights}
    """
    for name, dscp in [("plain", 0), ("marked", 34)]:
        text += f"""
            [[job]]
            name = "{name}"
            dscp = {dscp}
            workers = ["left", "right"]
            pattern = "pairs"
            compute = "200ms"
            burst = "{2 if name == first else 1}MB"
        """
    assert min(play(text, "tcp-cubic"), key=lambda burst: burst[2])[0] == first


def test_a_fast_job_that_checks_bursts_later_survives_a_restart(play):
    fast = SCENARIO.replace("100Mbit", "10Gbit").replace("40Mbit", "10Gbit").replace("count = 5", "count = 1")
    event = '[[event]]\nat = "1s"\nfor = "0.2s"\ndo = "kill"\nworkers = ["job0/1"]'
    bursts = play(fast.replace("250KB", "5MB").replace("250ms", "1ms") + event)
    assert max(start for _, start, _ in bursts) > 1.2
