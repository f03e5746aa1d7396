"""Ranks on several hosts, which are network namespaces."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import network

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]
SIZE = 4
CULPRIT = 2

pytestmark = pytest.mark.skipif(subprocess.run([*UNSHARE, "true"]).returncode != 0, reason="needs user namespaces")


def shell(script):
    subprocess.run(["sh", "-ec", script], env={"PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}, check=True)


def lose_a_cable():
    if os.environ["RANK"] == "0":
        os.environ["MASTER_ADDR"] = "127.0.0.1"  # As a host's own name often resolves.
    dist.init_process_group("taketurns")
    dist.all_reduce(ones := torch.ones(1_000_000))
    assert ones.mean() == SIZE
    statistics = taketurns_torch.statistics()
    assert all(flow["peer"].startswith("192.168.0.") for flow in statistics["flows"])
    dist.barrier()
    world = ranks.world_with_timeout(6)
    if dist.get_rank() == CULPRIT:
        shell("ip link set eth0 down")
    with pytest.raises(dist.DistBackendError, match=f"rank {CULPRIT} "):
        dist.all_reduce(ones, group=world)


def run_on_hosts():
    shell("mount -t tmpfs none /run; ip link add switch type bridge; ip link set switch up")
    for rank in range(SIZE):
        shell(f"""
            ip netns add host{rank}
            ip link add port{rank} master switch up type veth peer name eth0 netns host{rank}
            ip -n host{rank} address add 192.168.0.{rank + 1}/24 dev eth0
            ip -n host{rank} link set eth0 up
            ip -n host{rank} link set lo up""")
    shell("ip link set lo up")
    ranks.run(
        lose_a_cable, SIZE, launcher=lambda rank: ["nsenter", f"--net=/run/netns/host{rank}"], MASTER_ADDR="192.168.0.1"
    )


def test_ranks_find_their_interface_and_name_one_that_is_cut_off():
    subprocess.run([*UNSHARE, *ranks.command(run_on_hosts)], env=ranks.environment(), check=True)


# The commands that set up hosts a and b, on which %s is 1 or 2, the job's variables, and how the peer's address begins.
IPV4 = "ip address add 192.168.0.%s/24 dev eth0"
IPV6 = "ip address add fd00::%s/64 dev eth0 nodad"
FAST = [IPV4, "ip link add fast0 link eth0 up type macvlan", "ip address add 10.9.0.%s/24 dev fast0"]
STORE = {"MASTER_ADDR": "192.168.0.1"}
LAYOUTS = {
    "Gloo's list": (FAST, {**STORE, "GLOO_SOCKET_IFNAME": "fast0,eth0", "NCCL_SOCKET_IFNAME": "eth"}, "10.9.0."),
    "ours before Gloo's": (FAST, {**STORE, "TAKETURNS_INTERFACE": "eth0", "GLOO_SOCKET_IFNAME": "fast0"}, "192.168.0."),
    "NCCL's prefix": (FAST, {**STORE, "NCCL_SOCKET_IFNAME": "ib,fast"}, "10.9.0."),
    "NCCL's exclusion": (FAST, {**STORE, "NCCL_SOCKET_IFNAME": "^=eth0"}, "10.9.0."),
    "NCCL allows both": (
        FAST,
        {"MASTER_ADDR": "10.9.0.1", "RANK_0_MASTER_ADDR": "127.0.0.1", "NCCL_SOCKET_IFNAME": "^lo,docker"},
        "10.9.0.",
    ),
    "NCCL's is absent": (FAST, {**STORE, "NCCL_SOCKET_IFNAME": "=fast"}, "192.168.0."),
    "named on IPv6": ([IPV6], {"MASTER_ADDR": "fd00::1", "TAKETURNS_INTERFACE": "eth0"}, "[fd00::"),
    "named, with an address that only its host can use": (
        [IPV4, "ip address add 169.254.7.%s/32 dev eth0 scope link"],
        {**STORE, "TAKETURNS_INTERFACE": "eth0"},
        "192.168.0.",
    ),
    "link-local": (["ip address add fe80::%s/64 dev eth0 nodad"], {"MASTER_ADDR": "fe80::1%eth0"}, "[fe80::"),
    "first address is wrong": (
        [IPV4, "ip link add other up type bridge", "ip address add 10.9.0.%s/24 dev other"],
        {"MASTER_ADDR": "store", "HOSTS": "10.9.0.1 store\n192.168.0.1 store\n"},
        "192.168.0.",
    ),
    "unlike families": ([IPV4, IPV6], {"MASTER_ADDR": "192.168.0.1", "RANK_1_MASTER_ADDR": "fd00::1"}, "[fd00::"),
    "port range": ([IPV4], {"MASTER_ADDR": "192.168.0.1", "TAKETURNS_PORTS": "7000"}, "192.168.0."),
}


def join_and_reduce(peer):
    rank = os.environ["RANK"]
    os.environ["MASTER_ADDR"] = os.environ.get(f"RANK_{rank}_MASTER_ADDR", os.environ["MASTER_ADDR"])
    dist.init_process_group("taketurns")
    dist.all_reduce(ones := torch.ones(1_000_000))
    assert ones.mean() == 2
    (flow,) = taketurns_torch.statistics()["flows"]
    assert flow["peer"].startswith(peer) and flow["peer"].endswith(os.environ.get("TAKETURNS_PORTS", ""))
    assert flow["paths"] >= 1
    dist.destroy_process_group()


def run_on_two_hosts(layout):
    commands, variables, peer = LAYOUTS[layout]
    shell("mount -t tmpfs none /run; ip link set lo up; ip netns add host0; ip netns add host1")
    Path("/run/hosts").write_text(variables.get("HOSTS", ""))
    Path("/run/host.conf").write_text("multi on\n")
    shell("mount --bind /run/hosts /etc/hosts; ip -n host0 link add eth0 type veth peer name eth0 netns host1")
    for rank in range(2):
        setup = ["ip link set eth0 addrgenmode none", "ip link set eth0 up", "ip link set lo up", *commands]
        shell("; ".join(f"ip netns exec host{rank} {command.replace('%s', str(rank + 1))}" for command in setup))
    launcher = lambda rank: ["nsenter", f"--net=/run/netns/host{rank}"]  # noqa: E731
    ranks.run(join_and_reduce, 2, peer, launcher=launcher, RESOLV_HOST_CONF="/run/host.conf", **variables)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_ranks_agree_on_addresses(layout):
    subprocess.run([*UNSHARE, *ranks.command(run_on_two_hosts, layout)], env=ranks.environment(), check=True)


def test_ranks_take_the_address_family_that_all_have():
    offers = {0: network.Offer(["192.0.2.1", "fd00::1"]), 1: network.Offer(["fd00::2", "fe80::2%eth0"])}
    assert [network.settle_address(offer, offers, []) for offer in offers.values()] == ["fd00::1", "fd00::2"]


def test_ranks_with_no_address_family_in_common_are_named():
    offers = {0: network.Offer(["192.0.2.1"]), 1: network.Offer(["fd00::2"])}
    with pytest.raises(ValueError, match="rank 0 at 192.0.2.1 and rank 1 at fd00::2 have no address family in common"):
        network.settle_address(offers[0], offers, [])


def test_the_example_runs():
    example = Path(__file__).parents[3] / "examples" / "ddp" / "share_a_link.py"
    options = ["--iterations=20", "--contenders", "taketurns", "--", "--batch=1"]
    output = subprocess.check_output([sys.executable, example, *options], text=True, timeout=ranks.PATIENCE)
    assert output.splitlines()[-1].startswith("| taketurns | ")
