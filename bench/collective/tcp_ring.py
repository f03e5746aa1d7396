#!/usr/bin/env python3
"""Measures the limit of an all-reduce between machines. Start it once on each.

Each machine sends the next as many bytes as an all-reduce must, over plain TCP and all at once. Nothing is added or
encrypted, and no block waits for another.
"""

import argparse
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor


def connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + 120
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def receive(connection: socket.socket, size: int) -> bytes:
    data = connection.recv(size, socket.MSG_WAITALL)
    if len(data) != size:
        raise ConnectionError("the machine before this one has gone")
    return data


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("hosts", nargs="+")
    parser.add_argument("--host", type=int, required=True, help="this machine's place among them")
    parser.add_argument("--port", type=int, default=7100)
    parser.add_argument("--size", type=int, default=25_000_000)
    parser.add_argument("--calls", type=int, default=3)
    options = parser.parse_args()
    count = len(options.hosts)
    listener = socket.create_server((options.hosts[options.host], options.port))
    after = connect(options.hosts[(options.host + 1) % count], options.port)
    after.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    before, _ = listener.accept()

    def gather(own: float) -> list[float]:
        figures = [own]
        for _ in range(count - 1):
            after.sendall(struct.pack("d", figures[-1]))
            figures += struct.unpack("d", receive(before, 8))
        return sorted(figures)

    data = bytes(2 * options.size * (count - 1) // count)
    gather(0)
    with ThreadPoolExecutor(1) as sender:
        for _ in range(options.calls):
            began = time.monotonic()
            sent = sender.submit(after.sendall, data)
            receive(before, len(data))
            sent.result()
            times = gather(1e3 * (time.monotonic() - began))
            if options.host == 0:
                print(f"{options.size} bytes: median {times[count // 2]:.0f} ms, slowest {times[-1]:.0f}", flush=True)


if __name__ == "__main__":
    main()
