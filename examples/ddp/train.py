"""An ordinary DistributedDataParallel job: a small transformer learns to continue counting.

    torchrun --nproc-per-node 2 examples/ddp/train.py --backend taketurns

Nothing in it knows about Taketurns. Each rank prints each iteration's number, its seconds, those of them that it spent
computing, and its loss.
"""

import argparse
import time

import torch
import torch.distributed as dist
from torch import nn

VOCABULARY = 2048
CONTEXT = 64


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backend", default="gloo")
    parser.add_argument("--iterations", type=int, default=100)
    parser.add_argument("--batch", type=int, default=8)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--bucket-mb", type=float, help="by default, PyTorch's 25")
    options = parser.parse_args()

    dist.init_process_group(options.backend)
    torch.manual_seed(dist.get_rank())
    width = options.width
    layers = [
        nn.TransformerEncoderLayer(width, 4, 4 * width, dropout=0, batch_first=True) for _ in range(options.layers)
    ]
    network = nn.Sequential(nn.Embedding(VOCABULARY, width), *layers, nn.Linear(width, VOCABULARY))
    model = nn.parallel.DistributedDataParallel(network, bucket_cap_mb=options.bucket_mb)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.3)

    for iteration in range(options.iterations):
        start, start_of_work = time.perf_counter(), time.thread_time()
        tokens = torch.randint(VOCABULARY, (options.batch, 1)) + torch.arange(CONTEXT)
        loss = nn.functional.cross_entropy(
            model(tokens % VOCABULARY).flatten(0, 1), (tokens.flatten() + 1) % VOCABULARY
        )
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        seconds, computing = time.perf_counter() - start, time.thread_time() - start_of_work
        print(f"{iteration} {seconds:.4f} {computing:.4f} {loss.item():.4f}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
