"""The work for a call does not grow with the number of calls that wait for a late rank."""

import os
import random

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import extension

COUNT = 1500
CALLS = {
    "sums": lambda _: dist.all_reduce(torch.ones(4), async_op=True),
    "one tensor": lambda rows: dist.all_reduce(rows[0], async_op=True),
    "copies": lambda rows: dist.all_reduce(rows.pop()[::2], async_op=True),
    "futures": lambda _: dist.all_reduce(torch.ones(4), async_op=True).get_future().then(lambda _: None),
    "barriers": lambda _: dist.barrier(async_op=True).get_future(),
}


def post_behind_a_late_rank(beside_receives):
    dist.init_process_group("taketurns")
    rank, lookups = dist.get_rank(), extension.load().backlog_lookups
    receives = [dist.irecv(torch.zeros(4)[::2], 1 - rank) for _ in range(COUNT * beside_receives)]
    futures = [receive.get_future() for receive in receives[::2]]
    for name, call in CALLS.items():
        if rank == 1:
            hear(name)
        rows, before = list(torch.zeros(COUNT, 4)), lookups()
        calls = [call(rows) for _ in range(COUNT)]
        tell(name)
        for each in reversed(calls):
            each.wait()
        assert lookups() - before < 10 * COUNT, name
    for _ in receives:
        dist.send(torch.ones(2), 1 - rank)
    torch.futures.wait_all(futures)
    for receive in receives:  # The last has no future, and its sender would find this rank gone.
        receive.wait()
    dist.destroy_process_group()


def receive_before_barriers():
    """On one core, a barrier can end before its caller goes on, and before the receive's end has been noted."""
    os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(0)))])
    dist.init_process_group("taketurns")
    for step in range(1, 3000):
        if dist.get_rank() == 0:
            work = dist.irecv(strided := torch.zeros(4)[::2], 1)
            dist.barrier()
            assert strided.tolist() == [step, step]
            work.wait()
        else:
            dist.send(torch.full([2], float(step)), 0)
            dist.barrier()
    dist.destroy_process_group()


def test_a_barrier_puts_earlier_messages_in_place():
    ranks.run(receive_before_barriers, 2)


@pytest.mark.parametrize("beside_receives", [False, True])
def test_calls_behind_a_late_rank_look_at_few_others(beside_receives):
    ranks.run(post_behind_a_late_rank, 2, beside_receives)
