"""Waits for the callbacks of DDP's hooks, and waits within them, end when they should or fail with the cause."""

import concurrent.futures
import re
import signal
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from test_callbacks import start, summed
from test_ddp_hooks import backward, check_gradients, clipping, model_with, summing_and_clipping
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks


def convert_on_a_worker(polls):
    start()
    worker = concurrent.futures.ThreadPoolExecutor(1)

    def hook(_, bucket):
        def convert():
            list(iter(work.is_completed, True)) if polls else work.wait()
            result.set_result(total.clone())

        work, result = dist.all_reduce(total := bucket.buffer().fill_(1), async_op=True), torch.futures.Future()
        work.get_future().then(lambda _: (time.sleep(0.1), total.div_(2)))
        worker.submit(convert)
        return result

    backward(model := model_with(hook))
    assert all(parameter.grad.unique() == 1 for parameter in model.parameters())


@pytest.mark.parametrize("polls", [False, True])
def test_another_threads_wait_outlasts_a_hooks_callback(polls):
    ranks.run(convert_on_a_worker, 2, polls)


def prepare_on_a_worker():
    """Rank 0's first future is done before the attachment, and no other is."""
    rank, worker = start(), concurrent.futures.ThreadPoolExecutor(1)

    def hook(_, bucket):
        def add_up(_):
            dist.all_reduce(bucket.buffer())
            return bucket.buffer()

        prepared = torch.futures.Future()
        if rank == 0 and bucket.index() == 0:
            worker.submit(prepared.set_result, None).result()
            return prepared.then(add_up)
        result = prepared.then(add_up)
        worker.submit(prepared.set_result, None).result()
        return result

    model = model_with(hook, find_unused_parameters=True)
    for _ in range(3):
        backward(model)
        check_gradients(model)


def test_a_callback_keeps_its_place_if_a_worker_has_completed_its_future_early():
    ranks.run(prepare_on_a_worker, 2)


def shorten_the_timeout_after_the_pass(bucket):
    """So it applies to no collective of the pass, however far apart the ranks are."""

    def shorten():
        tell(dist.get_rank())
        hear(1 - dist.get_rank())
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=2))

    if bucket.index() == 0:
        torch.autograd.Variable._execution_engine.queue_callback(shorten)


def clip_by_all_buckets(way):
    start()
    norm, known = torch.futures.Future(), threading.Event()
    (lock := threading.Lock()).acquire()

    def hook(_, bucket):
        def clip(_):
            if is_last:
                if "shared norm" in way:
                    dist.all_reduce(torch.ones(1))
                known.set()
                norm.set_result(None)
                lock.release()
            {"lock": lock.acquire, "event": known.wait}.get(way.split()[0], norm.wait)()
            return gradients

        shorten_the_timeout_after_the_pass(bucket)
        gradients, is_last = bucket.buffer(), bucket.is_last()
        return dist.all_reduce(gradients, async_op=True).get_future().then(clip)

    model = model_with(hook, find_unused_parameters=True)
    with pytest.raises(RuntimeError, match="held up the later ones for the group's timeout of 2 s"):
        backward(model)
    with pytest.raises(dist.DistBackendError, match="none may wait for a later one"):
        dist.barrier()
    hear("over") if dist.get_rank() == 0 else tell("over")  # Rank 0 holds the store.


@pytest.mark.parametrize("way", ["future", "shared norm", "lock", "event", "event and shared norm"])
def test_a_callback_that_waits_for_a_later_buckets_fails_at_the_timeout(way):
    ranks.run(clip_by_all_buckets, 2, way)


def wait_in_a_group_with_a_longer_timeout():
    """Rank 0's first callback receives what rank 1 sends long after its backward pass."""
    rank, side = start(), dist.new_group()

    def hook(_, bucket):
        shorten_the_timeout_after_the_pass(bucket)
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        if rank == bucket.index() == 0:
            future.then(lambda _: dist.recv(torch.ones(1), 1, side))
        return future.then(lambda done: done.value()[0])

    backward(model_with(hook, find_unused_parameters=True))
    if rank == 1:
        time.sleep(4)
        dist.send(torch.ones(1), 0, side)


def test_a_callback_may_wait_longer_in_another_group():
    ranks.run(wait_in_a_group_with_a_longer_timeout, 2)


def pass_a_slow_callback(way):
    """Rank 0's first callback stands still for longer than the callbacks outside hooks may. Nothing may pass it."""
    rank, events, works = start(), [], []
    signal.alarm(120)

    def hook(_, bucket):
        def slow(_):
            time.sleep(1.5 if rank == 0 else 0)
            dist.all_reduce(torch.ones(2))
            events.append("slow")

        def follow(_):
            events.append("begun")
            ways = {"wait": works[0].wait, "poll": lambda: list(iter(works[0].is_completed, True))}
            ways.get(way, lambda: dist.all_reduce(torch.ones(3)))()
            events.append("last")

        works.append(dist.all_reduce(bucket.buffer(), async_op=True))
        if bucket.index() == 0:
            works[0].get_future().then(slow)
            works[0].get_future().then(lambda _: events.append("same future"))
        if bucket.is_last():
            works[-1].get_future().then(follow)
        return works[-1].get_future().then(lambda done: done.value()[0])

    backward(model_with(hook, find_unused_parameters=True))
    assert events == ["slow", "same future", "begun", "last"]


@pytest.mark.parametrize("way", ["collective", "wait", "poll"])
def test_what_needs_a_slow_callback_does_not_pass_it(way):
    ranks.run(pass_a_slow_callback, 2, way)


def sum_in_one_workspace():
    rank, workspace = start(), torch.empty(1)

    def hook(_, bucket):
        def count(done):
            workspace.fill_(index)
            time.sleep(1.5 if rank == index == 0 else 0)
            dist.all_reduce(workspace)
            assert workspace == 2 * index
            return done.value()[0]

        index = bucket.index()
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(count)

    model = model_with(hook, find_unused_parameters=True)
    for _ in range(2):
        backward(model)


def test_callbacks_that_communicate_do_not_overlap_a_slow_one():
    ranks.run(sum_in_one_workspace, 2)


def wait_with_a_timeout(on_a_worker):
    start()
    signal.alarm(120)
    may_end, has_ended = threading.Event(), threading.Event()

    def give_up(work):
        list(iter(work.get_future().done, True))
        with pytest.raises(dist.DistBackendError, match="the wait's timeout of"):
            work.wait(timedelta(seconds=0.2))
        may_end.set()

    def hook(_, bucket):
        work = dist.all_reduce(bucket.buffer(), async_op=True)
        work.get_future().then(lambda _: (may_end.wait(), time.sleep(0.5), has_ended.set()))
        concurrent.futures.ThreadPoolExecutor().submit(give_up, work).result() if on_a_worker else give_up(work)
        assert work.wait(timeout=timedelta(hours=1)) and has_ended.is_set()
        return work.get_future().then(lambda done: done.value()[0])

    backward(model_with(hook))


@pytest.mark.parametrize("on_a_worker", [False, True])
def test_a_wait_behind_a_hooks_callback_keeps_its_timeout(on_a_worker):
    ranks.run(wait_with_a_timeout, 2, on_a_worker)


def exchange_behind_a_slow_worker(backend):
    rank, group = start(), dist.new_group(backend=backend)

    def hook(_, bucket):
        def exchange(_):
            if rank == 1 and index == 0:
                threading.Timer(3, (prepared := torch.futures.Future()).set_result, [None]).start()
                prepared.wait()
            sending = dist.isend(torch.tensor(index), 1 - rank, group)
            dist.recv(other := torch.tensor(-1), 1 - rank, group)
            assert sending.wait() and other == index
            return gradients

        index, gradients = bucket.index(), bucket.buffer()
        return dist.all_reduce(gradients, async_op=True).get_future().then(exchange)

    backward(model_with(hook, find_unused_parameters=True))
    dist.destroy_process_group()


@pytest.mark.parametrize("backend", ["taketurns", "gloo"])
def test_callbacks_send_after_one_that_waits_for_a_worker(backend):
    ranks.run(exchange_behind_a_slow_worker, 2, backend)


def wait_for_an_event():
    start()

    def hook(_, bucket):
        future, has_run = default_hooks.allreduce_hook(None, bucket), threading.Event()
        future.add_done_callback(lambda _: has_run.set())
        assert has_run.wait(ranks.PATIENCE / 2)
        return future

    backward(model := model_with(hook))
    check_gradients(model)


def test_a_callback_that_only_computes_runs_during_the_backward_pass():
    ranks.run(wait_for_an_event, 2)


def share_a_workspace(way):
    start()
    workspace, ready = torch.empty(6 * 97 * 96), torch.futures.Future()
    ready.set_result(None)

    def hook(_, bucket):
        def copy_out(_):
            time.sleep(0.02)
            dist.all_reduce(total, dist.ReduceOp.MAX)
            return bucket.buffer().copy_(total)

        total = workspace[: bucket.buffer().numel()].copy_(bucket.buffer())
        future = (work := dist.all_reduce(total, async_op=True)).get_future()
        ways = {"future": future.wait, "polled": lambda: list(iter(future.done, True)), "barrier": dist.barrier}
        (ways | {"all": lambda: torch.futures.wait_all([future])}).get(way, work.wait)()
        result = (ready if way == "own" else future).then(lambda _: None).then(copy_out)
        assert result.done()
        return result

    model = model_with(hook)
    for _ in range(3):
        backward(model)
        check_gradients(model)


@pytest.mark.parametrize("way", ["own", "work", "future", "polled", "all", "barrier"])
def test_the_callback_of_a_done_future_runs_at_once(way):
    ranks.run(share_a_workspace, 2, way)


def limit_the_buckets_in_flight(way, backend):
    """With a backend, the callbacks have a group of their own."""
    rank, room, works, futures = start(), threading.Semaphore(2 if way == "semaphore" else 100), [], []
    side = backend and dist.new_group(backend=backend)
    signal.alarm(ranks.PATIENCE)

    def hook(_, bucket):
        room.acquire()
        while way == "done" and futures and not futures[-1].done():
            time.sleep(0.001)
        if way == "jit" and futures:
            torch.jit.wait(futures[-1])
        if way == "counting":
            time.sleep(0.1 * rank)
            works[:] = [work for work in works if not work.is_completed()]
        works.append(dist.all_reduce(bucket.buffer(), async_op=True))
        futures.append(works[-1].get_future().then(clipping(side, room.release)))
        return futures[-1]

    model = model_with(hook)
    for _ in range(12):
        backward(model)
        check_gradients(model)
    dist.destroy_process_group()


@pytest.mark.parametrize(
    ("way", "backend"),
    [("semaphore", "taketurns"), ("semaphore", "gloo"), ("done", None), ("counting", None), ("jit", None)],
)
def test_a_hook_may_watch_its_callbacks_by_other_means_than_wait(way, backend):
    ranks.run(limit_the_buckets_in_flight, 2, way, backend)


def wait_unseen_for_a_shared_group(place):
    start()
    group, room = dist.new_group(), threading.Semaphore(1)
    dist.barrier(group)
    dist.distributed_c10d._set_pg_timeout(timedelta(seconds=2), group)

    def clip(future):
        try:
            return clipping(group)(future)
        finally:
            room.release()

    def await_the_first(_):
        room.acquire()
        room.acquire()

    def hook(_, bucket):
        if place == "hook":
            room.acquire()
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip)

    model = model_with(hook, find_unused_parameters=True)
    if place == "layer":
        model.module[0].weight.register_hook(await_the_first)
    with pytest.raises(RuntimeError, match="has stood before its call for the group's timeout of 2 s"):
        backward(model)
    dist.barrier()


@pytest.mark.parametrize("place", ["hook", "layer"])
def test_a_callback_that_stays_stopped_fails_at_the_timeout_and_says_why(place):
    outputs = ranks.run(wait_unseen_for_a_shared_group, 2, place)
    logged = [re.findall("^taketurns: a callback .*Call that future's wait", output, re.M) for output in outputs]
    assert max(map(len, logged)) == 1  # The later callbacks do not wait as long again.


def await_a_callback_between_hooks(polls):
    start()
    signal.alarm(120)

    def await_callback(_):
        while polls and not has_run.is_set():
            time.sleep(0.01)
        has_run.wait()

    model = model_with(summing_and_clipping(dist.new_group(), lambda: has_run.set()), find_unused_parameters=True)
    model.module[0].weight.register_hook(await_callback)
    for _ in range(2):
        has_run = threading.Event()
        backward(model)
        check_gradients(model)


@pytest.mark.parametrize("polls", [False, True])
def test_a_tensors_hook_may_wait_for_a_callback_that_has_a_group_of_its_own(polls):
    ranks.run(await_a_callback_between_hooks, 2, polls)


def wait_for_a_worker_between_hooks():
    rank = start()
    model = model_with(summing_and_clipping(None), find_unused_parameters=True)
    model.module[2].weight.register_hook(lambda _: threading.Event().wait(3 * rank) or None)
    backward(model)
    check_gradients(model)


def test_a_layer_may_wait_long_for_a_worker_on_one_rank():
    ranks.run(wait_for_a_worker_between_hooks, 2)


def leave_a_sum_running():
    rank, side, futures = start(), dist.new_group(), []

    def hook(_, bucket):
        futures.append(summed(1, side).then(lambda done: done.value()[0] / 2))
        (local := torch.futures.Future()).set_result(bucket.buffer())
        return local

    model = model_with(hook)
    for step in range(4):
        if step > 1 and rank == 1:
            signal.alarm(60)
            hear(step)
        backward(model)
        tell(step)
    assert all(future.wait() == 1 for future in futures)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_backward_does_not_wait_for_a_sum_that_the_hook_has_left_running():
    ranks.run(leave_a_sum_running, 2)
