"""`taketurns status` and the status files, on real processes."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import PROGRAM, TRANSFER, succeeds
from status_rig import becomes, report, shaped_hosts, start_job, start_rank, status, verdicts

MONITORING = Path(__file__).parents[3] / "monitoring"
HOSTILE = 'a"}\\\n\x1b[2J/../b'


def await_traffic(world, jobs):
    becomes(lambda: [job["period_seconds"] > 0 for job in report(world)["jobs"]], [True] * jobs)


def test_a_frozen_stuck_or_dead_rank_is_named_within_30_seconds(world):
    _, hosts = shaped_hosts(world, 3, "1gbit")
    jobs = {name: start_job(world, hosts, name, megabytes=0.5) for name in ("frozen", "stuck", "dead", "ended", "well")}
    await_traffic(world, len(jobs))
    jobs["frozen"][0].send_signal(signal.SIGSTOP)
    (world.folder / "stuck-stuck-1").touch()
    jobs["dead"][2].kill()
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for rank in jobs["ended"]:
            rank.send_signal(number)
    expected = {"frozen": [("silent", 0)], "stuck": [("stuck", 1)], "dead": [("dead", 2)], "ended": [], "well": []}
    becomes(lambda: verdicts(world), expected, within=30)


def test_a_rank_on_the_same_host_that_is_late_for_a_group_is_stuck_and_not_silent(world):
    host = world.host()
    script = """
import os, time, taketurns
rank, members = int(os.environ["RANK"]), [f"127.0.0.1:{port}" for port in (9000, 9001, 9002)]
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
first = taketurns.Group(endpoint, rank, members)
first.barrier()
time.sleep(1000 if rank == 2 else 1)
taketurns.Group(endpoint, rank, members, name="second").barrier()
"""
    for rank in range(3):
        variables = ["TAKETURNS_JOB=job", f"RANK={rank}", "WORLD_SIZE=3", "TAKETURNS_STATUS_DIR=status"]
        host.start("env", *variables, "/usr/bin/python3", "-c", script)
    becomes(lambda: verdicts(world), {"job": [("stuck", 2)]})


def test_ranks_have_their_new_numbers_after_a_job_shrinks_and_grows(world):
    _, hosts = shaped_hosts(world, 4, "1gbit")
    ranks = start_job(world, hosts, "elastic", megabytes=0.5)
    await_traffic(world, 1)

    def summary():
        return [(job["state"], job["processes"]) for job in report(world)["jobs"]]

    def peers():
        texts = [file.read_text() for file in (world.folder / "status").glob("*.prom") if file != dead_file]
        return set(re.findall(r'peer_rank="(\d)",peer_host="10.0.(\d)', "".join(texts)))

    (dead_file,) = (file for file in (world.folder / "status").glob("*.prom") if ',rank="0"' in file.read_text())
    ranks[0].kill()
    becomes(summary, [("running", 3)])
    start_rank(hosts[0], "elastic", 0, "10.0.1.2:8999", [ranks[1].args[-1]], 0.2, 0.01, 0.5)
    becomes(summary, [("running", 4)])
    (world.folder / "stuck-elastic-2").touch()
    becomes(lambda: verdicts(world), {"elastic": [("stuck", 1)]}, within=30)
    assert peers() == {("0", "2"), ("1", "3"), ("2", "4"), ("3", "1")}


def test_hostile_names_and_foreign_files_spoil_neither_the_report_nor_the_scenario(world):
    start_job(world, shaped_hosts(world, 2, "400mbit")[1], HOSTILE)
    await_traffic(world, 1)
    whole = next((world.folder / "status").glob("*.json")).read_text()
    for name, text in {"torn": whole[:200], "foreign": "[1]", "deep": "[" * 100_000}.items():
        (world.folder / f"status/taketurns-{name}.json").write_text(text)
    text = status(world, "--scenario", "cluster.toml")
    assert "\x1b" not in text and "running, 2 processes" in text and text.count("Skipped") == 3
    succeeds(world.spawn([PROGRAM, "compare", "cluster.toml", "--out", "estimate", "--seeds", "1"]))


def test_an_idle_endpoint_is_sampled_again_and_again(world):
    _, host = world.routed(1)
    job = "import time, taketurns as tt; endpoint = tt.Endpoint(tt.Key.generate(), '0.0.0.0:0'); time.sleep(1000)"
    host.start("env", "TAKETURNS_STATUS_DIR=status", "/usr/bin/python3", "-c", job)
    samples = set()

    def count():
        for file in world.folder.glob("status/*.json"):
            samples.update(endpoint["sampled"] for endpoint in json.loads(file.read_text())["endpoints"])
        return len(samples)

    becomes(count, 3)


def test_no_name_that_another_user_takes_stops_a_ranks_files(world):
    start_job(world, shaped_hosts(world, 2, "400mbit")[1], "job")
    await_traffic(world, 1)
    file = next((world.folder / "status").glob("*.json"))
    file.with_suffix(".tmp").mkdir()
    for _ in range(2):  # One write may have been under way.
        before = file.stat().st_mtime_ns
        becomes(lambda before=before: file.stat().st_mtime_ns != before, True)


@pytest.mark.parametrize("options", ["ro", "size=4k"])
def test_a_read_only_or_full_disk_leaves_the_job_alone(world, options):
    _, sender, receiver = world.routed(2)
    sender.run(f"mkdir status; mount -t tmpfs -o {options} none status; cp key status || true")
    command = [PROGRAM, "send", "--to", "10.0.2.2:9000", *TRANSFER, "--state", "s", "data"]
    sending = sender.start("env", "TAKETURNS_STATUS_DIR=status", *command)
    assert any("TAKETURNS_STATUS_DIR" in line for line in sending.stderr)
    world.delivers(sending, receiver.recv())


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs FUSE")
def test_a_hung_disk_holds_up_neither_the_job_nor_its_exit(world):
    _, sender, receiver = world.routed(2)
    with open("/dev/fuse", "r+b", buffering=0) as server:  # Nothing reads it, so every call on the folder hangs.
        mount = "mkdir status; mount -i -t fuse -o fd=0,rootmode=40000,user_id=0,group_id=0 none status"
        succeeds(sender.start("sh", "-ec", mount, stdin=server))
        assert sender.start("timeout", "-s", "KILL", "0.5", "ls", world.folder / "status").wait() == -signal.SIGKILL
        command = [PROGRAM, "send", "--to", "10.0.2.2:9000", *TRANSFER, "--state", "s", "data"]
        world.delivers(sender.start("env", "TAKETURNS_STATUS_DIR=status", *command), receiver.recv())


@pytest.mark.skipif(not shutil.which("prometheus-node-exporter"), reason="needs Prometheus and its node exporter")
def test_prometheus_accepts_the_files_and_runs_the_rules_and_the_dashboard(world):
    monitor, hosts = shaped_hosts(world, 3, "1gbit")
    start_job(world, hosts, HOSTILE)
    start_job(world, hosts, "stuck")
    frozen = start_job(world, hosts, "frozen")[2]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING / "alerts.yml")],
        "scrape_configs": [{"job_name": "node", "static_configs": [{"targets": ["127.0.0.1:9100"]}]}],
    }
    (world.folder / "prometheus.yml").write_text(json.dumps(configuration))
    collector = ["--collector.disable-defaults", "--collector.textfile", "--collector.textfile.directory=status"]
    await_traffic(world, 3)
    monitor.start("prometheus-node-exporter", "--web.listen-address=127.0.0.1:9100", *collector)
    monitor.start(
        "prometheus",
        "--config.file=prometheus.yml",
        f"--storage.tsdb.path={world.folder}/tsdb",
        "--web.listen-address=127.0.0.1:9090",
    )
    (world.folder / "stuck-stuck-1").touch()
    frozen.send_signal(signal.SIGSTOP)

    def query(expression):
        tool = monitor.start(
            "env", "-i", "promtool", "query", "instant", "-o", "json", "http://127.0.0.1:9090", expression
        )
        return [each["metric"] for each in json.loads(tool.communicate()[0] or "[]")]

    def alerts():
        firing = query('ALERTS{alertstate="firing"}')
        return {(each["alertname"], each["training_job"], each.get("peer_rank", each["rank"])) for each in firing}

    expected = {("TaketurnsRankHung", "stuck", "1"), ("TaketurnsPeerSilent", "frozen", "2")}
    becomes(lambda: alerts() - {("TaketurnsRankHung", "frozen", "2")}, expected)
    assert query("node_textfile_scrape_error == 0")
    assert {each["training_job"] for each in query("taketurns:live")} == {HOSTILE, "stuck", "frozen"}
    assert len(query('count by (process) ({__name__=~"taketurns_.*"}) < 50')) == 9
    assert not query("ALERTS{alertname=~'.*(Lossy|Nic).*'}")
    dashboard = json.loads((MONITORING / "dashboard.json").read_text())
    every_job = dashboard["templating"]["list"][-1]["allValue"]
    for panel in dashboard["panels"]:
        assert query(panel["targets"][0]["expr"].replace("$training_job", every_job)), panel["title"]
    for file in (world.folder / "status").glob("*.prom"):
        subprocess.run(["promtool", "check", "metrics"], input=file.read_bytes(), check=True)


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
def test_the_slow_alerts_fire_for_the_faulty_rank_alone(tmp_path):
    good_and_bad = {
        "rank_running": ("1+0", "1+0"),
        "rank_written_timestamp_seconds": ("0+15", "0+15"),
        "rank_collectives_total": ("0+30", "0+30"),
        "rank_waiting_seconds_total": ("0+5", "0+4"),
        "rank_nics_down": ("0+0", "1+0"),
        "peer_sent_bytes_total": ("0+1e9", "0+1e9"),
        "peer_lost_bytes_total": ("0+1e5", "0+1e7"),
    }
    series = [
        {"series": f'taketurns_{name}{{training_job="a",rank="{rank}"}}', "values": values[rank == 2] + "x40"}
        for name, values in good_and_bad.items()
        for rank in range(4)
    ]
    firing = 'count by (rank) (ALERTS{alertstate="firing"})'
    check = {"expr": firing, "eval_time": "9m", "exp_samples": [{"labels": '{rank="2"}', "value": 3}]}
    test = {"interval": "15s", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(MONITORING / "alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
