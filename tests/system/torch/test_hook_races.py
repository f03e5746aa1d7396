"""A DDP hook and its callbacks never take each other's messages, or each other's sums in a Gloo group."""

import contextlib
import os
import random
import signal
import threading
import time

import pytest
import ranks
import torch
import torch.distributed as dist
from taketurns_torch import named_groups, races
from test_callbacks import start
from test_ddp_hooks import backward, check_gradients, model_with

# A rank whose own calls have not raced may only see Gloo's connections close.
RACE = "races with the backward pass|in a Gloo group, but not on every rank|gloo/transport|pair closure"


def in_each_case(function, cases):
    """Each has groups of its own, so that one start of the ranks serves all."""
    start()
    signal.alarm(ranks.PATIENCE)
    for case in cases:
        print("case", *case, flush=True)
        globals()[function](dist.get_rank(), *case)
        dist.barrier()
    dist.destroy_process_group()


def run(function, cases):
    return ranks.run(in_each_case, 2, function.__name__, list(cases))


def exchange(value, group, way, tag=0):
    """Returns what has come from the other rank."""
    own, other, peer = torch.tensor([value]), torch.tensor([0]), 1 - dist.get_rank()
    if way == "sum":
        dist.all_reduce(own, group=group)
        return own.item() - value
    if way == "gather":
        dist.all_gather(both := [own.clone(), own.clone()], own, group=group)
        return both[peer].item()
    if way == "functional":
        total = torch.ops._c10d_functional.all_reduce(own, "sum", group.group_name)
        return torch.ops._c10d_functional.wait_tensor(total).item() - value
    if way == "batch":
        calls = [dist.P2POp(dist.isend, own, peer, group, tag), dist.P2POp(dist.irecv, other, peer, group, tag)]
        works = dist.batch_isend_irecv(calls)
    elif way == "backend":
        backend = group._get_backend(torch.device("cpu"))
        works = [backend.send([own], peer, tag), backend.recv([other], peer, tag)]
    else:
        works = [dist.isend(own, peer, group, tag), dist.irecv(other, None if way == "any" else peer, group, tag)]
    assert all(work.wait() for work in works)
    return other.item()


def race(rank, backend, way, source):
    """Rank 0's hook is slow, so its callbacks are ready before its next call, and rank 1's are not."""
    group, wrong = dist.new_group(backend=backend), []
    sums, futures = dist.new_group(backend="gloo") if source == "gloo" else None, []

    def check(value):
        if (got := exchange(value, group, way)) != value:
            wrong.append((value, got))

    def hook(_, bucket):
        def report(done):
            time.sleep(0.3 * rank)
            check(100)
            return done.value()[0]

        time.sleep(0.1 * (1 - rank))
        check(1)
        futures.append(dist.all_reduce(bucket.buffer(), group=sums, async_op=True).get_future().then(report))
        return futures[-1]

    model = model_with(hook, find_unused_parameters=True)
    with pytest.raises(RuntimeError, match=RACE):
        backward(model)
    with pytest.raises(RuntimeError):  # No call is left over that a later one could take.
        exchange(7, group, way)
    while not all(future.done() for future in futures):
        time.sleep(0.01)
    assert not wrong


@pytest.mark.parametrize(
    ("backend", "ways"),
    [("taketurns", ["single", "any", "batch", "backend"]), ("gloo", ["single", "sum", "gather", "functional"])],
)
def test_a_race_raises_before_any_wrong_result(backend, ways):
    outputs = run(race, [(backend, way, "ours") for way in ways] + [(backend, ways[1], "gloo")] * (backend == "gloo"))
    for texts in zip(*(output.split("case ")[1:] for output in outputs), strict=True):
        assert any("races with the backward pass" in text for text in texts), texts


def race_only_in_a_late_step(rank, backend, way, late_side):
    """One side has used the channel in every step, and each hook attaches before its own call."""
    group, wrong = dist.new_group(backend=backend), []

    def check(side, value):
        if step == 2:
            time.sleep(0.3 * (rank == (side == "callback")))
        if (side != late_side or step == 2) and (got := exchange(value, group, way)) != value:
            wrong.append((value, got))

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.add_done_callback(lambda _: check("callback", 100))
        check("hook", 1)
        return future.then(lambda done: done.value()[0])

    model = model_with(hook)
    for step in range(3):
        with pytest.raises(RuntimeError, match=RACE) if step == 2 else contextlib.nullcontext():
            backward(model)
    assert not wrong


@pytest.mark.parametrize(("backend", "way"), [("taketurns", "single"), ("gloo", "sum")])
def test_a_race_that_begins_late_raises_before_any_wrong_result(backend, way):
    run(race_only_in_a_late_step, [(backend, way, late_side) for late_side in ("hook", "callback")])


def race_from_the_first_call():
    """Nothing shows that this is a race before rank 1's hook has taken the message of rank 0's callback."""
    rank = start()

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.add_done_callback(lambda _: (time.sleep(0.5 * rank), exchange(100, None, "single")))
        time.sleep(0.5 * (1 - rank))
        with contextlib.suppress(RuntimeError):
            exchange(1, None, "single")
        return future.then(lambda done: done.value()[0])

    with pytest.raises(RuntimeError, match="races with the backward pass"):
        backward(model_with(hook))


def test_backward_raises_although_the_program_ignores_the_errors_of_a_race():
    ranks.run(race_from_the_first_call, 2)


def take_the_other_sides_message(patience):
    """The same race, whose first calls take each other's messages before either rank's second call."""
    rank, wrong, races._PATIENCE = start(), [], patience

    def check(value, is_late):
        time.sleep(is_late)
        if (got := exchange(value, None, "single")) != value:
            wrong.append(got)

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.add_done_callback(lambda _: check(100, rank == 1))
        check(1, rank == 0)
        return future.then(lambda done: done.value()[0])

    with pytest.raises(RuntimeError, match="races with the backward pass"):
        backward(model_with(hook))
    assert not wrong


def test_a_race_from_the_first_call_raises_before_any_wrong_message():
    ranks.run(take_the_other_sides_message, 2, ranks.PATIENCE)


@pytest.mark.xfail(strict=False, reason="a known issue")
def test_a_race_from_the_first_call_raises_first_however_late_the_second_call_is():
    ranks.run(take_the_other_sides_message, 2, 0.0)


def race_behind_many_tags():
    """Rank 0's callback and rank 1's hook come first. They use more tags than are remembered between passes."""
    rank, has_gone_first = start(), threading.Event()

    def talk(goes_first):
        if not goes_first:
            assert has_gone_first.wait(ranks.PATIENCE)
        try:
            for tag in range(1500 if goes_first else 1):
                exchange(1, None, "single", tag)
        finally:
            has_gone_first.set()

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.add_done_callback(lambda _: talk(rank == 0))
        talk(rank == 1)
        return future.then(lambda done: done.value()[0])

    with pytest.raises(RuntimeError, match="races with the backward pass"):
        backward(model_with(hook))


def test_a_race_raises_however_many_tags_the_pass_has_used():
    ranks.run(race_behind_many_tags, 2)


def send_from_callbacks_in_no_order():
    """A worker completes the futures of rank 0's buckets from the last to the first."""
    rank, prepared = start(), []

    def hook(_, bucket):
        def send(_):
            exchange(index, None, "single")
            return gradients

        def prepare_all():
            for future in prepared[:: 1 if rank else -1]:
                future.set_result(None)

        index, gradients = bucket.index(), bucket.buffer()
        prepared.append(torch.futures.Future())
        result = prepared[-1].then(send)
        if bucket.is_last():
            threading.Thread(target=prepare_all).start()
        return result

    with pytest.raises(RuntimeError, match="or with another callback"):
        backward(model_with(hook, find_unused_parameters=True))


def test_backward_raises_if_callbacks_that_other_threads_run_swap_their_messages():
    ranks.run(send_from_callbacks_in_no_order, 2)


def wait_for_gloos_sum_on_only_one_rank(rank, awaited):
    gloo, sums = dist.new_group(backend="gloo"), []

    def hook(_, bucket):
        def report(_):
            time.sleep(0.5 * rank)
            sums.append((100, exchange(100, gloo, "sum")))
            return bucket.buffer()

        work = dist.all_reduce(bucket.buffer(), async_op=True)
        if rank == 0 and awaited == "work":  # The callback then runs at once.
            work.wait()
        future = work.get_future().then(report)
        if rank == 0:
            future.wait()
        sums.append((1, exchange(1, gloo, "sum")))
        return future

    with pytest.raises(RuntimeError, match=RACE):
        backward(model_with(hook))
    assert not sums


def test_gloos_sums_are_not_swapped_if_only_one_hook_waits():
    run(wait_for_gloos_sum_on_only_one_rank, [["future"], ["work"]])


def communicate_without_a_race(rank, backend, way, remedy):
    group, other = dist.new_group(backend=backend), dist.new_group(backend=backend)
    delays, futures = random.Random(), []

    def hook(_, bucket):
        def report(done):
            time.sleep(delays.random() / 100)
            assert exchange(100, other if remedy == "group" else group, way, tag=int(remedy == "tag")) == 100
            return done.value()[0]

        time.sleep(delays.random() / 100)
        if futures and remedy == "wait":
            futures[-1].wait()
        while futures and remedy == "poll" and not futures[-1].done():
            time.sleep(0.001)
        assert exchange(1, group, way) == 1
        futures.append(dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(report))
        return futures[-1]

    model = model_with(hook)
    with model.join():
        for _ in range(3 + 2 * rank):
            backward(model)
    for _ in range(2):
        backward(model)
        check_gradients(model)
        assert exchange(5, group, way) == exchange(5, other, way) == 5


def test_a_tag_a_group_or_a_wait_ends_the_race():
    cases = [("taketurns", "single", remedy) for remedy in ("tag", "group", "wait", "poll")]
    run(
        communicate_without_a_race,
        [*cases, ("gloo", "sum", "group"), ("gloo", "sum", "wait"), ("gloo", "single", "tag")],
    )


def receive_a_callbacks_message_in_the_hook(warms_up):
    """In a warm-up step, the hook sends by itself."""
    rank, sends = start(), []
    signal.alarm(120)

    def hook(_, bucket):
        def send(_):
            dist.send(torch.ones(1), 1 - rank)

        sent = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        if step or not warms_up:
            sent = sent.then(send)
        else:
            sends.append(dist.isend(torch.ones(1), 1 - rank))
        dist.recv(torch.ones(1), 1 - rank)
        return sent.then(lambda _: bucket.buffer())

    model = model_with(hook, find_unused_parameters=not warms_up)
    for step in range(3):  # noqa: B007
        backward(model)


@pytest.mark.parametrize("warms_up", [False, True])
def test_a_hook_may_receive_what_another_ranks_callback_sends(warms_up):
    ranks.run(receive_a_callbacks_message_in_the_hook, 2, warms_up)


def receive_from_any_rank_beside_a_callback():
    rank, has_posted = start(), threading.Event()

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.then(lambda _: (dist.irecv(torch.ones(1), 1 - rank), has_posted.set()))
        has_posted.wait()
        dist.irecv(torch.ones(1))

    with pytest.raises(RuntimeError, match="receives from any rank with the tag 0"):
        backward(model_with(hook))


def test_a_receive_from_any_rank_races_with_one_from_a_named_rank():
    ranks.run(receive_from_any_rank_beside_a_callback, 2)


def train_a_random_hook(rank, seed):
    program, delays, wrong = random.Random(seed), random.Random(seed + rank + 1), []
    own, side, gloo = dist.new_group(), dist.new_group(), dist.new_group(backend="gloo")
    channels = [(own, "sum"), (gloo, "sum"), (own, "single"), (own, "single", 1), (gloo, "single"), (side, "batch")]
    of_hook, of_callback = (program.sample(channels, program.randint(1, 2)) for _ in range(2))
    first_steps, waits = {"hook": program.choice([0, 2]), "callback": program.choice([0, 2])}, program.random() < 0.3
    place = program.randint(0, len(of_hook))

    def use(side, channels, value):
        for channel in channels if step >= first_steps[side] else ():
            time.sleep(delays.choice([0, 0, 0.002, 0.02]))
            if exchange(value, *channel) != value:
                wrong.append(channel[1])

    def hook(_, bucket):
        def report(done):
            use("callback", of_callback, value + 1)
            return done.value()[0]

        use("hook", of_hook[:place], value := 100 * step + 10 * bucket.index())
        future = dist.all_reduce(bucket.buffer(), group=own, async_op=True).get_future().then(report)
        if waits:
            future.wait()
        use("hook", of_hook[place:], value + 2)
        return future

    model, races = model_with(hook, process_group=own), not waits and set(of_hook) & set(of_callback) - {channels[0]}
    try:
        for step in range(4):  # noqa: B007
            backward(model)
    except RuntimeError:
        own.abort()  # As the end of the process would.
        side.abort()
        named_groups.fail(gloo.group_name, "the test is over")
        assert races and "sum" not in wrong and not (wrong and first_steps["callback"] < first_steps["hook"])
    else:
        assert not races and not wrong


def test_random_hooks_give_right_data_or_raise():
    run(train_a_random_hook, [[random.randrange(1 << 30)] for _ in range(int(os.environ.get("HOOK_PROGRAMS", 12)))])
