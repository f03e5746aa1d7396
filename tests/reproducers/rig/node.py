"""One node: `node.py FOLDER streams HOST` or `node.py FOLDER KIND JOB RANK`. It records every call and its result."""

import json
import os
import random
import resource
import struct
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

import numpy as np
import taketurns as tt
import workload

FOLDER = Path(sys.argv[1])
PLAN = json.loads((FOLDER / "plan.json").read_text())
NODE = "-".join(sys.argv[2:])
LOG = os.open(FOLDER / "record" / f"{NODE}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
if PLAN["descriptors"]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (PLAN["descriptors"],) * 2)
ADDRESS = os.environ.get("ADDRESS")  # Only a node that its peers know by name has one of its own.
KEY = tt.Key.from_file(FOLDER / "key")


def record(event, **fields):
    os.write(
        LOG,
        (json.dumps({"t": time.monotonic(), "e": event, "node": NODE, "pid": os.getpid(), **fields}) + "\n").encode(),
    )


def round_of(name):
    return int((FOLDER / "rounds" / name).read_text())


def await_round(name, number, who):
    (FOLDER / "done" / f"{name}.{number}.{who}").touch()
    while round_of(name) == number:
        time.sleep(0.03)


class NextRound(Exception):
    pass


class End:
    """One opening of one end of a stream."""

    def __init__(self, endpoint, spec, role):
        self.endpoint, self.spec, self.role = endpoint, spec, role
        self.round = round_of(spec["name"]) if spec["kind"] != "ephemeral" else 0
        self.name = f"{spec['name']}.{self.round}"
        self.id = random.getrandbits(48)
        self.options = {
            "timeout": PLAN["stream_timeout"],
            "durable": spec["kind"] != "ephemeral",
            "seekable": spec["kind"] == "seekable",
        }
        self.saved_path = Path("app") / f"{self.name}.{role}"
        self.stream = None

    def record(self, event, **fields):
        record(event, stream=self.name, role=self.role, id=self.id, **fields)

    def patiently(self, call, *arguments, **options):
        """Short deadlines are part of the test: a call that misses one must have changed nothing."""
        while True:
            self.called = time.monotonic()
            try:
                return call(*arguments, timeout=random.choice([0.001, 0.05, 0.3]), **options)
            except tt.DeadlineError:
                if self.options["durable"] and round_of(self.spec["name"]) != self.round:
                    raise NextRound from None

    def load(self, default):
        return json.loads(self.saved_path.read_text()) if self.saved_path.exists() else default

    def save(self, value):
        Path(f"{self.saved_path}.new").write_text(json.dumps(value))
        os.rename(f"{self.saved_path}.new", self.saved_path)

    def source(self, index):
        if self.options["durable"]:
            return workload.message(self.spec["profile"], self.name, index)
        return struct.pack("QQ", self.id, index) + workload.message(self.spec["profile"], self.id, index)

    def send_all(self):
        spec = self.spec
        start = {"state": None, "start": tt.Cursor(), "checkpoint": tt.Cursor(*self.load([]))}[spec["resumes"]]
        sender = self.stream = self.endpoint.open_sender(
            spec["to"], self.name, resume_from=start, urgent=spec["urgent"], queue_limit=spec["queue"], **self.options
        )
        index = sender.queued.messages
        self.record("open", at=index)
        count = (
            workload.message_count(spec["profile"], self.name if self.options["durable"] else self.id) * PLAN["length"]
        )
        while True:
            try:
                while index < count:
                    data = self.source(index)
                    self.record("send", n=index + 1, size=len(data), crc=zlib.crc32(data))
                    self.patiently(sender.send, data)
                    index += 1
                    if random.random() < 0.05:
                        # A sender that repeats old messages may flush only where the receiver committed.
                        if spec["flushes"] and spec["resumes"] == "state" and random.random() < 0.3:
                            self.patiently(sender.flush)
                            self.record("acked", n=index, by="flush")
                        place = sender.acknowledged
                        self.record("acked", n=place.messages, bytes=place.bytes)
                        if spec["resumes"] == "checkpoint":
                            self.save(place)
                    if random.random() < spec["rests"]:
                        time.sleep(random.expovariate(1 / 0.15))
                self.record("send", n=count + 1, size=0, crc=0, end=True)
                self.patiently(sender.finish)
                return self.record("acked", n=count + 1, by="finish")
            except tt.SeekRequestedError:
                asked = sender.seek_request
                size = digest = 0
                for earlier in range(min(asked.messages, count)):
                    size += len(data := self.source(earlier))
                    digest = self.endpoint.extend_digest(digest, data)
                self.record("seek", at=asked.messages)
                sender.seek(tt.Cursor(asked.messages, size, digest, asked.messages > count))
                index = asked.messages

    def receive_all(self):
        spec = self.spec
        cursor, chain = self.load([[], 0]) if spec["saves"] else (None, None)
        receiver = self.stream = self.endpoint.open_receiver(
            self.name, resume_from=tt.Cursor(*cursor) if spec["saves"] else None, window=spec["window"], **self.options
        )
        self.record("open", at=receiver.committed.messages, chain=chain)
        buffer = bytearray(5 << 20)
        while True:
            if spec["window"] == 0 or random.random() < 0.3:
                message = self.patiently(receiver.receive_into, buffer)
                data = memoryview(buffer)[: message.size]
            else:
                data = (message := self.patiently(receiver.receive)).data
            crc = zlib.crc32(data)
            origin = struct.unpack_from("QQ", data)[0] if not self.options["durable"] and len(data) >= 16 else None
            self.record(
                "recv",
                n=message.end.messages,
                bytes=message.end.bytes,
                size=len(data),
                crc=crc,
                end=message.ended,
                origin=origin,
                called=self.called,
            )
            if spec["saves"]:
                chain = chain if message.ended else workload.chained(chain, len(data), crc)
                self.save([message.end, chain])
            if message.ended or spec["flushes"] or random.random() < 0.2:
                self.record("commit", n=message.end.messages)
                if message.ended or random.random() < 0.02 and spec["resumes"] == "state":
                    self.patiently(receiver.commit, message.end)
                    self.record("acked", n=message.end.messages, by="commit")
                else:
                    receiver.start_commit(message.end)
            if message.ended:
                return
            if random.random() < 0.1:
                self.record("committed", n=receiver.committed.messages)
            if random.random() < spec["rests"] / 10:
                time.sleep(random.expovariate(1 / 0.3))


def run_end(endpoint, spec, role):
    while os.getcwd().endswith(NODE):  # A node that has a successor opens nothing more.
        end = End(endpoint, spec, role)
        is_over = True
        try:
            end.send_all() if role == "sender" else end.receive_all()
        except NextRound:
            pass
        except tt.Error as error:
            end.record("error", code=type(error).__name__, text=str(error))
            is_over = isinstance(error, (tt.HistoryLostError, tt.DivergedError))
            time.sleep(random.choice([0.001, 0.001, 0.05, 0.3]))
        end.record("close")
        if end.stream:
            end.stream.close()
        if is_over and end.options["durable"] and os.getcwd().endswith(NODE):
            await_round(spec["name"], end.round, role)


def run_streams(host):
    (FOLDER / "disks" / NODE / "app").mkdir(parents=True, exist_ok=True)
    os.chdir(FOLDER / "disks" / NODE)
    endpoint = tt.Endpoint(
        KEY,
        f"{ADDRESS or '0.0.0.0'}:{os.environ.get('PORT', 7000 + host)}",
        state_folder="state",
        **PLAN["settings"][host],
    )
    record("started")
    threading.Thread(target=watch, args=(endpoint.events,), daemon=True).start()
    for spec in PLAN["streams"]:
        for role in ("sender", "receiver"):
            if spec[role] == host:
                threading.Thread(target=run_end, args=(endpoint, spec, role), daemon=True).start()
    states, last = {}, time.monotonic()
    while True:
        time.sleep(0.04)
        statistics = endpoint.statistics()
        if time.monotonic() - last > 0.2:
            record("late", since=last)
        last = time.monotonic()
        now = {
            (role, status.name): status
            for role, statuses in (("sender", statistics.senders), ("receiver", statistics.receivers))
            for status in statuses
        }
        for (role, name), status in now.items():
            if states.get((role, name)) != status.state:
                record("state", stream=name, role=role, state=status.state, cause=status.stall_cause)
        states = {key: status.state for key, status in now.items()}


def start_call(group, plan, names, step):
    """Returns the operations of one step, and a function that gives its outputs."""
    rank, size, kind, root = group.rank, group.size, plan["kind"], plan["root"]
    own = workload.values(plan, *names, rank)
    blocks = lambda: [workload.values(plan, *names, rank, peer) for peer in range(size)]
    empty = lambda count: [np.full(plan["count"], 77, own.dtype) for _ in range(count)]
    typed = {"dtype": "bfloat16"} if plan["type"] == "bfloat16" else {}
    if kind == "barrier":
        return [group.barrier(wait=False)], lambda: []
    if kind == "broadcast":
        return [group.broadcast(own, root, wait=False)], lambda: [own]
    if kind == "all_reduce":
        return [group.all_reduce(own, plan["reduction"], wait=False, **typed)], lambda: [own]
    if kind == "reduce":
        return [group.reduce(own, root, plan["reduction"], wait=False, **typed)], lambda: [own]
    if kind in ("reduce_scatter", "scatter", "shift"):
        out = empty(1)
        if kind == "reduce_scatter":
            return [group.reduce_scatter(blocks(), out[0], plan["reduction"], wait=False, **typed)], lambda: out
        if kind == "scatter":
            return [group.scatter(blocks() if rank == root else None, out[0], root, wait=False)], lambda: out
        distance = root % (size - 1) + 1
        return [
            group.send(own, (rank + distance) % size, 0, wait=False),
            group.receive(out[0], (rank - distance) % size, 0, wait=False),
        ], lambda: out
    out = empty(size if kind in ("all_gather", "all_to_all") or rank == root else 0)
    if kind == "all_gather":
        return [group.all_gather(own, out, wait=False)], lambda: out
    if kind == "gather":
        return [group.gather(own, out or None, root, wait=False)], lambda: out
    if kind == "all_to_all":
        return [group.all_to_all(blocks(), out, wait=False)], lambda: out
    if rank != root:
        return [group.send(own, root, step + 1, wait=False)], lambda: []
    receives = [group.receive(block, None, step + 1, wait=False) for block in out[1:]]
    return receives, lambda: [out[1 + index] for index in np.argsort([receive.source for receive in receives])]


def start_step(group, plan, names, step):
    """Returns the step, its operations, and a function that gives what is recorded of its outputs."""
    operations, outputs = start_call(group, plan, names, step)

    def summary():
        found = {"crcs": workload.checksums(plan, outputs())}
        if (plan["kind"], plan["reduction"]) == ("all_reduce", "average"):
            found["bits"] = zlib.crc32(outputs()[0])
        return found

    return step, operations, summary


def group_endpoint(job, rank):
    listen = f"0.0.0.0:{job['members'][rank].split(':')[-1]}" if "," in job["members"][rank] else job["members"][rank]
    if ADDRESS:
        listen = f"{ADDRESS}:{listen.split(':')[-1]}"
    endpoint = tt.GroupEndpoint(KEY, listen, shards=job["shards"][rank], **job["settings"])
    threading.Thread(target=watch, args=(endpoint.events,), daemon=True).start()
    record("started")
    return endpoint


def watch(events=None):
    """Records the endpoint's events, and the times at which this process did not run."""
    last, seen = time.monotonic(), 0
    while True:
        time.sleep(0.1)
        if time.monotonic() - last > 0.35:
            record("late", since=last)
        last = time.monotonic()
        for event in events(seen) if events else []:
            seen = event.number
            if event.kind in ("nic", "peer", "silence", "long_wait", "policer"):
                record("log", at=event.time, kind=event.kind, peer=event.peer, text=event.message)


class Membership:
    """Tells the load script whether this process is a member, and ends the process when its job starts afresh."""

    def __init__(self, name, rank):
        self.name, self.round = name, round_of(name)
        began = FOLDER / "done" / f"{name}.{self.round}.began{rank}"
        self.is_founder, self.mark = (
            not began.exists() or "CLAIMS" in os.environ,
            FOLDER / "done" / f"member.{os.getpid()}",
        )
        self.set(self.is_founder)
        began.touch()
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        while round_of(self.name) == self.round:
            time.sleep(0.1)
        record("afresh")
        os._exit(0)

    def set(self, is_member):
        self.mark.touch() if is_member else self.mark.unlink(missing_ok=True)

    def note(self, event, **fields):
        is_claim = "CLAIMS" in os.environ and fields.get("generation") == 0 and event != "result"
        record(f"claimant-{event}" if is_claim else event, elastic=self.name, round=self.round, **fields)


def run_generation(group, job, membership):
    """Runs collectives until the group changes. Returns the next one, or None if this rank leaves."""
    name, era = membership.name, (membership.round, group.generation)
    note = lambda event, **fields: membership.note(event, generation=era[1], rank=rank, size=size, **fields)
    rank, size, step, following = group.rank, group.size, 0, None
    note("generation", previous=group.previous_ranks, collectives=group.previous_collectives)
    last_step, how, culprit = workload.provocation(name, era, job, size)
    while following is None:
        pending = []
        while True:
            plan = workload.call(name, era, step, job, size)
            note("call", step=step)
            pending.append(start_step(group, plan, (name, era, step), step))
            step += 1
            if plan["waits"]:
                break
        waiting = np.array([group.newcomers_waiting], np.int64)
        count = group.all_reduce(waiting, wait=False)
        if step > last_step and how != "exclude" and rank == culprit:
            time.sleep(random.choice([0, 0.001, 0.01, 0.1]) * random.random())
            note("provoke", how=how, culprit=culprit)
            if how == "leave":
                return None
            group.abort("for the test")
        try:
            for done, operations, summary in pending:
                for operation in operations:
                    operation.wait()
                note("result", step=done, **summary())
            count.wait()
        except tt.Error as error:
            note("error", code=type(error).__name__, text=str(error), failed=error.failed_ranks)
            following = group.shrink()
            break
        if step > last_step and how == "exclude":
            note("provoke", how=how, culprit=culprit)
            following = group.shrink([culprit] * (rank != culprit))
        elif waiting[0]:
            note("grow", newcomers=int(waiting[0]))
            following = group.grow(1, patience=0.5)
        time.sleep(random.expovariate(1 / 0.01))
    for done, operations, summary in pending:
        if len(operations) == 1:
            note("effect", step=done, took=operations[0].took_effect, **summary())
    return following


def run_member(name, rank):
    job = PLAN["jobs"][name]
    membership, endpoint = Membership(name, rank), group_endpoint(job, rank)
    start_subgroups(endpoint, name)
    options = {"name": f"{name}.{membership.round}", "timeout": PLAN["group_timeout"], "silence": PLAN["silence"]}
    group = tt.Group(endpoint, rank, job["members"], **options) if membership.is_founder else None
    while True:
        try:
            if group is None:
                membership.note("apply")
                group = tt.Group.join(endpoint, job["members"][:rank] + job["members"][rank + 1 :], **options)
                membership.set(True)
            while group is not None:
                with group:
                    group = run_generation(group, job, membership)
        except tt.Error as error:
            membership.note("out", code=type(error).__name__, text=str(error), was_member=group is not None)
        membership.set(False)
        group = None
        time.sleep(0.3)


def run_torch(name, rank):
    """The DDP job of docs/shrinking.md. It records its weights after each step that it applies."""
    import datetime

    import torch
    import torch.distributed as dist
    from taketurns_torch import elastic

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


def run_nccl(name, rank):
    """One rank of a ring, which calls version 11 of the plugin's table as NCCL's proxy thread does."""
    import ctypes as c

    job = PLAN["jobs"][name]
    size, channels, slots, room = len(job["hosts"]), 2, 6, 1 << 19
    os.environ.update(
        TAKETURNS_SILENCE=f"{PLAN['silence']}s",
        TAKETURNS_SHARDS=str(job["shards"][rank]),
        TAKETURNS_LANES=str(job["settings"]["lanes"]),
    )
    names = [
        "name",
        "init",
        "devices",
        "properties",
        "listen",
        "connect",
        "accept",
        "register",
        "dma",
        "deregister",
        "isend",
        "irecv",
        "iflush",
        "test",
        "close_sender",
        "close_receiver",
        "close_listener",
    ]
    plugin = c.CDLL(str(Path(os.environ["TAKETURNS"]).with_name("libnccl-net-taketurns.so")))
    table = (c.c_void_p * len(names)).in_dll(plugin, "ncclNetPlugin_v11")
    functions = {each: c.CFUNCTYPE(c.c_int)(at) for each, at in zip(names, table, strict=False) if at}

    @c.CFUNCTYPE(None, c.c_int, c.c_ulong, c.c_char_p, c.c_int, c.c_char_p, c.c_char_p)
    def logger(level, subsystems, file, line, pattern, text):
        if level == 2:
            record("log", kind="nccl", text=text.decode())

    class Failure(Exception):
        pass

    def call(what, *arguments):
        if result := functions[what](*arguments):
            raise Failure(result, what)

    def create(what, *arguments, offload=False):
        made = c.c_void_p()
        call(what, *arguments, c.byref(made), *[c.byref(c.c_void_p())] * offload)
        return made

    context = c.c_void_p()
    call("init", c.byref(context), c.c_ulong(1), c.byref(c.c_int(-1)), logger, None)
    threading.Thread(target=watch, daemon=True).start()
    record("started")
    if (FOLDER / "done" / f"{name}.{round_of(name)}.began{rank}").exists():
        await_round(name, round_of(name), rank)
    memory = np.zeros((2, channels, slots, room), np.uint8)
    while True:
        attempt = round_of(name)
        path = lambda suffix: FOLDER / "done" / f"{name}.{attempt}.{suffix}"
        path(f"began{rank}").touch()
        note = lambda event, **fields: record(event, ring=name, attempt=attempt, rank=rank, **fields)
        count, following = random.Random(repr((name, attempt))).randrange(1, 400), (rank + 1) % size
        listeners, comms, regions = [], {}, {}
        note("join")
        try:
            handles = [c.create_string_buffer(128) for _ in range(channels)]
            listeners = [create("listen", context, 0, handle) for handle in handles]
            path(f"draft{rank}").write_bytes(b"".join(handle.raw for handle in handles))
            path(f"draft{rank}").rename(path(f"handles{rank}"))
            handles = None
            while len(comms) < 2 * channels:
                if handles is None and path(f"handles{following}").exists():
                    raw = path(f"handles{following}").read_bytes()
                    handles = [
                        c.create_string_buffer(raw[128 * each : 128 * each + 128], 128) for each in range(channels)
                    ]
                for channel in range(channels):
                    if (
                        handles
                        and (1, channel) not in comms
                        and (made := create("connect", context, 0, handles[channel], offload=True))
                    ):
                        comms[1, channel] = made
                    if (0, channel) not in comms and (made := create("accept", listeners[channel], offload=True)):
                        comms[0, channel] = made
                if any(path(other).exists() for other in range(size)):
                    raise NextRound  # As NCCL's bootstrap would, this gives up once a rank has.
                time.sleep(0.003)
            note("connected")
            for key, comm in comms.items():
                regions[key] = create(
                    "register", comm, c.c_void_p(memory[key].ctypes.data), c.c_size_t(slots * room), 1
                )
            requests, done = {key: [] for key in comms}, dict.fromkeys(comms, 0)
            while min(done.values()) < count:
                moved = False
                for key, comm in comms.items():
                    while requests[key]:
                        is_done, length = c.c_int(), c.c_int()
                        call("test", requests[key][0], c.byref(is_done), c.byref(length))
                        if not is_done:
                            break
                        slot = memory[key][done[key] % slots]
                        note(
                            "sent" if key[0] else "got",
                            channel=key[1],
                            n=done[key],
                            size=length.value,
                            crc=zlib.crc32(slot[: length.value]),
                        )
                        slot[: length.value] = 0xEE
                        requests[key].pop(0)
                        done[key], moved = done[key] + 1, True
                    number = done[key] + len(requests[key])
                    # As in a ring's all-reduce, a rank sends only a little ahead of what it has received.
                    if len(requests[key]) < slots and number < min(count, done[0, key[1]] + slots):
                        slot = memory[key][number % slots]
                        at = c.c_void_p(slot.ctypes.data)
                        if key[0]:
                            data = workload.slice_of(name, attempt, rank, key[1], number)
                            slot[: len(data)] = np.frombuffer(data, np.uint8)
                            request = create("isend", comm, at, c.c_size_t(len(data)), 0, regions[key], None)
                        else:
                            note("post", channel=key[1], n=number)
                            request = create(
                                "irecv",
                                comm,
                                1,
                                c.byref(at),
                                c.byref(c.c_size_t(room)),
                                c.byref(c.c_int()),
                                c.byref(regions[key]),
                                None,
                            )
                        requests[key] += [request] * bool(request)
                        moved = True
                time.sleep(random.choice([0.03] + [0] * 30) if moved else 0.001)
            note("success")
        except NextRound:
            note("gave-up")
        except Failure as failure:
            note("error", code=failure.args[0], text=failure.args[1])
        for key, comm in comms.items():
            if key in regions:
                functions["deregister"](comm, regions[key])
            functions["close_sender" if key[0] else "close_receiver"](comm)
        for listener in listeners:
            functions["close_listener"](listener)
        note("left")
        await_round(name, attempt, rank)


def run_threads(name, rank):
    """A PyTorch job, in which one thread exchanges batches of messages while another makes blocking sums."""
    import datetime

    import torch
    import torch.distributed as dist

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


def attempts(name, rank):
    """A restarted rank waits for the next attempt if its predecessor took part in this one."""
    while True:
        attempt = round_of(name)
        if not (began := FOLDER / "done" / f"{name}.{attempt}.began{rank}").exists():
            began.touch()
            yield attempt
        await_round(name, attempt, rank)


def run_rank(name, rank):
    """Each subgroup has a thread of its own, on the job's endpoint."""
    endpoint = group_endpoint(PLAN["jobs"][name], rank)
    start_subgroups(endpoint, name)
    run_groups(endpoint, name, rank)


def start_subgroups(endpoint, name):
    for other, job in PLAN["jobs"].items():
        if other != name and NODE in job["nodes"]:
            threading.Thread(target=run_groups, args=(endpoint, other, job["nodes"].index(NODE)), daemon=True).start()


def run_groups(endpoint, name, rank):
    job = PLAN["jobs"][name]
    for attempt in attempts(name, rank):
        note = lambda event, **fields: record(event, job=name, attempt=attempt, rank=rank, **fields)
        note("join")
        identity = {"name": name, "generation": attempt} if PLAN["one_name"] else {"name": f"{name}.{attempt}"}
        with tt.Group(
            endpoint, rank, job["members"], **identity, timeout=PLAN["group_timeout"], silence=PLAN["silence"]
        ) as group:
            try:
                pending, steps = (
                    [],
                    random.Random(repr((name, attempt))).randrange(1, 12 if PLAN["quick_exit"] else 150),
                )
                for step in range(steps):
                    plan = workload.call(name, attempt, step, job)
                    note("call", step=step)
                    pending.append(start_step(group, plan, (name, attempt, step), step))
                    if plan["waits"] or step == steps - 1:
                        random.shuffle(pending)
                        for done, operations, summary in pending:
                            for operation in operations:
                                operation.wait()
                            note("result", step=done, **summary())
                        pending = []
                        time.sleep(random.expovariate(1 / 0.03) * (step < steps - 1))
                note("success")
                if PLAN["quick_exit"] and random.random() < 0.7:
                    os._exit(0)
            except tt.Error as error:
                note("error", code=type(error).__name__, text=str(error))
        note("left")


def crash(_):
    record("crash", text=traceback.format_exc())
    os._exit(9)


threading.excepthook = crash
if sys.argv[2] == "streams":
    run_streams(int(sys.argv[3]))
else:
    globals()[f"run_{sys.argv[2]}"](sys.argv[3], int(sys.argv[4]))
