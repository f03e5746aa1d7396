"""All ranks of one PyTorch run of beside_mpi.py. The argument is the backend.

It reads, times and reports as calls.cpp does. The ranks are forked, so that PyTorch is imported only once.
"""

import ctypes
import mmap
import os
import statistics
import sys
import time
import traceback
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

BACKEND, BOARD = sys.argv[1], os.environ["BOARD"]
CORES = [[int(core) for core in own.split(",")] for own in os.environ["CORES_BY_RANK"].split("/")]
RANKS = len(CORES)
BUCKETS = 6


class Board:
    def __init__(self, rank: int) -> None:
        self.slots: Any = memoryview(mmap.mmap(os.open(BOARD, os.O_RDWR), 128 * RANKS)).cast("d")
        self.rank, self.turn = rank, 0

    def gather(self, figure: float) -> list[float]:
        self.turn += 1
        self.slots[16 * self.rank + 1 + self.turn % 2] = figure
        self.slots[16 * self.rank] = self.turn
        deadline = time.monotonic() + 60
        for rank in range(RANKS):
            while self.slots[16 * rank] < self.turn:
                os.sched_yield()
                assert time.monotonic() < deadline, "a rank never came"
        return [self.slots[16 * rank + 1 + self.turn % 2] for rank in range(RANKS)]

    def time(self, action: Callable[[], object]) -> tuple[float, float]:
        self.gather(0)
        cpu, began = time.process_time(), time.monotonic()
        action()
        ended, used = time.monotonic(), time.process_time() - cpu
        return max(self.gather(ended)) - min(self.gather(began)), statistics.fmean(self.gather(used))

    def report(self, length: float, cpu: float) -> None:
        with open("/proc/self/statm") as file:
            memory = statistics.fmean(self.gather(int(file.read().split()[1]) * mmap.PAGESIZE))
        if self.rank == 0:
            with open(f"{BOARD}.out", "w") as results:
                print(length, cpu, memory, file=results)


def time_case(board: Board, call: str, size: int, budget: float) -> None:
    rank, kind = (
        board.rank,
        {"all_reduce_bf16": torch.bfloat16, "all_reduce_fp16": torch.float16}.get(call, torch.float32),
    )
    has_blocks = call in ("all_gather", "reduce_scatter", "all_to_all")
    block = max(1, size // 4 // RANKS)
    count = block * RANKS if has_blocks else size // kind.itemsize
    base = (
        torch.randint(16, (4099,), generator=torch.Generator().manual_seed(size))
        .to(kind)
        .repeat(count // 4099 + 1)[:count]
    )
    x, y = torch.empty_like(base), torch.zeros(count if has_blocks or call == "send" else 0)
    x_block, y_block, own = x[:block], y[:block], base[rank * block : (rank + 1) * block]

    def pass_round() -> None:
        for work in dist.irecv(y, (rank - 1) % RANKS), dist.isend(x, (rank + 1) % RANKS):
            work.wait()

    def buckets() -> None:
        for work in [dist.all_reduce(part, async_op=True) for part in x.chunk(BUCKETS)]:
            work.wait()

    ranks, offsets = torch.arange(RANKS).unsqueeze(1), sum(range(RANKS))
    summed = (x, base * RANKS + offsets, RANKS)
    action, (result, expected, step) = {
        "broadcast": lambda: (lambda: dist.broadcast(x, 0), (x, base, 1)),
        "all_gather": lambda: (
            lambda: dist.all_gather_into_tensor(y, x_block),
            (y, (base[:block] + ranks).flatten(), 1),
        ),
        "all_to_all": lambda: (lambda: dist.all_to_all_single(y, x), (y, (own + ranks).flatten(), 1)),
        "reduce_scatter": lambda: (
            lambda: dist.reduce_scatter_tensor(y_block, x),
            (y_block, own * RANKS + offsets, RANKS),
        ),
        "send": lambda: (pass_round, (y, base + (rank - 1) % RANKS, 1)),
        "buckets": lambda: (buckets, summed),
        "average": lambda: (lambda: dist.all_reduce(x, dist.ReduceOp.AVG), (x, base + offsets / RANKS, 1)),
        "new_group": lambda: (lambda: dist.all_reduce(x, group=dist.new_group()), summed),
    }.get(call, lambda: (lambda: dist.all_reduce(x), summed))()
    warm_up = 5 if size < 1_000_000 and call != "new_group" else 1
    samples, started = [], time.monotonic()
    for turn in range(4 if call == "new_group" else 20_000):
        torch.add(base, rank + turn % 7, out=x)
        if call == "after_pause":
            time.sleep(0.02)
        samples.append(board.time(action))
        assert not result.sub_(expected).sub_(step * (turn % 7)).abs_().max(), f"{call} gave a wrong answer"
        if turn + 1 >= warm_up + 3 and max(board.gather(time.monotonic() - started)) > budget:
            break
    board.report(
        *(sorted(each)[int(len(each) * float(os.environ["QUANTILE"]))] for each in zip(*samples[warm_up:], strict=True))
    )


def run_rank(rank: int) -> None:
    warnings.simplefilter("ignore")
    os.sched_setaffinity(0, CORES[rank])
    if "APART" in os.environ:
        assert ctypes.CDLL(None).setns(os.open(f"/run/netns/speed{rank}", os.O_RDONLY), 0) == 0
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["TAKETURNS_INTERFACE"] = "eth0" if "APART" in os.environ else "lo"
    torch.set_num_threads(1)
    board, one = Board(rank), torch.ones(1)

    def join() -> None:
        dist.init_process_group(BACKEND, f"file://{BOARD}.store", rank=rank, world_size=RANKS)
        dist.all_reduce(one)

    board.report(*board.time(join))
    with Path(f"{BOARD}.{rank}").open() as cases:
        for call, size, budget in map(str.split, cases):
            if call == "end":
                break
            time_case(board, call, int(size), float(budget))
    dist.destroy_process_group()


for index in range(RANKS):
    if os.fork() == 0:
        try:
            run_rank(index)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
sys.exit(sum(os.wait()[1] != 0 for _ in range(RANKS)))
