"""A callback's collective is paired by the order of the calls, and fails unless that finds its counterpart."""

import contextlib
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


def as_cpp_does(method, *arguments):
    """The backend sees no more of this than of a call from C++."""
    return method.__wrapped__(*arguments)


def branch_in_cpp(late_rank):
    """Callbacks in two groups hang on a random tree of futures, among plain calls. One rank comes late to each tree."""
    rank, groups, chance = start(), [None, dist.new_group()], random.Random(0)
    for step in range(10):
        if rank == late_rank:
            hear(step)
        work, calls = dist.all_reduce(torch.ones(1), async_op=True), []
        work.wait() if rank == late_rank else tell(step)
        futures = [as_cpp_does(dist.Work.get_future, work)]
        for value in range(12):

            def add(_=None, value=value, group=chance.choice(groups), calls=calls):  # noqa: B008
                calls.append((value, summed(value, group)))

            if chance.random() < 0.3:
                add()
            else:
                futures.append(as_cpp_does(torch._C.Future.then, chance.choice(futures), add))
        torch.futures.wait_all(futures)
        assert sorted((value, total.wait()[0].item()) for value, total in calls) == [(n, 2 * n) for n in range(12)]


@pytest.mark.parametrize("late_rank", [0, 1])
def test_callbacks_from_cpp_are_paired_in_the_programs_order(late_rank):
    ranks.run(branch_in_cpp, 2, late_rank)


def swap_the_first_call():
    """Rank 0's callback runs at once. Rank 1 attaches its own before the sum can have ended, and calls on."""
    rank, totals = start(), [torch.ones(1), torch.tensor([100.0])]
    if rank == 0:
        hear("begun")
    work = dist.all_reduce(torch.ones(1), async_op=True)
    tell("begun") if rank == 1 else work.wait()
    as_cpp_does(torch._C.Future.then, as_cpp_does(dist.Work.get_future, work), lambda _: dist.all_reduce(totals[0]))
    dist.all_reduce(totals[1])
    assert totals == [2, 200]


def test_a_callback_from_cpp_does_not_swap_with_the_next_call():
    ranks.run(swap_the_first_call, 2)


def ask_for_a_messages_future():
    rank = start()
    work = (dist.irecv if rank else dist.isend)(torch.ones(1), 1 - rank)
    with pytest.raises(RuntimeError, match="no future in C"):
        as_cpp_does(dist.Work.get_future, work)
    work.wait()


def test_a_message_has_no_future_in_cpp():
    ranks.run(ask_for_a_messages_future, 2)


def attach_in_cpp_to_pythons_future():
    """It runs at once on rank 0, and later on rank 1."""
    rank, total, group = start(), torch.ones(1), dist.new_group()
    dist.barrier(group)
    if rank == 0:
        hear("attached")
        (message := dist.isend(torch.ones(1), 1)).wait()
    else:
        message = dist.irecv(torch.ones(1), 0)
    derived = as_cpp_does(torch._C.Future.then, message.get_future(), lambda _: dist.all_reduce(total, group=group))
    tell("attached")
    for call in (derived.wait, lambda: dist.all_reduce(total, group=group)):
        with pytest.raises(RuntimeError, match="attach it in Python"):
            call()
    assert total == 1


def test_a_collective_fails_on_every_rank_if_cpp_has_attached_it_to_a_pending_future():
    ranks.run(attach_in_cpp_to_pythons_future, 2)


def overlap_buckets(builtin_hook):
    """Rank 1 begins only once rank 0's backward pass has gone on behind its first bucket's call."""
    rank, layers = start(), torch.nn.Sequential(*(torch.nn.Linear(600, 600) for _ in range(4)))
    model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=1)
    if builtin_hook:
        model._register_builtin_comm_hook(getattr(dist.BuiltinCommHookType, builtin_hook))
    for _ in range(2):  # DDP settles its buckets.
        model(torch.ones(600)).sum().backward()
    loss = model(torch.ones(600)).sum()
    if rank == 0:
        layers[0].weight.register_hook(lambda _: tell("passed"))
    else:
        hear("passed")
    loss.backward()


@pytest.mark.parametrize("builtin_hook", [None, "FP16_COMPRESS"])
def test_ddps_own_cpp_waits_for_no_future(builtin_hook):
    ranks.run(overlap_buckets, 2, builtin_hook)


def swap_the_first_call_on_an_own_future():
    """Rank 0's callback runs at once. Rank 1's is still to come when it makes its plain call."""
    rank, total, future = start(), torch.tensor([100.0]), torch.futures.Future()
    future.set_result(None) if rank == 0 else None
    as_cpp_does(torch._C.Future.add_done_callback, future, lambda _: rank == 0 and dist.all_reduce(torch.ones(1)))
    if rank == 1:
        with contextlib.suppress(dist.DistBackendError):
            dist.all_reduce(total)
            assert total == 200


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_callback_from_cpp_on_the_programs_own_future_does_not_swap_with_the_next_call():
    ranks.run(swap_the_first_call_on_an_own_future, 2)


def sum_on_two_threads():
    """The threads come in another order on each rank."""
    rank, totals = start(), [torch.ones(1), torch.tensor([100.0])]
    for total in totals[:: 1 if rank else -1]:
        (thread := threading.Thread(target=dist.all_reduce, args=[total])).start()
        thread.join()
    with contextlib.suppress(dist.DistBackendError):
        dist.barrier()
        assert totals == [2, 200]


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_the_sums_of_the_programs_own_threads_are_not_swapped():
    ranks.run(sum_on_two_threads, 2)
