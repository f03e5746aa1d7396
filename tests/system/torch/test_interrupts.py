"""Signals are never lost, never acted on twice, and show no half-reduced tensors."""

import asyncio
import contextlib
import ctypes
import functools
import itertools
import operator
import os
import signal
import sys
import threading
import time
from datetime import timedelta

import numpy
import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell


def start():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    dist.all_gather_object(processes := [None, None], os.getpid())
    return dist.get_rank(), processes


def once_blocked(action):
    """Runs the action once the main thread has stood still for a while."""

    def place():
        frame = sys._current_frames()[threading.main_thread().ident]
        return frame, frame.f_lasti

    def run():
        places = [None]
        while places[-4:] != [place()] * 4 or places[-1][0].f_globals["__name__"] == "threading":
            places.append(place())
            time.sleep(0.25)
        action()

    threading.Thread(target=run, daemon=True).start()


def interrupt_as_it_ends():
    rank, processes = start()
    for attempt in range(3):
        group, tensor = dist.new_group(), torch.ones(1)
        if rank == 1:
            hear(attempt)
            os.kill(processes[0], signal.SIGINT)
            dist.all_reduce(tensor, group=group, async_op=True)
            continue
        work = dist.all_reduce(tensor, group=group, async_op=True)
        work.get_future().then(lambda _: None)
        once_blocked(lambda attempt=attempt: tell(attempt))
        with pytest.raises(KeyboardInterrupt):
            work.wait()
        with pytest.raises(dist.DistBackendError, match="interrupted"):
            dist.barrier(group)
    dist.barrier()


def test_ctrl_c_at_the_end_of_a_wait_raises_and_aborts():
    ranks.run(interrupt_as_it_ends, 2)


def sum_and_wait(tensor, async_op):
    if (work := dist.all_reduce(tensor, async_op=async_op)) is not None:
        work.wait()


def save_a_checkpoint(async_op):
    start()
    weights, seen, has_returned = torch.ones(2_000_000), [], False

    def signal_once_it_has_begun():
        while weights.max() == 1 or (async_op and not has_returned):  # Nothing keeps a handler back between two calls.
            time.sleep(0.001)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, lambda *_: seen.append(weights.unique().tolist()))
    (thread := threading.Thread(target=signal_once_it_has_begun)).start()
    work = dist.all_reduce(weights, async_op=async_op)
    has_returned = True
    if async_op:
        work.wait()
    thread.join()
    assert seen == [[2]]


@pytest.mark.parametrize("async_op", [False, True])
def test_a_handler_does_not_see_a_sum_that_is_under_way(async_op):
    ranks.run(save_a_checkpoint, 2, async_op, TAKETURNS_NIC_RATE="100Mbit", TAKETURNS_SHARED_MEMORY="0")


def signal_a_stalled_wait(way):
    """The handler raises, as one that stops a job does. The ranks then still meet, to save a checkpoint."""
    rank, _ = start()
    weights, more, seen = torch.ones(100_000), torch.ones(100_000), []

    def stop(*_):
        seen.extend(torch.cat([weights, more]).unique().tolist())
        raise ZeroDivisionError

    def start_sums():
        first = dist.all_reduce(weights, async_op=True)
        time.sleep(rank / 2)
        return [first, dist.all_reduce(more, async_op=True)]

    def swap():
        if rank == 0:
            (work,) = dist.batch_isend_irecv([dist.P2POp(dist.irecv, each, 1) for each in (weights, more)])
            return work.wait()
        for _ in range(2):
            dist.send(2 * weights, 0)
            time.sleep(0.5)

    ways = {
        "work": lambda: start_sums()[1].wait(),
        "limit": lambda: start_sums()[1].wait(timedelta(seconds=50)),
        "barrier": lambda: (start_sums(), dist.barrier()),
        "futures": lambda: torch.futures.wait_all([work.get_future() for work in start_sums()]),
        "batch": swap,
    }
    if rank == 0:
        signal.signal(signal.SIGUSR1, stop)
        signal_once_blocked("signalled")
    else:
        hear("signalled")
        time.sleep(1.5)
    with pytest.raises(ZeroDivisionError) if rank == 0 else contextlib.nullcontext():
        ways[way]()
    dist.barrier()
    assert rank == 1 or seen == [2]


@pytest.mark.parametrize("way", ["work", "limit", "barrier", "futures", "batch"])
def test_a_handler_runs_after_the_wait_and_leaves_the_group_usable(way):
    ranks.run(signal_a_stalled_wait, 2, way)


def signal_once_blocked(note):
    once_blocked(lambda: (signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1), tell(note)))


def swap_weights_in_a_handler():
    rank, _ = start()
    calls = {
        "all_reduce": (lambda: dist.all_reduce(weights), 3),
        "broadcast": (lambda: dist.broadcast(weights, 0), 1),
        "send": (lambda: (dist.send, dist.recv)[rank](weights, 1 - rank), 1),
    }

    def save(*_):
        kept = weights.clone()
        weights.fill_(7)
        time.sleep(0.7)
        weights.copy_(kept)

    signal.signal(signal.SIGUSR1, save)
    for name, (call, result) in calls.items():
        weights = torch.full([4_000_000], rank + 1.0)
        if rank == 0:
            signal_once_blocked(name)
        else:
            hear(name)
            time.sleep(0.2)
        call()
        assert weights.unique().tolist() == [result], name


def test_a_handler_may_change_and_restore_the_tensors_of_a_blocking_call():
    ranks.run(swap_weights_in_a_handler, 2)


def call_a_collective_in_a_handler(way, through_data):
    """Rank 0's signal comes during a sum, and rank 1's after it."""
    rank, _ = start()
    weights, seen = torch.full([1000], 100.0**rank), []

    def save(*_):
        kept = weights.clone()
        if way in ("swap", "swap and gather"):
            weights.fill_(7)
        dist.barrier()
        if way != "swap":
            dist.all_gather(blocks := [torch.empty(1000), torch.empty(1000)], weights)
        seen.extend((weights if way == "swap" else torch.cat(blocks)).unique().tolist())
        if way != "gather":
            weights.copy_(kept)

    signal.signal(signal.SIGUSR1, save)
    if rank == 0:
        signal_once_blocked("signalled")
    else:
        hear("signalled")
        time.sleep(0.2)
    dist.all_reduce(weights.data if through_data else weights)
    if rank == 1:
        save()
    dist.barrier()
    assert weights.unique().tolist() == [101] and seen == [7 if "swap" in way else 101]


@pytest.mark.parametrize("way", ["swap", "gather", "swap and gather", "gather and restore"])
@pytest.mark.parametrize("through_data", [False, True])
def test_a_handlers_own_collective_does_not_undo_a_blocking_sum(way, through_data):
    ranks.run(call_a_collective_in_a_handler, 2, way, through_data)


def move_every_type(has_handler):
    rank, _ = start()
    if has_handler:
        signal.signal(signal.SIGTERM, print)
    layouts = [lambda x: x, lambda x: x.t(), lambda x: x[1:, ::2], lambda x: x[1, 1], lambda x: x[:0]]
    types = {each for each in vars(torch).values() if isinstance(each, torch.dtype) and "torch.q" not in str(each)}
    for dtype, layout in itertools.product(sorted(types, key=str), layouts):
        # The bytes are compared through an array, since PyTorch can do next to nothing with some types.
        size = dtype.itemsize
        values = [
            numpy.random.default_rng(seed).integers(2 if dtype == torch.bool else 256, size=(4, 4, size), dtype="u1")
            for seed in (0, 1)
        ]
        places = layout(torch.arange(16).view(4, 4)).flatten().numpy()
        calls = [
            lambda x: dist.broadcast(x, 0),
            lambda x: (dist.send, dist.recv)[rank](x, 1 - rank),
            lambda x: dist.scatter(x, None if rank else [x, x], 0),
        ]
        for call in calls:
            own, expected = values[rank].copy(), values[rank].copy()
            expected.reshape(16, size)[places] = values[0].reshape(16, size)[places]
            call(layout(torch.from_numpy(own).view(4, -1).view(dtype)))
            assert (own == expected).all(), dtype


@pytest.mark.parametrize("has_handler", [False, True])
def test_copies_keep_every_type_and_layout(has_handler):
    ranks.run(move_every_type, 2, has_handler)


def fork_in_a_handler():
    rank, _ = start()
    statuses = []

    def fork(*_):
        if (child := os.fork()) == 0:
            sys.exit(0)
        statuses.append(os.waitpid(child, 0)[1])

    if rank == 0:
        signal.signal(signal.SIGUSR1, fork)
        signal_once_blocked("signalled")
    else:
        hear("signalled")
    dist.all_reduce(total := torch.ones(1))
    assert total == 2 and statuses == [0] * (1 - rank)


def test_a_child_that_a_handler_forks_can_exit():
    ranks.run(fork_in_a_handler, 2)


def signal_as_a_call_begins():
    rank, _ = start()
    seen = []

    def save(*_):
        first = weights[0].item()
        time.sleep(0.1)
        seen.append(weights[-1].item() == first)

    signal.signal(signal.SIGALRM, save)
    for step in range(40):
        weights = torch.full([100_000], rank + 1.0)
        dist.barrier()
        signal.setitimer(signal.ITIMER_REAL, (step + 1) * 5e-6) if rank == 0 else time.sleep(0.05)
        dist.all_reduce(weights) if step % 2 else (dist.recv, dist.send)[rank](weights, 1 - rank)
    assert all(seen)


def test_no_handler_runs_between_a_blocking_call_and_its_wait():
    ranks.run(signal_as_a_call_begins, 2)


def catch_ctrl_c(call):
    rank, _ = start()
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    loss = model(torch.ones(2)).sum()
    if rank == 0:
        sys.setswitchinterval(1000)  # So no other thread looks until the interrupt is handled and the call has begun.
        try:
            signal.pthread_kill(threading.get_ident(), signal.SIGINT)
        except KeyboardInterrupt:
            pass
        else:
            raise AssertionError
    else:
        time.sleep(3)
    loss.backward() if call == "backward" else dist.barrier()


@pytest.mark.parametrize("call", ["barrier", "backward"])
def test_a_ctrl_c_that_was_caught_aborts_nothing_later(call):
    ranks.run(catch_ctrl_c, 2, call)


def rest_after_ctrl_c():
    """A sum is stuck meanwhile, but the main thread is not waiting for it."""
    rank, _ = start()
    if rank == 1:
        hear("rested")
    work = dist.all_reduce(total := torch.ones(1), async_op=True)
    if rank == 0:
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGINT)
        time.sleep(2.5)
        tell("rested")
    assert work.wait() and total == 2


def test_a_ctrl_c_that_was_caught_aborts_nothing_while_the_program_rests():
    ranks.run(rest_after_ctrl_c, 2)


def press_ctrl_c(where):
    rank, _ = start()

    async def handle_a_signal():
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, print)

    asyncio.run(handle_a_signal())
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    loss = model(torch.ones(2)).sum()
    if rank == 1:
        with pytest.raises(dist.DistBackendError, match="rank 0 .*interrupted"):
            dist.recv(torch.ones(1), 0)
        return
    once_blocked(lambda: os.kill(os.getpid(), signal.SIGINT))
    with pytest.raises(KeyboardInterrupt):
        try:
            if where == "all futures":
                torch.futures.wait_all([dist.irecv(torch.ones(1), 1).get_future() for _ in range(2)])
            if where == "own future":
                dist.barrier(async_op=True).get_future().then((own := torch.futures.Future()).set_result)
                own.wait()
            if where == "jit":
                torch.jit.wait(dist.barrier(async_op=True).get_future())
            loss.backward() if where == "backward" else dist.barrier(async_op=True).get_future().wait()
        finally:
            time.sleep(0)  # Older versions raise the group's error first.


@pytest.mark.parametrize("where", ["backward", "future", "all futures", "own future", "jit"])
def test_ctrl_c_ends_pytorch_s_own_waits_after_an_event_loop(where):
    ranks.run(press_ctrl_c, 2, where)


def drop_futures_with_a_signal_pending():
    dist.init_process_group("taketurns")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    signal_self = functools.partial(ctypes.CDLL(None)["raise"], signal.SIGTERM)
    for derive in (lambda done: done, lambda done: done.then(id), lambda done: torch.futures.collect_all([done])):
        (work := dist.barrier(async_op=True)).wait()
        futures = [derive(work.get_future())]
        with pytest.raises(SystemExit):
            list(map(operator.call, [signal_self, futures.clear]))  # Python looks for no signal between the two.


def test_a_handler_s_exit_is_not_lost_as_a_future_is_freed():
    ranks.run(drop_futures_with_a_signal_pending, 1)
