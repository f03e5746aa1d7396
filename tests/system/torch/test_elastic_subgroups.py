"""What a change of the default group learns from the others, and where it may be called."""

import ranks
import torch
import torch.distributed as dist
from taketurns_torch import elastic
from torch.distributed.device_mesh import init_device_mesh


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
