"""`taketurns run` and `taketurns demo` as a user meets them. Nothing here depends on how fast the machine is."""

import csv
import json
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

PROGRAM = os.environ["TAKETURNS_PROGRAM"]
NOTHING_BROKEN = {0, 4}  # The audit's exit codes. An outage that it is not told of may make a burst late.
PATIENCE = 120
JOBS = """
duration = "{duration}"
[fabric]
nic = "20Mbit"
links = [{{ between = ["a", "b"], rate = "20Mbit" }}, {{ between = ["b", "c"], rate = "20Mbit" }}]
[[job]]
name = "job"
count = 2
workers = ["a", "b", "c"]
pattern = "ring"
compute = "50ms"
burst = "30KB"
"""
PROCESSES = 6 + 3


def scenario(folder, duration="1s", events=""):
    path = folder / "ring.toml"
    path.write_text(JOBS.format(duration=duration) + events)
    return path


def event(action, target, at, length=None):
    return f'[[event]]\ndo = "{action}"\n{target}\nat = "{at}s"\n' + (f'for = "{length}s"\n' if length else "")


def run(*arguments):
    return subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=PATIENCE)


@pytest.fixture
def start():
    started = []

    def launch(*arguments):
        command = [PROGRAM, *map(str, arguments)]
        default_interrupt = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)  # noqa: E731
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        started.append(subprocess.Popen(command, start_new_session=True, preexec_fn=default_interrupt, **pipes))
        return started[-1]

    yield launch
    for process in started:
        process.kill()
        process.communicate()


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def family(launcher):
    """The state of each living process that the launcher started, by process id."""
    states = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            state, _, _, session = stat.read_text().rpartition(")")[2].split()[:4]
        except OSError:
            continue
        if int(session) == launcher.pid != int(stat.parent.name) and state != "Z":
            states[int(stat.parent.name)] = state
    return states


def rows(folder):
    with (folder / "bursts.csv").open() as file:
        return list(csv.DictReader(file))


def has_held_a_burst(folder):
    return any("held" in log.read_text() for log in folder.glob("logs/*"))


def test_a_run_writes_its_record_and_leaves_other_files_alone(tmp_path):
    out = tmp_path / "out"
    (out / "logs").mkdir(parents=True)
    mine = [out / "notes.txt", out / "logs" / "mine.log"]
    for path in mine:
        path.write_text("mine")
    for _ in range(2):
        result = run("run", scenario(tmp_path), "--out", out)
        assert result.returncode == 0, result.stderr
    assert "Exactly once" in result.stdout
    assert [row["job"] for row in rows(out) if row["iteration"] == "0"] == ["job0", "job1"]
    assert {row["outcome"] for row in rows(out)} == {"ok"}
    assert "a>b" in (out / "links.csv").read_text()
    assert [path.read_text() for path in mine] == ["mine", "mine"]
    assert not (out / "taketurns-disks").exists()


def test_a_folder_of_the_users_with_our_name_is_refused_untouched(tmp_path):
    mine = tmp_path / "taketurns-disks" / "thesis.tex"
    mine.parent.mkdir()
    mine.write_text("mine")
    result = run("run", scenario(tmp_path), "--out", tmp_path)
    assert result.returncode == 1 and "taketurns-disks" in result.stderr
    assert mine.read_text() == "mine"


def test_slow_motion_stretches_the_run_but_not_its_record(tmp_path):
    began = time.monotonic()
    assert run("run", scenario(tmp_path), "--out", tmp_path / "out", "--slow", 3).returncode == 0
    assert time.monotonic() - began > 3
    assert max(float(row["burst_start"]) for row in rows(tmp_path / "out")) < 1.001


@pytest.mark.parametrize(
    "arguments, cause",
    [
        (["--slow", "0"], "--slow"),
        (["--slow", "nan"], "--slow"),
        (["--policy", "tcp-cubic"], "--fabric kernel"),
        (["--host-index", "0"], "--hosts"),
    ],
)
def test_impossible_options_are_refused_before_the_folder_is_touched(tmp_path, arguments, cause):
    result = run("run", scenario(tmp_path), "--out", tmp_path / "out", *arguments)
    assert result.returncode != 0 and cause in result.stderr
    assert not list(tmp_path.glob("out/*"))


def test_bursts_too_large_for_memory_are_refused(tmp_path):
    path = scenario(tmp_path)
    path.write_text(path.read_text().replace("30KB", "900GB"))
    result = run("run", path, "--out", tmp_path / "out")
    assert result.returncode == 1 and "raise --scale" in result.stderr


def test_jobs_come_back_from_every_event(tmp_path):
    events = [
        event("pause", 'workers = ["job0/1"]', 0.5, 0.3),
        event("kill", 'jobs = ["job1"]', 0.6, 0.3),
        event("kill", 'switches = ["b"]', 1.5, 0.2),
        event("pause", 'switches = ["a"]', 2, 0.2),
        event("cut", 'link = ["a", "b"]', 2.5, 0.2),
        event("degrade", 'link = ["b", "c"]\nloss = 0.1\ncorrupt = 0.1\nduplicate = 0.1\nreorder = 0.1', 3, 0.5),
        event("wipe", 'workers = ["job0/2"]', 4, 0.2),
        event("rollback", 'workers = ["job1/0"]', 4, 0.2),
    ]
    result = run("run", scenario(tmp_path, "7s", "".join(events)), "--out", tmp_path / "out", "--slow", 2)
    assert result.returncode == 0, result.stdout
    late = [row for row in rows(tmp_path / "out") if float(row["burst_start"]) > 4.2 and row["outcome"] == "ok"]
    assert {(row["job"], row["generation"]) for row in late} == {("job0", "1"), ("job1", "1")}


@pytest.mark.parametrize("ending", ["ctrl-c", "terminate", "kill"])
def test_no_process_is_left_however_the_run_ends_not_even_a_stopped_one(tmp_path, start, ending):
    events = event("pause", 'workers = ["job0/0"]', 0.2) + event("pause", 'switches = ["c"]', 0.2)
    launcher = start("run", scenario(tmp_path, "1000s", events), "--out", tmp_path / "out")
    wait_until(lambda: list(family(launcher).values()).count("T") == 2)
    assert len(family(launcher)) == PROCESSES
    if ending == "ctrl-c":
        os.killpg(launcher.pid, signal.SIGINT)
    else:
        getattr(launcher, ending)()
    assert launcher.wait(PATIENCE) == {"ctrl-c": 130, "terminate": 143, "kill": -9}[ending]
    if ending == "kill":
        wait_until(lambda: not family(launcher))
    assert not family(launcher)
    assert (tmp_path / "out" / "bursts.csv").exists() == (ending != "kill")
    assert run("run", scenario(tmp_path), "--out", tmp_path / "out").returncode == 0


def test_a_process_that_dies_unbidden_ends_the_run_and_is_named(tmp_path, start):
    launcher = start("run", scenario(tmp_path, "1000s"), "--out", tmp_path / "out")
    wait_until(lambda: len(family(launcher)) == PROCESSES)
    second = run("run", scenario(tmp_path), "--out", tmp_path / "out")
    assert second.returncode == 1 and "in use by another run" in second.stderr
    os.kill(next(iter(family(launcher))), signal.SIGKILL)
    assert " died: Killed" in launcher.communicate(timeout=PATIENCE)[1]
    assert launcher.returncode == 1 and not family(launcher)


def test_a_starved_run_says_so_and_names_a_slow(tmp_path, start):
    launcher = start("run", scenario(tmp_path, "3s"), "--out", tmp_path / "out")
    wait_until(lambda: len(family(launcher)) == PROCESSES)
    while launcher.poll() is None:  # As a machine would that has other work for two thirds of the time.
        for number, seconds in ((signal.SIGSTOP, 0.02), (signal.SIGCONT, 0.01)):
            os.killpg(launcher.pid, number)
            time.sleep(seconds)
    host = json.loads((tmp_path / "out" / "host.json").read_text())
    assert not host["trusted"] and host["slow_needed"] > 1
    assert f"--slow {host['slow_needed']}" in launcher.communicate()[1]


class Hosts:
    """Three hosts, on loopback addresses that no other test has."""

    def __init__(self, folder, start, duration):
        net = f"127.{random.SystemRandom().randrange(100, 250)}.{random.SystemRandom().randrange(256)}"
        self.addresses = [f"{net}.{index + 1}" for index in range(3)]
        (folder / "hosts").write_text("\n".join(self.addresses))
        self.folders = [folder / f"host{index}" for index in range(3)]
        self.common = ["run", scenario(folder, duration), "--hosts", folder / "hosts"]
        self.launch = start

    def start(self, index, *more):
        own = ["--host-index", index, "--listen", self.addresses[index], "--out", self.folders[index]]
        return self.launch(*self.common, *own, *more)


@pytest.mark.parametrize("restarted", [0, 2])
def test_hosts_share_a_run_and_one_that_crashes_rejoins_it(tmp_path, start, restarted):
    hosts = Hosts(tmp_path, start, "6s")
    copies = [hosts.start(index) for index in range(3)]
    wait_until(lambda: has_held_a_burst(hosts.folders[restarted]))
    copies[restarted].kill()
    copies[restarted].wait()
    copies[restarted] = hosts.start(restarted)
    for copy in copies:
        assert copy.wait(PATIENCE) == 0, copy.communicate()
    parts = [json.loads((folder / "host.json").read_text()) for folder in hosts.folders]
    assert len({part["run"] for part in parts}) == 1 and sum(part["workers"] for part in parts) == 6
    assert [part["rejoined"] for part in parts] == [index == restarted for index in range(3)]
    assert [part["unix_start"] for part in parts] == pytest.approx([parts[0]["unix_start"]] * 3, abs=0.5)
    assert 6 < time.time() - parts[0]["unix_start"] < 3 * PATIENCE
    audit = run("audit", *hosts.folders).stdout.splitlines()
    first, second = (line for line in audit if line.startswith(("1.", "2.")))
    assert " kept " in first and "untested  no outage was long enough" in second, audit
    assert "3 hosts" in run("report", *hosts.folders).stdout


@pytest.mark.parametrize(("lost", "codes"), [("taketurns-disks", NOTHING_BROKEN), (".", {3})])
def test_a_host_that_rejoins_without_its_disks_breaks_no_promise(tmp_path, start, lost, codes):
    hosts = Hosts(tmp_path, start, "6s")
    copies = [hosts.start(index) for index in range(3)]
    wait_until(lambda: any(log.read_text().count(",committed,") > 2 for log in hosts.folders[1].glob("logs/*")))
    copies[1].kill()
    copies[1].wait()
    shutil.rmtree(hosts.folders[1] / lost)
    copies[1] = hosts.start(1)
    assert [copy.wait(PATIENCE) for copy in copies] == [0, 0, 0]
    audit = run("audit", *hosts.folders)
    assert audit.returncode in codes and ("beginning of its logs" in audit.stderr) == (3 in codes), audit


@pytest.mark.parametrize(("lost", "how"), [([1, 0], signal.SIGKILL), ([1], signal.SIGTERM)])
def test_hosts_that_rejoin_keep_their_logs_and_disks(tmp_path, start, lost, how):
    hosts = Hosts(tmp_path, start, "10s")
    copies = [hosts.start(index) for index in range(3)]
    wait_until(lambda: has_held_a_burst(hosts.folders[1]))
    for index in lost:
        copies[index].send_signal(how)
        copies[index].wait()
    assert list(hosts.folders[1].glob("taketurns-disks/*/*"))
    logs = {log: log.read_text() for index in lost for log in hosts.folders[index].glob("logs/*")}
    copies[2].send_signal(signal.SIGSTOP)  # So the others hear each other first.
    for index in lost:
        copies[index] = hosts.start(index)
    time.sleep(1)
    copies[2].send_signal(signal.SIGCONT)
    for copy in copies:
        assert copy.wait(PATIENCE) == 0, copy.communicate()
    assert all(log.read_text().startswith(text) for log, text in logs.items())
    audit = run("audit", *hosts.folders)
    assert audit.returncode in NOTHING_BROKEN and "an outage that the scenario does not list" in audit.stdout, audit


def test_a_host_that_never_returns_is_part_of_the_report(tmp_path, start):
    hosts = Hosts(tmp_path, start, "2s")
    copies = [hosts.start(index) for index in range(3)]
    wait_until(lambda: has_held_a_burst(hosts.folders[2]))
    copies[2].kill()
    assert [copy.wait(PATIENCE) for copy in copies[:2]] == [0, 0]
    assert "3 hosts" in run("report", *hosts.folders).stdout
    assert run("audit", *hosts.folders).returncode in NOTHING_BROKEN


def test_folders_are_merged_if_their_hosts_played_together_and_only_then(tmp_path, start):
    hosts = Hosts(tmp_path, start, "1s")
    usual = hosts.common[1]
    other = tmp_path / "windows.toml"
    other.write_text(usual.read_text(), newline="\r\n")
    for _ in range(2):
        earlier = hosts.folders[2].rename(tmp_path / "earlier") if hosts.folders[2].exists() else None
        copies = []
        for index, file in enumerate([usual, other, usual]):
            hosts.common[1] = file
            copies.append(hosts.start(index))
        assert [copy.wait(PATIENCE) for copy in copies] == [0, 0, 0]
    assert "3 hosts" in run("report", *hosts.folders).stdout
    mixed = run("audit", *hosts.folders[:2], earlier)
    assert mixed.returncode == 3 and "host.json" in mixed.stderr


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_stopped_run_is_judged_up_to_its_stop(tmp_path, start, how):
    launcher = start("run", scenario(tmp_path, "1h"), "--out", tmp_path / "out")
    wait_until(
        lambda: len(logs := list(tmp_path.glob("out/logs/*"))) == 6 and all("held" in x.read_text() for x in logs)
    )
    launcher.send_signal(how)
    launcher.communicate()
    printed = run("audit", tmp_path / "out").stdout
    assert "The run was stopped at" in printed
    assert "to 3600.000 s" not in printed and "failed without cause" not in printed


def test_a_disk_that_takes_no_state_fails_the_run(tmp_path):
    if subprocess.run(["unshare", "-Urm", "true"], capture_output=True).returncode != 0:
        pytest.skip("a full disk needs a user namespace")
    (tmp_path / "disk").mkdir()
    fill = 'mount -t tmpfs -o size=1m none disk && head -c 1048576 /dev/zero > disk/filler && exec "$@"'
    command = [
        "unshare",
        "-Urm",
        "sh",
        "-c",
        fill,
        "sh",
        PROGRAM,
        "run",
        scenario(tmp_path),
        "--out=out",
        "--state=disk",
    ]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE)
    assert result.returncode == 1 and "No space left" in result.stderr and "taketurns-disks" in result.stderr


def test_a_missing_host_is_named(tmp_path, start):
    hosts = Hosts(tmp_path, start, "1s")
    for copy in [hosts.start(0, "--wait", "6s"), hosts.start(1, "--wait", "5s")]:
        assert f"host 2 ({hosts.addresses[2]})" in copy.communicate(timeout=PATIENCE)[1]
        assert copy.returncode == 1 and not family(copy)


def test_the_software_fabric_refuses_what_only_the_kernels_can_play(tmp_path):
    text = """
        duration = "1s"
        [fabric]
        nic = "1Gbit"
        links = [{ between = ["left", "right"], rate = "1Gbit" }]
        %s
        [[job]]
        name = "job"
        workers = ["left", "right"]
        pattern = "pairs"
        compute = "100ms"
        burst = "1MB"
    """
    for keys, options in [("class_weights = [1, 3]", []), ("", ["--links", "polled"])]:
        (tmp_path / "case.toml").write_text(text % keys)
        result = run("run", tmp_path / "case.toml", "--out", tmp_path / "out", *options)
        assert result.returncode != 0 and "--fabric kernel" in result.stderr


def test_the_demo_draws_both_runs(tmp_path):
    result = run("demo", "--out", tmp_path, "--duration", "1500ms")
    assert result.returncode == 0, result.stderr
    for drawing in result.stdout.split("Taking turns, for"):
        assert sum(line.startswith("  job3 ") for line in drawing.splitlines()) == 2
    assert rows(tmp_path / "fair") and rows(tmp_path / "taketurns")
    assert f": {PROGRAM} report " in result.stdout
