"""A collective finds its counterpart, whichever ranks start it in a callback and whenever their callbacks run."""

import random
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from test_callbacks import start, summed


def mix_callbacks_and_plain_calls(backend):
    """Each rank makes the same calls in the same order, and draws lots for where it makes them."""
    dist.init_process_group(backend, timeout=timedelta(seconds=60))
    chance, total = random.Random(dist.get_rank()), torch.zeros(100_000, dtype=torch.float64)
    for step in range(40):
        futures = []

        def call(_=None, step=step, futures=futures):
            futures.extend(summed(1000 * step + index) for index in range(2))
            time.sleep(chance.choice([0, 0, 0.03]))

        first = summed(-1)
        first.then(lambda _: time.sleep(chance.choice([0, 0.02])))
        first.then(call).wait() if chance.random() < 0.6 else call()
        dist.all_reduce(total.fill_(step))
        assert [future.wait()[0].item() for future in futures] == [3000 * step, 3000 * step + 3]
        assert total.unique().tolist() == [3 * step]


@pytest.mark.parametrize("backend", ["gloo", "taketurns"])
def test_a_callbacks_collective_pairs_with_one_outside_any(backend):
    ranks.run(mix_callbacks_and_plain_calls, 3, backend)


def sum_one_tensor_twice(has_spare):
    """The first sum has its counterpart outside a callback, and the second in one."""
    rank, values = start(), torch.ones(4_000_000)
    if has_spare:
        dist.irecv(torch.ones(1), 1 - rank).get_future().then(lambda _: None)

    def add(count):
        dist.all_reduce(values[:count], async_op=True)

    (done := summed(0)).wait()
    done.then(lambda _: add(3_999_999)) if rank == 0 else add(3_999_999)
    done.then(lambda _: add(4_000_000))
    dist.barrier()
    assert (values[:-1].unique().tolist(), values[-1]) == ([4], 2)


@pytest.mark.parametrize("has_spare", [False, True])
def test_such_collectives_take_effect_in_order(has_spare):
    ranks.run(sum_one_tensor_twice, 2, has_spare)


def keep_a_spare_receive():
    if start() == 0:
        assert summed(0).then(lambda _: summed(1).wait()[0]).wait() == 2
    else:
        dist.irecv(torch.ones(1), 0).get_future().then(lambda _: None)
        summed(0).wait()
        assert summed(1).wait()[0] == 2


def test_a_callback_that_may_never_run_does_not_prevent_that():
    ranks.run(keep_a_spare_receive, 2)


def run_a_callback_late(has_same_code):
    """It runs in step 1 on rank 0. Rank 1's runs in step 3, or else after a while."""
    rank, ready = start(), torch.futures.Future()
    callbacks = [
        lambda _: summed(1),
        lambda _: summed(1),
    ]
    total = ready.then(callbacks[0 if has_same_code else rank])
    if rank == 1 and not has_same_code:
        threading.Timer(3, ready.set_result, [None]).start()
    for step in range(5):
        if step == 1 + 2 * rank and (rank == 0 or has_same_code):
            ready.set_result(None)
        assert summed(100).wait()[0] == 200
    assert total.wait().wait()[0] == 2


@pytest.mark.parametrize("has_same_code", [False, True])
def test_a_callback_that_runs_late_on_one_rank_is_paired_with_no_plain_call(has_same_code):
    ranks.run(run_a_callback_late, 2, has_same_code)


def exit_before_the_callback_runs():
    if start() == 1:
        dist.all_reduce(torch.ones(1))
        dist.all_reduce(torch.ones(1), async_op=True)
        return
    (done := summed(0)).wait()
    time.sleep(3)
    assert done.then(lambda _: summed(1).wait()[0]).wait() == 2


def test_a_rank_that_is_exiting_still_pairs():
    ranks.run(exit_before_the_callback_runs, 2)


def never_call():
    rank, group = start(), ranks.world_with_timeout(3)
    done = summed(0, group)
    if rank == 0:
        with pytest.raises(RuntimeError, match="timeout of 3s: rank 1 has not called it"):
            done.then(lambda _: dist.barrier(group)).wait()
        tell("over")
    hear("over")


def test_a_callbacks_collective_times_out_and_names_the_rank():
    ranks.run(never_call, 2)


def name_no_rank():
    start()
    with pytest.raises(RuntimeError, match="the root is 5"):
        options = dist.BroadcastOptions()
        options.rootRank = 5
        summed(0).then(lambda _: dist.group.WORLD.broadcast([torch.ones(1)], options).wait()).wait()
    assert summed(1).then(lambda _: summed(1).wait()[0]).wait() == 2


def test_an_invalid_call_in_a_callback_changes_nothing():
    ranks.run(name_no_rank, 2)


def branch(late_ranks):
    """Callbacks hang on a random tree of futures. Those of a late rank run at once, and the others' depth first."""
    rank, chance = start(), random.Random(0)
    for step in range(10):
        if rank != 0:
            hear(step)
        work = dist.all_reduce(torch.ones(1), async_op=True)
        futures, results = [work.get_future()], {}
        if rank in late_ranks:
            futures[0].wait()
        for value in range(8):

            def add(_, value=value, results=results):
                results[value] = summed(value).wait()[0].item()

            futures.append(chance.choice(futures).then(add))
        tell(step)
        work.wait()
        assert results == {value: 3 * value for value in range(8)}


@pytest.mark.parametrize("late_ranks", [[], [1], [1, 2]])
def test_callbacks_on_branches_of_one_future_give_right_sums(late_ranks):
    ranks.run(branch, 3, late_ranks)


def run_other_callbacks():
    rank = start()
    futures = [torch.futures.Future() for _ in range(3)]
    futures[0].then(print)
    sums = [future.then(lambda done: summed(done.value()).wait()[0]) for future in futures[1:]]
    if rank == 1:
        futures[0].set_result(None)
    futures[1 + rank].set_result(100**rank)
    with pytest.raises(RuntimeError, match="in different orders"):
        sums[rank].wait()


def test_a_pending_callback_hides_no_wrong_pairing():
    ranks.run(run_other_callbacks, 2)
