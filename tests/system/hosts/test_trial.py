"""`taketurns trial` between network namespaces. No test depends on who wins, or by how much."""

import json
import re
import signal
import subprocess

import pytest
from conftest import PATIENCE, PROGRAM, succeeds

SMALL_JOBS = ("--size", "100KB", "--compute", "40ms")
QUICK = (*SMALL_JOBS, "--rounds", "1", "--duration", "3s", "--connections", "1")
THREE = ("--hosts", "10.0.[1-3].2")
IMPATIENT = ("--timeout", "4s")
WITHOUT_ROOT = ("setpriv", "--bounding-set=-all")


@pytest.fixture
def hosts(world):
    """Three, named gpu08 to gpu10, that each send 100 Mbit/s."""
    world.router, *made = world.routed(3)
    (world.folder / "hosts").write_text("".join(f"10.0.{n}.2 gpu{n + 7:02}\n" for n in (1, 2, 3)))
    for host in made:
        host.run("tc qdisc add dev eth0 root tbf rate 100mbit burst 20k limit 200k")
    return made


def trial(host, *options, key="key", under=()):
    return host.start(*under, *WITHOUT_ROOT, PROGRAM, "trial", "--key", key, *options)


def report_of(processes):
    (output,) = {succeeds(process) for process in processes}
    return output


def failure(process):
    """Its last line."""
    output, errors = process.communicate(timeout=PATIENCE)
    assert (process.returncode, output) == (1, ""), errors
    return errors.splitlines()[-1]


def await_line(process, start):
    assert any(line.startswith(start) for line in process.stderr)


def test_it_sizes_the_jobs_and_every_host_prints_the_same_report(hosts):
    processes = [trial(host, "--hosts", "gpu[08-10]", "--duration", "12s") for host in hosts]
    output, progress = processes[0].communicate(timeout=PATIENCE)
    assert output == report_of(processes[1:])
    assert progress.startswith("warning: this fills the network")
    assert progress.count("Round 2 of 2") == 2
    assert output.startswith("Hosts  gpu08, gpu09, gpu10\n")
    assert float(re.search(r"Path +([\d.]+)Mbit", output)[1]) < 105
    assert len(re.findall(r"^  job [123] [.#x·█▒]{40,}$", output, re.M)) == 6
    assert len(re.findall(r"^(taketurns|tcp-\w+( x\d+)?) +\d+\.\d\d +\d+\.\d\d +\d+ of \d+ ", output, re.M)) == 2
    assert re.match("Taketurns won|TCP won|Neither won|The runs differ", output.splitlines()[-1])


def test_json_has_each_contender_and_the_figures_follow_from_its_bursts(hosts):
    options = (*SMALL_JOBS, "--jobs", "2", "--fair", "--tcp", "reno", "--connections", "3", "--rounds", "2")
    meeting = ("--first", "gpu10", "--count", "3")
    report = json.loads(report_of([trial(host, *meeting, *options, "--duration", "6s", "--json") for host in hosts]))
    assert [re.search(r"\((.*)\)", name)[1] for name in report["hosts"]] == ["gpu10", "10.0.1.2", "10.0.2.2"]
    assert (report["jobs"], report["size"], report["compute"]) == (2, 100_000, pytest.approx(0.04))
    assert [each["name"] for each in report["contenders"]] == ["taketurns", "fair", "tcp-reno"]
    assert [each["connections"] for each in report["contenders"]] == [None, None, 3]
    assert report["outcome"] in ("taketurns", "tcp", "tie", "unclear")
    for each in report["contenders"]:
        assert [(len(run["alone"]["jobs"]), len(run["shared"]["jobs"])) for run in each["rounds"]] == [(1, 2)] * 2
        times = [time for run in each["rounds"] for job in run["shared"]["jobs"] for time in job["time"]]
        assert (each["bursts"], each["longest_burst"]) == (len(times), pytest.approx(max(times), abs=1e-6))
        assert min(times) > 0.005  # The link needs 9 ms for what its bucket does not hold.
        assert each["drawing"].count("job") == 2
        for host in each["hosts"]:
            assert host["user"] + host["system"] > 0
            assert 0 <= host["stolen"] <= host["busy"]


@pytest.mark.parametrize(
    "variables",
    [
        "SLURM_PROCID={} SLURM_NTASKS=3 SLURM_STEP_NODELIST=gpu[08-09,10] SLURM_STEP_TASKS_PER_NODE=1(x3)",
        "RANK={} WORLD_SIZE=3 MASTER_ADDR=gpu08 TORCHELASTIC_RUN_ID=none SLURM_STEP_NODELIST=gpu10,gpu09,gpu08",
        "OMPI_COMM_WORLD_RANK={} OMPI_COMM_WORLD_SIZE=3",
    ],
    ids=["srun", "torchrun", "mpirun"],
)
def test_under_a_launcher_only_the_first_host_speaks(hosts, variables):
    first = ("--first", "gpu08") if "OMPI" in variables else ()
    processes = [
        trial(host, *first, *QUICK, "--json", under=("env", *variables.format(rank).split()))
        for rank, host in enumerate(hosts)
    ]
    assert len(json.loads(succeeds(processes[0]))["hosts"]) == 3
    assert [(*process.communicate(), process.returncode) for process in processes[1:]] == [("", "", 0)] * 2


def test_it_keeps_to_a_range_of_ports_and_prints_odd_names_as_text(world, hosts):
    world.router.filter("forward", ["th sport != 20000-20099 drop", "th dport != 20000-20099 drop"])
    name = ("unshare", "--uts", "sh", "-c", r'printf "a\033[2J\377{}" > /proc/sys/kernel/hostname; exec "$@"', "-")
    options = ("--first", "gpu08", "--count", "2", "--ports", "20000-20099", *QUICK)
    output = report_of([trial(host, *options, under=name) for host in hosts[:2]])
    assert output.startswith(r"Hosts  a\x1b[2J\xff{} (gpu08), a")


def test_it_works_where_a_hosts_own_name_means_loopback(world, hosts):
    for n, host in enumerate(hosts[:2], 1):
        (world.folder / f"hosts{n}").write_text(f"127.0.1.1 gpu{n}\n10.0.{3 - n}.2 gpu{3 - n}\n")
        host.run(f"mount --bind hosts{n} /etc/hosts")
    assert "Every sum was right" in report_of([trial(host, "--hosts", "gpu[1-2]", *QUICK) for host in hosts[:2]])


def test_it_works_through_public_addresses(world, hosts):
    world.router.filter("prerouting", [f"ip daddr 192.0.2.{n} dnat to 10.0.{n}.2" for n in (1, 2, 3)], "nat")
    world.router.filter("postrouting", [f"ip saddr 10.0.{n}.2 snat to 192.0.2.{n}" for n in (1, 2, 3)], "nat")
    world.router.filter("forward", ["ct status dnat accept", "drop"])
    options = ("--hosts", "192.0.2.[1-3]", *QUICK)
    assert "Every sum was right" in report_of([trial(hosts[rank], *options, "--rank", str(rank)) for rank in range(3)])


def test_it_works_over_ipv6(world):
    host = world.host()
    options = ("--hosts", "::1,::1", *QUICK)
    assert "Every sum was right" in report_of([trial(host, *options, "--rank", rank) for rank in "01"])


def test_two_on_one_machine_need_a_rank(world):
    host, options = world.host(), ("--first", "127.0.0.1", "--count", "2", *QUICK)
    first = trial(host, *options)
    host.run("until ss -Huln sport 7411 | grep .; do sleep 0.05; done")
    assert "give this one a --rank" in failure(trial(host, *options))
    assert "Every sum was right" in report_of([first, trial(host, *options, "--rank", "1")])


def test_an_absent_host_is_named(hosts):
    for process in [trial(host, *THREE, *IMPATIENT) for host in hosts[:2]]:
        assert "only 2 of 3 hosts came in time (absent: 10.0.3.2)" in failure(process)


@pytest.mark.parametrize("cause", ["key", "firewall"])
def test_a_host_that_cannot_reach_the_first_is_told_what_to_check(world, hosts, cause):
    (world.folder / "other").write_bytes(subprocess.check_output([PROGRAM, "keygen"]))
    world.router.filter("forward", ["ip saddr 10.0.3.2 ip protocol udp drop"] if cause == "firewall" else [])
    processes = [trial(host, *THREE, *IMPATIENT) for host in hosts[:2]]
    error = failure(trial(hosts[2], *THREE, *IMPATIENT, key="other" if cause == "key" else "key"))
    assert "10.0.1.2:7411 does not answer, or has another key" in error
    assert "with the same key, and let UDP pass" in error
    for process in processes:
        assert "absent: 10.0.3.2" in failure(process)


@pytest.mark.parametrize(
    ("protocol", "action", "cause"),
    [
        ("tcp", "drop", r"TCP to 10.0.3.2:\d+ had no answer"),
        ("tcp", "reject with tcp reset", "cannot connect by TCP to 10.0.3.2"),
        ("tcp", "ip length > 500 drop", "over tcp-.*: a sum has stalled"),
        ("udp", "drop", "UDP"),
    ],
)
def test_a_firewall_between_two_hosts_is_reported_on_all(world, hosts, protocol, action, cause):
    world.router.filter("forward", [f"ip saddr 10.0.2.2 ip daddr 10.0.3.2 ip protocol {protocol} {action}"])
    for process in [trial(host, *THREE, *IMPATIENT, *QUICK) for host in hosts]:
        assert re.search(cause, failure(process))


@pytest.mark.parametrize(
    ("all_have", "last_has", "cause"),
    [
        ((), ("--jobs", "4"), "differ in their --jobs: 10.0.1.2 has 3, and 10.0.3.2 has 4"),
        ((), ("--rank", "1"), "two hosts have rank 1"),
        (("--tcp", "nonesuch"), (), '"nonesuch" is not in net.ipv4.tcp_available_congestion_control'),
        (("--size", "1GB", "--connections", "1"), (), "give smaller jobs, or a --duration of over"),
    ],
)
def test_options_that_cannot_work_fail_all_hosts(hosts, all_have, last_has, cause):
    for process in [trial(host, *THREE, *all_have, *(last_has if host is hosts[2] else ())) for host in hosts]:
        assert cause in failure(process)


@pytest.mark.parametrize("playing", ["taketurns", "tcp"])
@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP, signal.SIGINT], ids=lambda fate: fate.name)
def test_the_others_name_a_host_that_ends_or_freezes(hosts, fate, playing):
    options = (*THREE, *IMPATIENT, *SMALL_JOBS, "--connections", "1", "--rounds", "40", "--duration", "80s")
    *others, victim = [trial(host, *options) for host in hosts]
    await_line(victim, "Playing" if playing == "taketurns" else "Round 1")
    victim.send_signal(fate)
    for process in others:
        assert re.search(r"10.0.3.2.*interrupted" if fate == signal.SIGINT else "lost 10.0.3.2: ", failure(process))
    if fate == signal.SIGINT:
        assert victim.wait(PATIENCE) == -signal.SIGINT
        assert victim.stderr.read().endswith("taketurns: the trial was interrupted\n")


@pytest.mark.parametrize("rank", [0, 1])
def test_ctrl_c_ends_the_wait_for_other_hosts(hosts, rank):
    process = trial(hosts[rank], *THREE, "--timeout", "1000s")
    await_line(process, "Waiting")
    process.send_signal(signal.SIGINT)
    assert process.wait(PATIENCE) == -signal.SIGINT


@pytest.mark.parametrize(
    ("variables", "options", "cause"),
    [
        ("", "", "give --hosts, or --first and --count"),
        ("", "--first ::1", "or give --count"),
        ("", "--hosts ::1,127.0.0.1", "several of --hosts are this host"),
        ("", "--hosts 10.0.0.[1-2]", "none of --hosts are this host"),
        ("", "--hosts nowhere,b", "nowhere"),
        ("", "--hosts a,b --count 3", "2 hosts are listed, but the count is 3"),
        ("", "--hosts a,b --rank 2", "ranks go from 0 to 1"),
        ("", "--hosts a[1-999999999]", "at most 256 hosts"),
        ("", "--hosts a,b --size 0B", "--size: it must be from 1KB to 4GB"),
        ("", "--hosts a,b --compute 5", "--compute"),
        ("", "--hosts a,b --jobs 0", "--jobs"),
        ("SLURM_STEP_NODELIST=a[1-2] SLURM_STEP_TASKS_PER_NODE=8(x2)", "", "--ntasks-per-node 1"),
        ("SLURM_STEP_NODELIST=a[1-2", "", "SLURM_STEP_NODELIST: a bracket is not closed"),
    ],
)
def test_a_bad_command_is_refused_before_any_traffic(world, variables, options, cause):
    process = trial(world.host(), *options.split(), under=("env", *variables.split()))
    output, errors = process.communicate(timeout=PATIENCE)
    assert (process.returncode >= 100, output) == (True, "")
    assert cause in errors
