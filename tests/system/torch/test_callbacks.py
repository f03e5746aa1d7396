"""Futures' callbacks: when and where they run, and how their own collectives are paired."""

import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook


def start():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    return dist.get_rank()


def summed(value, group=None):
    return dist.all_reduce(torch.tensor([float(value)]), group=group, async_op=True).get_future()


def train_with_powersgd():
    rank = start()

    def one_at_a_time(state, bucket):
        (future := powerSGD_hook.powerSGD_hook(state, bucket)).wait()
        return future

    def gradients(hook):
        torch.manual_seed(0)
        layers = torch.nn.Sequential(*[torch.nn.Linear(256, 256) for _ in range(8)])
        model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.25)
        model.register_comm_hook(powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2), hook)
        inputs = torch.Generator().manual_seed(rank)
        for _ in range(10):
            model.zero_grad()
            model(torch.randn(16, 256, generator=inputs)).square().mean().backward()
        return [parameter.grad for parameter in layers.parameters()]

    torch.testing.assert_close(gradients(powerSGD_hook.powerSGD_hook), gradients(one_at_a_time), rtol=1e-4, atol=1e-9)


def test_powersgd_with_many_buckets_gives_the_gradients_of_one_at_a_time():
    ranks.run(train_with_powersgd, 3)


def convert_gradients_in_a_hook():
    """From the third step on, rank 1 begins its backward pass only when rank 0 has started all its buckets."""
    rank, steps = start(), itertools.count()
    layers = torch.nn.Sequential(*[torch.nn.Linear(256, 256) for _ in range(8)])
    model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.25)

    def hook(group, bucket):
        future = default_hooks.fp16_compress_hook(group, bucket)
        if bucket.is_last() and rank == 0:
            tell(next(steps))
        return future

    model.register_comm_hook(None, hook)
    for step in range(4):
        loss = model(torch.ones(256)).sum()
        if rank == 1 and step >= 2:
            hear(step)
        loss.backward()


def test_a_hook_whose_callbacks_start_no_collective_overlaps_the_backward_pass():
    ranks.run(convert_gradients_in_a_hook, 2)


def chain_collectives(shape, races):
    """Each rank dawdles at other places, so that a callback runs at once on one rank and later on another."""
    rank = start()
    side, chance = dist.new_group(), random.Random(rank)

    def dawdle():
        time.sleep(chance.choice([0, 0, 0.005]))

    def calling(value, results, group=None):
        def callback(_):
            dawdle()
            results[value] = summed(value, group).wait()[0].item()

        return callback

    def attach(value, results):
        future = summed(-1)
        dawdle()
        if shape == "chain":
            return future.then(calling(value, results)).then(calling(value + 1, results))
        if shape == "other group":
            results[value] = summed(value, side).wait()[0].item()
            return future.then(calling(value + 1, results, side))
        if shape == "collected":
            both = torch.futures.collect_all([future, summed(-2)])
            return both.then(calling(value, results)).then(calling(value + 1, results))
        own = torch.futures.Future()
        if shape == "own future":
            future.then(calling(value, results)).add_done_callback(lambda _: own.set_result(None))
            dawdle()
            return own.then(calling(value + 1, results))

        def nest(_):
            inner = summed(-3, side)
            dawdle()
            inner.then(calling(value, results)).then(calling(value + 1, results)).then(own.set_result)

        future.add_done_callback(nest)
        return own

    for _ in range(20):
        results = {}
        try:
            for batch in [range(0, 12, 2)] if races else [[value] for value in range(0, 12, 2)]:
                torch.futures.wait_all([attach(value, results) for value in batch])
            dist.barrier()
            dist.barrier(side)
        except RuntimeError as error:
            assert races and "the ranks differ" in str(error)
            assert results == {value: 3 * value for value in results}
            return
        assert results == {value: 3 * value for value in range(12)}


@pytest.mark.parametrize("races", [False, True])
@pytest.mark.parametrize("shape", ["chain", "other group", "collected", "own future", "nested"])
def test_callbacks_collectives_are_paired_alike_or_fail_in_a_race(shape, races):
    ranks.run(chain_collectives, 3, shape, races)


def attach_in_time(note, callback, tensor=None):
    """Returns a work whose callback was attached before it could end, on rank 0."""
    if dist.get_rank() != 0:
        hear(note)
    work = dist.all_reduce(torch.ones(1) if tensor is None else tensor, async_op=True)
    derived = work.get_future().then(callback)
    tell(note)
    return work, derived


def wait_in_every_way():
    rank, count_calls = start(), dist.group.WORLD._get_backend(torch.device("cpu"))._get_sequence_number_for_group

    def poll(work):
        while not work.is_completed():
            time.sleep(0.001)

    ways = {
        "wait": lambda work: work.wait(),
        "poll": poll,
        "barrier": lambda _: dist.barrier(),
        "polled barrier": lambda _: poll(dist.barrier(async_op=True)),
        "barrier's future": lambda _: dist.barrier(async_op=True).get_future().wait(),
        "destroy": lambda _: dist.destroy_process_group(),
    }
    for name, way in ways.items():
        began, second, threads, works = threading.Event(), torch.ones(200, 200).t(), [], []
        calls_before = count_calls() + 1 + ("barrier" in name)

        def average(future, began=began, second=second, calls_before=calls_before, threads=threads, works=works):
            threads.append(threading.current_thread())
            began.set()
            time.sleep(0.7)
            future.value()[0].div_(2)
            while count_calls() < calls_before:
                time.sleep(0.01)
            works.append(dist.all_reduce(second, async_op=True))

        with ThreadPoolExecutor(1) as attacher:  # On rank 1 the callback may run at once, and must follow the barrier.
            attached = attacher.submit(attach_in_time, name, average, first := torch.ones(1))
            began.wait()
            way(None if "barrier" in name else attached.result()[0])
            if rank == 1 and "barrier" in name and threads == [attacher.submit(threading.current_thread).result()]:
                works[0].wait()  # The callback was a plain call of that thread, so the barrier does not cover its sum.
            assert first == 1, name
            assert name in ("wait", "poll") or second.min() == 2, name


def test_every_wait_outlasts_the_callbacks():
    ranks.run(wait_in_every_way, 2)


def poll_a_barrier():
    rank = start()
    for _ in range(10):
        # Rank 0 copies the second result back while the first call and the barrier end.
        tensors = [torch.ones(size, size).t() if rank == 0 else torch.ones(size, size) for size in (3000, 2048)]
        dist.barrier()
        time.sleep(rank / 10)
        for tensor in tensors:
            dist.all_reduce(tensor, async_op=True)
        barrier = dist.barrier(async_op=True)
        while not barrier.is_completed():
            time.sleep(0.0005)
        assert [tensor[-1, -1].item() for tensor in tensors] == [2, 2]


def test_a_polled_barrier_follows_results_that_are_copied():
    ranks.run(poll_a_barrier, 2)


def wait_under_autocast():
    rank = start()
    if rank == 1:
        hear("waiting")
        time.sleep(0.2)
    work = dist.all_reduce(torch.ones(2, 2), async_op=True)
    seen = work.get_future().then(lambda done: (threading.get_ident(), (done.value()[0] @ done.value()[0]).dtype))
    with torch.autocast("cpu"):
        tell("waiting")
        work.wait()
        dist.all_reduce(torch.eye(2, dtype=torch.float16).to_sparse())
    assert rank == 1 or (seen.wait()[0] != threading.get_ident() and seen.wait()[1] == torch.float32)


def test_a_callback_does_not_run_on_the_waiting_thread():
    ranks.run(wait_under_autocast, 2)


def read_the_signal_mask():
    start()
    _, mask = attach_in_time("attached", lambda _: signal.pthread_sigmask(signal.SIG_BLOCK, []))
    assert mask.wait() == set()


def test_a_process_that_a_callback_starts_can_be_signalled():
    ranks.run(read_the_signal_mask, 2)


def wait_for_later_things():
    if start() == 1:
        hear("attached")
    order, release = [], threading.Event()
    works = [dist.all_reduce(torch.ones(size), async_op=True) for size in (1_000_000, 1, 1)]
    futures = [work.get_future() for work in works]
    chained = [future.then(lambda _, index=index: order.append(index)) for index, future in enumerate(futures)]
    if dist.get_rank() == 0:
        futures[0].then(lambda _: (chained[1].wait(), works[2].wait(), works[0].wait(), release.wait()))
    tell("attached")
    assert summed(1).wait()[0] == 2
    release.set()
    dist.barrier()
    assert dist.get_rank() == 1 or order == [0, 1, 2]


def test_callbacks_begin_in_order_and_may_wait_for_later_ones():
    ranks.run(wait_for_later_things, 2)


def wait_for_a_slow_callback(way):
    rank, group = start(), ranks.world_with_timeout(3)
    if rank == 1:
        hear("attached")
    work = dist.all_reduce(torch.ones(1), group=group, async_op=True)
    later = summed(1, group)  # On rank 1 the slow callback may run at once, which would make this call late.
    upload = work.get_future().then(lambda _: time.sleep(7))
    report = later.then(lambda _: (work if way == "work" else upload).wait())
    tell("attached")
    report.wait()
    dist.barrier(group)


@pytest.mark.parametrize("way", ["work", "future"])
def test_a_callback_may_wait_for_a_slow_one_beyond_the_timeout(way):
    ranks.run(wait_for_a_slow_callback, 2, way)


def die_before_a_callbacks_collective():
    dist.init_process_group("taketurns")
    (future := summed(1)).wait()
    dist.barrier()
    if dist.get_rank() == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(RuntimeError, match="rank 2 .* dead"):
        future.then(lambda _: dist.barrier()).wait()


def test_a_callbacks_first_collective_names_a_dead_rank():
    ranks.run(die_before_a_callbacks_collective, 3, ends_badly=[2])


def differ_in_a_callback():
    rank = start()
    with pytest.raises(RuntimeError, match="the ranks differ"):
        summed(1).then(lambda _: dist.all_reduce(torch.ones(1 + rank))).wait()
    with pytest.raises(dist.DistBackendError, match="the ranks differ"):
        dist.barrier()


def test_a_failure_in_a_callback_fails_the_whole_group():
    ranks.run(differ_in_a_callback, 2)


def complete_futures_in_reverse(reversing_ranks):
    rank = start()
    futures = [torch.futures.Future() for _ in range(2)]
    sums = [future.then(lambda done: summed(done.value()).wait()[0].item()) for future in futures]
    for index in [1, 0] if rank in reversing_ranks else [0, 1]:
        futures[index].set_result(100**index)
    if len(reversing_ranks) == 2:
        assert [each.wait() for each in sums] == [2, 200]
        return
    for each in sums:
        with pytest.raises(RuntimeError, match="in the same order"):
            each.wait()


@pytest.mark.parametrize("reversing_ranks", [[0], [0, 1]], ids=["one rank", "all ranks"])
def test_callbacks_that_run_out_of_turn_give_right_sums_or_errors(reversing_ranks):
    ranks.run(complete_futures_in_reverse, 2, reversing_ranks)


def differ_harmlessly():
    rank = start()

    def after_a_sum(action, group=None):
        return summed(0, group).then(lambda _: action()).wait()

    alone = dist.new_group([0])
    if rank == 0:
        torch.futures.Future().then(print)
        assert after_a_sum(lambda: summed(1, alone).wait()[0], alone) == 1
    assert after_a_sum([lambda: summed(1).wait()[0], lambda: summed(2).wait()[0]][rank]) == 3


def test_ranks_may_differ_within_a_callback_or_have_callbacks_of_their_own():
    ranks.run(differ_harmlessly, 2)


def beat_on_a_side_group():
    start()
    side, is_over = dist.new_group(), threading.Event()

    def beat(done):
        time.sleep(0.05)
        if done.value()[0] == 0:
            summed(is_over.is_set(), side).add_done_callback(beat)

    threading.Thread(target=summed(0, side).add_done_callback, args=[beat]).start()
    for _ in range(3):
        assert summed(1).then(lambda _: summed(1).wait()[0]).wait() == 2
    is_over.set()


def test_an_endless_chain_of_callbacks_in_another_group_holds_nothing_up_for_long():
    ranks.run(beat_on_a_side_group, 2)


def use_an_unhashable_future():
    class Result(torch.futures.Future):
        __hash__ = None

    start()
    doubled = (result := Result()).then(lambda done: 2 * done.value())
    assert not result.done()
    result.set_result(1)
    assert result.wait() == 1 and doubled.wait() == 2


def test_a_subclass_of_future_need_not_be_hashable():
    ranks.run(use_an_unhashable_future, 1)
