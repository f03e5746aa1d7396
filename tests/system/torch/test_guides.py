"""Runs the guides' own text."""

import copy
import itertools
import os
import re
import signal
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from torch import nn

DOCS = Path(__file__).parents[3] / "docs"
STEPS = 5


def snippets(page, language="python"):
    return re.findall(rf"```{language}\n(.*?)```", (DOCS / page).read_text(), re.S)


def batch(step, rank):
    return torch.randn(8, 5, generator=torch.Generator().manual_seed(10 * step + rank)).split([4, 1], 1)


def optimizer_for(network):
    return torch.optim.SGD(network.parameters(), lr=0.05, momentum=0.9)


def train_alone(network, members_by_step):
    optimizer = optimizer_for(network)
    for step, members in enumerate(members_by_step):
        optimizer.zero_grad()
        for inputs, targets in (batch(step, rank) for rank in members):
            (nn.functional.mse_loss(network(inputs), targets) / len(members)).backward()
        optimizer.step()


def follow_the_recipe(deaths):
    """`deaths` gives, for some ranks, the point at which they die, and how often they pass it first."""
    dist.init_process_group("taketurns", timeout=timedelta(seconds=120))
    rank, members, barrier = dist.get_rank(), list(range(dist.get_world_size())), dist.barrier
    fatal_point, passes = deaths.get(rank, (None, 0))
    passed = itertools.count()

    def reach(point, last_act=lambda: None):
        if point == fatal_point and next(passed) == passes:
            last_act()
            os.kill(os.getpid(), signal.SIGKILL)

    def wrap(network):
        reach("wrapper")
        return nn.parallel.DistributedDataParallel(network, bucket_cap_mb=1e-5)

    def meet():
        reach("before the barrier")
        reach("in the barrier", lambda: (barrier(async_op=True), time.sleep(0.3)))
        if len(members) == 3 and rank == 1 and ("in the barrier", len(members_by_step)) in deaths.values():
            time.sleep(3)  # It learns of the death first, while the barrier succeeds elsewhere.
        barrier()
        reach("after the barrier")

    torch.manual_seed(0)
    network = nn.Sequential(nn.Linear(4, 4, bias=False), nn.BatchNorm1d(4), nn.Linear(4, 1))
    expected, members_by_step, dist.barrier = copy.deepcopy(network), [], meet
    network[1].register_forward_hook(lambda *_: reach("forward"))
    network[0].weight.register_hook(lambda _: reach("between buckets"))
    names = {"dist": dist, "DistributedDataParallel": wrap, "network": network, "model": None}
    names |= {"optimizer": optimizer_for(network), "loss_function": nn.functional.mse_loss}
    while len(members_by_step) < STEPS:
        names["inputs"], names["targets"] = batch(len(members_by_step), rank)
        exec(snippets("shrinking.md")[0], names)
        if names["step_counts"]:
            members_by_step.append(members)
        if len(members) != dist.get_world_size():
            members = [members[previous] for previous in names["elastic"].generation().previous_ranks]
    assert not deaths.keys() & members
    train_alone(expected, members_by_step)
    torch.testing.assert_close(list(network.parameters()), list(expected.parameters()))
    print("weights", nn.utils.parameters_to_vector(network.parameters()).tolist())


POINTS = ["forward", "between buckets", "before the barrier", "in the barrier", "after the barrier"]


@pytest.mark.parametrize(
    "deaths",
    [
        *({2: (point, 2)} for point in POINTS),
        {0: ("in the barrier", 2)},
        {0: ("after the barrier", 0)},  # The next forward pass rebuilds the buckets.
        {2: ("wrapper", 0)},
        {3: ("forward", 2), 0: ("wrapper", 1)},
    ],
    ids=str,
)
def test_the_recipe_for_shrinking_trains_as_one_process_would(deaths):
    outputs = ranks.run(follow_the_recipe, 2 + len(deaths), deaths, ends_badly=deaths)
    first, second = re.findall(r"weights \[.*", "".join(outputs))
    assert first == second


def make_a_mistake():
    dist.init_process_group("taketurns")
    names = {"dist": dist, "DistributedDataParallel": nn.parallel.DistributedDataParallel, "model": None}
    names |= {"network": (network := nn.Linear(4, 1)), "optimizer": optimizer_for(network), "loss_function": None}
    with pytest.raises(RuntimeError, match="cannot be multiplied"):
        exec(snippets("shrinking.md")[0], names | {"inputs": torch.ones(1, 3)})


def test_the_recipe_for_shrinking_hides_no_other_error():
    ranks.run(make_a_mistake, 2)


def test_the_first_example_prints_its_sum(tmp_path):
    (tmp_path / "sum.py").write_text(text := snippets("pytorch.md")[0])
    _, *arguments = snippets("pytorch.md", "sh")[0].split()
    command = [sys.executable, "-m", "torch.distributed.run", f"--master-port={ranks.free_port()}", *arguments]
    output = subprocess.check_output(command, cwd=tmp_path, env=ranks.environment(), text=True, timeout=ranks.PATIENCE)
    assert output.count(re.search(r"print.*# (.*)", text)[1]) == 2


def read_statistics():
    dist.init_process_group("taketurns")
    exec(snippets("pytorch.md")[1], {"size": 1000})


def test_the_hints_and_statistics_can_be_called():
    ranks.run(read_statistics, 1)


def give_hints_to_the_plugin():
    dist.init_process_group("gloo")
    model, names, said = nn.parallel.DistributedDataParallel(nn.Linear(4, 1)), {}, []
    exec(snippets("nccl.md")[0], {"model": model}, names)
    names["taketurns_nccl"].set_computing = lambda is_computing, _: said.append(is_computing)
    model(batch(0, 0)[0]).sum().backward()
    assert said == [False, True, False]


def test_one_line_gives_hints_to_the_nccl_plugin():
    ranks.run(give_hints_to_the_plugin, 1)


def pause_between_two_steps():
    dist.init_process_group("taketurns")
    dist.all_gather_object(processes := [None] * 3, os.getpid())
    network = nn.Linear(4, 1)
    names = {"dist": dist, "DistributedDataParallel": nn.parallel.DistributedDataParallel, "network": network}
    names |= {"model": None, "optimizer": optimizer_for(network), "loss_function": nn.functional.mse_loss}
    names["inputs"], names["targets"] = batch(0, 0)
    ranks.tell(dist.get_rank())
    if dist.get_rank() == 0:
        ranks.hear(2)
        os.kill(processes[2], signal.SIGSTOP)
        with pytest.raises(RuntimeError, match="rank 2"):
            dist.recv(torch.ones(1), 2)
        os.kill(processes[2], signal.SIGCONT)
        time.sleep(5)
        ranks.tell("mended")
    ranks.hear("mended")
    for _ in range(2):
        exec(snippets("shrinking.md")[0], names)
    assert names["step_counts"] and dist.get_world_size() == 3


def test_the_recipe_goes_on_with_all_ranks_after_a_pause_that_has_ended():
    ranks.run(pause_between_two_steps, 3, TAKETURNS_SILENCE="8s")


def wrap_for_torchft():
    dist.init_process_group("gloo")
    base = type("ProcessGroupWrapper", (), {"_timeout": timedelta(seconds=60)})
    torchft = SimpleNamespace(process_group=SimpleNamespace(ProcessGroupWrapper=base))
    exec(*snippets("sites.md"), names := {"torchft": torchft, "taketurns_torch": taketurns_torch})
    group = names["BetweenSites"]()._create_pg(dist.distributed_c10d._get_default_store(), dist.get_rank(), 2)
    group.allreduce([total := torch.ones(1)]).wait()
    assert total == 2
    dist.destroy_process_group()


def test_the_wrapper_for_an_earlier_torchft():
    ranks.run(wrap_for_torchft, 2)
