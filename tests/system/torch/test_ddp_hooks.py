"""Which callbacks of DDP's hooks run in place, and when signal handlers run if they do."""

import faulthandler
import functools
import signal
import sys
import tempfile
import time

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import reach
from test_callbacks import start, summed
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook


def model_with(hook, state=None):
    layers = torch.nn.Sequential(*(torch.nn.Linear(96, 96) for _ in range(6)))
    model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.03)
    model.register_comm_hook(state, hook)
    torch.manual_seed(dist.get_rank())
    return model


def backward(model):
    model.zero_grad()
    model(torch.randn(8, 96)).square().sum().backward()


def check_gradients(model):
    own = torch.cat([parameter.grad.flatten() for parameter in model.parameters()])
    dist.broadcast(first := own.clone(), 0)
    assert own.any() and torch.equal(own, first)


def clip_in_some_steps(is_hidden):
    """In step 4, rank 0 starts all its buckets first unless `then` waits, and the others take one at a time."""
    rank, table = start(), {"sum": dist.all_reduce}

    def clip(future):
        gradients = future.value()[0]
        if step % 5 == 4:
            dist.all_reduce(norm := gradients.norm())
            gradients /= norm
        return gradients

    def hidden(future):
        if step == 4:
            table["sum"](torch.ones(1))
        return future.value()[0]

    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(hidden if is_hidden else clip)
        if step == 4:
            if rank != 0:
                future.wait()
            elif bucket.is_last():
                tell("started")
        return future

    model = model_with(hook)
    for step in range(12):
        if step == 4 and rank != 0:
            hear("started") if is_hidden else time.sleep(0.5)
        try:
            backward(model)
        except RuntimeError as error:
            assert "the ranks differ" in str(error)
            return
        check_gradients(model)
    print("trained")


def test_a_callback_may_start_a_collective_in_only_some_steps():
    assert all("trained" in output for output in ranks.run(clip_in_some_steps, 3, False))


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_callback_may_start_a_hidden_collective_in_only_some_steps():
    assert all("trained" in output for output in ranks.run(clip_in_some_steps, 2, True))


def test_collectives_are_found_behind_helpers_and_not_in_conversions():
    class State:
        def __init__(self):
            self.itself = self

        def __call__(self, tensor):
            self.itself.share(tensor)

        def share(self, tensor):
            torch.distributed.broadcast(tensor, 0)

        def convert(self, tensor):
            return self.itself.convert(torch.gather(tensor, 0, tensor).scatter(0, tensor, 1) / dist.get_world_size())

    state = State()
    for helper, expected in [(state, True), (state.share, True), (dist.barrier, True), (state.convert, False)]:

        def call(tensor, helper=helper):
            return [helper(tensor) for _ in range(2)]

        for callback in (helper, call, torch.no_grad()(call), functools.partial(lambda f, x: f(x), helper)):
            assert reach.names_a_collective(callback) == expected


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
    assert not any("_thread.get_ident" in output for output in ranks.run(compile_the_step, 2))
