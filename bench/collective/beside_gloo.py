"""Times collectives on Taketurns and on Gloo by turns, in the same processes on this machine, and checks the answers.

Run it with a Python that has PyTorch and the taketurns wheel, such as the one that tests/torch/run sets up.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist

SIZES = {"4KB": 4_000, "64KB": 64_000, "1MB": 1_000_000, "16MB": 16_000_000, "100MB": 100_000_000}


def pass_round(output: torch.Tensor, whole: torch.Tensor, group: Any) -> None:
    sending = dist.isend(whole, (group.rank() + 1) % group.size(), group)
    dist.recv(output, (group.rank() - 1) % group.size(), group)
    sending.wait()


def blocks(tensor: torch.Tensor, group: Any) -> list[torch.Tensor]:
    return list(tensor.chunk(group.size()))


def at_root(tensor: torch.Tensor, group: Any) -> list[torch.Tensor] | None:
    return blocks(tensor, group) if group.rank() == 0 else None


def exchange_unevenly(output: torch.Tensor, whole: torch.Tensor, group: Any) -> None:
    """As when a mixture of experts has a favourite: rank k gets a part that falls as 1 / (k + 1) squared."""
    weights = [1 / (rank + 1) ** 2 for rank in range(group.size())]
    sizes = [int(weight * len(whole) / group.size()) for weight in weights]
    own = sizes[group.rank()]
    dist.all_to_all_single(output[: own * len(sizes)], whole[: sum(sizes)], [own] * len(sizes), sizes, group)


# Each takes an output that starts as a copy of the input, the input, and a group. Both have the size being timed.
CALLS: dict[str, Callable[[torch.Tensor, torch.Tensor, Any], Any]] = {
    "all_reduce": lambda out, whole, group: dist.all_reduce(out, group=group),
    "broadcast": lambda out, whole, group: dist.broadcast(out, 0, group),
    "reduce": lambda out, whole, group: dist.reduce(out, 0, group=group),
    "all_gather": lambda out, whole, group: dist.all_gather(blocks(out, group), blocks(whole, group)[0], group),
    "reduce_scatter": lambda out, whole, group: dist.reduce_scatter(
        blocks(out, group)[0], blocks(whole, group), group=group
    ),
    "gather": lambda out, whole, group: dist.gather(blocks(whole, group)[0], at_root(out, group), 0, group),
    "scatter": lambda out, whole, group: dist.scatter(blocks(out, group)[0], at_root(whole, group), 0, group),
    "all_to_all": lambda out, whole, group: dist.all_to_all_single(out, whole, group=group),
    "uneven_all_to_all": exchange_unevenly,
    "send": pass_round,
    "barrier": lambda out, whole, group: dist.barrier(group),
}


def median_time(name: str, output: torch.Tensor, whole: torch.Tensor, group: Any) -> float:
    """Of the slowest rank. Calls follow each other at once, so a rank's lead does not count twice."""
    repeats = max(5, min(200, 100_000_000 // whole.nbytes))
    times = []
    for _ in range(repeats):
        output.copy_(whole)
        if whole.nbytes > 1_000_000:
            dist.barrier(group)
        start = time.perf_counter()
        CALLS[name](output, whole, group)
        times.append(time.perf_counter() - start)
    dist.all_reduce(slowest := torch.tensor(statistics.median(times)), dist.ReduceOp.MAX)
    return float(slowest)


def run_rank(rank: int, ranks: int, store: str, options: argparse.Namespace) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("taketurns", f"file://{store}", rank=rank, world_size=ranks)
    groups = [dist.group.WORLD, dist.new_group(backend="gloo")]
    dtype = getattr(torch, options.type)
    for name in options.calls:
        for size in options.sizes[:1] if name == "barrier" else options.sizes:
            whole = torch.randint(0, 8, (SIZES[size] // dtype.itemsize // ranks * ranks,)).to(dtype)
            outputs = [torch.empty_like(whole) for _ in groups]
            rounds = [
                [median_time(name, outputs[side], whole, groups[side]) for side in (0, 1)]
                for _ in range(options.rounds)
            ]
            assert torch.equal(*outputs) or (name == "reduce" and rank > 0), f"{name} differs from Gloo's"
            if rank == 0:
                ours, gloo = (sorted(1e3 * times[side] for times in rounds) for side in (0, 1))
                ratio = statistics.median(gloo) / statistics.median(ours)
                print(f"| {name} | {ranks} | {size} | {spread(ours)} | {spread(gloo)} | {ratio:.2f} |", flush=True)
    dist.destroy_process_group()


def spread(times: list[float]) -> str:
    return f"{statistics.median(times):.3g} ({times[0]:.3g}-{times[-1]:.3g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="+", default=[2, 4])
    parser.add_argument("--calls", nargs="+", choices=CALLS, default=list(CALLS))
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=["4KB", "1MB", "100MB"])
    parser.add_argument("--type", choices=["float32", "float16", "bfloat16", "int64"], default="float32")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print("| call | ranks | size | Taketurns, ms | Gloo, ms | times as fast |\n" + "| --- " * 6 + "|", flush=True)
    for ranks in options.ranks:
        with tempfile.TemporaryDirectory() as folder:
            torch.multiprocessing.spawn(run_rank, (ranks, f"{folder}/store", options), ranks)


if __name__ == "__main__":
    main()
