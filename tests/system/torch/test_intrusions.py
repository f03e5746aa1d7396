"""Generated programs give Gloo's results, although a handler or a thread makes calls at one entry to the backend."""

import itertools
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.utils._python_dispatch import TorchDispatchMode


def blocking_sum(group, x):
    dist.all_reduce(x, group=group)
    return x.clone()


def overlapping_sums(group, x):
    tensors = [x, x.t() + 1]
    for work in [dist.all_reduce(each, group=group, async_op=True) for each in tensors]:
        work.wait()
    return sum(tensors)


def sparse_sum(group, x):
    dist.all_reduce(x := x.to_sparse(), group=group, async_op=True).wait()
    return x.to_dense()


def sum_in_a_callback(group, x):
    future = dist.all_reduce(x, group=group, async_op=True).get_future()
    future.wait()
    return future.then(lambda _: blocking_sum(group, x)).wait()


def messages(group, x, incoming, tag=0):
    rank, size = dist.get_rank(), dist.get_world_size()
    send = dist.P2POp(dist.isend, x, (rank + 1) % size, group, tag)
    return [send, dist.P2POp(dist.irecv, incoming, (rank - 1) % size, group, tag)]


def batch(group, x, tag=0):
    for work in dist.batch_isend_irecv(messages(group, x, incoming := torch.empty_like(x), tag)):
        work.wait()
    return incoming


def single_messages(group, x):
    incoming = torch.empty_like(x)
    for work in [each.op(each.tensor, each.peer, group) for each in messages(group, x, incoming)]:
        work.wait()
    return incoming


def objects(group, x):
    dist.all_gather_object(gathered := [None] * dist.get_world_size(), x.tolist(), group=group)
    return torch.tensor(gathered).sum(0)


def backward_with_a_hook(group, x):
    layer = torch.nn.Linear(2, 2, bias=False)
    model = torch.nn.parallel.DistributedDataParallel(layer, process_group=group)
    model.register_comm_hook(group, default_hooks.allreduce_hook)
    model(6 * x).sum().backward()
    return layer.weight.grad


STEPS = [
    *(blocking_sum, overlapping_sums, sparse_sum, sum_in_a_callback),
    *(batch, single_messages, objects, backward_with_a_hook),
]


class AtEntry(TorchDispatchMode):
    """Acts at one of the moments just before and just after each of the program's operations."""

    def __init__(self, moment, action):
        super().__init__()
        self.left, self.action = moment, action

    def pass_a_moment(self):
        self.left -= 1
        if self.left == -1:
            self.action()

    def __torch_dispatch__(self, operator, _types, arguments=(), options=None):
        if operator.namespace != "c10d":
            return operator(*arguments, **options or {})
        self.pass_a_moment()
        result = operator(*arguments, **options or {})
        self.pass_a_moment()
        return result


def run_program(group, steps, moment, intruder):
    """Returns the program's result and the intruder's, if the program has had that many moments."""
    x, intrusions = torch.arange(4.0).view(2, 2) + dist.get_rank(), []

    def intrude(*_):
        own = torch.full([2, 2], 1000.0 + dist.get_rank())
        intrusions.extend([batch(group, own, tag=1).tolist(), blocking_sum(group, own).tolist()])

    def on_a_thread():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(intrude).result()

    signal.signal(signal.SIGUSR1, intrude)
    with AtEntry(moment, on_a_thread if intruder == "thread" else lambda: signal.raise_signal(signal.SIGUSR1)):
        for step in steps:
            x = step(group, x).contiguous() + dist.get_rank()
    return x.tolist(), intrusions


def compare_with_gloo(intruder, seeds):
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    gloo = dist.new_group(backend="gloo", timeout=timedelta(seconds=60))
    for seed in seeds:
        steps = random.Random(seed).sample(STEPS, len(STEPS))
        for moment in itertools.count():
            ours, expected = (run_program(group, steps, moment, intruder) for group in (dist.group.WORLD, gloo))
            assert ours == expected, (seed, moment)
            if not ours[1]:
                break
        assert moment > 2 * len(steps)
    dist.barrier()
    dist.destroy_process_group()


@pytest.mark.parametrize("size", [2, 3])
@pytest.mark.parametrize("intruder", ["signal", "thread"])
def test_a_call_at_each_entry_to_the_backend_changes_no_result(intruder, size):
    ranks.run(compare_with_gloo, size, intruder, range(100 * size, 100 * size + int(os.environ.get("PROGRAMS", "3"))))
