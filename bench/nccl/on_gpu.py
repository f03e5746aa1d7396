"""Runs real NCCL over the plugin and over its own sockets, with two ranks on one GPU that pose as two hosts.

usage: LD_LIBRARY_PATH=build python bench/nccl/on_gpu.py OUT_FOLDER [STEP...]

It checks collectives and DDP's parameters, times both transports, kills a rank, has a root exit early, and
writes a trace to OUT_FOLDER.
A failed step does not stop the others. Name steps after OUT_FOLDER to run only those.
The step `classes` checks the two-class plugin over the TCP plugin.
The steps `hints` and `backend*` need the wheel. The last run the PyTorch backend with CUDA tensors, beside Gloo.
"""

import ctypes
import hashlib
import importlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

SETTINGS = {
    "NCCL_SOCKET_IFNAME": "lo",
    "LOCAL_WORLD_SIZE": "2",
    "NCCL_DEBUG": "INFO",
    "NCCL_DEBUG_TIMESTAMP_FORMAT": "[%T.%3f] ",
    "TAKETURNS_SHARED_MEMORY": "0",  # Two real hosts would have none.
}
# Two processes take turns on the GPU, and each moves only what its buffers hold in a turn. More channels hold more.
CHANNELS: list[dict[str, str]] = [{}, {"NCCL_MIN_NCHANNELS": "32"}]
TRANSPORTS = {
    "sockets": {"NCCL_NET_PLUGIN": "none", "NCCL_NET": "Socket"},
    "taketurns": {"NCCL_NET_PLUGIN": "taketurns", "NCCL_NET": "Taketurns"},
    "backend": {"BACKEND": "taketurns"},
    "gloo": {"BACKEND": "gloo", "GLOO_SOCKET_IFNAME": "lo"},
    "mixed": {"BACKEND": "cpu:taketurns,cuda:nccl", "NCCL_NET_PLUGIN": "none", "NCCL_NET": "Socket"},
    "trace": {"NCCL_NET_PLUGIN": "trace", "NCCL_NET": "Taketurns"},
    "classes": {
        "NCCL_NET_PLUGIN": "taketurns-classes",
        "NCCL_NET": "TaketurnsClasses",
        "TAKETURNS_INNER_PLUGIN": "tcp",
        "TAKETURNS_LOW_CLASS": "72",
        "TAKETURNS_HIGH_CLASS": "104",
    },
}


def numbers(count: int, rank: int) -> Any:
    generator = torch.Generator("cuda").manual_seed(2 * count + rank)
    return torch.randint(1 << 20, (count,), generator=generator, device="cuda", dtype=torch.int32)


def check_collectives(rank: int, counts: list[int], group: Any = None) -> None:
    for count in counts:
        both = [numbers(count, 0), numbers(count, 1)]
        total = both[rank].clone()
        dist.all_reduce(total, group=group)
        assert torch.equal(total, both[0] + both[1]), f"all-reduce of {count}"
        gathered = torch.empty(2 * count, device="cuda", dtype=torch.int32)
        dist.all_gather_into_tensor(gathered, both[rank], group=group)
        assert torch.equal(gathered, torch.cat(both)), f"all-gather of {count}"
        swapped = torch.empty_like(gathered)
        dist.all_to_all_single(swapped, torch.cat([both[rank]] * 2), group=group)
        assert torch.equal(swapped, gathered), f"all-to-all of {count}"


def train(rank: int, steps: int, width: int, gives_hints: bool = False) -> dict[str, Any]:
    torch.manual_seed(0)
    layers = [layer for _ in range(6) for layer in (torch.nn.Linear(width, width), torch.nn.Tanh())]
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(*layers).cuda())
    if gives_hints:
        importlib.import_module("taketurns_nccl").give_hints(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    torch.manual_seed(1 + rank)
    times = []
    for _ in range(steps):
        began = time.perf_counter()
        optimizer.zero_grad()
        batch = torch.randn(64, width, device="cuda")
        (model(batch) - batch).square().mean().backward()
        optimizer.step()
        torch.cuda.synchronize()
        times.append(time.perf_counter() - began)
        time.sleep(0.1)  # In place of a longer forward pass.
    parameters = torch.cat([each.detach().flatten() for each in model.parameters()]).cpu().numpy().tobytes()
    return {"parameters": hashlib.sha256(parameters).hexdigest(), "step_ms": 1e3 * sorted(times)[steps // 2]}


def median_ms(size: int, repeats: int, device: str) -> float:
    tensor = torch.zeros(size // 4, device=device)
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        dist.all_reduce(tensor)
        torch.cuda.synchronize()
        times.append(time.perf_counter() - began)
    return 1e3 * sorted(times)[repeats // 2]


def check(rank: int) -> dict[str, Any]:
    check_collectives(rank, [1, 1000, 65_537, 1_000_003, 30_000_001])
    # NCCL reads the variable anew for each communicator.
    for protocol in ("LL", "LL128", "Simple"):
        os.environ["NCCL_PROTO"] = protocol
        group = dist.new_group()
        check_collectives(rank, [1, 1000, 65_537, *range(1_000_003, 1_000_008)], group)
        dist.destroy_process_group(group)
    return {}


def repeat(rank: int) -> dict[str, Any]:
    """Checks the same collectives in every iteration, so that the two-class plugin can predict them."""
    for _ in range(12):
        check_collectives(rank, [1, 1000, 1_000_003])
        time.sleep(0.3)
    return {}


def use_both_devices(rank: int) -> dict[str, Any]:
    for group in (dist.group.WORLD, dist.new_group([0, 1])):
        check_collectives(rank, [1000, 1_000_003], group)
        dist.all_reduce(total := torch.ones(3), group=group)
        dist.all_gather_object(ranks := [-1, -1], rank, group)
        dist.barrier(group)
        assert total.tolist() == [2] * 3 and ranks == [0, 1]
    return train(rank, 3, 1024)


def speed(device: str) -> dict[str, Any]:
    sizes = {4096: 101, 1 << 20: 41, 100_000_000: 9, 1_000_000_000: 3}
    return {f"{device}_ms": {size: round(median_ms(size, repeats, device), 2) for size, repeats in sizes.items()}}


def trace(rank: int) -> dict[str, Any]:
    check_collectives(rank, [1, 1000, 65_537, 1_000_003])
    return train(rank, 3, 1024)


def lose_a_rank(rank: int) -> dict[str, Any]:
    tensor = torch.zeros(1 << 22, device="cuda")
    for step in range(10_000):
        if rank == 1 and step == 5:
            print(f"killed at {time.strftime('%T')} and {time.time() % 1:.3f}", flush=True)
            os.kill(os.getpid(), signal.SIGKILL)
        dist.all_reduce(tensor)
        torch.cuda.synchronize()
    return {}


def broadcast_and_exit(rank: int) -> dict[str, Any]:
    tensors = [numbers(count, rank) for count in (1, 1000)]
    dist.broadcast(tensors[0].clone(), 0)
    torch.cuda.synchronize()
    time.sleep(5 * rank)
    for tensor in tensors:
        dist.broadcast(tensor, 0)
    torch.cuda.synchronize()
    if rank == 0:
        ctypes.CDLL(None).exit(0)
    assert all(torch.equal(tensor, numbers(len(tensor), 0)) for tensor in tensors)
    print("RESULT both broadcasts arrived", flush=True)
    os._exit(0)


JOBS: dict[str, Callable[[int], dict[str, Any]]] = {
    "check": check,
    "repeat": repeat,
    "speed": lambda _: speed("cuda"),
    "both-speeds": lambda _: speed("cuda") | speed("cpu"),
    "both-devices": use_both_devices,
    "ddp": lambda rank: train(rank, 20, 2048),
    "hinted-ddp": lambda rank: train(rank, 20, 2048, gives_hints=True),
    "trace": trace,
    "kill": lose_a_rank,
    "exit": broadcast_and_exit,
}


def run_rank(job: str, rank: int, folder: str) -> None:
    store = f"file://{folder}/store"
    backend = os.environ.get("BACKEND", "nccl")
    dist.init_process_group(backend, store, rank=rank, world_size=2, device_id=torch.device("cuda:0"))
    result = JOBS[job](rank)
    dist.destroy_process_group()
    print("RESULT", json.dumps(result), flush=True)


def launch(job: str, transport: str, out: Path, **variables: str) -> list[str]:
    """Returns each rank's output."""
    with tempfile.TemporaryDirectory() as folder:
        logs = [Path(folder, f"{rank}.log") for rank in range(2)]
        ranks = []
        for rank, log in enumerate(logs):
            own = {"NCCL_HOSTID": f"host{rank}", "TRACE_FILE": str(out / f"trace{rank}.txt")}
            command = ["timeout", "-s", "KILL", "60", sys.executable, __file__, "--rank", job, str(rank), folder]
            with log.open("w") as file:
                environment = os.environ | SETTINGS | own | TRANSPORTS[transport] | variables
                ranks.append(subprocess.Popen(command, env=environment, stdout=file, stderr=file))
        codes = [each.wait() for each in ranks]
        outputs = [log.read_text() for log in logs]
    with (out / "log.txt").open("a") as file:
        print(f"==== {job} over {transport}", *outputs, sep="\n", file=file)
    print(f"== {job} over {transport}: exit codes {codes}")
    for line in "".join(outputs).splitlines():
        if any(word in line for word in ("RESULT", "WARN NET", "bursts", "killed at", "AssertionError")):
            print("  ", line[:260], flush=True)
    return outputs


def results(job: str, transport: str, out: Path, **variables: str) -> list[dict[str, Any]]:
    outputs = launch(job, transport, out, **variables)
    assert all("RESULT" in output for output in outputs), f"{job} over {transport} failed: see log.txt"
    return [json.loads(output.split("RESULT")[1].splitlines()[0]) for output in outputs]


def compare_ddp(out: Path, job: str = "ddp") -> None:
    ranks = results(job, "taketurns", out) + results("ddp", "sockets", out)
    assert len({rank["parameters"] for rank in ranks}) == 1, "DDP's parameters differ"


def compare_speed(out: Path) -> None:
    for channels in CHANNELS:
        print(f"=== {channels or 'default channels'}")
        for transport in ("taketurns", "sockets") * 3:
            results("speed", transport, out, **channels)


def name_a_dead_rank(out: Path) -> None:
    assert "its port is closed" in launch("kill", "taketurns", out)[0], "the dead rank was not named"


def outlast_a_root(out: Path) -> None:
    assert "RESULT" in launch("exit", "taketurns", out)[1], "the late rank did not get the root's broadcasts"


def use_two_classes(out: Path) -> None:
    # Small buffers make many slices of little data. Under LL, NCCL marks its receives' completions as optional.
    for protocol in ("Simple", "LL"):
        outputs = launch("repeat", "classes", out, NCCL_PROTO=protocol, NCCL_BUFFSIZE="262144", NCCL_MAX_NCHANNELS="2")
        assert all("RESULT" in output for output in outputs), f"{protocol} over two classes failed: see log.txt"
        counts = re.findall(r"sent (\d+) slices, (\d+) in the low class", "".join(outputs))
        print("   Each connection's slices, and those in the low class:", counts)
        assert any(int(low) > 0 for _, low in counts), "no slice went in the low class"


def check_the_backend(out: Path) -> None:
    subprocess.run([sys.executable, "-m", "taketurns_torch"], check=True)  # It compiles itself once.
    ranks = [rank for transport in ("backend", "mixed", "gloo") for rank in results("both-devices", transport, out)]
    assert len({rank["parameters"] for rank in ranks}) == 1, "DDP's parameters differ"
    assert "its port is closed" in launch("kill", "backend", out)[0], "the dead rank was not named"


def test_the_backend(out: Path) -> None:
    tests = Path(__file__).parents[2] / "tests/system/torch/test_devices.py"
    command = [sys.executable, "-B", "-m", "pytest", "-q", "-p", "no:cacheprovider", "-n", "4", str(tests)]
    with (out / "tests.txt").open("w") as log:
        ended = subprocess.run(command, env=os.environ | {"TEST_DEVICE": "cuda"}, stdout=log, stderr=log)
    assert ended.returncode == 0, "the backend's tests failed: see tests.txt"


def time_the_backend(out: Path) -> None:
    for transport in ("backend", "gloo") * 3:
        results("both-speeds", transport, out)
        results("ddp", transport, out)


STEPS: dict[str, Callable[[Path], object]] = {
    "check": lambda out: [results("check", "taketurns", out, **channels) for channels in CHANNELS],
    "ddp": compare_ddp,
    "hints": lambda out: compare_ddp(out, "hinted-ddp"),
    "speed": compare_speed,
    "trace": lambda out: results("trace", "trace", out),
    "kill": name_a_dead_rank,
    "exit": outlast_a_root,
    "classes": use_two_classes,
    "backend": check_the_backend,
    "backend-tests": test_the_backend,
    "backend-speed": time_the_backend,
}


def main(out: Path, steps: list[str]) -> None:
    out.mkdir(parents=True, exist_ok=True)
    print(torch.cuda.get_device_name(), "PyTorch", torch.__version__, "NCCL", torch.cuda.nccl.version(), flush=True)
    failed = []
    for step in steps:
        try:
            STEPS[step](out)
        except AssertionError:
            traceback.print_exc()
            failed.append(step)
    if failed:
        sys.exit(f"These steps failed: {', '.join(failed)}")
    print("All steps passed.")


if __name__ == "__main__":
    if len(sys.argv) == 5 and sys.argv[1] == "--rank":
        run_rank(sys.argv[2], int(sys.argv[3]), sys.argv[4])
    elif len(sys.argv) >= 2 and set(sys.argv[2:]) <= STEPS.keys():
        main(Path(sys.argv[1]), sys.argv[2:] or list(STEPS))
    else:
        sys.exit(f"{__doc__}The steps are {', '.join(STEPS)}.")
