#!/usr/bin/env python3
"""Times one stream between two network namespaces whose NICs are shaped by tbf, and state no rate. It needs root.

For each layout it prints the payload as a part of the NICs' sum, and the longest pause in the second after the
first NIC has begun to drop all that it sends. Headers alone limit the part to 0.95, or to 0.99 with jumbo frames.
"""

import argparse
import contextlib
import multiprocessing
import os
import time
from multiprocessing.connection import Connection

import namespaces
import taketurns

MESSAGE = os.urandom(500_000)
MESSAGES_AHEAD = 64


def set_up_nics(host: int, megabits: list[int], on_rails: bool, mtu: int) -> str:
    """Both directions of each cable are shaped. Returns the NICs' names."""
    namespaces.become_host(host, mtu)
    namespaces.shell("sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.rp_filter=2")
    at_switch = f"nsenter -t {os.getppid()} -n"
    for nic, rate in enumerate(megabits):
        port, shape = f"p{os.getpid()}.{nic}", f"root tbf rate {rate}mbit burst 128kb latency 10ms"
        namespaces.shell(f"""ip link add nic{nic} up mtu {mtu} type veth peer name {port} mtu {mtu} netns {os.getppid()}
            {at_switch} ip link set {port} master switch up; {at_switch} tc qdisc add dev {port} {shape}
            ip address add 10.1.{nic}.{host + 1}/{24 if on_rails else 16} dev nic{nic}
            tc qdisc add dev nic{nic} {shape}""")
    return ",".join(f"nic{nic}" for nic in range(len(megabits)))


def send(key: taketurns.Key, layout: tuple[list[int], bool, int], receiver: Connection) -> None:
    endpoint = taketurns.Endpoint(key, interfaces=set_up_nics(0, *layout))
    receiver.recv()
    sender = endpoint.open_sender("10.1.0.2:7000", "rates", queue_limit=MESSAGES_AHEAD * len(MESSAGE))
    while not receiver.poll():
        sender.send(MESSAGE)
    namespaces.shell("tc qdisc replace dev nic0 root pfifo limit 0")
    with contextlib.suppress(taketurns.AbortedError):  # The receiver ends the run.
        while True:
            sender.send(MESSAGE)


def receive(key: taketurns.Key, layout: tuple[list[int], bool, int], sender: Connection, limit: int) -> None:
    endpoint = taketurns.Endpoint(key, "0.0.0.0:7000", interfaces=set_up_nics(1, *layout))
    receiver = endpoint.open_receiver("rates")
    sender.send("listening")

    def arrivals(seconds: float) -> list[float]:
        times = [time.monotonic()]
        while times[-1] < times[0] + seconds:
            message = receiver.receive()
            assert bytes(message.data) == MESSAGE
            receiver.start_commit(message.end)
            times.append(time.monotonic())
        return times

    arrivals(1)
    times = arrivals(2)
    print(f"{(len(times) - 1) * len(MESSAGE) * 8e-6 / (times[-1] - times[0]) / limit:.3f}", end="", flush=True)
    if len(layout[0]) > 1:
        sender.send("cut")
        times = arrivals(1)
        print(f", paused for {max(map(float.__sub__, times[1:], times)) * 1000:.0f} ms", end="", flush=True)


def play(text: str, mtu: int) -> None:
    ends = [[int(rate) for rate in end.split("+")] for end in text.split(">")]
    key, (near, far) = taketurns.Key.generate(), multiprocessing.Pipe()
    first, last = ((megabits, len(ends) == 1, mtu) for megabits in (ends[0], ends[-1]))
    context = multiprocessing.get_context("fork")
    sender = context.Process(target=send, args=(key, first, near), daemon=True)
    receiver = context.Process(target=receive, args=(key, last, far, min(sum(end) for end in ends)), daemon=True)
    print(f"{text}: ", end="", flush=True)
    sender.start()
    receiver.start()
    receiver.join()
    sender.kill()
    print()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "layouts", nargs="+", help="Mbit/s, as 1000+250 for two rails, or 1000+250>250+1000 for one subnet"
    )
    parser.add_argument("--mtu", type=int, default=1500)
    arguments = parser.parse_args()
    namespaces.become_switch()
    for each in arguments.layouts:
        play(each, arguments.mtu)
