"""When handlers run, and what they see of posted receives. For collectives, see test_held_collectives.py."""

import asyncio
import contextlib
import functools
import itertools
import multiprocessing
import os
import select
import signal
import sys
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import elastic
from test_interrupts import once_blocked, start
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks


def receive_during_a_handler(then):
    rank, _ = start()
    weights, seen = torch.zeros(1 << 20), []

    def save(*_):
        tell("running")
        hear("sent")
        time.sleep(0.2)
        seen.append(weights.max())
        if then == "waits within":
            work.wait()
            assert weights.min() == 1

    signal.signal(signal.SIGUSR1, save)
    if rank == 1:
        hear("running")
        dist.send(weights + 1, 0)
        tell("sent")
    else:
        work = dist.irecv(weights, 1)
        signal.raise_signal(signal.SIGUSR1)
        assert seen == [0]
        signal.alarm(60)
        while then == "watches the tensor" and weights.min() == 0:
            time.sleep(0.01)
        assert work.wait() and weights.min() == 1
    dist.barrier()


@pytest.mark.parametrize("then", ["waits", "waits within", "watches the tensor"])
def test_a_posted_receive_leaves_its_tensor_alone_during_a_handler(then):
    ranks.run(receive_during_a_handler, 2, then)


def receive_unasked_during_handlers(is_contiguous):
    """Each way to keep a receive meets each way in which a handler may ask for its message."""
    rank, _ = start()
    signal.alarm(ranks.PATIENCE)

    def follow():
        has_run = threading.Event()
        future.add_done_callback(lambda _: has_run.set())
        has_run.wait()

    ways = {
        "not": None,
        "by a call": lambda: dist.all_reduce(target, group=alone),
        "by the work": lambda: work.wait(),
        "by the future": lambda: torch.futures.wait_all([future]),
        "by polling": lambda: list(iter(future.done, True)),
        "by a callback": follow,
    }

    def save(*_):
        before = grid.clone()
        for _ in range(2):  # Rank 1 sends between these.
            dist.barrier()
        time.sleep(1)
        assert grid.equal(before), (kept, way)
        if ways[way]:
            ways[way]()
            assert target.min() == 1, (kept, way)

    signal.signal(signal.SIGUSR1, save)
    alone = dist.new_group([0])
    for kept, count in {"nothing": 2, "the work": 3, "the future": len(ways)}.items():
        for way in list(ways)[:count]:
            if rank == 1:
                dist.barrier()
                dist.send(torch.ones(4), 0)
                dist.barrier()
                continue
            grid = torch.zeros(4, 4)
            work = dist.irecv(target := grid[0] if is_contiguous else grid[:, 0], 1)
            future = work.get_future() if kept == "the future" else None
            work = work if kept != "nothing" else None
            signal.raise_signal(signal.SIGUSR1)
            assert target.min() == 1 and grid.sum() == 4, (kept, way)
            if future is not None:
                torch._C.Future.wait.__wrapped__(future)  # It completes although the backend sees no wait.
    dist.barrier()


@pytest.mark.parametrize("is_contiguous", [False, True])
def test_a_message_is_kept_out_during_a_handler_until_something_asks_for_it(is_contiguous):
    ranks.run(receive_unasked_during_handlers, 2, is_contiguous)


def receive_a_column_just_before_a_handler():
    rank, _ = start()
    grid, seen = torch.zeros(4, 4), []

    def save(*_):
        seen.append(grid.sum())
        dist.barrier()
        seen.append(grid.sum())

    signal.signal(signal.SIGUSR1, save)
    work = dist.irecv(grid[:, 0], 1) if rank == 0 else dist.isend(torch.ones(4), 0)
    if rank == 1:
        work.wait()
        tell("sent")
    hear("sent")
    signal.raise_signal(signal.SIGUSR1)
    assert seen[0] == seen[1] and work.wait() and grid.sum() == 4 * (rank == 0)


def test_a_message_that_came_before_a_handler_is_not_written_during_it():
    ranks.run(receive_a_column_just_before_a_handler, 2)


def receive_for_a_callback_during_a_handler():
    rank, _ = start()
    if rank == 1:
        hear("running")
        dist.send(torch.ones(1), 0)
        return tell("sent")
    request, seen = torch.zeros(1), []
    answer = dist.irecv(request, 1).get_future().then(lambda _: request.item())
    signal.signal(
        signal.SIGUSR1, lambda *_: (tell("running"), hear("sent"), time.sleep(0.2), seen.append(request.item()))
    )
    signal.raise_signal(signal.SIGUSR1)
    assert seen == [0] and answer.wait() == 1


def test_a_receives_callback_follows_a_handler_that_waits_for_no_call():
    ranks.run(receive_for_a_callback_during_a_handler, 2)


def answer_a_request_during_a_handler():
    rank, _ = start()
    signal.alarm(120)
    signal.signal(signal.SIGUSR1, lambda *_: (tell("running"), dist.barrier()))
    if rank == 0:
        dist.irecv(request := torch.zeros(1), 1).get_future().then(lambda _: dist.send(request + 1, 1))
    else:
        hear("running")
        dist.send(answer := torch.ones(1), 0)
        dist.recv(answer, 0)
        assert answer == 2
    signal.raise_signal(signal.SIGUSR1)


def test_a_receives_callback_runs_during_a_handler_that_needs_it():
    ranks.run(answer_a_request_during_a_handler, 2)


def receive_in_order_across_handlers(asks_within):
    """Rank 1's messages come before, in and after handlers. The first two of each three go to one tensor."""
    rank, _ = start()
    if rank == 1:
        for step in range(100):
            time.sleep(0.001 * (step % 7))
            for work in [dist.isend(torch.full([1 + step % 3 * 200_000], value), 0) for value in (-1, step, step)]:
                work.wait()
        return dist.barrier()
    torn, tensors, works = [], [], []

    def save(*_):
        before = [tensor.clone() for tensor in tensors]
        time.sleep(0.003)
        torn.extend(step for old, new in zip(before, tensors, strict=True) if not old.equal(new))
        if asks_within and len(works) == 3:
            works[1].wait()

    signal.signal(signal.SIGALRM, save)
    for step in range(100):
        slot, works, tensors = torch.empty(0, dtype=torch.long), [], [torch.full([1 + step % 3 * 200_000], -2)] * 2
        tensors[1] = tensors[1].clone()
        signal.setitimer(signal.ITIMER_REAL, 0.0002 * (1 + step % 11))
        for tensor in (tensors[0], *tensors):
            slot.data = tensor
            works.append(dist.irecv(slot, 1))
        for work in reversed(works):
            while not work.is_completed():
                time.sleep(0.0001)
        assert torch.cat(tensors).unique().tolist() == [step]
        signal.setitimer(signal.ITIMER_REAL, 0)
    assert not torn
    dist.barrier()


@pytest.mark.parametrize("asks_within", [False, True])
def test_receives_keep_their_order_and_memory_across_handlers(asks_within):
    ranks.run(receive_in_order_across_handlers, 2, asks_within)


def signal_a_message_of_objects(waiting_rank):
    rank, _ = start()
    objects, seen = ["batch" if rank == 0 else None], []

    def exchange(*_):
        (dist.recv if rank else dist.send)(state := torch.full([3], 7 - rank), 1 - rank)
        seen.append(state.tolist())

    signal.signal(signal.SIGUSR1, exchange)
    if rank == waiting_rank:
        once_blocked(lambda: (os.kill(os.getpid(), signal.SIGUSR1), tell("signalled")))
    else:
        hear("signalled")
    (dist.recv_object_list if rank else dist.send_object_list)(objects, 1 - rank)
    if rank != waiting_rank:
        exchange()
    assert objects == ["batch"] and seen == [[7] * 3]


@pytest.mark.parametrize("waiting_rank", [0, 1])
def test_a_handler_runs_after_both_halves_of_a_message_of_objects(waiting_rank):
    ranks.run(signal_a_message_of_objects, 2, waiting_rank)


def train_while_the_main_thread_waits(wait, ending, debugger=None):
    """The main thread runs no instruction between the join and the handler."""
    weights, seen, (reader, writer) = torch.ones(4), [], os.pipe()
    main_thread, events = threading.get_ident(), []

    def trace(frame, event, _):
        if frame.f_code is save.__code__ and event != "line":
            events.append(event)
        return trace

    def save(*_):
        if debugger == "started by the handler":  # As breakpoint() does it.
            sys._getframe().f_trace = sys._getframe(1).f_trace = trace
            sys.settrace(trace)
        seen.append(weights.min().item())
        if ending == "raises":
            raise InterruptedError

    def train():
        time.sleep(0.3)
        dist.init_process_group("taketurns")
        dist.barrier()
        if (rank := dist.get_rank()) == 1:
            hear("signalled")
            time.sleep(1)
        work = dist.all_reduce(weights, async_op=True)
        if rank == 0:
            signal.pthread_kill(main_thread, signal.SIGUSR1)
            tell("signalled")
            while not seen:
                time.sleep(0.01)
        work.wait()
        dist.barrier()
        os.write(writer, b"rank %d" % rank)

    signal.alarm(ranks.PATIENCE)
    signal.signal(signal.SIGUSR1, functools.partial(save, "bound") if ending == "raises" else lambda _, frame: save())
    (trainer := threading.Thread(target=train)).start()
    if debugger == "running":
        sys.settrace(trace)
    with contextlib.suppress(InterruptedError):
        trainer.join() if wait == "join" else select.select([reader], [], [])
    assert (os.read(reader, 6), seen) in [(b"rank 0", [2]), (b"rank 1", [])]
    if debugger and seen:
        assert sys.gettrace() is trace and events == (["call", "return"] if debugger == "running" else ["return"])


@pytest.mark.parametrize(("wait", "ending"), [("join", "returns"), ("select", "returns"), ("select", "raises")])
def test_the_handler_of_a_main_thread_that_only_waits_sees_the_whole_sum(wait, ending):
    ranks.run(train_while_the_main_thread_waits, 2, wait, ending)


@pytest.mark.parametrize("debugger", ["running", "started by the handler"])
def test_a_debugger_and_the_hold_of_such_a_handler_leave_each_other_alone(debugger):
    ranks.run(train_while_the_main_thread_waits, 2, "select", "returns", debugger)


def fork_from_a_thread_during_a_hold():
    start()
    signal.signal(signal.SIGUSR1, lambda *_: os._exit(7))
    child = multiprocessing.get_context("fork").Process(target=signal.raise_signal, args=[signal.SIGUSR1])

    class Forking:
        def __reduce__(self):
            (thread := threading.Thread(target=child.start)).start()
            thread.join()
            return int, ()

    dist.all_gather_object([None, None], Forking())
    child.join()
    assert child.exitcode == 7


def test_a_child_that_another_thread_forks_during_a_call_runs_its_handlers():
    ranks.run(fork_from_a_thread_during_a_hold, 2)


def load_beside_a_sum():
    rank, _ = start()
    if rank == 1:
        dist.recv(torch.ones(1), 0)
    work = dist.all_reduce(torch.ones(1), async_op=True)
    if rank == 0:
        score = sum(torch.utils.data.DataLoader(torch.ones(4), num_workers=1))
        signal.raise_signal(signal.SIGCHLD)
        dist.send(score, 1)
    work.wait()


def test_the_data_loaders_handler_waits_for_nothing():
    ranks.run(load_beside_a_sum, 2)


def signal_a_compiled_model():
    start()
    model, count = torch.compile(torch.nn.Linear(4, 4), backend="aot_eager", fullgraph=True), itertools.count()
    model(inputs := torch.ones(4))
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
    while next(count) < 30_000:
        model(inputs)
    signal.setitimer(signal.ITIMER_REAL, 0)


def test_a_signal_may_come_while_a_compiled_model_runs():
    ranks.run(signal_a_compiled_model, 2)


def signal_a_change():
    start()
    total = torch.ones(1)
    signal.signal(signal.SIGUSR1, lambda *_: dist.all_reduce(total))
    once_blocked(lambda: os.kill(os.getpid(), signal.SIGUSR1))
    elastic.grow(patience=timedelta(seconds=3))
    while total != 2:
        time.sleep(0.1)
    dist.barrier()


def test_a_handler_runs_once_a_change_has_made_the_new_group():
    ranks.run(signal_a_change, 2)


def press_ctrl_c_twice(where):
    rank, _ = start()
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    if where == "hook":
        model.register_comm_hook(None, default_hooks.allreduce_hook)
    loss = model(torch.ones(2)).sum()
    if rank == 1:
        with pytest.raises(dist.DistBackendError, match="rank 0 .*interrupted"):
            dist.recv(torch.ones(1), 0)
        return

    def press(then=lambda: None):
        once_blocked(lambda: (os.kill(os.getpid(), signal.SIGINT), then()))

    async def main():
        press(then=press)
        dist.barrier() if where == "call" else loss.backward()

    with pytest.raises((KeyboardInterrupt, RuntimeError)):
        asyncio.run(main())


@pytest.mark.parametrize("where", ["call", "backward", "hook"])
def test_a_second_ctrl_c_ends_a_wait_despite_the_programs_handler(where):
    ranks.run(press_ctrl_c_twice, 2, where)


def move_a_receives_storage(way, arrives_within):
    rank, _ = start()
    data, others = torch.zeros(1 << 20), []

    def move(*_):
        data.share_memory_() if way == "shared" else data.untyped_storage().resize_(0)
        others.extend(torch.full([1 << 20], 7.0) for _ in range(3))
        if arrives_within:
            tell("moved")
            hear("sent")

    if rank == 1:
        hear("moved")
        with contextlib.suppress(dist.DistBackendError):
            dist.send(data + 1, 0)
        return tell("sent")
    signal.signal(signal.SIGUSR1, move)
    work = dist.irecv(data, 1)
    signal.raise_signal(signal.SIGUSR1)
    tell("moved")
    with pytest.raises(dist.DistBackendError, match="storage was moved or shrunk"):
        work.wait()
    hear("sent")
    assert torch.cat(others).unique() == 7


@pytest.mark.parametrize("arrives_within", [False, True])
@pytest.mark.parametrize("way", ["shared", "freed"])
def test_a_receive_fails_if_a_handler_takes_its_memory_away(way, arrives_within):
    ranks.run(move_a_receives_storage, 2, way, arrives_within)


def signal_beside_a_send(way):
    rank, _ = start()
    weights, has_run = torch.ones(1 << 20), threading.Event()
    if rank == 1:
        hear("handled" if way == "shares" else "handling")
        try:
            with contextlib.suppress(dist.DistBackendError):
                dist.recv(weights, 0)
                assert way != "shares" and weights.unique() == 1
        finally:
            tell("received")
        return

    def handle(*_):
        if way == "shares":
            return weights.share_memory_()
        weights.fill_(2 if way == "writes" else 1)
        tell("handling")
        hear("received")
        assert not has_run.wait(0.3)

    signal.signal(signal.SIGUSR1, handle)
    work = dist.isend(weights, 1)
    work.get_future().then(lambda _: has_run.set())
    signal.raise_signal(signal.SIGUSR1)
    tell("handled")
    with pytest.raises(dist.DistBackendError, match="was moved") if way == "shares" else contextlib.nullcontext():
        work.wait()
    hear("received")


@pytest.mark.parametrize(
    "way", ["reads", "shares", pytest.param("writes", marks=pytest.mark.xfail(strict=True, reason="a known issue"))]
)
def test_a_handler_spoils_no_pending_send_and_meets_no_callback_of_it(way):
    ranks.run(signal_beside_a_send, 2, way)
