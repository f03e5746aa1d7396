"""Trains a model of eight buckets with PowerSGD."""

import os

import torch
import torch.distributed as dist
from check import verdict
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook


def train(device, models_group, hooks_group):
    torch.manual_seed(0)
    network = torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(8))).to(device)
    model = torch.nn.parallel.DistributedDataParallel(network, process_group=models_group, bucket_cap_mb=0.01)
    model.register_comm_hook(PowerSGDState(hooks_group, start_powerSGD_iter=2), powerSGD_hook)
    try:
        for step in range(12):  # noqa: B007
            model.zero_grad()
            model(torch.full([1, 64], dist.get_rank() + 1.0).to(device)).sum().backward()
        verdict(False, f"rank {dist.get_rank()} trained 12 steps on {device}")
    except RuntimeError as error:
        cause = str(error).partition("taketurns: ")[2][:200] or error
        verdict(True, f"rank {dist.get_rank()} failed in step {step}: {cause}")
    os._exit(0)
