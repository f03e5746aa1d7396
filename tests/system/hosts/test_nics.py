"""Hosts with two NICs each, which fail and come back."""

import itertools
import json
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE

# The address of NIC {0} of host {1}, whether the NICs share a switch, and the hosts' sysctls.
LAYOUTS = {
    "rails": ("10.0.{0}.{1}/24", False, "rp_filter=1"),
    "IPv6 rails": ("fd00:{0}::{1}/64 nodad", False, "rp_filter=0"),
    "one subnet": ("10.0.0.{1}{0}/24", True, "arp_ignore=1"),
    "one subnet with Linux's usual ARP": ("10.0.0.{1}{0}/24", True, "arp_ignore=0"),
    "one subnet with strict filters": ("10.0.0.{1}{0}/24", True, "rp_filter=1"),
    "one IPv6 subnet": ("fd00::{1}:{0}/64 nodad", True, "rp_filter=0"),
}
RANK = (sys.executable, Path(__file__).with_name("nics_rank.py"))
DROP = "tc qdisc add dev {} root pfifo limit 0"
PASS = "tc qdisc del dev {} root"
# Whether it is the switch's fault or the host's, and the commands that cause and repair it.
FAULTS = {
    "cable": (True, "ip link set {} down", "ip link set {} up"),
    "interface": (False, "ip link set {} down", "ip link set {0} up; ip address replace {1} dev {0}"),
    "address": (False, "ip address flush dev {} scope global", "ip address add {1} dev {0}"),
    "outbound": (False, DROP, PASS),
    "inbound": (True, DROP, PASS),
    "stopped queue": (False, "tc qdisc add dev {} root tbf rate 8bit burst 70k limit 100mb", PASS),
}


class Pair:
    def __init__(self, world, layout):
        self.form, is_shared, setting = LAYOUTS[layout]
        self.switch, self.hosts = world.host(), [world.host(), world.host()]
        self.switch.run("ip link add switch0 up type bridge; ip link add switch1 up type bridge")
        for (number, host), nic in itertools.product(enumerate(self.hosts), (0, 1)):
            master = f"switch{0 if is_shared else nic}"
            host.run(f"sysctl -qw net.ipv4.conf.all.{setting} net.ipv6.conf.default.accept_dad=0")
            self.switch.run(
                f"ip link add port{number}{nic} up master {master} type veth peer eth{nic} netns {host.pid}"
            )
            host.run(f"ip link set eth{nic} up; ip address add {self.form.format(nic, number + 1)} dev eth{nic}")

    def addresses(self, number):
        hosts = [self.form.format(nic, number + 1).partition("/")[0] for nic in (0, 1)]
        return ",".join(f"[{host}]:9000" if ":" in host else f"{host}:9000" for host in hosts)

    def change(self, number, nic, fault, is_repair=False):
        at_switch, *commands = FAULTS[fault]
        where, device = (self.switch, f"port{number}{nic}") if at_switch else (self.hosts[number], f"eth{nic}")
        where.run(commands[is_repair].format(device, self.form.format(nic, number + 1)))

    def start_ranks(self, program=RANK):
        command = ["env", "TAKETURNS_INTERFACE=eth0,eth1", *program]
        return [host.start(*command, str(n), *map(self.addresses, (0, 1))) for n, host in enumerate(self.hosts)]


def follow(rank, seconds):
    """Returns the rank's lines until then, or until its error."""
    lines, end = [json.loads(rank.stdout.readline())], time.monotonic() + seconds
    while lines[-1]["time"] < end and "error" not in lines[-1]:
        lines.append(json.loads(rank.stdout.readline()))
    return lines


def uses_both_nics_within(rank, seconds):
    for _ in range(4 * seconds):
        lines = follow(rank, 0.25)
        if all(after - before > 200_000 for before, after in zip(lines[0]["sent"], lines[-1]["sent"], strict=True)):
            return True
    return False


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_group_rides_through_each_fault(world, layout):
    pair = Pair(world, layout)
    rank, _ = pair.start_ranks()
    assert uses_both_nics_within(rank, 5)
    for turn, fault in enumerate(FAULTS, list(LAYOUTS).index(layout)):
        place = turn % 2, turn // 2 % 2
        lines = follow(rank, 0)[-1:]
        pair.change(*place, fault)
        lines += follow(rank, 0.7)
        assert "error" not in lines[-1], fault
        stall = max(b["time"] - a["time"] for a, b in itertools.pairwise(lines))
        pair.change(*place, fault, is_repair=True)
        repaired = time.monotonic()
        assert uses_both_nics_within(rank, 5), fault
        print(f"{layout}, {fault}: stalled for {stall:.3f} s, and in use after {time.monotonic() - repaired:.2f} s")
        assert stall < 2, fault
    assert all("NIC" in event for event in follow(rank, 0)[-1]["events"])
    print(follow(rank, 0)[-1]["events"])


@pytest.mark.parametrize("layout", ["rails", "one subnet", "IPv6 rails"])
@pytest.mark.parametrize("before_the_join", [True, False])
def test_a_kill_shows_although_the_first_nic_is_dead(world, layout, before_the_join):
    pair = Pair(world, layout)
    if before_the_join:
        pair.change(1, 0, "cable")
    rank, victim = pair.start_ranks()
    follow(rank, 1.5)
    pair.change(1, 0, "cable")
    assert "error" not in follow(rank, 0.2)[-1]
    victim.kill()
    assert "rank 1" in follow(rank, 5)[-1]["error"]


@pytest.mark.parametrize("layout", ["rails", "one subnet with Linux's usual ARP", "IPv6 rails"])
def test_shards_connect_although_the_first_nic_is_dead(world, layout):
    pair = Pair(world, layout)
    pair.change(1, 0, "cable")
    for rank in pair.start_ranks([BUILD / "tests/system/hosts/sharded_rank"]):
        assert rank.wait(PATIENCE) == 0, rank.stderr.read()


@pytest.mark.parametrize("layout", ["rails", "one subnet with Linux's usual ARP", "IPv6 rails"])
@pytest.mark.parametrize("fault", ["cable", "address"])
def test_ranks_listed_by_one_address_first_talk_after_its_loss(world, layout, fault):
    pair = Pair(world, layout)
    members = [pair.addresses(n % 2).split(",")[0].replace("9000", str(9000 + n)) for n in range(11)]
    program = sys.executable, Path(__file__).with_name("waiting_rank.py")
    ranks = [pair.hosts[n % 2].start(*program, str(n), *members, stdin=subprocess.PIPE) for n in range(len(members))]
    assert all(rank.stdout.readline() for rank in ranks)
    pair.change(1, 0, fault)
    for rank in ranks:
        rank.stdin.close()
    for rank in ranks:
        assert rank.wait(PATIENCE) == 0, rank.stderr.read()


@pytest.mark.parametrize(("fault", "has_ipv6"), [("inbound", True), ("address", True), ("address", False)])
def test_a_transfer_finds_its_restarted_receiver_by_the_other_nic(world, fault, has_ipv6):
    pair = Pair(world, "rails")
    a, b = pair.hosts
    both = ("--interface", "eth0, eth1")
    first = b.recv("0.0.0.0:9000", *both)
    sender = a.send("10.0.0.2:9000", *both, "--burst", "1MB", "--every", "50ms")
    assert sender.stdout.readline().startswith("acked")
    first.kill()
    first.wait()
    if not has_ipv6:
        b.run("ip -6 address flush dev eth0")
    pair.change(1, 0, fault)
    world.delivers(sender, b.recv("0.0.0.0:9000", *both))


def test_a_transfer_moves_to_a_nic_that_came_back_just_as_the_other_failed(world):
    pair = Pair(world, "one subnet with Linux's usual ARP")
    a, b = pair.hosts
    b.run("ip address flush dev eth0")
    both = ("--interface", "eth0, eth1")
    receiver = b.recv("0.0.0.0:9000", *both)
    sender = a.send(pair.addresses(1), *both, "--burst", "1MB", "--every", "200ms", "--timeout", "10s")
    assert sender.stdout.readline().startswith("acked")
    # The second NIC may have answered ARP for the first one's address.
    a.run("for n in 0 1; do ip neighbour replace 10.0.0.20 lladdr 02:00:00:00:00:01 dev eth$n; done")
    pair.change(1, 1, "cable")
    b.run("ip address add 10.0.0.20/24 dev eth0; ip address add fe80::20/64 dev eth0 nodad")
    world.delivers(sender, receiver)


def test_an_interface_that_was_not_named_takes_no_session(world):
    a, b = Pair(world, "rails").hosts
    b.recv("10.0.0.2:9000", "--interface", "eth0,lo")
    assert "peer_silent" in a.send("10.0.1.2:9000", "--timeout", "1s").communicate(timeout=PATIENCE)[1]


@pytest.mark.parametrize(
    ("listen", "names", "cause"),
    [
        ("0.0.0.0:9000", "ib0,ib1", "these do: eth0, eth1"),
        ("10.0.0.2:9000", "eth1,lo", "is not an address of"),
        ("0.0.0.0:9000", ",".join(f"eth{n}" for n in range(17)), "at most 16"),
    ],
)
def test_a_wrong_list_is_refused(world, listen, names, cause):
    receiver = Pair(world, "rails").hosts[1].recv(listen, "--interface", names)
    assert cause in receiver.communicate(timeout=PATIENCE)[1]
