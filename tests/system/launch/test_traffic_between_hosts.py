"""The traffic between the machines of a run is authenticated with the user's key."""

import json
import select
import socket
import subprocess
import time

import pytest
from test_run_command import PATIENCE, PROGRAM, Hosts, start  # noqa: F401

PORT, SECONDS = 7600, 20
# In a datagram of the rendezvous: the run's start, which is zero until agreed, and the flag that the run is over.
START, IS_FINISHED = slice(24, 32), 70


class RelayedHosts(Hosts):
    """Two hosts, which reach each other through a relay at the third address."""

    def start(self, index, *more):
        lines = [self.addresses[2]] * 2
        lines[index] = self.addresses[index]
        self.common[-1] = self.common[-1].with_name(f"hosts{index}")
        self.common[-1].write_text("\n".join(lines))
        return super().start(index, *more)

    def relay(self, process, forward):
        """Until the process ends, `forward` turns each host and datagram into those to send on."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as relay:
            relay.bind((self.addresses[2], PORT))
            deadline = time.monotonic() + PATIENCE
            while process.poll() is None and time.monotonic() < deadline:
                if not select.select([relay], [], [], 0.05)[0]:
                    continue
                received, (sender, _) = relay.recvfrom(65536)
                for target, datagram in forward(self.addresses.index(sender), bytearray(received)):
                    relay.sendto(datagram, (self.addresses[target], PORT))


def test_a_host_ignores_a_datagram_that_was_changed_on_its_way(tmp_path, start):  # noqa: F811
    def say_that_the_run_is_over(sender, datagram):
        changed = bytearray(datagram)
        if sender == 0 and any(datagram[START]):
            changed[IS_FINISHED] = 1
        return [(1 - sender, changed), (1 - sender, datagram)]

    hosts = RelayedHosts(tmp_path, start, f"{SECONDS}s")
    copies = [hosts.start(0), hosts.start(1)]
    hosts.relay(copies[1], say_that_the_run_is_over)
    assert copies[1].returncode == 0
    assert json.loads((hosts.folders[1] / "host.json").read_text())["played_seconds"] > SECONDS / 2


@pytest.mark.parametrize("host", [0, 1])
def test_a_recorded_run_starts_no_other(tmp_path, start, host):  # noqa: F811
    recorded = []

    def record(sender, datagram):
        recorded.append((1 - sender, datagram))
        return recorded[-1:]

    hosts = RelayedHosts(tmp_path, start, "1s")
    copies = [hosts.start(0), hosts.start(1)]
    hosts.relay(copies[0], record)
    assert [copy.wait(PATIENCE) for copy in copies] == [0, 0]
    alone = hosts.start(host, "--wait", "2s")
    hosts.relay(alone, lambda *_: [(target, datagram) for target, datagram in recorded if target == host])
    assert "the run did not start" in alone.communicate(timeout=1)[1]


def test_hosts_with_different_keys_say_what_to_do(tmp_path, start, monkeypatch):  # noqa: F811
    hosts, copies = Hosts(tmp_path, start, "1s"), []
    monkeypatch.delenv("TAKETURNS_KEY_FILE", raising=False)
    for index in range(2):
        monkeypatch.setenv("TAKETURNS_KEY", subprocess.check_output([PROGRAM, "keygen"], text=True))
        copies.append(hosts.start(index, "--wait", "3s"))
    errors = [copy.communicate(timeout=PATIENCE)[1] for copy in copies]
    assert "The key of host 1" in errors[0]
    assert all("TAKETURNS_KEY" in error for error in errors)
