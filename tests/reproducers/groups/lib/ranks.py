"""Runs the ranks of a group as separate processes, on loopback or on hosts that are network namespaces."""

import ctypes
import json
import os
import signal
import subprocess
import sys
import time
import traceback

import numpy as np  # noqa: F401 (for the scripts)
import taketurns as tt

CONTROL = os.environ.get("CONTROL") == "1"
KEY = tt.Key.generate()
now = time.monotonic
_ports = iter(range(7000, 30000))


def cannot(why):
    print("cannot be set up:", why, flush=True)
    os._exit(2)


sys.excepthook = lambda *error: cannot("".join(traceback.format_exception(*error)))


def sh(command):
    if subprocess.run(["bash", "-ec", command]).returncode != 0:
        cannot(command)


def loopback(count):
    return [f"127.0.0.1:{next(_ports)}" for _ in range(count)]


def hosts(count):
    """Makes hosts h0, h1 and so on, at 10.0.N.2. The calling process's namespace is their router, with ports to-hN."""
    sh("sysctl -qw net.ipv4.ip_forward=1")
    for n in range(count):
        sh(f"""ip netns add h{n}; ip -n h{n} link set lo up; ip link add to-h{n} up type veth peer name eth0 netns h{n}
               ip address add 10.0.{n}.1/24 dev to-h{n}; ip -n h{n} address add 10.0.{n}.2/24 dev eth0
               ip -n h{n} link set eth0 up; ip -n h{n} route add default via 10.0.{n}.1""")


def on_hosts(placement):
    return [f"10.0.{n}.2:{next(_ports)}" for n in placement]


def firewall(*rules, host=None, hook="forward"):
    """Adds rules to the router, or to a host's input or output hook. mend() removes them."""
    text = f"add table ip t; add chain ip t c_{hook} {{ type filter hook {hook} priority 0; }}"
    text += "".join(f"; add rule ip t c_{hook} {rule}" for rule in rules)
    sh(f"{'' if host is None else f'ip netns exec h{host} '}nft '{text}'")


def mend(host=None):
    sh(f"{'' if host is None else f'ip netns exec h{host} '}nft delete table ip t")


def enter(host):
    if ctypes.CDLL(None).setns(os.open(f"/run/netns/h{host}", os.O_RDONLY), 0) != 0:
        cannot("setns")


def join(rank, members, listen=None, settings=None, **options):
    """Opens an endpoint and a group, on the host that the listening address belongs to."""
    if settings is None:
        settings = {}
    listen = listen or members[rank]
    if listen.startswith("10.0."):
        enter(listen.split(".")[2])
    return tt.Group(tt.GroupEndpoint(KEY, listen, **settings), rank, members, **options)


def put(name, value=True):
    """Leaves a value for the other processes."""
    with open(f"{name}.{os.getpid()}", "w") as file:
        json.dump(value, file)
    os.rename(f"{name}.{os.getpid()}", f"value-{name}")


def get(name, within=20, needed=True):
    end = now() + within
    while not os.path.exists(f"value-{name}"):
        if now() > end:
            return cannot(f"{name} never came") if needed else None
        time.sleep(0.002)
    with open(f"value-{name}") as file:
        return json.load(file)


def forget():
    for name in os.listdir("."):
        if name.startswith("value-"):
            os.remove(name)


def attempt(action):
    """Returns what came of a call: its error's class and text, or "ok", with the time when it ended."""
    began = now()
    try:
        action()
        code, text = "ok", ""
    except tt.Error as error:
        code, text = type(error).__name__, str(error)
    return {"code": code, "text": text, "took": now() - began, "at": now()}


class Process:
    """Calls a function in a child process. result() gives what it returned, or None if it has not."""

    def __init__(self, function, *arguments):
        sys.stdout.flush()
        self.pid = os.fork()
        if self.pid == 0:
            put(f"result{os.getpid()}", function(*arguments))
            sys.stdout.flush()
            os._exit(0)

    def result(self, within=20):
        return get(f"result{self.pid}", within, needed=False)

    def signal(self, number):
        os.kill(self.pid, number)

    def kill(self):
        if self.pid > 0:
            self.signal(signal.SIGKILL)
            os.waitpid(self.pid, 0)
            self.pid = -self.pid


def start(function, count, *arguments):
    return [Process(function, rank, *arguments) for rank in range(count)]


def finish(processes, within=20):
    end = now() + within
    results = [process.result(max(0, end - now())) if process.pid > 0 else None for process in processes]
    for process in processes:
        process.kill()
    forget()
    return results


def verdict(is_faulty, figure):
    print(figure, flush=True)
    os._exit(1 if is_faulty else 0)
