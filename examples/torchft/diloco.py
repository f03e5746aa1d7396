"""Trains across sites with torchft's DiLoCo. Each site is one replica, which may fail and come back at any time.

It needs torchft 0.3 and PyTorch 2.14. docs/sites.md says how to start it.
"""

import argparse
import hashlib
import os
import socket
import time
from datetime import timedelta
from typing import Any

import taketurns_torch
import torch
import torch.distributed as dist
from torch import nn
from torchft import Manager
from torchft.checkpointing.pg_transport import PGTransport
from torchft.local_sgd import DiLoCo


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", help="any name that no other site has")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--steps-per-round", type=int, default=20)
    parser.add_argument("--step-seconds", type=float, default=0.05, help="stands in for a larger model's work")
    parser.add_argument("--timeout", type=float, default=30, help="after this, the others go on without a silent site")
    arguments = parser.parse_args()
    timeout = timedelta(seconds=arguments.timeout)

    device = torch.device("cuda", int(os.environ["LOCAL_RANK"])) if torch.cuda.is_available() else torch.device("cpu")
    if device.type == "cuda":
        torch.cuda.set_device(device)
    dist.init_process_group("nccl" if device.type == "cuda" else "gloo")  # Within the site.
    between_sites = taketurns_torch.process_group(timeout)

    torch.manual_seed(0)
    network = nn.Sequential(nn.Linear(32, 512), nn.ReLU(), nn.Linear(512, 1)).to(device)
    model = nn.parallel.DistributedDataParallel(network)
    inner = torch.optim.AdamW(network.parameters(), lr=1e-3)
    outer = torch.optim.SGD(network.parameters(), lr=0.7, momentum=0.9, nesterov=True)

    def load_state(state: dict[str, Any]) -> None:
        network.load_state_dict(state["network"])
        inner.load_state_dict(state["inner"])

    manager = Manager(
        pg=between_sites,
        state_dict=lambda: {"network": network.state_dict(), "inner": inner.state_dict()},
        load_state_dict=load_state,
        checkpoint_transport=PGTransport(between_sites, timeout, device),  # A returning site gets its weights this way.
        replica_id=arguments.site,
        hostname=os.environ.get("TAKETURNS_ADDRESS") or socket.gethostname(),
        min_replica_size=1,
        use_async_quorum=False,
        timeout=timeout,
    )

    torch.seed()  # Each rank draws data of its own.
    with DiLoCo(manager, [network], inner, outer, sync_every=arguments.steps_per_round):
        while (rounds := manager.current_step()) < arguments.rounds:
            inputs = torch.randn(64, 32, device=device)
            loss = nn.functional.mse_loss(model(inputs), inputs.sum(1, keepdim=True))
            inner.zero_grad()
            loss.backward()
            time.sleep(arguments.step_seconds)
            inner.step()  # At the end of a round, this also averages the sites' changes.
            if manager.current_step() != rounds and dist.get_rank() == 0:
                weights = nn.utils.parameters_to_vector(network.parameters()).detach().cpu().numpy()
                print(
                    f"round {manager.current_step()}: sites {manager.num_participants()}, loss {loss.item():.3f}, "
                    f"weights {hashlib.sha256(weights).hexdigest()[:12]}",
                    flush=True,
                )
    manager.shutdown()
    between_sites.shutdown()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
