"""A UDP relay, in a process of its own, that cuts, loses, duplicates, reorders, replays and corrupts."""

import contextlib
import heapq
import multiprocessing
import os
import random
import select
import socket
import struct
import time
from collections import Counter
from multiprocessing.connection import Connection

from rig import free_address

UDP_SEGMENT, UDP_GRO = 103, 104
DATA, BULK, DATA_OVERHEAD = 0x40, 8, 33
Place = tuple[str, int]


def place(address: str) -> Place:
    host, port = address.split(":")
    return host, int(port)


def open_socket(address: str) -> socket.socket:
    opened = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    opened.setsockopt(socket.SOL_UDP, UDP_GRO, 1)  # Whole batches, to be fast enough for sending in place.
    opened.bind(place(address))
    return opened


class Relay:
    """Set `targets`, `cut` (none, out, back or both), `harm` (the chance of each harm) and `shunned` (the addresses
    of senders that are cut off both ways), then call apply()."""

    def __init__(self, target: str, seed: str, harm: float = 0) -> None:
        self.address = free_address()
        self.targets, self.cut, self.harm = [target], "none", harm
        self.shunned: list[str] = []
        self.seen: Counter[str] = Counter()  # As of the last apply().
        self._orders, theirs = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(
            target=serve, args=(self.address, theirs, seed, os.getpid()), daemon=True
        )
        self._process.start()
        self.apply()

    def apply(self, new_ports: bool = False) -> float:
        """Returns when it took effect. With `new_ports`, senders seem to move, as behind a NAT that restarts."""
        targets, shunned = list(map(place, self.targets)), list(map(place, self.shunned))
        self._orders.send((targets, shunned, self.cut, self.harm, new_ports))
        when, self.seen = self._orders.recv()
        return float(when)

    def entry(self, host: int) -> list[object]:
        """Unlike a Network's, its ends run on this host."""
        return []

    def sender_address(self) -> str:
        return free_address()

    def move(self) -> None:
        self.targets = [free_address()]

    def __enter__(self) -> "Relay":
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.kill()
        self._process.join()


def harmed(data: bytes, harm: float, draw: random.Random) -> list[tuple[float, bytes]]:
    """What becomes of a batch, each with its delay."""
    kind = int(draw.random() / harm) if harm else -1
    if kind == 0:
        return []
    if kind == 1:
        return [(0, data), (draw.choice([0, 0.002, 0.3, 3]), data)]
    if kind == 2:
        return [(draw.uniform(0.001, 0.03), data)]
    if kind == 3:
        return [(0, data[: draw.randrange(len(data))])]
    if kind in (4, 5):
        spoiled = bytearray(data)
        spoiled[draw.randrange(draw.choice([min(16, len(data)), len(data)]))] ^= 1 << draw.randrange(8)
        # A bad copy beside the good one would show a receiver that writes before it checks.
        return [(0, bytes(spoiled))] if kind == 4 else [(0, bytes(spoiled)), (0, data), (0, bytes(spoiled))]
    return [(0, data)]


def features(datagram: bytes) -> list[str]:
    """From the first header, by docs/internals/protocol.md: evidence that a check reached what it aims at."""
    if len(datagram) < DATA_OVERHEAD or not datagram[0] & DATA:
        return []
    length, offset = struct.unpack_from("<II", datagram, 9)
    shared = any(datagram[DATA_OVERHEAD + length - offset :][:1])
    return ["shared datagrams"] * shared + ["bulk-cipher datagrams"] * bool(datagram[0] & BULK)


def serve(address: str, orders: Connection, seed: str, parent: int) -> None:
    draw = random.Random(seed)
    front = open_socket(address)
    backs: dict[Place, socket.socket] = {}
    clients: dict[socket.socket, Place] = {}
    held: list[tuple[float, float, socket.socket, Place, bytes, int]] = []
    seen: Counter[str] = Counter()
    targets: list[Place] = []
    shunned: list[Place] = []
    cut, harm = "both", 0.0

    def forward(through: socket.socket, to: Place, data: bytes, stride: int) -> None:
        if cut in ("both", "back" if through is front else "out") or clients.get(through, to) in shunned:
            return
        control = [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", stride))] if 0 < stride < len(data) else []
        with contextlib.suppress(OSError):
            through.sendmsg([data], control, 0, to)

    while os.getppid() == parent:
        wait = min(0.5, max(0, held[0][0] - time.monotonic())) if held else 0.5
        for ready in select.select([front, *clients, orders], [], [], wait)[0]:
            if not isinstance(ready, socket.socket):
                targets, shunned, cut, harm, new_ports = orders.recv()
                if new_ports:
                    for back in clients:
                        back.close()
                    backs, clients = {}, {}
                orders.send((time.monotonic(), seen))
                continue
            for _ in range(32):
                try:
                    data, control, _flags, source = ready.recvmsg(65536, 64)
                except OSError:
                    break
                stride = struct.unpack("i", control[0][2])[0] if control else 0
                seen.update(features(data[: stride or None]))
                if ready is front and source not in backs:
                    backs[source] = open_socket("127.0.0.1:0")
                    clients[backs[source]] = source
                through, places = (backs[source], targets) if ready is front else (front, [clients[ready]])
                for to in places:
                    for delay, copy in harmed(data, harm, draw) if data else []:
                        if delay:
                            heapq.heappush(held, (time.monotonic() + delay, draw.random(), through, to, copy, stride))
                        else:
                            forward(through, to, copy, stride)
        while held and held[0][0] <= time.monotonic():
            forward(*heapq.heappop(held)[2:])
