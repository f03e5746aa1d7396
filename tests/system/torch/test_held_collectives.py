"""A handler sees no tensor of an asynchronous collective change, and waits for no rank that is late."""

import asyncio
import itertools
import random
import signal
import threading
import time

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell

SIZES = [6, 600_000]


def start():
    dist.init_process_group("taketurns")
    signal.alarm(ranks.PATIENCE)
    return dist.get_rank()


def handle(handler):
    """Sets the handler only now, when the calls are under way."""
    has_run = []
    signal.signal(signal.SIGUSR1, lambda *_: has_run.append(handler()))
    signal.raise_signal(signal.SIGUSR1)
    return has_run[0]  # It has kept its place in the program.


def let_the_late_rank_come(note):
    tell(f"running {note}")
    hear(f"ended {note}")
    time.sleep(0.05)


def come_late(note, call):
    hear(f"running {note}")
    call()
    tell(f"ended {note}")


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


def swap_beside_each_collective(is_contiguous):
    """Every rank but one has a handler, which also swaps other values in and out. The late rank needs them to run."""
    rank, size = start(), dist.get_world_size()
    early_ranks = dist.new_group(sorted(set(range(size)) - {size - 2}))
    names = [name for name in CALLS if is_contiguous or name != "twice"]  # That one would block.
    for note in itertools.product(names, SIZES):
        call, values = CALLS[note[0]], torch.rand(2, note[1] // 6 * size, 1 if is_contiguous else 2)
        call(*(expected := values.clone())[..., 0]).wait()
        if rank == size - 2:
            for early in set(range(size)) - {rank}:
                hear(f"running {note} {early}")
            call(*values[..., 0]).wait()
            tell(f"ended {note}")
            continue

        def swap(note=note, values=values):
            saved = values.clone()
            values.fill_(-1)
            tell(f"running {note} {rank}")
            hear(f"ended {note}")
            dist.barrier(early_ranks)
            assert values.max() == -1, note
            values.copy_(saved)

        work = call(*values[..., 0])
        handle(swap)
        assert work.wait() and values.equal(expected), note


@pytest.mark.parametrize(
    ("size", "is_contiguous", "variables"),
    [(2, True, {}), (3, False, {}), (5, True, {"TAKETURNS_SHARED_MEMORY": "0", "TAKETURNS_SHARDS": "2"})],
)
def test_every_collective_leaves_its_tensors_alone_during_a_handler(size, is_contiguous, variables):
    ranks.run(swap_beside_each_collective, size, is_contiguous, **variables)


def wait_for_the_handler():
    weights, seen = torch.ones(1000), []

    def save(*_):
        seen.append(weights[0].item())
        let_the_late_rank_come("")
        seen.append(weights[-1].item())

    signal.signal(signal.SIGUSR1, save)  # Before the backend has loaded.
    if start() == 1:
        return come_late("", lambda: dist.all_reduce(weights))
    assert signal.getsignal(signal.SIGUSR1) is save
    work = dist.all_reduce(weights, async_op=True)
    signal.raise_signal(signal.SIGUSR1)
    assert seen == [1, 1] and work.wait() and weights.min() == 2


def test_a_stalled_sum_leaves_its_tensor_alone_during_a_handler():
    ranks.run(wait_for_the_handler, 2)


def ask_during_a_handler():
    """Each way to keep a sum meets each way in which a handler may ask for its result."""
    rank, alone = start(), dist.new_group([0])

    def in_a_thread(action):
        (thread := threading.Thread(target=action)).start()
        thread.join()

    def follow():
        has_run = threading.Event()
        future.add_done_callback(lambda _: has_run.set())
        has_run.wait()

    ways = {
        "not": None,
        "by a call": lambda: dist.all_reduce(weights, group=alone),
        "by a later work": lambda: later.wait(),
        "by the work": lambda: work.wait(),
        "by a thread": lambda: in_a_thread(work.wait),
        "by polling the work": lambda: list(iter(lambda: work.is_completed(), True)),
        "by the future": lambda: future.wait(),
        "by polling": lambda: list(iter(future.done, True)),
        "by a callback": follow,
    }

    def save():
        let_the_late_rank_come(note)
        dist.all_reduce(flag := torch.ones(1))
        if kept == "a callback":
            dist.all_reduce(flag)
        else:
            dist.barrier()
        assert flag >= 2 and weights.max() == 1 and not seen, note
        if ways[way]:
            ways[way]()
            assert weights.min() == 2, note

    for kept, count in {"nothing": 3, "the work": 6, "the future": len(ways), "a callback": len(ways)}.items():
        for way in list(ways)[:count]:
            note, weights, seen = (kept, way), torch.ones(100_000), []
            if rank == 1:
                come_late(note, lambda: (dist.all_reduce(weights), dist.all_reduce(torch.ones(1))))  # noqa: B023
                dist.all_reduce(torch.ones(1))
                dist.all_reduce(torch.ones(1)) if kept == "a callback" else dist.barrier()
                continue
            work, later = dist.all_reduce(weights, async_op=True), dist.all_reduce(torch.ones(1), async_op=True)
            future = work.get_future() if kept in ("the future", "a callback") else None
            if kept == "a callback":
                future = future.then(lambda _: seen.append(weights.min()))  # noqa: B023
            work = work if kept != "nothing" else None
            handle(save)
            assert weights.min() == 2, note
            if future is not None:
                future.wait()
                assert seen == [2] * (kept == "a callback")


def test_a_result_is_kept_out_during_a_handler_until_something_asks_for_it():
    ranks.run(ask_during_a_handler, 2)


def wait_for_one_of_two_callbacks():
    rank, first, second, own_future = start(), torch.ones(4), torch.ones(4), torch.futures.Future()
    side = dist.new_group()
    if rank == 1:
        return come_late("", lambda: (dist.all_reduce(first), dist.all_reduce(second, group=side)))
    scaled = dist.all_reduce(first, async_op=True).get_future().then(lambda _: first.div_(4))
    dist.all_reduce(second, group=side, async_op=True).get_future().then(lambda _: own_future.set_result(None))

    def save():
        let_the_late_rank_come("")
        scaled.wait()
        time.sleep(0.2)
        assert first.unique() == 0.5 and second.unique() == 1
        own_future.wait()
        assert second.unique() == 2

    handle(save)


def test_a_wait_for_one_callback_brings_no_other_result_in():
    ranks.run(wait_for_one_of_two_callbacks, 2)


def go_on_after_a_handler():
    """The late rank comes only after further handlers, and further calls on the same tensor."""
    rank = start()
    for then in ("watches the tensor", "sums it again", "makes a barrier", "changes its input"):
        weights, gathered = torch.ones(100_000), torch.zeros(200_000)
        if rank == 1:
            hear(then)
        if then == "changes its input":
            work = dist.all_gather_into_tensor(gathered, weights, async_op=True)
        else:
            work = dist.all_reduce(weights, async_op=True)
        for _ in range(3 * (rank == 0)):
            handle(lambda: weights.fill_(7) if then == "changes its input" else None)  # noqa: B023
        if then == "sums it again":
            work = dist.all_reduce(weights[:50_000], async_op=True)
            handle(lambda: None) if rank == 0 else None
        tell(then) if rank == 0 else None
        while then == "watches the tensor" and weights.min() == 1:
            time.sleep(0.01)
        dist.barrier() if then == "makes a barrier" else work.wait()
        if then == "changes its input":
            assert gathered.unique() == 1 and weights.unique() == (7 if rank == 0 else 1)
        else:
            assert weights[50_000:].unique() == 2 and weights[:50_000].unique() == (4 if then == "sums it again" else 2)


def test_a_sum_that_outlasts_a_handler_ends_as_any_other():
    ranks.run(go_on_after_a_handler, 2)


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
        wrong.extend(step for old in before[:2] if old.min() != old.max())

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
        assert whole.unique() == size * size and not wrong


def test_chained_calls_stay_right_under_handlers_on_all_ranks():
    ranks.run(signal_all_ranks_at_random, 3, TAKETURNS_SHARED_MEMORY="0")


def outlast_the_silence():
    rank, weights = start(), torch.ones(100_000)
    if rank == 1:
        come_late("", lambda: dist.all_reduce(weights))
    else:
        dist.all_reduce(weights, async_op=True)
        assert handle(lambda: (let_the_late_rank_come(""), time.sleep(4), weights.max()))[-1] == 1
    dist.all_reduce(weights)
    assert weights.unique() == 4


def test_a_long_handler_does_not_get_its_rank_taken_for_dead():
    ranks.run(outlast_the_silence, 2, TAKETURNS_SILENCE="3s")


def signal_beside_a_sparse_sum():
    rank, entries = start(), torch.eye(3).to_sparse()
    if rank == 1:
        come_late("", lambda: dist.all_reduce(entries))
    else:
        work = dist.all_reduce(entries, async_op=True)
        assert handle(lambda: (entries._values().neg_(), let_the_late_rank_come(""), entries._values().sum()))[-1] == -3
        work.wait()
    assert entries.to_dense().equal(2 * torch.eye(3))


def test_a_sparse_sum_leaves_its_tensor_alone_during_a_handler():
    ranks.run(signal_beside_a_sparse_sum, 2)


def signal_an_event_loop():
    rank, weights = start(), torch.ones(1)
    if rank == 1:
        return come_late("", lambda: dist.all_reduce(weights))

    async def main():
        loop = asyncio.get_running_loop()
        seen = loop.create_future()
        loop.add_signal_handler(signal.SIGUSR1, lambda: (let_the_late_rank_come(""), seen.set_result(weights.item())))
        signal.raise_signal(signal.SIGUSR1)
        work = dist.all_reduce(weights, async_op=True)
        assert await seen == 1 and work.wait() and weights == 2

    asyncio.run(main())


def test_an_event_loops_handler_is_kept_from_a_sum_that_began_after_the_signal():
    ranks.run(signal_an_event_loop, 2)


def signal_beside_a_callbacks_sum(async_op):
    rank, weights, ready, has_begun = start(), torch.ones(1), torch.futures.Future(), threading.Event()

    def add(_):
        work = dist.all_reduce(weights, async_op=True)
        has_begun.set()
        return work if async_op else work.wait()

    begun = ready.then(add)
    if rank == 1:
        return come_late("", lambda: (ready.set_result(None), dist.barrier()))
    threading.Thread(target=ready.set_result, args=[None]).start()
    has_begun.wait()
    dist.barrier(async_op=True)
    assert handle(lambda: (let_the_late_rank_come(""), weights.item()))[-1] == 1
    begun.wait()
    assert weights == 2


@pytest.mark.parametrize("async_op", [False, True])
def test_a_callbacks_sum_leaves_its_tensor_alone_during_a_handler(async_op):
    ranks.run(signal_beside_a_callbacks_sum, 2, async_op)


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
