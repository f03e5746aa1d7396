"""Hosts in network namespaces of their own, with send and recv between them."""

import filecmp
import json
import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

BUILD = Path(os.environ.get("TAKETURNS_BUILD", Path(__file__).parents[3] / "build")).resolve()
PROGRAM = BUILD / "taketurns"
TRANSFER = ("--name", "data", "--key", "key")
PATIENCE = 120  # Seconds after which a test counts as hung.
ENVIRONMENT = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin", "PYTHONPATH": str(BUILD / "python")}


class Host:
    """A network namespace that lasts as long as the process that holds it. Its names come from `names` alone."""

    def __init__(self, world):
        self.world = world
        script = (
            "for f in hosts nsswitch.conf host.conf; do mount --bind $f /etc/$f; done; ip link set lo up; echo; read _"
        )
        holder = world.spawn(["unshare", "--net", "--mount", "sh", "-ec", script], stdin=subprocess.PIPE)
        assert holder.stdout.readline() == "\n"
        self.pid = holder.pid

    def start(self, *command, **options):
        enter = ["nsenter", f"--target={self.pid}", "--net", "--mount", f"--wd={self.world.folder}"]
        return self.world.spawn([*enter, *command], **options)

    def run(self, script):
        return succeeds(self.start("sh", "-ec", script))

    def filter(self, hook, rules, kind="filter"):
        """Replaces the rules of an nftables hook."""
        chain = f"ip test {kind}_{hook}"
        self.run(f"nft 'add table ip test; add chain {chain} {{ type {kind} hook {hook} priority 0; }}'")
        self.run(f"nft flush chain {chain}")
        for rule in rules:
            self.run(f"nft 'add rule {chain} {rule}'")

    def bytes_sent(self, interface):
        return json.loads(self.run(f"ip -json -statistics link show {interface}"))[0]["stats64"]["tx"]["bytes"]

    def counter(self, name):
        return json.loads(self.run(f"nstat --json -asz {name}"))["kernel"][name]

    def recv(self, listen="0.0.0.0:9000", *options):
        return self.start(PROGRAM, "recv", "--listen", listen, *TRANSFER, "--state", "r", "--out", "copy", *options)

    def send(self, to, *options):
        return self.start(PROGRAM, "send", "--to", to, *TRANSFER, "--state", "s", *options, "data")


class World:
    def __init__(self, folder):
        self.folder = folder
        self.processes = []
        (folder / "nsswitch.conf").write_text("hosts: files\n")
        (folder / "host.conf").write_text("multi on\n")
        (folder / "key").write_bytes(subprocess.check_output([PROGRAM, "keygen"]))
        (folder / "key").chmod(0o600)
        (folder / "data").write_bytes(random.Random(1).randbytes(20_000_000))
        self.name()

    def name(self, *addresses):
        """Gives the name `receiver` these addresses, on all hosts."""
        (self.folder / "hosts").write_text("".join(f"{address} receiver\n" for address in addresses))

    def spawn(self, command, **options):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self.processes.append(
            subprocess.Popen(command, cwd=self.folder, env=ENVIRONMENT, text=True, **pipes, **options)
        )
        return self.processes[-1]

    def host(self):
        return Host(self)

    def routed(self, count, mtu=1500):
        """A router and its hosts. Host N, from 1, is 10.0.N.2 on its eth0, behind the router's portN."""
        router, hosts = self.host(), [self.host() for _ in range(count)]
        router.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
        for n, host in enumerate(hosts, 1):
            router.run(f"""ip link add port{n} up mtu {mtu} type veth peer name eth0 mtu {mtu} netns {host.pid}
                           ip address add 10.0.{n}.1/24 dev port{n}""")
            host.run(f"""ip address add 10.0.{n}.2/24 dev eth0; ip link set eth0 up
                         ip route add default via 10.0.{n}.1""")
        return router, *hosts

    def delivers(self, sender, receiver):
        succeeds(sender)
        succeeds(receiver)
        assert filecmp.cmp(self.folder / "data", self.folder / "copy", shallow=False)


def succeeds(process):
    output, errors = process.communicate(timeout=PATIENCE)
    assert process.returncode == 0, errors
    return output


@pytest.fixture
def world(tmp_path):
    may_unshare = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0
    if not may_unshare or not shutil.which("nft", path=ENVIRONMENT["PATH"]):
        pytest.skip("needs nft, and the right to make namespaces")
    made = World(tmp_path)
    yield made
    for process in made.processes:
        with process:
            process.kill()
