"""A signal handler that waits, for time to pass or for the backend, sees whole tensors and does not hang."""

import signal
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear
from test_interrupts import signal_once_blocked, start, sum_and_wait


def come_after_the_signal():
    """The signal has a moment in which its handler could run too early."""
    hear("signalled")
    time.sleep(0.3)


def handle_a_signal_once_blocked(handler):
    signal.signal(signal.SIGUSR1, handler)
    signal_once_blocked("signalled")


def save_around_a_late_rank(then_syncs, async_op):
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    rank, weights, seen = dist.get_rank(), torch.ones(100_000), []

    def save(*_):
        seen.append(weights.unique().tolist())
        dist.barrier() if then_syncs else time.sleep(0.5)
        seen.append(weights.unique().tolist())

    if rank == 0:
        handle_a_signal_once_blocked(save)
    elif rank == 2:
        come_after_the_signal()
    sum_and_wait(weights, async_op)
    if then_syncs and rank != 0:
        dist.barrier()
    assert weights.unique().tolist() == [4]
    assert rank != 0 or seen == [[4], [4]]


@pytest.mark.parametrize("then_syncs", [False, True])
@pytest.mark.parametrize("async_op", [False, True])
def test_a_handler_whose_signal_came_before_a_late_rank_sees_whole_tensors(then_syncs, async_op):
    ranks.run(save_around_a_late_rank, 4, then_syncs, async_op)


def wait_in_a_handler(way):
    """The handler waits for an earlier sum, which rank 1 joins only after the signal."""
    rank, _ = start()
    (finished := dist.barrier(async_op=True)).wait()
    total, weights, is_summed, seen = torch.ones(4), torch.ones(100_000), threading.Event(), []
    if rank == 1:
        come_after_the_signal()
    work = dist.all_reduce(total, async_op=True)

    def follow():
        while way.endswith("poll") and not work.is_completed():
            time.sleep(0.01)
        work.get_future().wait() if way == "future" else work.wait()
        is_summed.set()

    def handle(*_):
        assert finished.is_completed()
        if way.startswith("own"):
            follow()
        seen.extend([is_summed.wait(30), total.unique().item(), weights.unique().item()])

    if way == "callback":
        work.get_future().then(lambda _: is_summed.set())
    elif not way.startswith("own"):
        threading.Thread(target=follow).start()
    if rank == 0:
        handle_a_signal_once_blocked(handle)
    sum_and_wait(weights, async_op=True)
    assert rank == 1 or seen == [True, 2, 2]


@pytest.mark.parametrize("way", ["wait", "poll", "future", "callback", "own wait", "own poll"])
def test_a_handler_that_waits_for_a_thread_or_a_callback_does_not_hang(way):
    ranks.run(wait_in_a_handler, 2, way)


def await_an_earlier_future_in_a_handler(way):
    rank, _ = start()
    side, weights, seen = dist.new_group(), torch.ones(100_000), []
    if rank == 1:
        come_after_the_signal()
    work = dist.barrier(async_op=True) if way == "barrier" else dist.all_reduce(torch.ones(1), async_op=True)
    future = work.get_future()
    if way in ("callback", "collective"):
        future = future.then(lambda _: dist.all_reduce(torch.ones(1), group=side) if way == "collective" else None)

    def handle(*_):
        work.wait() if way == "barrier" else future.wait()
        seen.append(weights.unique().tolist())

    if rank == 0:
        handle_a_signal_once_blocked(handle)
    sum_and_wait(weights, async_op=True)
    future.wait()
    assert weights.unique() == 2 and (rank == 1 or seen == [[2]])


@pytest.mark.parametrize("way", ["future", "barrier", "callback", "collective"])
def test_a_handler_may_wait_for_an_earlier_future(way):
    ranks.run(await_an_earlier_future_in_a_handler, 2, way)
