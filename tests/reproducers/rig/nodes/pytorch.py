"""A rank of a PyTorch job."""

import datetime
import os
import random
import threading
import time
import zlib

import torch
import torch.distributed as dist
from nodes.common import FOLDER, PLAN, Membership, attempts, record, watch
from taketurns_torch import elastic


def run_torch(name, rank):
    """The DDP job of docs/shrinking.md. It records its weights after each step that it applies."""

    os.environ.update(TAKETURNS_SILENCE=f"{PLAN['silence']}s", TAKETURNS_SHARDS=str(PLAN["jobs"][name]["shards"][rank]))
    membership, size = Membership(name, rank), len(PLAN["jobs"][name]["hosts"])
    timeout, prefix = datetime.timedelta(seconds=PLAN["group_timeout"]), f"{name}.{membership.round}"
    network = torch.nn.Sequential(
        torch.nn.Linear(64, 400), torch.nn.ReLU(), torch.nn.Linear(400, 400), torch.nn.ReLU(), torch.nn.Linear(400, 1)
    )
    optimizer, steps = torch.optim.SGD(network.parameters(), 0.001), torch.tensor(0)
    threading.Thread(target=watch, daemon=True).start()
    record("started")

    def note(event, **fields):
        membership.note(
            event, generation=elastic.generation().number, rank=dist.get_rank(), size=dist.get_world_size(), **fields
        )

    def weights():
        return zlib.crc32(torch.nn.utils.parameters_to_vector(network.parameters()).detach().numpy())

    def train():
        model, has_state = None, False
        while True:
            waiting = None
            try:
                if model is None:
                    note(
                        "generation",
                        previous=elastic.generation().previous_ranks,
                        state=[int(steps), weights()] if has_state else None,
                    )
                    (FOLDER / "done" / f"{prefix}.address{rank}").write_text(elastic.address())
                    shared = [(steps, network.state_dict())]
                    dist.broadcast_object_list(shared, src=0)
                    steps.copy_(shared[0][0])
                    network.load_state_dict(shared[0][1])
                    has_state = True
                    model = torch.nn.parallel.DistributedDataParallel(network, bucket_cap_mb=0.2)
                inputs = torch.randn(8, 64)
                optimizer.zero_grad()
                torch.nn.functional.mse_loss(model(inputs), inputs.sin().sum(1, keepdim=True)).backward()
                waiting = torch.tensor(elastic.newcomers_waiting())
                dist.all_reduce(waiting)
            except RuntimeError as error:
                note("error", code=type(error).__name__, text=str(error)[:300])
                model = None
                elastic.shrink()
                if waiting is not None and elastic.generation().last_call_took_effect:
                    optimizer.step()
                    steps.add_(1)
                continue
            optimizer.step()
            steps.add_(1)
            note("weights", step=int(steps), crc=weights())
            if waiting > 0:
                note("grow", newcomers=int(waiting))
                model = None
                elastic.grow(int(waiting), datetime.timedelta(seconds=0.5))
            time.sleep(random.expovariate(1 / 0.01))

    while True:
        try:
            if membership.is_founder:
                membership.is_founder = False
                dist.init_process_group("taketurns", f"file://{FOLDER}/done/{prefix}.store", timeout, size, rank)
            else:
                membership.note("apply")
                known = [
                    path for path in (FOLDER / "done").glob(f"{prefix}.address*") if not path.name.endswith(f"s{rank}")
                ]
                if not known:
                    time.sleep(0.5)
                    continue
                elastic.join(max(known, key=lambda path: path.stat().st_mtime).read_text(), timeout)
                membership.set(True)
            train()
        except (RuntimeError, ValueError) as error:
            membership.note("out", code=type(error).__name__, text=str(error)[:300], was_member=dist.is_initialized())
        membership.set(False)
        if dist.is_initialized():
            dist.destroy_process_group()
        time.sleep(0.3)


def run_threads(name, rank):
    """A PyTorch job, in which one thread exchanges batches of messages while another makes blocking sums."""

    os.environ["TAKETURNS_SILENCE"] = f"{PLAN['silence']}s"
    size, timeout = len(PLAN["jobs"][name]["hosts"]), datetime.timedelta(seconds=PLAN["group_timeout"])
    threading.Thread(target=watch, daemon=True).start()
    record("started")

    def note(event, **fields):
        record(event, threaded=name, attempt=attempt, rank=rank, **fields)

    def add(step):
        dist.all_reduce(value := torch.tensor([step + rank]))
        note("sum", step=step, value=int(value))

    def exchange(step):
        own, got = torch.tensor([step + rank]), torch.tensor([-1])
        batch = [dist.P2POp(dist.isend, own, (rank + 1) % size), dist.P2POp(dist.irecv, got, (rank - 1) % size)]
        for work in dist.batch_isend_irecv(batch):
            work.wait()
        note("message", step=step, value=int(got))

    def repeat(action):
        try:
            for step in range(200):
                action(step)
        except RuntimeError as error:
            note("error", text=str(error)[:300])

    for attempt in attempts(name, rank):
        note("join")
        try:
            dist.init_process_group("taketurns", f"file://{FOLDER}/done/{name}.{attempt}.store", timeout, size, rank)
            (thread := threading.Thread(target=repeat, args=(add,))).start()
            repeat(exchange)
            thread.join()
            dist.destroy_process_group()
        except RuntimeError as error:
            note("error", text=str(error)[:300])
