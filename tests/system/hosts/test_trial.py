"""`taketurns trial` between network namespaces. No test depends on who wins, or by how much."""

import json
import re

import pytest
from conftest import PATIENCE, succeeds
from trial_rig import QUICK, SMALL_JOBS, failure, report_of, three_hosts, trial


@pytest.fixture
def hosts(world):
    return three_hosts(world)


def test_it_sizes_the_jobs_and_every_host_prints_the_same_report(hosts):
    processes = [trial(host, "--hosts", "gpu[08-10]", "--duration", "12s") for host in hosts]
    output, progress = processes[0].communicate(timeout=PATIENCE)
    assert output == report_of(processes[1:])
    assert progress.startswith("warning: this fills the network")
    assert progress.count("Round 2 of 2") == 2
    assert output.startswith("Hosts  gpu08, gpu09, gpu10\n")
    assert float(re.search(r"A lone job sends ([\d.]+)Mbit", output)[1]) < 105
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


@pytest.mark.parametrize("own_name", ["10.0.{n}.2", "127.0.1.1"])
def test_the_hosts_meet_under_their_names_and_play_on_the_chosen_interface(world, hosts, own_name):
    hosts[0].run(f"ip link add fast type veth peer name fast netns {hosts[1].pid}")
    for n, host in enumerate(hosts[:2], 1):
        (world.folder / f"hosts{n}").write_text(f"{own_name.format(n=n)} gpu{n}\n10.0.{3 - n}.2 gpu{3 - n}\n")
        host.run(f"""mount --bind hosts{n} /etc/hosts; ip address add 10.9.0.{n}/24 dev fast; ip link set fast up
                     tc qdisc add dev fast root tbf rate 200mbit burst 20k limit 200k""")
    chosen = ("env", "TAKETURNS_INTERFACE=fast")
    report = report_of([trial(host, "--hosts", "gpu[1-2]", *QUICK, under=chosen) for host in hosts[:2]])
    assert "gpu1 (10.9.0.1), gpu2 (10.9.0.2)" in report
    assert hosts[0].bytes_sent("eth0") < hosts[0].bytes_sent("fast") / 20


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
