"""The trainer of examples/ddp/elastic.py, which here reports each step, and joins again when it is left out."""

import contextlib
import json
import os
import random
import runpy
import sys
import time
import zlib
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from generation_record import show_progress
from rig import note
from taketurns_torch import elastic

ERRORS = {"excluded": "ExcludedError", "no quorum": "NoQuorumError", "timed out": "DeadlineError"}

plan: dict[str, Any] = json.loads(sys.argv[1])
folder, process = Path(plan["folder"]), plan["process"]
example = runpy.run_path(str(Path(__file__).parents[3] / "examples/ddp/elastic.py"))


class Trainer(example["Trainer"]):
    def compute_gradients(self) -> None:
        generation = elastic.generation()
        place = {"generation": generation.number, "rank": dist.get_rank(), "size": dist.get_world_size()}
        if self.model is None:
            note("generation", last=None, previous_ranks=generation.previous_ranks, **place)
            (draft := folder / f"{process}.draft").write_text(elastic.address())
            draft.rename(folder / f"{dist.get_rank() % 2}.address")
        else:
            show_progress(folder, process, place)
        super().compute_gradients()
        if (order := folder / f"{self.steps}.doubt").is_symlink():
            self.leave_in_doubt(int(order.readlink().name))

    def leave_in_doubt(self, victim: int) -> None:
        """The victim sends its part of the step's last collective, and dies before the others call it."""
        if process == victim:
            dist.all_reduce(torch.tensor(0), async_op=True)
            time.sleep(0.05)
            os._exit(0)
        time.sleep(0.3)

    def step(self) -> None:
        before = self.digest()
        super().step()
        note("step", number=self.steps, before=before, after=self.digest(), error=self.model is None)
        if elastic.newcomers_waiting():
            (folder / "growing").touch()

    def digest(self) -> int:
        return zlib.crc32(torch.nn.utils.parameters_to_vector(self.network.parameters()).detach().numpy())


def join(timeout: timedelta) -> None:
    """The member whose address it finds may have gone."""
    while not dist.is_initialized():
        time.sleep(0.3)
        with contextlib.suppress(dist.DistError):
            elastic.join(random.choice(list(folder.glob("*.address"))).read_text(), timeout)


def main() -> None:
    torch.set_num_threads(1)
    founders, timeout = len(plan["founders"]), timedelta(seconds=plan["options"]["timeout"])
    trainer = Trainer(has_state=process < founders)
    if process < founders:
        store = dist.FileStore(str(folder / "store"))
        store.set(f"started {process}", "")
        store.wait([f"started {rank}" for rank in range(founders)])
        dist.init_process_group("taketurns", store=store, rank=process, world_size=founders, timeout=timeout)
    while True:
        join(timeout)
        try:
            trainer.train(sys.maxsize, founders)
        except SystemExit as reason:  # The ranks that had the weights are gone.
            note("gave up", text=str(reason))
        except dist.DistError as error:
            name = next((name for words, name in ERRORS.items() if words in str(error)), type(error).__name__)
            note("out", error=name, text=str(error))
        dist.destroy_process_group()
        trainer = Trainer(has_state=False)


main()
