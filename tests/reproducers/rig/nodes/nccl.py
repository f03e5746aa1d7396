"""A rank of a ring that drives the NCCL plugin."""

import ctypes as c
import os
import random
import threading
import time
import zlib
from pathlib import Path

import numpy as np
import workload
from nodes.common import FOLDER, PLAN, NextRound, await_round, record, round_of, watch


def run_nccl(name, rank):
    """One rank of a ring, which calls version 11 of the plugin's table as NCCL's proxy thread does."""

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
