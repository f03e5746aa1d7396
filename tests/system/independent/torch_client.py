"""One rank of a PyTorch job. When its group fails it makes another, as docs/pytorch.md says that it may."""

import itertools
import json
import os
import random
import signal
import sys
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from rig import note, wait_for

plan: dict[str, Any] = json.loads(sys.argv[1])
rank, ranks, folder = plan["rank"], plan["ranks"], Path(plan["folder"])


class Quit(BaseException):
    """Stands for a bug in the training script."""


def values(step: int, owner: int, size: int) -> torch.Tensor:
    """Small whole numbers, whose sums are exact in any order."""
    return torch.randint(1000, (size,), generator=torch.Generator().manual_seed(step * ranks + owner)).float()


def calls(members: range, group: Any = None) -> Iterator[bool]:
    for step in itertools.count():
        draw = random.Random(f"{plan['seed']}/{step}")
        size = draw.choice([1, draw.randrange(1, 9000), draw.randrange(1, 300_000)])
        inputs = [values(step, member, size) for member in members]
        mine = values(step, rank, size)
        kind = draw.choice(["all_reduce", "several at once", "broadcast", "all_gather"])
        if kind == "all_reduce":
            dist.all_reduce(mine, group=group)
            yield torch.equal(mine, sum(inputs))
        elif kind == "several at once":
            for work in [dist.all_reduce(part, group=group, async_op=True) for part in mine.chunk(3)]:
                work.wait()
            yield torch.equal(mine, sum(inputs))
        elif kind == "broadcast":
            dist.broadcast(mine, members[step % len(members)], group=group)
            yield torch.equal(mine, inputs[step % len(members)])
        else:
            outputs = [torch.empty(size) for _ in members]
            dist.all_gather(outputs, mine, group=group)
            yield all(map(torch.equal, outputs, inputs))


def train() -> Iterator[bool]:
    """A linear layer's gradient is its input, so the average over the ranks is known."""
    size = 200_000
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(size, 1, bias=False))
    for step in itertools.count():
        model.zero_grad()
        model(values(step, rank, size)).sum().backward()
        average = sum(values(step, member, size) for member in range(ranks)) / ranks
        yield torch.allclose(model.module.weight.grad[0], average, rtol=0, atol=0.01)


def outcome(action: Callable[[], object]) -> dict[str, str]:
    try:
        action()
    except Exception as error:
        return {"error": type(error).__name__, "text": str(error)}
    return {"error": "none", "text": ""}


def live(life: int) -> None:
    store = (folder / f"{life}.store").as_uri()
    dist.init_process_group("taketurns", store, timedelta(seconds=plan["timeout"]), ranks, rank)
    work = plan["works"][life % len(plan["works"])]
    # Without rank 0, a subgroup's own numbers differ from the job's.
    members = range(work == "subgroup", ranks)
    group = dist.new_group(list(members)) if work == "subgroup" else None

    def go_on() -> None:
        if rank not in members:
            dist.barrier()
        for right in train() if work == "ddp" else calls(members, group):
            note("result", rank=rank, life=life, right=right)

    note("failed", rank=rank, life=life, **outcome(go_on))
    note("tried again", rank=rank, life=life, **outcome(lambda: dist.barrier(group if rank in members else None)))
    wait_for((folder / f"{life}.over").exists, plan["timeout"])  # Leaving would give the others a second cause.
    dist.destroy_process_group()


def raise_quit(*_: object) -> None:
    note("quit", rank=rank)
    raise Quit


def main() -> None:
    os.environ |= {"TAKETURNS_INTERFACE": "lo", "TAKETURNS_SILENCE": f"{plan['silence']}s"}
    torch.set_num_threads(1)
    signal.signal(signal.SIGUSR1, raise_quit)
    signal.signal(signal.SIGUSR2, lambda *_: time.sleep(plan["dawdle"]))
    for life in itertools.count(plan["life"]):
        live(life)


main()
