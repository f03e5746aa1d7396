"""The traffic between the machines of a run has no key, so a host believes what was changed on its way."""

import json
import select
import socket
import time

import pytest
from test_run_command import PATIENCE, Hosts, start  # noqa: F401

PORT, SECONDS = 7600, 20
# In a datagram of the rendezvous: the run's start, which is zero until agreed, and the flag that the run is over.
START, IS_FINISHED = slice(24, 32), 70


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hosts of a run share no key")
def test_a_host_ignores_a_datagram_that_was_changed_on_its_way(tmp_path, start):  # noqa: F811
    """Each host reaches the other through a relay, which says in host 0's name that the run is over."""
    hosts = Hosts(tmp_path, start, f"{SECONDS}s")
    first, second, relay_address = hosts.addresses
    copies = []
    for index, lines in enumerate([[first, relay_address], [relay_address, second]]):
        hosts.common[-1] = tmp_path / f"hosts{index}"
        hosts.common[-1].write_text("\n".join(lines))
        copies.append(hosts.start(index))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as relay:
        relay.bind((relay_address, PORT))
        deadline = time.monotonic() + PATIENCE
        while copies[1].poll() is None and time.monotonic() < deadline:
            if not select.select([relay], [], [], 0.05)[0]:
                continue
            received, (sender, _) = relay.recvfrom(65536)
            datagram = bytearray(received)
            if sender == first and any(datagram[START]):
                datagram[IS_FINISHED] = 1
            relay.sendto(datagram, (second if sender == first else first, PORT))
    if copies[1].returncode != 0:
        pytest.fail(f"host 1 gave {copies[1].returncode}")
    assert json.loads((hosts.folders[1] / "host.json").read_text())["played_seconds"] > SECONDS / 2
