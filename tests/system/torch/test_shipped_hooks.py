"""Each DDP hook that PyTorch ships gives the bits that it gives on Gloo, whatever the ranks' delays."""

import random
import re
import time
from unittest import mock

import pytest
import ranks
import torch
import torch.distributed as dist
from test_callbacks import start
from torch.distributed.algorithms.ddp_comm_hooks import (
    ddp_zero_hook,
    debugging_hooks,
    default_hooks,
    post_localSGD_hook,
    powerSGD_hook,
    quantization_hooks,
)
from torch.distributed.algorithms.ddp_comm_hooks.optimizer_overlap_hooks import (
    _hook_then_optimizer,
    _OptimizerHookState,
)
from torch.distributed.optim import ZeroRedundancyOptimizer, as_functional_optim


def powersgd(hook=powerSGD_hook.powerSGD_hook, **options):
    return lambda group, _: (powerSGD_hook.PowerSGDState(group, start_powerSGD_iter=2, **options), hook)


def local_sgd(sums_locally):
    def make(group, _):
        own = [dist.new_group([rank], backend=dist.get_backend(group)) for rank in range(2)][dist.get_rank()]
        return post_localSGD_hook.PostLocalSGDState(group, own, 2, sums_locally), post_localSGD_hook.post_localSGD_hook

    return make


def zero(wrap, **options):
    def make(group, model):
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, group, overlap_with_ddp=True, lr=0.01)
        with mock.patch.object(dist, "get_backend", lambda _: "nccl"):  # It refuses Gloo for fear of races.
            return group, wrap(default_hooks.allreduce_hook, model, optimizer, **options)

    return make


def fused(group, model):
    optimizer = as_functional_optim(torch.optim.SGD, 0.01)
    return group, _hook_then_optimizer(default_hooks.allreduce_hook, _OptimizerHookState(optimizer, model.parameters()))


def plain(hook):
    return lambda group, _: (group, hook)


def with_stacked_gathers(hook):
    """The quantization hooks take a gather's result to be one tensor. It is a list on every backend for CPUs."""

    def gather(outputs, *arguments, **options):
        future = dist.distributed_c10d.all_gather(outputs, *arguments, **options).get_future()
        return mock.Mock(get_future=lambda: future.then(lambda _: [torch.stack(outputs)]))

    def make(group, _):
        dist.all_gather = gather
        return group, hook

    return make


HOOKS = {
    "noop": plain(debugging_hooks.noop_hook),
    "allreduce": plain(default_hooks.allreduce_hook),
    "fp16": plain(default_hooks.fp16_compress_hook),
    "bf16": plain(default_hooks.bf16_compress_hook),
    "fp16 wrapper": plain(default_hooks.fp16_compress_wrapper(default_hooks.allreduce_hook)),
    "bf16 wrapper": plain(default_hooks.bf16_compress_wrapper(default_hooks.allreduce_hook)),
    "PowerSGD": powersgd(),
    "cold PowerSGD": powersgd(warm_start=False, use_error_feedback=False),
    "wrapped PowerSGD": powersgd(default_hooks.fp16_compress_wrapper(powerSGD_hook.powerSGD_hook)),
    "post-local SGD": local_sgd(True),
    "post-local SGD without sums": local_sgd(False),
    "quantization by tensor": with_stacked_gathers(quantization_hooks.quantization_pertensor_hook),
    "quantization by channel": with_stacked_gathers(quantization_hooks.quantization_perchannel_hook),
    "ZeRO": zero(ddp_zero_hook.hook_with_zero_step),
    "interleaved ZeRO": zero(ddp_zero_hook.hook_with_zero_step_interleaved, shard_buckets=True),
    "fused optimizer": fused,
}
BROKEN_ON_GLOO = {
    "batched PowerSGD": powersgd(powerSGD_hook.batched_powerSGD_hook),
    "unchanged quantization by tensor": plain(quantization_hooks.quantization_pertensor_hook),
    "unchanged quantization by channel": plain(quantization_hooks.quantization_perchannel_hook),
}


def train(group, name, is_in_turn):
    """Returns the weights and gradients of every step. The reference waits for each bucket, since Gloo's race."""
    torch.manual_seed(0)
    layers = torch.nn.Sequential(*(torch.nn.Linear(48, 48) for _ in range(5)))
    model = torch.nn.parallel.DistributedDataParallel(layers, process_group=group, bucket_cap_mb=0.008)
    state, shipped = (HOOKS | BROKEN_ON_GLOO)[name](group, model)
    inputs, delays, record = torch.Generator().manual_seed(dist.get_rank()), random.Random(), []

    def hook(state, bucket):
        time.sleep(0 if is_in_turn else delays.random() / 200)
        future = shipped(state, bucket)
        if is_in_turn:
            future.wait()
        return future

    model.register_comm_hook(state, hook)
    for _ in range(6):
        model.zero_grad()
        model(torch.randn(8, 48, generator=inputs)).square().mean().backward()
        record += [tensor.detach().flatten().clone() for each in layers.parameters() for tensor in (each, each.grad)]
    return torch.cat(record)


def compare_with_gloo():
    start()
    for name in BROKEN_ON_GLOO:
        for backend in ("gloo", "taketurns"):
            with pytest.raises((AssertionError, RuntimeError)) as raised:
                train(dist.new_group(backend=backend), name, backend == "gloo")
            assert re.search("AssertionError|IndexError", raised.exconly()), name
    for name in HOOKS:
        expected = train(dist.new_group(backend="gloo"), name, True)
        assert torch.equal(train(dist.new_group(), name, False), expected), name
    dist.destroy_process_group()


def test_the_shipped_hooks_give_gloos_bits_or_fail_in_their_own_code_on_both():
    ranks.run(compare_with_gloo, 2)
