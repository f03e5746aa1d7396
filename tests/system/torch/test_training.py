"""DistributedDataParallel trains as it does on Gloo."""

import copy

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook


def train(group, hook=None, **options):
    torch.manual_seed(dist.get_rank())  # DDP must replace these weights with rank 0's.
    layers = [nn.Linear(64, 512), nn.BatchNorm1d(512), nn.Tanh(), nn.Linear(512, 512), nn.Tanh(), nn.Linear(512, 1)]
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*layers), process_group=group, **options)
    if hook:
        model.register_comm_hook(*hook)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.003)
    losses = []
    for _ in range(12):
        with model.no_sync():
            model(torch.randn(8, 64)).square().mean().backward()
        inputs = torch.randn(32, 64)
        loss = (model(inputs) - inputs[:, :1]).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    return torch.tensor(losses), copy.deepcopy(list(model.parameters()))


def compare_training():
    dist.init_process_group("taketurns")
    ours, gloo = dist.group.WORLD, dist.new_group(backend="gloo")
    for options in [{"bucket_cap_mb": 0.1}, {"find_unused_parameters": True, "gradient_as_bucket_view": True}]:
        torch.testing.assert_close(train(ours, **options), train(gloo, **options))
    halves = [train(group, (group, default_hooks.fp16_compress_hook)) for group in (ours, gloo)]
    torch.testing.assert_close(*halves, rtol=1e-2, atol=1e-3)
    # This hook waits for collectives inside the callbacks of others.
    states = [powerSGD_hook.PowerSGDState(group, start_powerSGD_iter=2) for group in (ours, gloo)]
    compressed = [
        train(state.process_group, (state, powerSGD_hook.powerSGD_hook), bucket_cap_mb=99) for state in states
    ]
    torch.testing.assert_close(*compressed, rtol=1e-3, atol=1e-4)
    dist.destroy_process_group()


@pytest.mark.parametrize("size", [2, 3, 4])
def test_losses_and_weights_match(size):
    ranks.run(compare_training, size)


def declare():
    dist.init_process_group("taketurns")
    taketurns_torch.declare_burst(4_000_000)
    dist.all_reduce(torch.ones(1_000_000))
    statistics = taketurns_torch.statistics()
    assert statistics["bursts"]["expected_bytes"] == pytest.approx(4_000_000, abs=16)
    assert sum(flow["bytes_sent"] for flow in statistics["flows"]) >= 4_000_000
    assert 'job="test"' in taketurns_torch.prometheus(labels={"job": "test"})


def test_hints_and_statistics():
    ranks.run(declare, 2)
