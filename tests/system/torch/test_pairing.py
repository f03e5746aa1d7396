"""A callback's collective finds its counterpart whenever the ranks' callbacks run, or else fails."""

import contextlib
import random
import threading
import time

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from test_callbacks import start, summed


def call_outside_a_callback(next_is_in_a_callback):
    """Only rank 0 makes the first sum in a callback. Rank 1's must not be paired with the second."""
    rank, group = start(), ranks.world_with_timeout(3)
    dist.irecv(torch.ones(1), 1 - rank).get_future().then(lambda _: None)
    (done := summed(0, group)).wait()
    first = done.then(lambda _: summed(1, group)).wait() if rank == 0 else summed(1, group)
    second = done.then(lambda _: summed(100, group)).wait() if next_is_in_a_callback else summed(100, group)
    for future in (first, second):
        with pytest.raises(RuntimeError, match="different orders|timeout"):
            future.wait()


@pytest.mark.parametrize("next_is_in_a_callback", [False, True])
def test_a_call_that_only_one_rank_makes_in_a_callback_gives_no_wrong_sum(next_is_in_a_callback):
    ranks.run(call_outside_a_callback, 2, next_is_in_a_callback)


def run_a_callback_late(has_same_code, blocks):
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
        if blocks:
            dist.all_reduce(plain := torch.tensor([100.0]))
        else:
            plain = summed(100).wait()[0]
        assert plain == 200
    assert total.wait().wait()[0] == 2


IS_REFUSED = pytest.mark.xfail(strict=True, reason="known issue: an asynchronous call may be meant to come first")


@pytest.mark.parametrize(
    ("has_same_code", "blocks"), [(True, False), (False, True), pytest.param(False, False, marks=IS_REFUSED)]
)
def test_a_callback_that_runs_late_on_one_rank_is_paired_with_no_plain_call(has_same_code, blocks):
    ranks.run(run_a_callback_late, 2, has_same_code, blocks)


def run_a_late_callback_or_be_refused():
    with contextlib.suppress(RuntimeError):
        run_a_callback_late(has_same_code=False, blocks=False)


def test_a_late_callback_that_is_refused_gives_no_wrong_sum_and_does_not_hang():
    ranks.run(run_a_late_callback_or_be_refused, 2)


def attach_on_another_thread():
    rank, totals = start(), []

    def report():
        time.sleep(0.3 + 0.7 * rank)
        (ready := torch.futures.Future()).set_result(None)
        totals.append(ready.then(lambda _: summed(1).wait()[0]).wait())

    (thread := threading.Thread(target=report)).start()
    for _ in range(40):
        assert summed(100).wait()[0] == 200
        time.sleep(0.05)
    thread.join()
    assert totals == [2]


def test_another_threads_callback_is_paired_with_no_plain_call():
    ranks.run(attach_on_another_thread, 2)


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
