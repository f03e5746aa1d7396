"""What a change of the default group learns from the others, and where it may be called."""

import os
import signal
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from taketurns_torch import Options, elastic
from test_elastic import first_ranks
from torch.distributed.device_mesh import init_device_mesh


def pause_in_a_subgroup():
    dist.init_process_group("taketurns", pg_options=Options(silence=f"{ranks.PATIENCE}s"))
    dist.all_gather_object(processes := [None] * 3, os.getpid())
    if (rank := dist.get_rank()) == 0:
        dist.new_group([1, 2])
    else:
        dist.barrier(pair := dist.new_group([1, 2], timeout=timedelta(seconds=ranks.PATIENCE)))
    if rank == 2:
        ranks.tell("idle")
        ranks.hear("woken")
    elif rank == 1:
        ranks.hear("idle")
        os.kill(processes[2], signal.SIGSTOP)
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=4), pair)
        with pytest.raises(dist.DistBackendError, match="dead or cut off"):
            dist.barrier(pair)
        os.kill(processes[2], signal.SIGCONT)
        ranks.tell("woken")
    if rank == 2:
        ranks.tell("awake")
    ranks.hear("awake")
    elastic.shrink()
    assert elastic.generation().follows_a_loss and first_ranks() == [0, 1, 2]
    elastic.shrink()
    assert not elastic.generation().follows_a_loss


def test_every_rank_learns_that_a_subgroup_has_missed_one():
    ranks.run(pause_in_a_subgroup, 3)


def shrink_in_compiled_code():
    dist.init_process_group("taketurns")

    @torch.compile(backend="eager")
    def step(value):
        elastic.shrink()
        return value + 1

    assert step(torch.ones(1)) == 2 and elastic.generation().number == 1
    dist.barrier()


def test_a_compiled_function_can_shrink():
    ranks.run(shrink_in_compiled_code, 2)


def flatten_a_mesh_again():
    dist.init_process_group("taketurns")
    for _ in range(2):
        mesh = init_device_mesh("cpu", (2, 2, 1), mesh_dim_names=("data", "context", "tensor"))
        dist.all_reduce(total := torch.ones(1), group=mesh["data", "context"]._flatten("both").get_group())
        assert total == 4
        elastic.shrink()


def test_a_new_mesh_flattens_to_a_new_group():
    ranks.run(flatten_a_mesh_again, 4)
