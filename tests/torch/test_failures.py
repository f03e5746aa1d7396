"""When one rank fails, every other says which. How soon is tested in virtual time, in tests/collective."""

import os
import signal
import subprocess
import sys
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist

CULPRIT = 5


def start(timeout):
    """Starting may take long on a busy machine, so the short timeout comes after."""
    dist.init_process_group("taketurns")
    dist.barrier()
    dist.group.WORLD.set_timeout(timedelta(seconds=timeout))


def lose_a_rank(fault):
    start(6)
    with pytest.raises(dist.DistBackendError, match=f"rank {CULPRIT} "):
        for step in range(1000):
            work = dist.all_reduce(torch.ones(1_000_000), async_op=True)
            if step == 3 and dist.get_rank() == CULPRIT:
                if fault == "sleeps":
                    time.sleep(ranks.PATIENCE)
                elif fault == "raises":
                    sys.exit(1)
                os.kill(os.getpid(), signal.SIGKILL if fault == "dies" else signal.SIGSTOP)
            work.wait()
    with pytest.raises(dist.DistBackendError, match=f"rank {CULPRIT} "):
        dist.barrier()
    dist.destroy_process_group()


@pytest.mark.parametrize("fault", ["dies", "freezes", "sleeps", "raises"])
def test_every_other_rank_names_it(fault):
    ranks.run(lose_a_rank, 8, fault, ends_badly=[CULPRIT])


def kill_a_rank():
    dist.init_process_group("taketurns")
    dist.barrier()
    if dist.get_rank() == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(dist.DistBackendError, match=r"rank 1 .* its port is closed"):
        dist.all_reduce(torch.ones(1_000_000))


def test_a_killed_rank_is_named_without_waiting_for_a_timeout():
    ranks.run(kill_a_rank, 4, ends_badly=[1])


def abort_while_waiting():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        threading.Timer(0.5, dist.distributed_c10d._abort_process_group).start()
    with pytest.raises(dist.DistBackendError, match="rank 0 aborted"):
        dist.recv(torch.ones(1))


def test_abort_ends_every_wait():
    ranks.run(abort_while_waiting, 3)


def differ():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        work = dist.barrier(async_op=True)
        with pytest.raises(dist.DistBackendError, match="the operation goes on"):
            work.wait(timedelta(milliseconds=10))
        dist.send(torch.ones(1), 1)
        work.wait()
    else:
        dist.recv(torch.ones(1), 0)
        dist.barrier()
    future = dist.all_reduce(torch.ones(3 + dist.get_rank()), async_op=True).get_future()
    with pytest.raises(RuntimeError, match=r"called all_reduce \(sum of 4 float32\)"):
        future.wait()


def test_a_wait_may_time_out_but_calls_must_agree():
    ranks.run(differ, 2)


def miss_a_rank():
    dist.init_process_group("taketurns")
    if dist.get_rank() != 1:
        with pytest.raises(dist.DistStoreError, match="rank 1"):
            dist.new_group(timeout=timedelta(seconds=2))
    dist.barrier()


def test_joining_names_the_missing_rank():
    ranks.run(miss_a_rank, 3)


def die_at_first():
    dist.init_process_group("taketurns")
    pair = dist.new_group([0, 1])
    attempt = int(os.environ["TORCHELASTIC_RESTART_COUNT"])
    if attempt < 2 and dist.get_rank() == attempt:
        os.kill(os.getpid(), signal.SIGKILL)
    dist.all_reduce(value := torch.ones(1))
    dist.barrier(pair)
    os.write(1, f"attempt {attempt} gave {value.item()}\n".encode())
    dist.destroy_process_group()


def test_torchrun_restarts():
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=3", "--max-restarts=2", "--no-python"]
    meeting = ["--master-addr=127.0.0.1", f"--master-port={ranks.free_port()}"]
    result = subprocess.run(
        [*torchrun, *meeting, *ranks.command(die_at_first)],
        env=ranks.environment(),
        stdout=subprocess.PIPE,
        text=True,
        timeout=ranks.PATIENCE,
        check=True,
    )
    assert result.stdout.splitlines() == ["attempt 2 gave 3.0"] * 3
