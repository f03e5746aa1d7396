"""Whatever stops `taketurns trial` on one host is named on all."""

import re
import signal
import subprocess
import time

import pytest
from conftest import PATIENCE, PROGRAM
from trial_rig import IMPATIENT, QUICK, SMALL_JOBS, THREE, await_line, failure, impatient_trials, three_hosts, trial


@pytest.fixture
def hosts(world):
    return three_hosts(world)


def test_an_absent_host_is_named(hosts):
    for process in impatient_trials(hosts[:2]):
        assert "only 2 of 3 hosts came in time (absent: 10.0.3.2)" in failure(process)


def test_an_absent_host_is_named_if_the_first_starts_before_the_others(hosts):
    first = trial(hosts[0], *THREE, "--timeout", "20s")
    await_line(first, "Waiting")
    for process in (trial(hosts[1], *THREE, "--timeout", "20s"), first):
        assert "only 2 of 3 hosts came in time (absent: 10.0.3.2)" in failure(process)


@pytest.mark.parametrize("cause", ["key", "firewall"])
def test_a_host_that_cannot_reach_the_first_is_told_what_to_check(world, hosts, cause):
    (world.folder / "other").write_bytes(subprocess.check_output([PROGRAM, "keygen"]))
    world.router.filter("forward", ["ip saddr 10.0.3.2 ip protocol udp drop"] if cause == "firewall" else [])
    processes = impatient_trials(hosts[:2])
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
        ("tcp", "ip length > 500 drop", "over tcp-.*: TCP to 10.0.3.2 has been cut"),
        ("udp", "drop", "UDP"),
    ],
)
def test_a_firewall_between_two_hosts_is_reported_on_all(world, hosts, protocol, action, cause):
    world.router.filter("forward", [f"ip saddr 10.0.2.2 ip daddr 10.0.3.2 ip protocol {protocol} {action}"])
    for process in impatient_trials(hosts, *QUICK):
        assert re.search(cause, failure(process))


@pytest.mark.parametrize("action", ["drop", "reject with tcp reset"])
def test_the_hosts_between_which_only_tcp_is_cut_in_mid_run_are_named_on_all(world, hosts, action):
    processes = impatient_trials(hosts, *SMALL_JOBS, "--connections", "2", "--rounds", "1", "--duration", "20s")
    await_line(processes[0], "Round 1")
    time.sleep(2)
    world.router.filter("forward", [f"ip saddr 10.0.2.2 ip daddr 10.0.3.2 ip protocol tcp {action}"])
    for process in processes:
        assert re.search("TCP (to 10.0.3.2|from 10.0.2.2).*firewall", failure(process))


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


def test_a_host_that_is_listed_twice_is_refused(hosts):
    options = ("--hosts", "10.0.1.2,10.0.2.2,10.0.1.2", *QUICK)
    for process in [trial(hosts[rank % 2], *options, "--rank", str(rank)) for rank in range(3)]:
        assert "10.0.1.2 takes part twice" in failure(process)


def test_hosts_that_have_each_others_rank_are_told(hosts):
    for process in [trial(host, *THREE, *QUICK, "--rank", rank) for host, rank in zip(hosts, "021", strict=True)]:
        assert "the host with rank 1 is 10.0.3.2, which has place 2 in the list" in failure(process)


@pytest.mark.parametrize(
    ("limits", "cause"),
    [(("--nofile=100",), "Too many open files"), (("--stack=1000000000", "--as=60000000000"), "cannot start")],
    ids=["descriptors", "threads"],
)
def test_a_host_that_runs_out_is_named_with_the_cause(hosts, limits, cause):
    options = (*THREE, *SMALL_JOBS, "--jobs", "4", "--connections", "16", "--rounds", "1", "--duration", "6s")
    short = trial(hosts[2], *options, under=("prlimit", *limits))
    for process in [trial(host, *options) for host in hosts[:2]]:
        assert re.search(f"on 10.0.3.2, .*{cause}", failure(process))
    assert cause in failure(short)


@pytest.mark.parametrize("playing", ["taketurns", "tcp"])
@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP, signal.SIGINT], ids=lambda fate: fate.name)
def test_the_others_name_a_host_that_ends_or_freezes(hosts, fate, playing):
    options = (*SMALL_JOBS, "--connections", "1", "--rounds", "40", "--duration", "80s")
    *others, victim = impatient_trials(hosts, *options)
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
        ("TAKETURNS_INTERFACE=ib7", "--hosts ::1,::1 --rank 0", 'TAKETURNS_INTERFACE: no interface "ib7"'),
        ("SLURM_STEP_NODELIST=a[1-2", "", "SLURM_STEP_NODELIST: a bracket is not closed"),
    ],
)
def test_a_bad_command_is_refused_before_any_traffic(world, variables, options, cause):
    process = trial(world.host(), *options.split(), under=("env", *variables.split()))
    output, errors = process.communicate(timeout=PATIENCE)
    assert (process.returncode >= 100, output) == (True, "")
    assert cause in errors
