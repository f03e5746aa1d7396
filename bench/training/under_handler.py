"""Times FSDP with prefetching, and asynchronous sums, in a program that has a signal handler.

Run it as `torchrun --nproc-per-node 2 bench/training/under_handler.py`. It prints medians.
"""

import signal
import statistics
import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard


def report(name: str, step: Callable[[], object], count: int) -> None:
    times = []
    for _ in range(count):
        start = time.perf_counter()
        step()
        times.append(time.perf_counter() - start)
    if dist.get_rank() == 0:
        print(f"{name}: {statistics.median(times) * 1e3:.4f} ms", flush=True)


def sharded_layers(width: int) -> Any:
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    model: Any = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(8)))
    for module in [*model, model]:
        fully_shard(module, mesh=mesh)
    model._set_unshard_async_op(True)
    for layer, following in pairwise(model):
        layer.set_modules_to_forward_prefetch([following])
    return model


def train(model: Any, width: int) -> None:
    model(torch.ones(8, width)).sum().backward()
    model.zero_grad()


def add_up(tensor: Any) -> None:
    dist.all_reduce(tensor, async_op=True).wait()


def main() -> None:
    torch.set_num_threads(1)
    signal.signal(signal.SIGTERM, lambda *_: None)
    dist.init_process_group("taketurns")
    for width, count in [(128, 300), (1024, 60)]:
        report(f"FSDP of width {width}", partial(train, sharded_layers(width), width), count)
    for size, count in [(16, 20_000), (25_000_000, 100)]:
        report(f"sum of {size} bytes", partial(add_up, torch.zeros(size // 4)), count)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
