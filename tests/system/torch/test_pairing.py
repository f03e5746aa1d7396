"""A callback's collective is paired by the order of the calls, and fails unless that finds its counterpart."""

import random
import signal
import threading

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
        with pytest.raises(RuntimeError, match="in the same order"):
            future.wait()


@pytest.mark.parametrize("next_is_in_a_callback", [False, True])
def test_a_call_that_only_one_rank_makes_in_a_callback_gives_no_wrong_sum(next_is_in_a_callback):
    ranks.run(call_outside_a_callback, 2, next_is_in_a_callback)


def run_a_callback_late(way):
    """It runs before step 1 on rank 0, and would before step 3 on rank 1."""
    rank, ready, tensors = start(), torch.futures.Future(), []

    def add(value):
        tensors.append(torch.tensor([value]))
        return dist.all_reduce(tensors[-1], async_op=True)

    def attach():
        ready.then(lambda _: add(1))

    (thread := threading.Thread(target=attach if way == "thread" else None)).start()
    thread.join() if way == "thread" else attach()
    with pytest.raises(RuntimeError, match="collective 3: .*callback <lambda>.* in the same order"):
        for step in range(5):
            if step == 1 + 2 * rank:
                ready.set_result(None)
            add(100).wait()
    assert tensors == ([200, 100] if rank else [200, 1, 100])


@pytest.mark.parametrize("way", ["main thread", "thread"])
def test_a_callback_that_runs_late_on_one_rank_is_paired_with_no_plain_call(way):
    ranks.run(run_a_callback_late, 2, way)


def never_call():
    rank, group = start(), ranks.world_with_timeout(3)
    done = summed(0, group)
    if rank == 0:
        with pytest.raises(RuntimeError, match="after 3s: rank 1 has not called it"):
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
        if rank != 0 and 0 not in late_ranks:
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
        try:
            torch.futures.wait_all(futures)
        except RuntimeError as error:
            assert len(late_ranks) < 3 and "in the same order" in str(error)
            assert results == {value: 3 * value for value in results}
            return
        assert results == {value: 3 * value for value in range(8)}


@pytest.mark.parametrize("late_ranks", [[], [1], [1, 2], [0, 1, 2]])
def test_callbacks_on_branches_of_one_future_give_right_sums_or_errors(late_ranks):
    ranks.run(branch, 3, late_ranks)


def run_other_callbacks():
    rank = start()
    futures = [torch.futures.Future() for _ in range(3)]
    futures[0].then(print)
    sums = [future.then(lambda done: summed(done.value()).wait()[0]) for future in futures[1:]]
    if rank == 1:
        futures[0].set_result(None)
    futures[1 + rank].set_result(100**rank)
    with pytest.raises(RuntimeError, match="in the same order"):
        sums[rank].wait()


def test_a_pending_callback_hides_no_wrong_pairing():
    ranks.run(run_other_callbacks, 2)


def attach_differently(way):
    rank = start()
    torch.futures.wait_all(futures := [summed(0), summed(0)])

    @torch.no_grad()
    def small(_):
        return summed(1).wait()

    @torch.no_grad()
    def large(_):
        return summed(100).wait()

    with pytest.raises(RuntimeError, match="in the same order"):
        (futures[0].then([small, large][rank]) if way == "function" else futures[rank].then(small)).wait()


@pytest.mark.parametrize("way", ["function", "future"])
def test_decorated_callbacks_and_those_of_different_futures_are_told_apart(way):
    ranks.run(attach_differently, 2, way)


def wait_for_each_other(by_future, beside_an_endless_one=False):
    rank, group, is_over = start(), ranks.world_with_timeout(3), threading.Event()
    if rank == 1:
        hear("attached")
    if beside_an_endless_one:
        summed(0, group).then(lambda _: rank == 1 or is_over.wait())
    works = [dist.all_reduce(torch.ones(1), group=group, async_op=True) for _ in range(2)]
    signal.alarm(12)
    if rank == 1:
        return hear("over")
    derived = []
    awaited = derived if by_future else works
    derived += [works[i].get_future().then(lambda _, other=1 - i: awaited[other].wait()) for i in range(2)]
    tell("attached")
    with pytest.raises(RuntimeError):
        torch.futures.wait_all(derived)
    is_over.set()
    tell("over")


@pytest.mark.parametrize("by_future", [False, True])
def test_callbacks_that_wait_for_each_other_fail_at_the_timeout(by_future):
    ranks.run(wait_for_each_other, 2, by_future)


def test_a_callback_that_does_not_return_hides_no_cycle_among_others():
    ranks.run(wait_for_each_other, 2, False, True)


def race_from_a_gloo_future():
    rank, gloo = start(), dist.new_group(backend="gloo")
    (done := summed(0, gloo)).wait()
    calls = [lambda: done.then(lambda _: summed(1).wait()), lambda: summed(1000)]
    with pytest.raises(RuntimeError, match="the ranks differ"):
        calls[rank]().wait()
    dist.destroy_process_group(gloo)


def test_the_callback_of_another_backends_future_is_paired_with_no_plain_call():
    ranks.run(race_from_a_gloo_future, 2)


def log_through_the_same_helper():
    rank, own_group = start(), dist.new_group()

    def after(future, action):
        return future.then(lambda _: action()).wait()

    loss = summed(0)
    if rank == 0:
        after(loss, print)
    assert after(summed(0), lambda: summed(1, own_group).wait()[0]) == 2


def test_one_ranks_earlier_callback_does_not_count_in_a_subgroup():
    ranks.run(log_through_the_same_helper, 2)


def attach_as_cpp_does(future, callback):
    """The backend sees no more of this than of Future::addCallback()."""
    from taketurns_torch.callbacks import _add_done_callback

    _add_done_callback(future, callback)


def race_with_an_unseen_callback(order_by_rank):
    rank, tensors, works = start(), {"callback": torch.ones(1), "plain": torch.tensor([100.0])}, {}
    has_begun = {name: threading.Event() for name in tensors}
    first = order_by_rank[rank]

    def add(name):
        if name != first and first != "at once":
            has_begun[first].wait()
        works[name] = dist.all_reduce(tensors[name], async_op=True)
        has_begun[name].set()

    message = dist.irecv(torch.ones(1), 1 - rank)
    if first != "at once":
        attach_as_cpp_does(message.get_future(), lambda _: add("callback"))
    tell(rank)
    hear(1 - rank)
    dist.send(torch.ones(1), 1 - rank)
    if first == "at once":
        message.wait()
        attach_as_cpp_does(message.get_future(), lambda _: add("callback"))
    add("plain")
    has_begun["callback"].wait()
    if order_by_rank.count("plain") != 1:
        assert all(work.wait() for work in works.values()) and list(tensors.values()) == [2, 200]
        return
    with pytest.raises(RuntimeError, match="the ranks differ"):
        list(works.values())[1].wait()


@pytest.mark.parametrize(
    "orders", [("callback", "plain"), ("at once", "plain"), ("at once", "callback"), ("plain", "plain")], ids=str
)
def test_ranks_fail_if_a_callback_from_cpp_came_in_different_orders(orders):
    ranks.run(race_with_an_unseen_callback, 2, orders)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_the_first_of_two_calls_that_a_callback_from_cpp_has_swapped_fails():
    ranks.run(swap_the_first_call, 2)


def swap_the_first_call():
    """Rank 0's callback runs at once. Rank 1's is still to come when it makes its plain call."""
    rank, total = start(), torch.tensor([100.0])
    if rank == 0:
        (future := torch.futures.Future()).set_result(None)
        attach_as_cpp_does(future, lambda _: dist.all_reduce(torch.ones(1)))
    else:
        with pytest.raises(RuntimeError, match="the ranks differ"):
            dist.all_reduce(total)
