"""A DistributedDataParallel job that loses a rank, goes on without it, and takes in a replacement.

    python examples/ddp/elastic.py

It starts three ranks, kills rank 0 and the store with it, and then starts a fourth process. In the end each rank prints
a digest of its weights, and the digests are equal.
"""

import argparse
import hashlib
import os
import socket
import subprocess
import sys

import torch
import torch.distributed as dist
from taketurns_torch import elastic
from torch import nn

RANKS = 3


class Trainer:
    def __init__(self, has_state: bool) -> None:
        self.has_state = has_state  # A newcomer has none until share_state() has succeeded.
        self.network = nn.Sequential(nn.Linear(64, 512), nn.ReLU(), nn.Linear(512, 512), nn.ReLU(), nn.Linear(512, 1))
        self.optimizer = torch.optim.Adam(self.network.parameters())
        self.steps = 0
        self.model: nn.Module | None = None  # DDP belongs to one generation of the group.

    def train(self, steps: int, ranks: int) -> None:
        """Ends after at least so many steps, once the job has all its ranks."""
        while self.steps < steps or dist.get_world_size() < ranks or self.model is None:
            waiting = None
            try:
                self.compute_gradients()
                # The step's last collective decides whether it counts. This one also tells all ranks of newcomers.
                waiting = torch.tensor(elastic.newcomers_waiting())
                dist.all_reduce(waiting)
            except RuntimeError as error:
                if "taketurns" not in str(error):
                    raise
                self.model = None
                elastic.shrink()
                print(f"shrank to {dist.get_world_size()} ranks after step {self.steps}", flush=True)
                if waiting is not None and elastic.generation().last_call_took_effect:
                    self.step()
                continue
            self.step()
            if waiting > 0:
                self.model = None
                elastic.grow(int(waiting))
                print(f"grew to {dist.get_world_size()} ranks after step {self.steps}", flush=True)

    def compute_gradients(self) -> None:
        if self.model is None:
            self.share_state()
            self.model = nn.parallel.DistributedDataParallel(self.network)
        inputs = torch.randn(32, 64)
        self.optimizer.zero_grad()
        nn.functional.mse_loss(self.model(inputs), inputs.sin().sum(1, keepdim=True)).backward()

    def share_state(self) -> None:
        """Survivors come before newcomers, so rank 0 has the state unless all who had it may have been lost."""
        own = (self.steps, self.network.state_dict(), self.optimizer.state_dict())
        shared = [own if self.has_state else None]
        dist.broadcast_object_list(shared, src=0)
        if shared[0] is None:
            sys.exit("The ranks that had the weights are gone. Restart the job from a checkpoint.")
        steps, weights, optimizer = shared[0]
        assert not self.has_state or self.steps == steps, "the survivors have applied the same steps"
        self.network.load_state_dict(weights)
        self.optimizer.load_state_dict(optimizer)
        self.steps, self.has_state = steps, True

    def step(self) -> None:
        self.optimizer.step()
        self.steps += 1
        if self.steps == 20:
            print(f"training at {elastic.address()}", flush=True)


def run_rank(steps: int, address: str | None) -> None:
    trainer = Trainer(has_state=address is None)
    if address:
        elastic.join(address)
    else:
        dist.init_process_group("taketurns")
    trainer.train(steps, RANKS)
    weights = nn.utils.parameters_to_vector(trainer.network.parameters()).tolist()
    print(f"weights {hashlib.sha256(repr(weights).encode()).hexdigest()[:16]} after step {trainer.steps}", flush=True)
    dist.destroy_process_group()


def launch(steps: int) -> None:
    # It never listens, so PyTorch's store can share its port, which no other program is given meanwhile.
    reserved = socket.socket()
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("", 0))
    job = {"WORLD_SIZE": str(RANKS), "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reserved.getsockname()[1])}

    def start(*arguments: str, **variables: str) -> subprocess.Popen[str]:
        command = [sys.executable, __file__, f"--steps={steps}", *arguments]
        environment = {"OMP_NUM_THREADS": "1", **os.environ, **variables}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)

    ranks = [start(RANK=str(rank), **job) for rank in range(RANKS)]
    try:
        addresses = [rank.stdout.readline().split()[-1] for rank in ranks if rank.stdout]
        ranks[0].kill()
        ranks.append(start(f"--join={addresses[-1]}"))
        outputs = [rank.communicate()[0] for rank in ranks[1:]]
    finally:
        reserved.close()
        for rank in ranks:
            rank.kill()
    print(*outputs, sep="", end="")
    if any(rank.returncode for rank in ranks[1:]) or len({output.splitlines()[-1] for output in outputs}) != 1:
        sys.exit("The ranks did not end alike.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--join", metavar="ADDRESS", help="join a running job, through the rank that printed this")
    options = parser.parse_args()
    if options.join or "RANK" in os.environ:
        run_rank(options.steps, options.join)
    else:
        launch(options.steps)


if __name__ == "__main__":
    main()
