"""One rank of a small transformer, for real_jobs.py. Pauses in each block stand in for a GPU's work.

It prints a line after one step, waits for a line, trains, and prints its record as JSON.
"""

import json
import sys
import time
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from mixes import Job
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

TOKENS = 256


def make_model(job: Job) -> Any:
    def pause(_block: Any, _inputs: Any, output: Any) -> Any:
        time.sleep(job.pause_ms / job.layers / 3e3)
        output.register_hook(lambda _: time.sleep(2 * job.pause_ms / job.layers / 3e3))
        return output

    torch.manual_seed(0)
    blocks = [nn.TransformerEncoderLayer(job.width, 4, 4 * job.width, 0, batch_first=True) for _ in range(job.layers)]
    for block in blocks:
        block.register_forward_hook(pause)
    model = nn.Sequential(nn.Embedding(TOKENS, job.width), *blocks, nn.Linear(job.width, TOKENS))
    if job.style in ("ddp", "ckpt"):
        return nn.parallel.DistributedDataParallel(model)
    shape = {"shard": job.ranks} if job.style == "fsdp" else {"replicate": 2, "shard": job.ranks // 2}
    mesh = init_device_mesh("cpu", tuple(shape.values()), mesh_dim_names=tuple(shape))
    for part in [*blocks, model]:
        fully_shard(part, mesh=mesh)
    return model


def step(model: Any, optimizer: Any) -> float:
    tokens = torch.randint(TOKENS, (1, 4))
    loss = nn.functional.cross_entropy(model(tokens)[0], tokens[0])
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return float(loss.item())


def main() -> None:
    backend, folder, job = sys.argv[1], sys.argv[2], Job(*json.loads(sys.argv[3]))
    dist.init_process_group(backend)
    model = make_model(job)
    savers, saving = dist.new_group() if job.style == "ckpt" else None, None
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    torch.manual_seed(dist.get_rank())
    loss = step(model, optimizer)
    print("ready", flush=True)
    sys.stdin.readline()

    ends, cpu = [time.monotonic()], time.process_time()
    for number in range(job.steps):
        loss = step(model, optimizer)
        if savers and number % 20 == 10:
            if saving:
                saving.result()
            saving = checkpoint.async_save(
                {"model": model.state_dict()}, checkpoint_id=f"{folder}/{number}", process_group=savers
            )
        ends.append(time.monotonic())
    if saving:
        saving.result()
    print(json.dumps({"ends": ends, "cpu": time.process_time() - cpu, "loss": loss}))
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
