"""Times a sum of tensors on the tests' accelerator and on the CPU by turns, with copies as slow as the link.

Run it as root, with a Python that has PyTorch and the taketurns wheel. Each rank has a shaped link of its own.
A cell gives the median call and, in brackets, the best and the worst.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import namespaces
import torch
import torch.distributed as dist

sys.path.append(str(Path(__file__).parents[2] / "tests/system/torch"))
import late_device  # type: ignore[import]  # noqa: E402


def time_a_sum(values: torch.Tensor, device: str) -> float:
    data = (values + dist.get_rank()).to(device)
    late_device.synchronize()
    dist.barrier()
    began = time.perf_counter()
    dist.all_reduce(data)
    seconds = torch.tensor(time.perf_counter() - began)
    assert torch.equal(data.cpu(), values * dist.get_world_size() + sum(range(dist.get_world_size())))
    dist.all_reduce(seconds, dist.ReduceOp.MAX)
    return float(seconds)


def run_rank(rank: int, store: str, options: argparse.Namespace) -> None:
    namespaces.become_host(rank, mtu=9000)
    namespaces.shell(f"tc qdisc add dev eth0 root tbf rate {options.mbit}mbit burst 256kb latency 20ms")
    torch.set_num_threads(1)
    knobs = late_device.add()
    knobs.lateness, knobs.seconds_per_byte = 10e-6, 8e-6 / options.mbit
    dist.init_process_group("taketurns", f"file://{store}", rank=rank, world_size=options.ranks)
    for megabytes in options.megabytes:
        values = torch.arange(megabytes * 250_000).remainder(1009).float()
        rounds = [[time_a_sum(values, device) for device in ("cpu", "late")] for _ in range(1 + options.repeats)]
        cpu, staged = (sorted(times) for times in zip(*rounds[1:], strict=True))
        cells = [f"{statistics.median(times):.3f} s ({times[0]:.3f} to {times[-1]:.3f})" for times in (cpu, staged)]
        if rank == 0:
            ratio = statistics.median(staged) / statistics.median(cpu)
            print(f"{options.ranks} ranks, {megabytes:3} MB: CPU {cells[0]}, device {cells[1]}, {ratio:.2f} times")
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--megabytes", type=int, nargs="+", default=[4, 25, 64, 256])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    late_device.compiled()
    namespaces.become_switch()
    os.environ |= {"TAKETURNS_INTERFACE": "eth0", "TAKETURNS_NIC_RATE": f"{options.mbit}Mbit/s"}
    with tempfile.TemporaryDirectory() as folder:
        namespaces.run_ranks_and_exit("spawn", options.ranks, run_rank, f"{folder}/store", options)


if __name__ == "__main__":
    main()
