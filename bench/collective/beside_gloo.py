"""Times collectives on Taketurns and on Gloo by turns on this machine, and checks every answer.

Run it with a Python that has PyTorch and the taketurns wheel, such as the one of tests/system/torch/install. Each round
starts fresh processes for each backend. A cell gives the median round and, in brackets, the worst.
"""

from __future__ import annotations

import argparse
import dataclasses
import functools
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from multiprocessing.queues import SimpleQueue
from typing import Any

import namespaces
import torch
import torch.distributed as dist
from torch import Tensor

BACKENDS = ("taketurns", "gloo")
WARM_UP = 2


@dataclasses.dataclass(frozen=True)
class Call:
    """`run(x, y)` takes an input and an output of the size being timed, and returns the tensor that holds the result.

    `expected(base)` gives that result if the input of rank r was `base + r`.
    """

    run: Callable[[Tensor, Tensor], Tensor]
    expected: Callable[[Tensor], Tensor]


def calls_for(rank: int, ranks: int) -> dict[str, Call]:
    def block(tensor: Tensor, index: int) -> Tensor:
        return tensor.view(ranks, -1)[index]

    def at_root(tensor: Tensor) -> list[Tensor] | None:
        return list(tensor.view(ranks, -1)) if rank == 0 else None

    def summed(base: Tensor) -> Tensor:
        return base * ranks + sum(range(ranks))

    def from_each(part: Tensor) -> Tensor:
        return torch.cat([part + source for source in range(ranks)])

    def after(_: Any, result: Tensor) -> Tensor:
        return result

    def uneven_sizes(count: int) -> list[int]:
        """As when a mixture of experts has a favourite: rank k gets a part that falls as 1 / (k + 1) squared."""
        return [count // ranks // (target + 1) ** 2 for target in range(ranks)]

    def uneven(x: Tensor, y: Tensor) -> Tensor:
        sizes = uneven_sizes(len(x))
        dist.all_to_all_single(result := y[: sizes[rank] * ranks], x[: sum(sizes)], [sizes[rank]] * ranks, sizes)
        return result

    def uneven_result(base: Tensor) -> Tensor:
        sizes = uneven_sizes(len(base))
        return from_each(base[: sum(sizes)].split(sizes)[rank])

    def pass_round(x: Tensor, y: Tensor) -> Tensor:
        sending = dist.isend(x, (rank + 1) % ranks)
        dist.recv(y, (rank - 1) % ranks)
        return after(sending and sending.wait(), y)

    return {
        "all_reduce": Call(lambda x, y: after(dist.all_reduce(x), x), summed),
        "all_gather": Call(
            lambda x, y: after(dist.all_gather_into_tensor(y, block(x, 0)), y), lambda base: from_each(block(base, 0))
        ),
        "all_to_all": Call(
            lambda x, y: after(dist.all_to_all_single(y, x), y), lambda base: from_each(block(base, rank))
        ),
        "uneven_all_to_all": Call(uneven, uneven_result),
        "reduce_scatter": Call(
            lambda x, y: after(dist.reduce_scatter_tensor(own := block(y, 0), x), own),
            lambda base: summed(block(base, rank)),
        ),
        "broadcast": Call(lambda x, y: after(dist.broadcast(x, 0), x), lambda base: base),
        "reduce": Call(
            lambda x, y: after(dist.reduce(x, 0), x[: 0 if rank else None]),
            lambda base: summed(base)[: 0 if rank else None],
        ),
        "gather": Call(
            lambda x, y: after(dist.gather(block(x, 0), at_root(y)), y[: 0 if rank else None]),
            lambda base: from_each(block(base, 0))[: 0 if rank else None],
        ),
        "scatter": Call(
            lambda x, y: after(dist.scatter(own := block(y, 0), at_root(x)), own), lambda base: block(base, rank)
        ),
        "send": Call(pass_round, lambda base: base + (rank - 1) % ranks),
    }


class Stopwatch:
    def __init__(self) -> None:
        self.wall = self.cpu = 0.0
        self.calls = 0

    def time(self, actions: list[Callable[[], Any]], counts: bool) -> list[Any]:
        wall, cpu = time.perf_counter(), time.process_time()
        results = [action() for action in actions]
        if counts:
            self.wall += time.perf_counter() - wall
            self.cpu += time.process_time() - cpu
            self.calls += len(actions)
        return results

    def figures(self, size: int) -> tuple[float, float]:
        """The slowest rank's mean ms for a call, and a rank's mean CPU seconds for a GB."""
        dist.all_reduce(wall := torch.tensor(self.wall), dist.ReduceOp.MAX)
        dist.all_reduce(cpu := torch.tensor(self.cpu))
        return 1e3 * wall.item() / self.calls, cpu.item() / dist.get_world_size() / (self.calls * size / 1e9)


def time_call(call: Call, size: int) -> tuple[float, float]:
    """Small calls are timed in a row, each on buffers of its own. The data differs from call to call."""
    rank, ranks = dist.get_rank(), dist.get_world_size()
    in_a_row, turns = max(1, min(50, 20_000_000 // size)), max(4, min(12, 400_000_000 // size))
    base = torch.randint(1000, (size // 4 // ranks * ranks,), generator=torch.Generator().manual_seed(size)).float()
    buffers = [(torch.empty_like(base), torch.zeros_like(base)) for _ in range(in_a_row)]
    watch = Stopwatch()
    for turn in range(-WARM_UP, turns):
        for place, (x, _) in enumerate(buffers):
            torch.add(base, turn * in_a_row + place + rank, out=x)
        dist.barrier()
        results = watch.time([functools.partial(call.run, x, y) for x, y in buffers], turn >= 0)
        dist.barrier()
        for place, result in enumerate(results):
            assert torch.equal(result, call.expected(base + turn * in_a_row + place)), "a wrong answer"
    return watch.figures(size)


def time_small_behind(size: int) -> tuple[float, float]:
    """An all-reduce of 4 bytes, made just after one of `size` has been started."""
    large, watch = torch.empty(size // 4), Stopwatch()
    for turn in range(-WARM_UP, 8):
        large.fill_(1)
        dist.barrier()
        work = dist.all_reduce(large, async_op=True)
        watch.time([functools.partial(dist.all_reduce, small := torch.ones(1))], turn >= 0)
        work.wait()
        assert small == large.min() == large.max() == dist.get_world_size(), "a wrong answer"
    return watch.figures(size)


def time_ddp_step(size: int) -> tuple[float, float]:
    """A step of DistributedDataParallel on eight linear layers with about `size` bytes of gradients."""
    width = int((size / 4 / 8) ** 0.5)
    model = torch.nn.parallel.DistributedDataParallel(
        torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(8)))
    )
    optimizer, watch = torch.optim.SGD(model.parameters(), lr=0.01), Stopwatch()
    batch = torch.randn(32, width, generator=torch.Generator().manual_seed(dist.get_rank()))

    def step() -> None:
        optimizer.zero_grad()
        model(batch).square().mean().backward()
        optimizer.step()

    for turn in range(-2 * WARM_UP, 12):
        watch.time([step], turn >= 0)
    weights = torch.cat([parameter.detach().flatten() for parameter in model.parameters()])
    dist.broadcast(first := weights.clone(), 0)
    assert torch.equal(weights, first), "the ranks' weights differ"
    return watch.figures(size)


WORKLOADS = {"small_behind": time_small_behind, "ddp_step": time_ddp_step}


def run_rank(backend: str, rank: int, store: str, options: argparse.Namespace, results: SimpleQueue[Any]) -> None:
    warnings.simplefilter("ignore")
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[rank * options.cores : (rank + 1) * options.cores])
    if options.namespaces:
        namespaces.become_host(rank, options.mtu)
        os.environ["GLOO_SOCKET_IFNAME"] = os.environ["TAKETURNS_INTERFACE"] = "eth0"
    torch.set_num_threads(1)
    dist.init_process_group(backend, f"file://{store}", rank=rank, world_size=options.ranks)
    calls = calls_for(rank, options.ranks)
    figures = {
        (name, size): WORKLOADS[name](size) if name in WORKLOADS else time_call(calls[name], size)
        for name in options.calls
        for size in options.sizes
    }
    if rank == 0:
        results.put(figures)
    dist.destroy_process_group()


def run_round(backend: str, options: argparse.Namespace) -> Any:
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    with tempfile.TemporaryDirectory() as folder:
        ranks = [
            context.Process(target=run_rank, args=(backend, rank, f"{folder}/store", options, results), daemon=True)
            for rank in range(options.ranks)
        ]
        for process in ranks:
            process.start()
        for process in ranks:
            process.join()
    if any(process.exitcode for process in ranks):
        sys.exit(f"a rank failed on {backend}")
    return results.get()


def main() -> None:
    names = [*calls_for(0, 1), *WORKLOADS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--cores", type=int, help="pin each rank to so many cores of its own")
    parser.add_argument("--namespaces", action="store_true", help="give each rank a network namespace; needs root")
    parser.add_argument("--mtu", type=int, default=9000, help="between the namespaces")
    parser.add_argument("--calls", nargs="+", choices=names, default=names[:3])
    parser.add_argument(
        "--sizes", nargs="+", type=lambda text: int(float(text)), default=[4_000, 1_000_000, 25_000_000, 100_000_000]
    )
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    if options.namespaces:
        namespaces.become_switch()
    rounds = [[run_round(backend, options) for backend in BACKENDS] for _ in range(options.rounds)]
    print("| call | MB | Taketurns, ms | Gloo, ms | times as fast | CPU s/GB | Gloo's |\n" + "| --- " * 7 + "|")
    for name, size in rounds[0][0]:
        times, cpu = ([[each[side][name, size][k] for each in rounds] for side in (0, 1)] for k in (0, 1))
        cells = [
            *(f"{statistics.median(side):.3g} ({max(side):.3g})" for side in times),
            f"{statistics.median(times[1]) / statistics.median(times[0]):.2f}",
            *(f"{statistics.median(side):.3g}" for side in cpu),
        ]
        print(f"| {name} | {size / 1e6:g} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
