"""What the scripts in this folder share. Importing it moves a script into a network namespace and a folder of its
own."""

import atexit
import itertools
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback

LIB = os.path.dirname(os.path.abspath(__file__))
T = os.path.realpath(os.environ.get("TAKETURNS", "build/taketurns"))
CONTROL = os.environ.get("CONTROL") == "1"
MB = 1_000_000
AT = "127.0.0.1:9000"
_children = []
_numbers = itertools.count()


def cannot(why):
    print("cannot set up:", why)
    sys.exit(2)


def verdict(is_broken, figure):
    print(figure)
    sys.exit(1 if is_broken else 0)


def _on_exception(*error):
    traceback.print_exception(*error)
    _clean_up()
    os._exit(2)


def _clean_up():
    for child in _children:
        if child.poll() is None:
            child.kill()
            child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


def sh(command):
    done = sp.run(command, shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    if done.returncode != 0:
        cannot(f"{command}: {done.stdout}")
    return done.stdout


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(path, data):
    with open(path, "wb") as file:
        file.write(data.encode() if isinstance(data, str) else data)


def same(one, other):
    return os.path.exists(one) and os.path.exists(other) and read(one) == read(other)


def until(condition, what, seconds=20):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            cannot(f"waited in vain until {what}")
        time.sleep(0.002)


class Process:
    """A command whose standard output and error go to files."""

    def __init__(self, command, env=None, **options):
        self._name = os.path.join(WORK, f".process-{next(_numbers)}")
        with open(self._name + ".out", "w") as out, open(self._name + ".err", "w") as err:
            options = {"stdout": out, "stderr": err, **options}
            self.child = sp.Popen([str(word) for word in command], env={**os.environ, **(env or {})}, **options)
        _children.append(self.child)

    def wait(self, seconds=40):
        """Returns the exit code, or None if it is still running."""
        try:
            return self.child.wait(seconds)
        except sp.TimeoutExpired:
            return None

    def kill(self):
        self.child.kill()
        self.child.wait()

    code = property(lambda self: self.child.poll())
    out = property(lambda self: read(self._name + ".out").decode(errors="replace"))
    err = property(lambda self: read(self._name + ".err").decode(errors="replace"))
    last_error = property(lambda self: (self.err.strip().splitlines() or [""])[-1])
    acked = property(lambda self: max([int(word) for word in self.out.split() if word.isdigit()], default=0))


def taketurns(*arguments, seconds=80, **options):
    process = Process([T, *arguments], **options)
    if process.wait(seconds) is None:
        cannot(f"taketurns {arguments[0]} did not end")
    return process


def recv(*more, state="recv-state", out="copy", at=AT, timeout="4s", program=T, **options):
    return Process(
        [program, "recv", "--listen", at, "--key", "key", "--state", state, "--out", out, "--timeout", timeout, *more],
        **options,
    )


def send(*more, state="send-state", file="data", to=AT, timeout="4s", program=T, **options):
    return Process(
        [program, "send", "--to", to, "--key", "key", "--state", state, "--timeout", timeout, *more, file], **options
    )


def transfer():
    """Moves `data` to `copy`, with no fault."""
    receiver, sender = recv(), send()
    if (sender.wait(), receiver.wait()) != (0, 0) or not same("data", "copy"):
        cannot(f"a plain transfer failed: {sender.err} {receiver.err}")


def transfer_part(size):
    """Moves at least `size` bytes of `data` to `copy`, and kills both ends. Returns how many were acknowledged."""
    receiver, sender = recv(), send("--burst", "1MB", "--every", "100ms")
    until(lambda: sender.acked >= size, "part of the file was acknowledged")
    sender.kill()
    receiver.kill()
    return sender.acked


def batch(names, own_ports=False, senders_delay=0):
    """Runs a loop of recv beside a loop of send, which each stop at a failure. Returns the exit codes by end and
    name."""
    codes = {}

    def loop(end):
        for index, name in enumerate(names):
            at = f"127.0.0.1:{9000 + index * own_ports}"
            options = {"state": f"{end}-{name}", "timeout": "5s"}
            process = recv(at=at, out=f"{name}.copy", **options) if end == "recv" else send(to=at, file=name, **options)
            codes[end, name] = process.wait()
            if codes[end, name] != 0:
                return

    receiving = threading.Thread(target=loop, args=("recv",))
    receiving.start()
    time.sleep(senders_delay)
    loop("send")
    receiving.join()
    return codes


def disk(path, calls, delay_ms=None, hold=None):
    """The environment of a process whose disk is slow or hangs. See disk.c."""
    if not os.path.exists("disk.so"):
        sh(f"cc -shared -fPIC -O1 '{LIB}/disk.c' -o disk.so -ldl")
    env = {"LD_PRELOAD": os.path.abspath("disk.so"), "DISK_PATH": path, "DISK_CALLS": calls}
    if delay_ms:
        env["DISK_DELAY"] = str(delay_ms)
    if hold:
        env["DISK_HOLD"] = os.path.abspath(hold)
    return env


if not os.access(T, os.X_OK):
    cannot("TAKETURNS does not name the program")
if not os.environ.get("HAS_OWN_NETWORK"):
    if sp.run(["unshare", "-rn", "true"]).returncode != 0:
        cannot("there are no user namespaces")
    os.environ.update(HAS_OWN_NETWORK="1", TAKETURNS=T)
    os.execvp("unshare", ["unshare", "-rn", sys.executable, "-B", *sys.argv])
os.environ.pop("HAS_OWN_NETWORK")
OLD = os.path.realpath(os.environ["OLD_TAKETURNS"]) if "OLD_TAKETURNS" in os.environ else None
WORK = os.path.realpath(tempfile.mkdtemp())
atexit.register(_clean_up)
sys.excepthook = _on_exception
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.chdir(WORK)
sh("ip link set lo up")
write("key", taketurns("keygen").out)
os.chmod("key", 0o600)
