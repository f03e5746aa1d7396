#!/usr/bin/env python3
"""Times collectives between machines on one backend, and checks every answer. Start it once on each machine.

It needs PyTorch, the taketurns wheel, and PyTorch's usual variables: RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT.
Rank 0 prints the slowest rank's mean time for each call.
"""

import argparse

import torch
import torch.distributed as dist
from beside_gloo import BACKENDS, calls_for, time_call


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("backend", choices=BACKENDS)
    parser.add_argument("--calls", nargs="+", choices=list(calls_for(0, 1)), default=["all_reduce", "all_to_all"])
    parser.add_argument("--sizes", nargs="+", type=lambda text: int(float(text)), default=[4_000, 4_000_000])
    options = parser.parse_args()
    torch.set_num_threads(1)
    dist.init_process_group(options.backend)
    calls = calls_for(dist.get_rank(), dist.get_world_size())
    for name in options.calls:
        for size in options.sizes:
            milliseconds, cpu = time_call(calls[name], size)
            if dist.get_rank() == 0:
                print(f"{options.backend} {name} {size / 1e6:g} MB: {milliseconds:.4g} ms, {cpu:.3g} CPU s/GB")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
