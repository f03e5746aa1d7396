"""Starts workers (see worker.cpp), calls them, and cuts the links between them."""

import concurrent.futures
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import traceback
from time import monotonic as now
from time import sleep
from types import SimpleNamespace

CONTROL = os.environ.get("CONTROL") == "1"
A, B, C = "127.0.0.2", "127.0.0.3", "127.0.0.4"
PORT = 7000
DURABLE = {"durable": 1}
SEEKABLE = {"durable": 1, "seekable": 1}


class Failure(Exception):
    """An error that the library threw."""

    def __init__(self, code, text):
        super().__init__(f"{code}: {text}")
        self.code = code


class Worker:
    def __init__(self, host, folder="", **settings):
        self.address = f"{host}:{PORT}"
        self.process = subprocess.Popen(
            [os.environ["WORKER"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.numbers, self.pending = itertools.count(), {}
        threading.Thread(target=self._read, daemon=True).start()
        self.start("endpoint", listen=self.address, folder=folder, **settings).result()

    def _read(self):
        for line in self.process.stdout:
            number, text = line.split(" ", 1)
            reply = json.loads(text, object_hook=lambda fields: SimpleNamespace(**fields))
            future = self.pending.pop(number)
            future.set_result(reply.value) if hasattr(reply, "value") else future.set_exception(
                Failure(reply.code, reply.text)
            )
        for future in list(self.pending.values()):
            future.set_exception(RuntimeError(f"the worker has ended with status {self.process.wait()}"))

    def start(self, call, stream="-", **values):
        number, future = str(next(self.numbers)), concurrent.futures.Future()
        self.pending[number] = future
        spell = lambda value: value.hex() if isinstance(value, bytes) else getattr(value, "raw", value)
        words = [f"{key}={spell(value)}" for key, value in values.items() if value is not None]
        self.process.stdin.write(" ".join([number, call, stream, *words]) + "\n")
        self.process.stdin.flush()
        return future

    def sender(self, peer, name="steps", **options):
        self.start("open_sender", name, peer=peer if ":" in peer else f"{peer}:{PORT}", **options).result()
        return End(self, name + "/sender")

    def receiver(self, name="steps", **options):
        self.start("open_receiver", name, **options).result()
        return End(self, name + "/receiver")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)


class End:
    """`end.flush(wait=5)` makes that call and waits for it. `end.start("flush", wait=5)` returns a future."""

    def __init__(self, worker, name):
        self.worker, self.name = worker, name

    def start(self, call, **values):
        return self.worker.start(call, self.name, **values)

    def __getattr__(self, call):
        return lambda **values: self.start(call, **values).result()

    def texts(self):
        """The start of each message that `drain` has received."""
        return [bytes.fromhex(message.head).rstrip(b"\0").decode("latin-1") for message in self.log()]


START = SimpleNamespace(messages=0, raw="00" * 256)  # The cursor of an empty stream.


def attempt(call, *arguments, **values):
    """The call's result, or the code of the library's error."""
    try:
        return call(*arguments, **values)
    except Failure as failure:
        print("   ", failure)
        return failure.code


def until(condition, limit=10):
    """The condition's first true value, or None after `limit` seconds."""
    deadline = now() + limit
    while not (value := condition()):
        if now() > deadline:
            return None
        sleep(0.005)
    return value


def require(condition, what="a step of the set-up failed"):
    if not condition:
        raise RuntimeError(what)


def shell(command):
    subprocess.run(command, shell=True, check=True)


def drop(*rules):
    """Drops the packets that match any of these nft rules, and no others."""
    body = "".join(f"{rule} drop\n" for rule in rules)
    script = "flush ruleset\ntable ip faults {\nchain input {\ntype filter hook input priority 0\n" + body + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def one_way(source, target):
    return f"ip saddr {source} ip daddr {target}"


def relay(own, target, delay_ms, jitter_ms=0, loss=0, duplicates=0):
    """Starts relay.cpp at the host `own`, toward the host `target`."""
    if not os.path.exists("relay"):
        subprocess.run(
            ["c++", "-std=c++20", "-O1", os.path.join(os.path.dirname(__file__), "relay.cpp"), "-o", "relay"],
            check=True,
        )
    process = subprocess.Popen(["./relay", own, target, *map(str, [PORT, delay_ms, jitter_ms, loss, duplicates])])
    sleep(0.05)
    return process


def wipe(folder):
    shutil.rmtree(folder)


def verdict(broken, figure):
    print(figure, flush=True)
    os._exit(1 if broken else 0)


if __name__ == "__main__":
    try:
        sys.stdout.reconfigure(line_buffering=True)
        shell("ip link set lo up")
        exec(sys.stdin.read())
    except BaseException:
        traceback.print_exc()
    os._exit(2)
