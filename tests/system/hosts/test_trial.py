"""`taketurns trial` between network namespaces. No test depends on who wins, or by how much."""

import json
import re
import signal
import time

import pytest
from conftest import PATIENCE, succeeds
from trial_rig import QUICK, SMALL_JOBS, await_line, failure, report_of, three_hosts, trial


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


def count_packets(host, *conditions):
    """Returns a function that gives the bytes which the host has sent under each condition."""
    host.filter("postrouting", [f"{condition} counter" for condition in conditions])
    return lambda: [int(size) for size in re.findall(r"bytes (\d+)", host.run("nft list ruleset"))]


@pytest.mark.parametrize(
    ("listed", "interfaces", "used"),
    [
        ("10.9.0.[1-2]", "two", "two"),
        ("10.9.0.[11-12]", "", "two"),
        ("10.9.0.[1-2]", "one,two", "one"),
        ("10.9.0.[11-12]", "one,two", "two"),
    ],
)
def test_both_contenders_play_on_the_same_one_of_two_nics(world, listed, interfaces, used):
    switch, *hosts = (world.host() for _ in range(3))
    switch.run("ip link add switch up type bridge")
    for n, host in enumerate(hosts, 1):
        host.run(
            "sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2 net.ipv4.conf.all.rp_filter=2"
        )
        for nic, number in (("one", n), ("two", 10 + n)):
            switch.run(f"ip link add {nic}{n} up master switch type veth peer name {nic} netns {host.pid}")
            host.run(f"""ip address add 10.9.0.{number}/24 dev {nic}; ip link set {nic} up
                         tc qdisc add dev {nic} root tbf rate 100mbit burst 20k limit 200k""")
    counts = [
        count_packets(host, f"oifname {used} ip protocol udp", f"oifname {used} ip protocol tcp", f"oifname != {used}")
        for host in hosts
    ]
    chosen = ("env", f"TAKETURNS_INTERFACE={interfaces}")
    report = report_of([trial(host, "--hosts", listed, *QUICK, under=chosen) for host in hosts])
    assert ("lists several NICs" in report) == ("," in interfaces)
    for udp, tcp, elsewhere in (count() for count in counts):
        assert elsewhere < min(udp, tcp) / 20


def test_tcp_gets_the_class_of_taketurns_data(hosts):
    count = count_packets(hosts[0], "ip protocol tcp ip dscp 26", "ip protocol tcp ip dscp != 26")
    marked = ("env", "TAKETURNS_DSCP=26")
    report_of([trial(host, "--hosts", "10.0.[1-2].2", *QUICK, under=marked) for host in hosts[:2]])
    in_class, outside = count()
    assert outside < in_class / 20


def test_tcp_gets_no_more_connections_than_its_ports_allow(hosts):
    options = ("--hosts", "10.0.[1-2].2", "--ports", "20000-20011", *SMALL_JOBS, "--rounds", "1", "--duration", "3s")
    assert "Every sum was right" in report_of([trial(host, *options) for host in hosts[:2]])


def test_the_contenders_alternate_and_a_pause_spoils_its_round(hosts):
    options = ("--hosts", "10.0.[1-2].2", *SMALL_JOBS, "--connections", "1", "--tcp", "reno", "--rounds", "2")
    first, second = (trial(host, *options, "--duration", "16s", "--json") for host in hosts[:2])
    await_line(second, "Playing")
    count = count_packets(hosts[1], "ip length > 1000")
    while count()[0] < 500_000:
        time.sleep(0.01)
    second.send_signal(signal.SIGSTOP)
    time.sleep(2)
    second.send_signal(signal.SIGCONT)
    output, progress = first.communicate(timeout=PATIENCE)
    assert re.findall(r"^Round . of 2, ([\w-]+)", progress, re.M) == ["taketurns", "tcp-reno"] * 2
    report = json.loads(output)
    assert report["outcome"] == "unclear"
    assert any("was paused" in note for note in report["notes"])
    runs = [each[kind] for one in report["contenders"] for each in one["rounds"] for kind in ("alone", "shared")]
    assert max(run["hosts"][1]["paused"] for run in runs) > 1.9


def test_slurms_tasks_give_the_order_although_its_list_is_sorted(hosts):
    variables = "SLURM_NODEID={} SLURM_PROCID={} SLURM_NTASKS=3 SLURM_STEP_NODELIST=gpu[08-10]"
    first, *others = (
        trial(host, *QUICK, "--json", under=("env", *variables.format(node, task).split()))
        for node, (host, task) in enumerate(zip(hosts, (2, 0, 1), strict=True))
    )
    assert json.loads(succeeds(first))["hosts"] == ["gpu09", "gpu10", "gpu08"]
    assert report_of(others) == ""


def test_hosts_with_public_addresses_use_their_private_ones_within_a_site(world, hosts):
    """The first two are at one site, whose NAT does not loop back."""
    near = "ip saddr 10.0.1.0-10.0.2.255 ip daddr 10.0.1.0-10.0.2.255"
    world.router.filter("prerouting", [f"ip daddr 192.0.2.{n} dnat to 10.0.{n}.2" for n in (1, 2, 3)], "nat")
    translations = [f"ip saddr 10.0.{n}.2 snat to 192.0.2.{n}" for n in (1, 2, 3)]
    world.router.filter("postrouting", [f"{near} accept", *translations], "nat")
    world.router.filter("forward", [f"{near} ct status dnat drop", f"{near} accept", "ct status dnat accept", "drop"])
    processes = []
    for n, (host, first) in enumerate(zip(hosts, ("10.0.1.2", "10.0.1.2", "192.0.2.1"), strict=True), 1):
        variables = (f"TAKETURNS_ADDRESS=192.0.2.{n}", f"RANK={n - 1}", "WORLD_SIZE=3", f"MASTER_ADDR={first}")
        processes.append(trial(host, *QUICK, under=("env", *variables)))
    assert "Every sum was right" in report_of(processes)


def test_stated_sites_do_not_change_the_sums_of_only_one_contender(hosts):
    """By sites, the first host would send to the third too. A ring sends only to the next."""
    count = count_packets(hosts[0], "ip daddr 10.0.2.2 ip length > 1000", "ip daddr 10.0.3.2 ip length > 1000")
    options = ("--hosts", "10.0.[1-3].2", "--size", "1MB", "--compute", "40ms", "--jobs", "1", *QUICK[4:])
    sites = ("paris", "oslo", "paris")
    report_of([trial(h, *options, under=("env", f"TAKETURNS_SITE={s}")) for h, s in zip(hosts, sites, strict=True)])
    to_next, to_previous = count()
    assert to_previous < to_next / 10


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
