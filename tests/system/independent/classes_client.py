"""One end of a connection of the two-class plugin, over the TCP plugin. Rank 0 sends the planned bursts on each tag.

It asks the kernel how many bytes each class has carried, so the record does not rest on what the plugin says.
"""

import ctypes
import os
import socket
import struct
import time
import zlib
from collections import Counter, deque
from ctypes import byref, c_int, c_size_t, c_void_p
from pathlib import Path

from classes import slice_of
from nccl_client import NetError, call, connect, create, initialize, plan, pool, rank
from rig import note

BYTES_ACKED = 120  # Its place in struct tcp_info.
tags = range(plan["tags"])


def bytes_by_class() -> Counter[int]:
    carried: Counter[int] = Counter()
    for descriptor in filter(Path.is_socket, Path("/proc/self/fd").iterdir()):
        with socket.fromfd(int(descriptor.name), socket.AF_INET, socket.SOCK_STREAM) as link:
            (acked,) = struct.unpack_from("Q", link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), BYTES_ACKED)
            carried[link.getsockopt(socket.IPPROTO_IP, socket.IP_TOS)] += acked
    return carried


def start_send(comm: c_void_p, tag: int, number: int, size: int) -> tuple[c_void_p, list[bytes]]:
    data = slice_of(pool, tag, number, size)
    return create("isend", comm, data, c_size_t(size), tag, None, None), [data]


def start_receive(comm: c_void_p, size: int) -> tuple[c_void_p, list[ctypes.Array]]:
    """One grouped receive takes a slice of every tag."""
    count, buffers = len(tags), [ctypes.create_string_buffer(size + 100) for _ in tags]
    places, sizes = (c_void_p * count)(*map(ctypes.addressof, buffers)), (c_size_t * count)(*map(len, buffers))
    nothing = (c_void_p * count)()
    return create("irecv", comm, count, places, sizes, (c_int * count)(*tags), nothing, nothing), buffers


def move_burst(comm: c_void_p, first: int, sizes: list[int]) -> None:
    queues = [(deque(enumerate(sizes, first)), deque()) for _ in (tags if rank == 0 else [0])]
    while any(waiting or started for waiting, started in queues):
        for tag, (waiting, started) in enumerate(queues):
            while waiting and len(started) < plan["depth"]:
                number, size = waiting[0]
                request, buffers = start_send(comm, tag, number, size) if rank == 0 else start_receive(comm, size)
                if not request:
                    break
                started.append((waiting.popleft()[0], request, buffers))
            if not started:
                continue
            (number, request, buffers), done, moved = started[0], c_int(), (c_int * len(tags))()
            call("test", request, byref(done), moved)
            if not done:
                os.sched_yield()
                continue
            started.popleft()
            if rank == 1:
                note("got", number=number, crcs=[zlib.crc32(buffers[tag].raw[: moved[tag]]) for tag in tags])


def main() -> None:
    initialize()
    comm, first = connect(0)[1 - rank].comm, 0
    for sizes in plan["bursts"]:
        before = bytes_by_class()
        move_burst(comm, first, sizes)
        first += len(sizes)
        if rank == 0:
            note("burst", carried=bytes_by_class() - before)
            time.sleep(plan["pause"])


try:
    main()
except NetError as error:
    note("failed", rank=rank, result=error.args[0])
