"""One rank's proxy thread, which drives the NCCL plugin's table toward one peer, and reports each request that ends.

A buffer is locked as soon as its request is done. On SIGUSR1 it aborts as NCCL does: it deregisters, frees and closes.
"""

import ctypes
import json
import os
import random
import signal
import sys
import threading
import time
import zlib
from collections import deque
from ctypes import byref, c_char_p, c_int, c_size_t, c_ulong, c_void_p
from pathlib import Path
from typing import Any

import content
from guarded import Guarded, libc
from rig import note

SLOTS, WARN, HOST_MEMORY = 6, 2, 1
CALLS = "name init devices properties listen connect accept register dma deregister isend irecv iflush test"
CALLS += " close_sender close_receiver close_listener"

plan: dict[str, Any] = json.loads(sys.argv[1])
os.environ.update(plan["environment"])
rank, pool, is_new = plan["rank"], content.pool(plan["seed"]), plan["version"] == 11
plugin = ctypes.CDLL(f"{plan['build']}/libnccl-net-{plan.get('plugin', 'taketurns')}.so")
table = (c_void_p * len(CALLS.split())).in_dll(plugin, f"ncclNetPlugin_v{plan['version']}")
functions = {name: ctypes.CFUNCTYPE(c_int)(at) for name, at in zip(CALLS.split(), table, strict=True) if at}
context = c_void_p()
contexts, profile = [context] * is_new, [None] * is_new
Size = c_size_t if is_new else c_int


class NetError(Exception):
    pass


@ctypes.CFUNCTYPE(None, c_int, c_ulong, c_char_p, c_int, c_char_p, c_char_p)
def logger(level: int, subsystems: int, file: bytes, line: int, pattern: bytes, text: bytes) -> None:
    if level == WARN:
        note("warning", rank=rank, text=text.decode())


def call(name: str, *arguments: object) -> None:
    if result := functions[name](*arguments):
        raise NetError(result)


def create(name: str, *arguments: object, offload: bool = False) -> c_void_p:
    made = c_void_p()
    call(name, *arguments, byref(made), *[byref(c_void_p())] * offload)
    return made


class Channel:
    """Slices name one of two regions, as those of NCCL's protocols do."""

    def __init__(self, comm: c_void_p, number: int, sends: bool) -> None:
        self.comm, self.number, self.sends = comm, number, sends
        self.slots = [Guarded(plan["largest"]) for _ in range(SLOTS)]
        self.regions = [
            create("register", comm, c_void_p(slot.address), c_size_t(plan["largest"]), HOST_MEMORY)
            for slot in self.slots[:2]
        ]
        self.requests: deque[c_void_p] = deque()
        self.done, self.failed = 0, False

    def start(self) -> None:
        number = self.done + len(self.requests)
        slot, region = self.slots[number % SLOTS], self.regions[number % 5 != 0]
        offset, size = content.extent(self.number, number, plan["largest"])
        memory, address = slot.unlock(), c_void_p(slot.address)
        if self.sends:
            memory[:size] = pool[offset : offset + size]
            request = create("isend", self.comm, address, Size(size), 0, region, *profile)
        else:
            room = Size(random.choice([size, plan["largest"]]))
            request = create(
                "irecv", self.comm, 1, byref(address), byref(room), byref(c_int()), byref(region), *profile
            )
        if request:
            self.requests.append(request)

    def test(self) -> bool:
        done, size = c_int(), c_int()
        call("test", self.requests[0], byref(done), byref(size))
        if done:
            slot = self.slots[self.done % SLOTS]
            crc = 0 if self.sends else zlib.crc32(slot.view()[: size.value])
            slot.lock()
            note("sent" if self.sends else "got", channel=self.number, number=self.done, size=size.value, crc=crc)
            self.requests.popleft()
            self.done += 1
        return bool(done)

    def progress(self) -> bool:
        try:
            while not self.failed and len(self.requests) < SLOTS and self.done + len(self.requests) < plan["slices"]:
                self.start()
        except NetError:
            if not self.requests:
                raise
        return bool(self.requests) and self.test()

    def close(self) -> None:
        for region in self.regions:
            call("deregister", self.comm, region)
        for slot in self.slots:
            slot.lock()
        call("close_sender" if self.sends else "close_receiver", self.comm)


def connect(number: int) -> list[Channel]:
    """Channel 2 n + r carries what rank r sends."""
    folder, handle = Path(plan["handles"]), ctypes.create_string_buffer(128)
    listener = create("listen", *contexts, 0, handle)
    (draft := folder / f"draft{rank}").write_bytes(handle.raw)
    draft.rename(folder / str(2 * number + 1 - rank))
    while not (theirs := folder / str(2 * number + rank)).exists():
        time.sleep(0.005)
    handle = ctypes.create_string_buffer(theirs.read_bytes(), 128)
    sender = receiver = c_void_p()
    while not (sender and receiver):
        sender = sender or create("connect", *contexts, 0, handle, offload=True)
        receiver = receiver or create("accept", listener, offload=True)
        time.sleep(0.001)
    call("close_listener", listener)
    return [Channel(receiver, 2 * number + 1 - rank, False), Channel(sender, 2 * number + rank, True)]


def initialize() -> None:
    call("init", *([byref(context), c_ulong(1), byref(c_int(-1)), logger, None] if is_new else [logger]))


def main() -> None:
    aborting = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: aborting.set())
    initialize()
    channels = [channel for number in range(plan["channels"]) for channel in connect(number)]
    while not aborting.is_set() and (live := [c for c in channels if not c.failed and c.done < plan["slices"]]):
        moved = False
        for channel in live:
            try:
                moved |= channel.progress()
            except NetError as error:
                note("failed", rank=rank, channel=channel.number, result=error.args[0])
                channel.failed = True
        if not moved and random.random() < 0.02:  # The endpoint's own thread then takes over.
            time.sleep(random.choice([0.0002, 0.001, 0.005]))
    if plan["ending"] == "close" or aborting.is_set():
        for channel in channels:
            channel.close()
    (os._exit if plan["ending"] == "_exit" else libc.exit)(0)


if __name__ == "__main__":
    main()
