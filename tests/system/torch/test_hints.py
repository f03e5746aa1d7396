"""The backend says when a backward pass computes, and a model can say so to the NCCL plugin."""

import contextlib
import ctypes
import time
import types

import late_device
import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook, fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

WIDTH = 256
LAYER_BYTES = 4 * WIDTH**2


class Layers(nn.Module):
    """Its pauses are all alike, so that by them alone each bucket would be a burst."""

    def __init__(self, count, is_reentrant=False):
        super().__init__()
        torch.manual_seed(0)
        self.layers = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(count))
        self.is_reentrant = is_reentrant

    def forward(self, value):
        for layer in self.layers:
            value = checkpoint(layer, value, use_reentrant=True) if self.is_reentrant else layer(value)
            value.register_hook(lambda _: time.sleep(0.02))
        return value


def wrapped(count, **options):
    return DistributedDataParallel(Layers(count, **options), bucket_cap_mb=0.2)


def step(model):
    model.zero_grad()
    model(torch.full((1, WIDTH), dist.get_rank() + 1.0, requires_grad=True)).sum().backward()


def expected_bytes(after=None):
    if after:
        step(after)
    return taketurns_torch.statistics()["bursts"]["expected_bytes"]


def train_two_models_by_turns():
    dist.init_process_group("taketurns")
    models = {count: wrapped(count) for count in (2, 5)}
    expected = [[expected_bytes(after=model) for model in models.values()] for _ in range(6)]
    assert expected[-1] == pytest.approx([count * LAYER_BYTES for count in models], rel=0.02)


def test_each_backward_pass_is_a_burst_of_its_own_size():
    ranks.run(train_two_models_by_turns, 2, TAKETURNS_SHARED_MEMORY="0")


def end_the_state(how):
    """A burst begins only where the job did not compute before, so one that begins shows that the state has ended."""
    dist.init_process_group("taketurns")
    began = []

    def probe():
        time.sleep(0.5)
        taketurns_torch.set_computing(True)
        began.append(expected_bytes() < 1_000_000)

    def hook(_):
        work = dist.all_reduce(torch.ones(50_000), async_op=True)
        if how == "wait":
            work.wait()
        elif how == "future":
            work.get_future().wait()
        elif how == "poll":
            while not work.is_completed():
                time.sleep(0.001)
        elif how == "exception":
            raise KeyError
        if how != "end":
            probe()

    taketurns_torch.set_computing(True)
    dist.all_reduce(
        torch.ones(500_000)
    )  # The pass is expected to be as large, and the next burst as small as the pass.
    taketurns_torch.set_computing(False)
    dist.barrier()
    value = torch.ones(1, requires_grad=True)
    value.register_hook(hook)
    with contextlib.suppress(KeyError):
        value.sum().backward()
    if not began:
        probe()
    assert began == [how != "nothing"]


@pytest.mark.parametrize("how", ["wait", "future", "poll", "exception", "end", "nothing"])
def test_computing_ends_in_every_wait(how):
    ranks.run(end_the_state, 2, how, TAKETURNS_SHARED_MEMORY="0")


def run_ahead_of_a_device(catches_up):
    knobs = late_device.add()
    dist.init_process_group("taketurns")
    taketurns_torch.set_computing(True)
    dist.all_reduce(torch.ones(500_000))
    taketurns_torch.set_computing(False)
    dist.barrier()
    works, gradient, value = [], torch.ones(50_000).to("late"), torch.ones(1).to("late").requires_grad_()

    def hook(_):
        works.append(dist.all_reduce(gradient, async_op=True))
        late_device.stall()

    value.register_hook(hook)
    value.backward(torch.ones_like(value))
    works[0].wait()
    if catches_up:
        knobs.is_stalled = 0
        dist.all_reduce(torch.ones(1).to("late"))  # Its copies come after the hint.
    time.sleep(0.5)
    taketurns_torch.set_computing(True)
    assert (expected_bytes() < 1_000_000) == catches_up
    knobs.is_stalled = 0


@pytest.mark.parametrize("catches_up", [False, True])
def test_computing_ends_with_the_devices_pass_and_not_the_hosts(catches_up):
    late_device.compiled()
    ranks.run(run_ahead_of_a_device, 2, catches_up, TAKETURNS_SHARED_MEMORY="0")


def train_with_reentrant_checkpoints():
    dist.init_process_group("taketurns")
    model = wrapped(4, is_reentrant=True)
    for is_computing in (True, False):
        taketurns_torch.set_computing(is_computing)
    for _ in range(3):
        step(model)
    taketurns_torch.set_computing(True)  # The next burst is expected to be as large as all since the last hint.
    assert expected_bytes() == pytest.approx(3 * 4 * LAYER_BYTES, rel=0.02)


def test_nested_passes_do_not_cut_the_burst():
    ranks.run(train_with_reentrant_checkpoints, 2, TAKETURNS_SHARED_MEMORY="0")


def train_with_checkpoints_and_no_hint():
    dist.init_process_group("taketurns")
    model = wrapped(4, is_reentrant=True)
    forward, steady_steps = 0.6, 0  # It must be the longest pause however busy the machine is, and the same each time.
    while steady_steps < 6:
        began = time.monotonic()
        step(model)
        dist.all_reduce(longest := torch.tensor(time.monotonic() - began), dist.ReduceOp.MAX)
        forward, steady_steps = (8 * longest.item(), 0) if 4 * longest > forward else (forward, steady_steps + 1)
        time.sleep(forward)
    assert expected_bytes() == pytest.approx(4 * LAYER_BYTES, rel=0.02)


def test_nested_passes_are_learned_as_one_burst():
    ranks.run(train_with_checkpoints_and_no_hint, 2, TAKETURNS_SHARED_MEMORY="0")


def give_hints_to_the_plugin(compresses):
    import taketurns_nccl

    dist.init_process_group("gloo")
    plain, hinting = wrapped(3), wrapped(3)
    plain.register_comm_hook(None, fp16_compress_hook if compresses else allreduce_hook)
    taketurns_nccl.give_hints(hinting, fp16_compress_hook if compresses else None)
    for _ in range(2):
        step(plain)
        step(hinting)
    said = []
    taketurns_nccl._plugin.taketurns_nccl_set_computing = lambda argument: said.append(bool(argument.value))
    step(hinting)
    assert said == [False, True, True, True, False]
    for ours, theirs in zip(hinting.parameters(), plain.parameters(), strict=True):
        assert torch.equal(ours.grad, theirs.grad)
    with pytest.raises(TypeError, match="DistributedDataParallel model, not Layers"):
        taketurns_nccl.give_hints(plain.module)


@pytest.mark.parametrize("compresses", [False, True])
def test_a_model_gives_hints_to_the_nccl_plugin(compresses):
    ranks.run(give_hints_to_the_plugin, 2, compresses)


def test_a_gpus_hint_waits_in_its_stream(monkeypatch):
    import taketurns_nccl

    queued = []
    pointer = ctypes.c_void_p
    driver = ctypes.CFUNCTYPE(ctypes.c_int, pointer, pointer, pointer)(
        lambda *call: queued.append(call) or len(queued) - 1
    )
    monkeypatch.setattr(taketurns_nccl, "_launch_host_function", lambda: driver)
    monkeypatch.setattr(torch.cuda, "current_stream", lambda _: types.SimpleNamespace(cuda_stream=1 << 40))
    taketurns_nccl.set_computing(True, "cuda:0")
    with pytest.raises(RuntimeError, match="refused to queue a hint, with the error 1"):
        taketurns_nccl.set_computing(False, "cuda:0")
    function = ctypes.cast(taketurns_nccl._plugin.taketurns_nccl_set_computing, pointer).value
    assert queued == [(1 << 40, function, 1), (1 << 40, function, None)]
