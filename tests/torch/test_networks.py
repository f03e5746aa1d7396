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
    assert statistics["lanes"] == 1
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


def test_the_example_runs():
    example = Path(__file__).parents[2] / "examples" / "ddp" / "share_a_link.py"
    options = ["--iterations=20", "--contenders", "taketurns", "--", "--batch=1"]
    output = subprocess.check_output([sys.executable, example, *options], text=True, timeout=ranks.PATIENCE)
    assert output.splitlines()[-1].startswith("| taketurns | ")
