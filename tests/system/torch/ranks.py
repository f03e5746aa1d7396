"""Runs a function of a test file as the ranks of a job, each in a process of its own."""

import os
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
from datetime import timedelta
from pathlib import Path

import forking
import torch.distributed as dist

PATIENCE = 300
_reservations = []


def free_port():
    """It stays bound, so that no other job gets it while PyTorch loads. A store can still listen there."""
    _reservations.append(reservation := socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("0.0.0.0", 0))
    return reservation.getsockname()[1]


def world_with_timeout(seconds):
    if not hasattr(dist.group.WORLD, "set_timeout"):  # As in PyTorch 2.7.
        return dist.new_group(timeout=timedelta(seconds=seconds))
    dist.group.WORLD.set_timeout(timedelta(seconds=seconds))
    return dist.group.WORLD


def environment(**more):
    return {**os.environ, "PYTHONPATH": str(Path(__file__).parent), "OMP_NUM_THREADS": "1", **more}


_USUAL = forking.read_early(environment())


def command(function, *arguments):
    module = function.__module__
    return [sys.executable, "-B", "-c", f"import {module}; {module}.{function.__name__}(*{arguments!r})"]


def _start(launcher, command, variables, log):
    if not launcher and forking.read_early(variables) == _USUAL:
        return forking.Forked(command[-1], variables, log)
    with log.open("w") as output:
        return subprocess.Popen([*launcher, *command], env=variables, stdout=output, stderr=subprocess.STDOUT)


def run(function, size, *arguments, ends_badly=(), launcher=lambda rank: [], **variables):
    """Returns each rank's output. Every rank must succeed, except those in `ends_badly`, which get killed."""
    port = str(free_port())
    processes = []
    with tempfile.TemporaryDirectory() as folder:
        logs = [Path(folder, str(rank)) for rank in range(size)]
        try:
            for rank, log in enumerate(logs):
                job = {"RANK": str(rank), "WORLD_SIZE": str(size), "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port}
                job["NOTES_FOLDER"] = folder
                start = launcher(rank), command(function, *arguments), environment(**(job | variables))
                processes.append(_start(*start, log))
            codes = [process.wait(PATIENCE) for rank, process in enumerate(processes) if rank not in ends_badly]
        finally:
            for process in processes:
                process.kill()
                process.wait()
            outputs = [log.read_text() for log in logs if log.exists()]
            print(*(f"--- rank {rank}\n{text}" for rank, text in enumerate(outputs)))
    assert not any(codes), codes
    return outputs


def _file_of(note):
    return Path(os.environ["NOTES_FOLDER"], "note " + urllib.parse.quote(str(note), safe=" "))


def tell(note):
    """Passes a note to the other ranks. It uses neither the backend nor the store, which ends with rank 0."""
    _file_of(note).touch()


def hear(note):
    file, end = _file_of(note), time.monotonic() + PATIENCE
    while not file.exists():
        assert time.monotonic() < end
        time.sleep(0.002)
