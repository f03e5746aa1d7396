"""A replica that obeys the file HOST.order, and keeps seeded collectives in flight. On SIGUSR1 it watches them."""

import json
import random
import signal
import sys
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import taketurns_torch
import torch
import torch.distributed as dist
from generation_record import factor
from rig import note

NAMES = ["all_reduce"] * 4 + ["reduce", "broadcast", "all_gather", "gather", "scatter", "reduce_scatter", "all_to_all"]

plan: dict[str, Any] = json.loads(sys.argv[1])
folder, host = Path(plan["folder"]), plan["host"]
in_flight: list["Call"] = []


class Call:
    def __init__(self, group: Any, place: dict[str, int], index: int) -> None:
        draw = random.Random(f"{plan['seed']} {place['generation']} {index}")
        name, root = draw.choice(NAMES), draw.randrange(place["size"])
        self.pattern = torch.arange(1, draw.choice([3, 3000, 50_000, int(300_000 ** draw.random())]) + 1)
        device = "late" if plan["device"] and random.random() < 0.9 else "cpu"
        factors = [factor(place["generation"], index, place["rank"], part) for part in range(place["size"])]
        inputs = [self.placed(self.pattern * each, device) for each in factors]
        outputs = [self.placed(self.pattern * 0, device) for _ in factors]
        is_root = root == place["rank"]
        method, arguments, self.results = {
            "all_reduce": (group.allreduce, [inputs[0]], inputs[:1]),
            "reduce": (group.reduce, [inputs[0], root], inputs[:is_root]),
            "broadcast": (group.broadcast, [inputs[0], root], inputs[:1]),
            "all_gather": (group.allgather, [outputs, inputs[0]], outputs),
            "gather": (group.gather, [outputs * is_root, inputs[0], root], outputs * is_root),
            "scatter": (group.scatter, [outputs[0], inputs * is_root, root], outputs[:1]),
            "reduce_scatter": (group.reduce_scatter, [outputs[0], inputs], outputs[:1]),
            "all_to_all": (group.alltoall, [outputs, inputs], outputs),
        }[name]
        self.facts = {"name": name, "index": index, "root": root, "device": device, **place}
        self.work = method(*arguments)

    @staticmethod
    def placed(values: torch.Tensor, device: str) -> torch.Tensor:
        """A device's stream makes the copy late."""
        stride = random.choice([1, 1, 1, 2])
        return torch.empty(stride * len(values), dtype=values.dtype, device=device)[::stride].copy_(values)

    def wait(self) -> bool:
        try:
            self.work.wait()
        except dist.DistBackendError as error:
            note("call", took_effect=None, error=str(error), **self.facts)
            return False
        blocks = [each.cpu() for each in self.results]
        result = [int(each[0]) if torch.equal(each, self.pattern * each[0]) else None for each in blocks]
        note("call", took_effect=True, result=result, **self.facts)
        return True


def watch_tensors(*_: object) -> None:
    tensors = [tensor for call in in_flight for tensor in call.results]
    before = [tensor.cpu().clone() for tensor in tensors]
    time.sleep(random.uniform(0, 0.3))
    changed = sum(not torch.equal(tensor.cpu(), old) for tensor, old in zip(tensors, before, strict=True))
    note("handled", tensors=len(tensors), changed=changed)


def read_order() -> dict[str, Any]:
    return json.loads(file.read_text()) if (file := folder / f"{host}.order").exists() else {}


def obey(group: Any, handle: str, order: dict[str, Any]) -> None:
    options = torch._C._distributed_c10d.ReconfigureOptions()
    options.uuid, options.handles = order["uuid"], order["handles"]
    group.reconfigure(options).wait()
    place = {"generation": order["number"], "rank": order["handles"].index(handle), "size": len(order["handles"])}
    index, is_well = 0, True
    while is_well and read_order() == order:
        for _ in range(random.Random(f"{order['number']} {index}").choice([1, 3, 6])):
            in_flight.append(Call(group, place, index))
            index += 1
        time.sleep(random.choice([0.005, 0.05]))  # Handlers run here, and not within a wait.
        is_well = False not in [call.wait() for call in in_flight]
        in_flight.clear()


def main() -> None:
    torch.set_num_threads(1)
    if plan["device"]:
        sys.path.append(str(Path(__file__).parents[1] / "torch"))
        __import__("late_device").add()
    group = taketurns_torch.process_group(timedelta(seconds=plan["timeout"]))
    signal.signal(signal.SIGUSR1, watch_tensors)
    (draft := folder / f"{host}.draft").write_text(handle := group.get_reconfigure_handle())
    draft.rename(draft.with_suffix(".handle"))
    obeyed: dict[str, Any] = {}
    while True:
        time.sleep(0.01)
        if (order := read_order()) != obeyed:
            try:
                obey(group, handle, obeyed := order)
            except dist.DistBackendError as error:
                note("failed", order=order["number"], text=str(error))
                in_flight.clear()


main()
