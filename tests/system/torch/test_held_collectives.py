"""A handler runs only while no collective is pending, and a late rank does not keep the program from going on."""

import asyncio
import collections
import itertools
import random
import signal
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import held_signals

SIZES = [6, 600_000]


def start(patience=ranks.PATIENCE):
    held_signals._PATIENCE = patience
    dist.init_process_group("taketurns")
    signal.alarm(ranks.PATIENCE)
    return dist.get_rank()


def raise_for(handler):
    """Sets the handler only now, when the calls are under way. The list gets its result."""
    results = []
    signal.signal(signal.SIGUSR1, lambda *_: results.append(handler()))
    signal.raise_signal(signal.SIGUSR1)
    return results


def handle(handler):
    return raise_for(handler)[0]  # It has kept its place in the program.


def parts(tensor):
    return list(tensor.chunk(dist.get_world_size()))


def own(tensor):
    return parts(tensor)[dist.get_rank()]


def at_root(tensor):
    return parts(tensor) if dist.get_rank() == 0 else None


CALLS = {
    "sum": lambda _, out: dist.all_reduce(out, async_op=True),
    "coalesced": lambda into, out: dist.group.WORLD.allreduce_coalesced([into, out]),
    "reduce": lambda _, out: dist.reduce(out, 0, async_op=True),
    "early root": lambda _, out: dist.broadcast(out, 1, async_op=True),
    "late root": lambda _, out: dist.broadcast(out, dist.get_world_size() - 2, async_op=True),
    "all_gather": lambda into, out: dist.all_gather(parts(out), own(into), async_op=True),
    "in place": lambda _, out: dist.all_gather_into_tensor(out, own(out), async_op=True),
    "gather": lambda into, out: dist.gather(own(into), at_root(out), 0, async_op=True),
    "scatter": lambda into, out: dist.scatter(own(out), at_root(into), 0, async_op=True),
    "reduce_scatter": lambda into, out: dist.reduce_scatter_tensor(own(out), into, async_op=True),
    "all_to_all": lambda into, out: dist.all_to_all_single(out, into, async_op=True),
    "twice": lambda into, out: (dist.all_reduce(into, async_op=True), CALLS["all_gather"](into, out))[1],
}


def write_beside_each_collective(is_contiguous, is_put_off):
    """Every rank but one has a handler. The late one comes after their signals, or once their programs have gone on."""
    rank, size = start(0.01 if is_put_off else ranks.PATIENCE), dist.get_world_size()
    names = [name for name in CALLS if is_contiguous or name != "twice"]  # That one would block.
    for note in itertools.product(names, SIZES):
        call, values = CALLS[note[0]], torch.rand(2, note[1] // 6 * size, 1 if is_contiguous else 2)
        call(*(expected := values.clone())[..., 0]).wait()
        if rank == size - 2:
            for early in set(range(size)) - {rank}:
                hear(f"{note} {early}")
            time.sleep(0.05)
            call(*values[..., 0]).wait()
            continue
        work = call(*values[..., 0])
        tell(f"{note} {rank}") if not is_put_off else None
        seen = raise_for(lambda: (values.clone(), values.fill_(-1)))  # noqa: B023
        assert seen or is_put_off
        tell(f"{note} {rank}")
        work.wait()
        assert len(seen) == 1 and seen[0][0].equal(expected) and values.unique() == -1, note


@pytest.mark.parametrize("is_put_off", [False, True])
@pytest.mark.parametrize(
    ("size", "is_contiguous", "variables"),
    [(2, True, {}), (3, False, {}), (5, True, {"TAKETURNS_SHARED_MEMORY": "0", "TAKETURNS_SHARDS": "2"})],
)
def test_a_handler_sees_each_collectives_whole_result_and_its_writes_stand(size, is_contiguous, variables, is_put_off):
    ranks.run(write_beside_each_collective, size, is_contiguous, is_put_off, **variables)


def signal_beside_a_late_rank(patience):
    """Rank 1 joins the sum well after rank 0 has had its signal."""
    seen = []

    def save(*_):
        seen.extend(weights.unique().tolist())
        dist.all_reduce(own := torch.tensor([10.0]))
        seen.append(own.item())

    signal.signal(signal.SIGUSR1, save)  # Before the backend has loaded.
    rank, is_put_off = start(patience), patience < 1
    assert signal.getsignal(signal.SIGUSR1) is save
    if rank == 1:
        hear("signalled")
        time.sleep(2)
    work = dist.all_reduce(weights := torch.ones(1000), async_op=True)
    if rank == 0:
        tell("signalled") if not is_put_off else None
        signal.raise_signal(signal.SIGUSR1)
        assert bool(seen) != is_put_off
        tell("signalled")
    else:
        work.wait()
        save()
    dist.all_reduce(later := torch.ones(1))
    assert seen == [2, 20] and later == 2


@pytest.mark.parametrize("patience", [0.1, ranks.PATIENCE])
def test_a_handler_runs_after_an_unfinished_sum_and_before_the_next(patience):
    ranks.run(signal_beside_a_late_rank, 2, patience)


def overtake_a_handler():
    rank = start(0.1)
    hear("overtaken") if rank == 1 else None
    work = dist.all_reduce(torch.ones(1), async_op=True)
    with pytest.raises(dist.DistBackendError, match="signal handler put off by 1 calls"):
        if rank == 1:
            work.wait()
            dist.all_reduce(torch.ones(1))
            dist.all_reduce(torch.ones(1))
        raise_for(lambda: dist.all_reduce(torch.ones(1)))
        work = dist.all_reduce(torch.ones(1), async_op=True)
        tell("overtaken")
        work.wait()


def test_a_handler_that_has_lost_its_place_among_the_collectives_fails_the_group():
    ranks.run(overtake_a_handler, 2)


def go_on_for_the_late_rank(then):
    """Rank 1 joins the sum only once it has a message that rank 0 sends after its signal."""
    rank, weights, seen, has_run = start(0.1), torch.ones(100_000), [], threading.Event()
    if rank == 1:
        dist.recv(torch.ones(1), 0)
        hear("asleep") if then in ("sleeps", "waits for an event") else None
        return dist.all_reduce(weights)
    work = dist.all_reduce(weights, async_op=True)
    signal.signal(signal.SIGUSR1, lambda *_: (seen.append(weights.unique().item()), has_run.set()))
    signal.raise_signal(signal.SIGUSR1)
    assert not seen and signal.getsignal(signal.SIGURG) == signal.SIG_DFL
    if then == "resets the other signals":  # As Lightning does.
        for number in (signal.SIGURG, signal.SIGWINCH):
            signal.signal(number, signal.SIG_DFL)
    dist.send(torch.ones(1), 1)
    threading.Timer(0.3, tell, ["asleep"]).start()
    if then == "sleeps":
        signal.pause() if not seen else None
    elif then == "waits for an event":
        has_run.wait()
    elif then == "polls":
        while not work.is_completed():
            pass
    else:
        work.wait()
    assert seen == [2]


@pytest.mark.parametrize("then", ["waits", "polls", "sleeps", "waits for an event", "resets the other signals"])
def test_a_handler_that_is_put_off_runs_once_the_call_ends(then):
    outputs = ranks.run(go_on_for_the_late_rank, 2, then)
    assert "a signal handler is put off" in outputs[0]


def stand_within_a_short_timeout():
    rank, weights = start(), torch.ones(1)
    group = dist.new_group(timeout=timedelta(seconds=30))
    hear("gone on") if rank == 1 else None
    work = dist.all_reduce(weights, group=group, async_op=True)
    seen = raise_for(weights.item)
    tell("gone on")
    assert work.wait() and seen == [2]


def test_the_program_goes_on_well_before_a_call_would_time_out():
    ranks.run(stand_within_a_short_timeout, 2)


def overlap_for_ever():
    """Rank 0 always has three sums pending, and rank 1 takes longer for each than rank 0 stands still at first."""
    rank, pending, seen = start(0.02), collections.deque(), []
    for step in itertools.count():
        time.sleep(0.05 * rank)
        pending.append((tensor := torch.tensor([1.0, len(seen)]), dist.all_reduce(tensor, async_op=True)))
        if step == 3 and rank == 0:
            seen = raise_for(lambda: [each[0].item() for each, _ in pending])
        if len(pending) > 3 * (rank == 0):
            oldest, work = pending.popleft()
            if work.wait() and oldest[1]:
                break
    assert rank == 1 or set(seen[0]) == {2}
    for _ in range(3 * rank):
        dist.all_reduce(torch.ones(2))


def test_calls_that_always_overlap_do_not_put_a_handler_off_for_ever():
    ranks.run(overlap_for_ever, 2)


def chain_callbacks_for_ever():
    rank, seen, has_ended = start(0.2), [], threading.Event()
    weights = torch.zeros(100_000)

    def go_on(_):
        if weights[0]:
            return has_ended.set()
        weights.fill_(len(seen))
        dist.all_reduce(weights, async_op=True).get_future().add_done_callback(go_on)

    def save():
        before = weights.clone()
        time.sleep(0.2)
        return before.equal(weights)

    begun = torch.futures.Future()
    begun.add_done_callback(go_on)
    threading.Thread(target=begun.set_result, args=[None]).start()
    if rank == 0:
        seen = raise_for(save)
    has_ended.wait()
    assert rank == 1 or seen == [True]


def test_a_chain_of_callbacks_does_not_put_a_handler_off_for_ever():
    ranks.run(chain_callbacks_for_ever, 2)


def wait_for_a_callback_by_an_event(patience):
    rank, weights, has_run = start(patience), torch.ones(1), threading.Event()
    if rank == 1:
        hear("signalled")
        time.sleep(0.5)
    dist.all_reduce(weights, async_op=True).get_future().then(lambda _: (weights.div_(4), has_run.set()))
    tell("signalled")
    seen = raise_for(lambda: (has_run.wait(), weights.item()))
    dist.barrier()
    assert seen == [(True, 0.5)]


@pytest.mark.parametrize("patience", [0.01, ranks.PATIENCE])
def test_a_handler_may_wait_for_a_collectives_callback_by_an_event(patience):
    ranks.run(wait_for_a_callback_by_an_event, 2, patience)


def press_ctrl_c_while_standing():
    rank, seen = start(), []
    if rank == 1:
        hear("interrupted")
    work = dist.all_reduce(weights := torch.ones(1), async_op=True)
    if rank == 0:
        signal.signal(signal.SIGINT, signal.default_int_handler)
        signal.signal(signal.SIGUSR1, lambda *_: seen.append(weights.item()))

        def press():
            while not held_signals._held.holds:
                time.sleep(0.01)
            time.sleep(0.1)
            signal.raise_signal(signal.SIGINT)

        threading.Thread(target=press).start()
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGUSR1)
        assert not seen
        tell("interrupted")
    assert work.wait() and seen == [2] * (rank == 0)


def test_ctrl_c_ends_the_stand_and_loses_no_handler():
    ranks.run(press_ctrl_c_while_standing, 2)


def signal_beside_a_barrier():
    hear("handled") if start() == 1 else None
    work = dist.barrier(async_op=True)
    handle(lambda: tell("handled"))
    work.wait()


def test_a_handler_does_not_wait_for_a_call_without_tensors_or_callbacks():
    ranks.run(signal_beside_a_barrier, 2)


def share_a_tensor():
    rank, weights = start(0.01), torch.ones(1_000_000)
    hear("signalled") if rank == 1 else None
    work = dist.all_reduce(weights, async_op=True)
    seen = raise_for(weights.share_memory_)
    tell("signalled")
    assert work.wait() and seen and weights.unique() == 2


def test_a_handler_may_move_the_storage_of_a_sum():
    ranks.run(share_a_tensor, 2)


def signal_calls_that_move():
    rank = start()
    for call, result in [(dist.all_reduce, 3), (lambda *tensor, **how: dist.broadcast(*tensor, 1, **how), 2)]:
        weights = torch.full([1_000_000], rank + 1.0)
        call(weights, async_op=True)
        tell(f"called {result} {rank}")
        hear(f"called {result} {1 - rank}")
        while weights.max() != result:
            time.sleep(0.001)
        assert handle(lambda: weights.unique().tolist()) == [result]  # noqa: B023


def test_a_handler_waits_for_a_call_whose_data_moves():
    ranks.run(signal_calls_that_move, 2, TAKETURNS_NIC_RATE="25Mbit", TAKETURNS_SHARED_MEMORY="0")


def signal_all_ranks_at_random():
    rank, size = start(), dist.get_world_size()
    tensors, wrong, pauses = [], [], random.Random()

    def save(*_):
        before = [tensor.clone() for tensor in tensors]
        time.sleep(pauses.uniform(0, 0.05))
        wrong.extend(step for old, new in zip(before, tensors, strict=True) if not old.equal(new))
        wrong.extend(step for old, end in zip(before, [size, size**2, size**2], strict=False) if old.ne(end).any())

    signal.signal(signal.SIGALRM, save)
    for step in range(30):
        count = SIZES[step % 2]
        total, shard, whole = torch.ones(count), torch.zeros(count // size), torch.zeros(count)
        time.sleep(pauses.uniform(0.08, 0.14) * (step % size == rank))
        works = [
            dist.all_reduce(total, async_op=True),
            dist.reduce_scatter_tensor(shard, total, async_op=True),
            dist.all_gather_into_tensor(whole, shard, async_op=True),
        ]
        tensors = [total, shard, whole]
        signal.setitimer(signal.ITIMER_REAL, pauses.uniform(0.0001, 0.02))
        while not works[-1].is_completed():
            time.sleep(0.001)
        signal.setitimer(signal.ITIMER_REAL, 0)
        tensors = []
        assert whole.unique() == size * size and not wrong


def test_chained_calls_stay_right_under_handlers_on_all_ranks():
    ranks.run(signal_all_ranks_at_random, 3, TAKETURNS_SHARED_MEMORY="0")


def come_late(rank):
    hear("signalled") if rank == 1 else tell("signalled")
    time.sleep(rank)


def outlast_the_silence():
    rank, weights = start(), torch.ones(100_000)
    come_late(rank)
    work = dist.all_reduce(weights, async_op=True)
    assert rank == 1 or handle(lambda: (time.sleep(4), weights.min()))[-1] == 2
    work.wait()
    dist.all_reduce(weights)
    assert weights.unique() == 4


def test_a_long_handler_does_not_get_its_rank_taken_for_dead():
    ranks.run(outlast_the_silence, 2, TAKETURNS_SILENCE="3s")


def signal_beside_a_sparse_sum():
    rank, entries = start(), torch.eye(3).to_sparse()
    come_late(rank)
    work = dist.all_reduce(entries, async_op=True)
    assert handle(lambda: entries._values().neg_().sum()) == -6
    assert work.wait() and entries.to_dense().equal(-2 * torch.eye(3))


def test_a_handler_follows_a_sparse_sum():
    ranks.run(signal_beside_a_sparse_sum, 2)


def signal_an_event_loop(module, is_set_first, is_put_off):
    weights, loop = torch.ones(1), (runner := asyncio.Runner(loop_factory=__import__(module).new_event_loop)).get_loop()
    seen = loop.create_future()

    def set_handler():
        loop.add_signal_handler(signal.SIGUSR1, lambda tensor: seen.set_result(tensor.item()), weights)

    async def main():
        set_handler() if is_set_first else None
        rank = start(0.01 if is_put_off else ranks.PATIENCE)
        set_handler() if not is_set_first else None
        come_late(rank) if rank == 1 or not is_put_off else None
        signal.raise_signal(signal.SIGUSR1)
        work = dist.all_reduce(weights, async_op=True)
        loop.call_later(0.2, tell, "signalled")
        assert await seen == 2 and work.wait()

    runner.run(main())


@pytest.mark.parametrize(("is_set_first", "is_put_off"), [(False, False), (False, True), (True, False)])
@pytest.mark.parametrize("module", ["asyncio", "uvloop"])
def test_an_event_loops_handler_waits_for_a_sum_that_began_after_the_signal(module, is_set_first, is_put_off):
    ranks.run(signal_an_event_loop, 2, module, is_set_first, is_put_off)


def signal_beside_a_callbacks_sum(async_op):
    rank, weights, ready, has_begun = start(), torch.ones(1), torch.futures.Future(), threading.Event()

    def add(_):
        work = dist.all_reduce(weights, async_op=True)
        has_begun.set()
        return work if async_op else work.wait()

    begun = ready.then(add)
    come_late(rank)
    threading.Thread(target=ready.set_result, args=[None]).start()
    has_begun.wait()
    dist.barrier(async_op=True)
    assert handle(weights.item) == 2
    begun.wait()


@pytest.mark.parametrize("async_op", [False, True])
def test_a_handler_waits_for_a_sum_that_a_callback_has_begun(async_op):
    ranks.run(signal_beside_a_callbacks_sum, 2, async_op)


def need_the_main_threads_lock():
    rank, weights, lock, has_begun = start(0.1), torch.ones(2), threading.Lock(), threading.Event()

    def halve(_):
        weights[0] /= 2
        has_begun.set()
        with lock:
            weights[1] /= 2

    hear("attached") if rank == 1 else lock.acquire()
    (work := dist.all_reduce(weights, async_op=True)).get_future().then(halve)
    tell("attached")
    has_begun.wait()
    seen = raise_for(weights.tolist)
    lock.release() if rank == 0 else None
    assert work.wait() and seen == [[1, 1]]


def test_a_handler_is_put_off_for_a_callback_that_needs_the_program():
    ranks.run(need_the_main_threads_lock, 2)


def signal_a_running_callback():
    rank, weights, has_begun = start(), torch.ones(2), threading.Event()

    def halve(_):
        weights[0] /= 2
        has_begun.set()
        time.sleep(0.5)
        weights[1] /= 2

    hear("attached") if rank == 1 else None
    dist.all_reduce(weights, async_op=True).get_future().then(halve)
    tell("attached")
    has_begun.wait()
    assert handle(weights.tolist) == [1, 1]


def test_a_handler_waits_for_a_callback_that_is_running():
    ranks.run(signal_a_running_callback, 2)


def save_on_each_rank_as_the_signal_comes():
    """Rank 0's signal comes before its call, and rank 1's after it."""
    rank, weights = start(), torch.ones(1)
    saved = handle(weights.clone) if rank == 0 else None
    dist.all_reduce(weights)
    saved = handle(weights.clone) if rank == 1 else saved
    dist.all_gather(parts := [torch.empty(1), torch.empty(1)], saved)
    assert parts[0] == parts[1]


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_the_handlers_of_all_ranks_see_the_same_calls():
    ranks.run(save_on_each_rank_as_the_signal_comes, 2)


def sum_on_a_thread_during_a_handler(patience):
    start(patience)
    weights, has_begun = torch.ones(1), threading.Event()
    (trainer := threading.Thread(target=lambda: (has_begun.wait(), dist.all_reduce(weights)))).start()
    seen = handle(lambda: (weights.item(), has_begun.set(), trainer.join(None if patience < 1 else 1), weights.item()))
    trainer.join()
    assert seen[0] == seen[-1]


def test_another_threads_next_sum_waits_for_a_handler():
    ranks.run(sum_on_a_thread_during_a_handler, 2, ranks.PATIENCE)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_another_threads_next_sum_waits_for_a_handler_however_long_that_takes():
    ranks.run(sum_on_a_thread_during_a_handler, 2, 0.1)


def set_a_flag_beside_a_standing_sum():
    hear("judged") if start(0.1) == 1 else None
    work = dist.all_reduce(torch.ones(1), async_op=True)
    flags = raise_for(lambda: True)
    time.sleep(1)
    has_run = bool(flags)
    tell("judged")
    assert work.wait() and has_run


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_handler_that_only_sets_a_flag_runs_beside_a_standing_sum():
    ranks.run(set_a_flag_beside_a_standing_sum, 2)
