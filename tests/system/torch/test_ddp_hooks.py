"""The callbacks of DDP's hooks neither race with the backward pass nor hold it up."""

import contextlib
import faulthandler
import signal
import sys
import tempfile
import threading
import time

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from test_callbacks import start, summed
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook


def model_with(hook, state=None, **options):
    layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(6)))
    model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03, **options)
    model.register_comm_hook(state, hook)
    torch.manual_seed(dist.get_rank())
    return model


def backward(model):
    model.zero_grad()
    model(torch.randn(8, 96)).square().sum().backward()


def check_gradients(model):
    own = torch.cat([parameter.grad.to_dense().flatten() for parameter in model.parameters()])
    dist.broadcast(first := own.clone(), 0)
    assert own.any() and torch.equal(own, first)


def clip_in_some_steps(waits):
    """In steps 4 and 9, the late ranks find each bucket's sum done at once, and rank 0 finds none done."""
    rank, table, clipped = start(), {"sum": dist.all_reduce}, set()

    def hook(_, bucket):
        def clip(future):
            gradients = future.value()[0]
            if step % 5 == 4:
                table["sum"](norm := gradients.norm())
                gradients /= norm
            clipped.add((step, bucket.index()))
            return gradients

        work = dist.all_reduce(bucket.buffer(), async_op=True)
        while rank != 0 and not work.get_future().done():
            time.sleep(0.001)
        future = work.get_future().then(clip)
        if waits:
            ways = {"future": future.wait, "work": work.wait, "all": torch.futures.collect_all([future]).wait}
            ways |= {"barrier": dist.barrier, "poll": lambda: list(iter(work.is_completed, True))}
            ways[waits]()
            assert (step, bucket.index()) in clipped
        elif bucket.is_last() and rank == 0:
            tell(step)
        return future

    model = model_with(hook)
    for step in range(12):
        if step % 5 == 4 and rank != 0 and not waits:
            hear(step)
        backward(model)
        check_gradients(model)


@pytest.mark.parametrize("waits", [None, "future", "work", "all", "barrier", "poll"])
def test_a_callback_may_start_a_hidden_collective_in_only_some_steps(waits):
    ranks.run(clip_in_some_steps, 3, waits)


def wait_on_only_one_rank():
    rank = start()

    def clip(future):
        dist.all_reduce(norm := future.value()[0].norm())
        return future.value()[0] / norm

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clip)
        if rank != 0:
            future.wait()
        return future

    with pytest.raises(RuntimeError, match="the ranks differ"):
        backward(model_with(hook, find_unused_parameters=True))


def test_a_hook_that_waits_for_a_communicating_callback_on_only_one_rank_fails():
    ranks.run(wait_on_only_one_rank, 2)


def through_an_own_future(_, bucket):
    own = torch.futures.Future()
    summed(1).add_done_callback(lambda _: summed(2).then(own.set_result))
    return own.then(lambda _: dist.all_reduce(bucket.buffer(), async_op=True).get_future().wait()[0])


def kinds_of_hook():
    for options in ({}, {"warm_start": False}):
        yield powerSGD_hook.powerSGD_hook, powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2, **options)
    yield default_hooks.fp16_compress_hook, None
    yield through_an_own_future, None


def run_ahead():
    """Rank 1 begins each backward pass only when rank 0 has passed its last layer."""
    rank = start()
    for kind, (hook, state) in enumerate([*kinds_of_hook(), (None, None)]):
        sparse = torch.nn.Embedding(10, 96, sparse=True)
        model = model_with(hook, state) if hook else torch.nn.parallel.DistributedDataParallel(sparse)
        for step in range(4):
            inputs = torch.randn(8, 96, requires_grad=True).clone()
            inputs.register_hook(lambda _, note=(kind, step): tell(note))
            loss = (model(inputs) if hook else inputs + model(torch.randint(10, [8]))).square().sum()
            if rank == 1:
                hear((kind, step))
            loss.backward()
            check_gradients(model)


def test_no_hook_or_sparse_gradient_waits_in_the_middle_of_the_backward_pass():
    ranks.run(run_ahead, 2)


def train_unevenly(options):
    rank = start()
    for hook, state in kinds_of_hook():
        model, is_uneven = model_with(hook, state, **options), "static_graph" not in options
        with model.join() if is_uneven else contextlib.nullcontext():
            for _ in range(4 + 2 * rank * is_uneven):
                backward(model)
        backward(model)
        check_gradients(model)


@pytest.mark.parametrize("options", [{}, {"find_unused_parameters": True}, {"static_graph": True}], ids=str)
def test_callbacks_may_communicate_where_hooks_run_outside_the_backward_pass(options):
    ranks.run(train_unevenly, 2, options)


def train_a_static_graph_of_two_types():
    start()
    signal.alarm(120)
    layers = torch.nn.Sequential(torch.nn.Linear(96, 96), torch.nn.Linear(96, 96).double())
    layers[0].register_forward_hook(lambda _, __, output: output.double())
    model = torch.nn.parallel.DistributedDataParallel(layers, static_graph=True)
    model.register_comm_hook(None, lambda _, bucket: default_hooks.allreduce_hook(None, bucket).then(clip))

    def clip(future):
        dist.all_reduce(norm := future.value().norm())
        return future.value() / norm

    for _ in range(3):
        backward(model)
        check_gradients(model)


def test_callbacks_may_communicate_in_a_static_graph_with_several_buckets():
    ranks.run(train_a_static_graph_of_two_types, 2)


def get_a_signal_between_buckets():
    rank, events, action = start(), [], None

    def hook(state, bucket):
        future = powerSGD_hook.powerSGD_hook(state, bucket)
        if action and rank == 0 and bucket.index() == 0:
            signal.raise_signal(signal.SIGTERM)
        events.append("bucket")
        return future

    def handler(*_):
        events.append("handler")
        action()

    signal.signal(signal.SIGTERM, handler)
    model = model_with(hook, powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2))
    with tempfile.TemporaryFile() as stacks:
        faulthandler.register(signal.SIGTERM, stacks, all_threads=False, chain=True)
        for _ in range(4):
            backward(model)
        actions = {
            2: lambda: events.append(summed(1).wait()[0]),
            ZeroDivisionError: lambda: 1 / 0,
            SystemExit: sys.exit,
        }
        for outcome in actions:
            action = actions.get(outcome)
            events.clear()
            try:
                backward(model)
                if rank != 0:
                    handler()
            except (ZeroDivisionError, SystemExit) as error:
                events.append(type(error))
            assert events[-4:] == ["bucket", "bucket", "handler", outcome] and events.count("handler") == 1
            assert signal.getsignal(signal.SIGTERM) is handler
            check_gradients(model)
        stacks.seek(0)
        assert stacks.read().count(b"most recent call first") == (3 if rank == 0 else 0)


def test_a_handler_runs_after_a_backward_pass_with_powersgd():
    ranks.run(get_a_signal_between_buckets, 2)


def compile_the_step():
    start()
    signal.signal(signal.SIGTERM, print)
    model = model_with(powerSGD_hook.powerSGD_hook, powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2))
    step = torch.compile(lambda output: output.square().sum().backward(), backend="eager")
    for _ in range(4):
        step(model(torch.randn(8, 96)))
        check_gradients(model)
        assert signal.getsignal(signal.SIGTERM) is print


def test_a_compiled_step_may_call_backward():
    assert not any("_thread.get_ident" in output or "taketurns" in output for output in ranks.run(compile_the_step, 2))


def clipping(group, then=lambda: None):
    def clip(future):
        dist.all_reduce(norm := future.value()[0].norm(), group=group)
        then()
        return future.value()[0] / norm

    return clip


def summing_and_clipping(*arguments):
    def hook(_, bucket):
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clipping(*arguments))

    return hook


def finish_all_buckets_at_the_last():
    start()
    signal.alarm(120)
    held = []

    def hook(state, bucket):
        held.append((powerSGD_hook.powerSGD_hook(state, bucket).wait(), own := torch.futures.Future()))
        while held and bucket.is_last():
            gradients, future = held.pop()
            future.set_result(gradients)
        return own

    model = model_with(hook, powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2))
    for _ in range(4):
        backward(model)
        check_gradients(model)


def test_a_hook_with_powersgd_may_complete_a_future_at_a_later_bucket():
    ranks.run(finish_all_buckets_at_the_last, 2)


def train_two_models(shares_groups):
    """With shared groups the order must hold although rank 1 is late. With their own, it may differ."""
    rank = start()

    def make_model():
        group, side = (None if shares_groups else dist.new_group() for _ in range(2))

        def hook(_, bucket):
            return dist.all_reduce(bucket.buffer(), group=group, async_op=True).get_future().then(clipping(side))

        return model_with(hook, process_group=group, find_unused_parameters=True)

    models = [make_model(), make_model()]
    for step in range(3):
        loss = sum(model(torch.randn(8, 96)).sum() for model in models[:: 1 if shares_groups or rank else -1])
        time.sleep(5 if shares_groups and rank and step == 0 else 0)
        loss.backward()
        for model in models:
            check_gradients(model)


@pytest.mark.parametrize("shares_groups", [False, True])
def test_two_models_may_share_a_backward_pass(shares_groups):
    ranks.run(train_two_models, 2, shares_groups)


def train_two_models_with_one_side_group():
    """Rank 0's first model is slow to reach the unused group, and rank 1's second."""
    rank, side = start(), dist.new_group()

    def hook(index, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.then(lambda _: time.sleep(0.5 * (rank != index and bucket.index() == 0)))
        return future.then(clipping(side))

    models = [model_with(hook, index) for index in range(2)]
    models[1].module[0].weight.register_hook(lambda _: time.sleep(1))
    for order in (1, -1, 1):
        sum(model(torch.randn(8, 96)).sum() for model in models[::order]).backward()
        for model in models:
            check_gradients(model)


def test_two_models_callbacks_may_share_a_group_that_nothing_else_uses():
    ranks.run(train_two_models_with_one_side_group, 2)


def take_the_callbacks_group_in_the_hook():
    """From step 2 on, the hook sums there too. Rank 0's is slow, and so are rank 1's callbacks."""
    rank, side = start(), dist.new_group()

    def hook(_, bucket):
        if step > 1:
            time.sleep(0.05 * (1 - rank))
            dist.all_reduce(torch.ones(3), group=side)
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future.then(lambda _: time.sleep(0.1 * rank))
        return future.then(clipping(side))

    model = model_with(hook)
    for step in range(4):  # noqa: B007
        backward(model)
        check_gradients(model)


def test_callbacks_stop_again_once_the_hook_has_used_their_group():
    ranks.run(take_the_callbacks_group_in_the_hook, 2)


def raise_between_buckets():
    start()
    has_run = threading.Event()

    def hook(_, bucket):
        if bucket.index() > 0:
            raise MemoryError
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(clipping(None))
        future.add_done_callback(lambda _: has_run.set())
        return future

    with pytest.raises((MemoryError, RuntimeError)):
        backward(model_with(hook, find_unused_parameters=True))
    time.sleep(dist.get_rank())
    assert summed(1).wait()[0] == 2 and has_run.wait(60)


def test_callbacks_run_although_the_backward_pass_has_raised():
    ranks.run(raise_between_buckets, 2)


def catch_the_error_of_an_inner_pass():
    start()

    def probe(_):
        used, unused = torch.ones(1, requires_grad=True), torch.ones(1, requires_grad=True)
        with torch.enable_grad(), pytest.raises(RuntimeError, match="not have been used"):
            torch.autograd.grad(used.sum(), [used, unused])

    model = model_with(summing_and_clipping(None), find_unused_parameters=True)
    model.module[0].weight.register_hook(probe)
    backward(model)
    check_gradients(model)


def test_an_error_that_the_backward_pass_catches_cancels_no_callback():
    ranks.run(catch_the_error_of_an_inner_pass, 2)


def clip_in_many_steps():
    start()
    signal.alarm(ranks.PATIENCE // 2)
    model = model_with(summing_and_clipping(None), find_unused_parameters=True)
    model.module[2].weight.register_hook(lambda _: time.sleep(0.1 * dist.get_rank()))
    for _ in range(10):
        backward(model)
        check_gradients(model)


def test_callbacks_may_communicate_behind_the_debugging_wrapper():
    ranks.run(clip_in_many_steps, 2, TORCH_DISTRIBUTED_DEBUG="DETAIL")


def profile_powersgd():
    start()
    model = model_with(powerSGD_hook.powerSGD_hook, powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2))
    for _ in range(3):
        backward(model)
    with torch.profiler.profile() as profile:
        backward(model)
    assert sum(event.name == "taketurns:all_reduce" for event in profile.events()) >= 3


def test_the_profiler_shows_the_sums_of_powersgd():
    ranks.run(profile_powersgd, 2)
