"""What real hosts, name servers, routers and firewalls do to a transfer."""

import re
import sys
import time

import pytest
from conftest import PATIENCE, succeeds

SLOWLY = ("--burst", "1MB", "--every", "50ms")
TO_HOST_2 = "10.0.2.2:9000"
ONLY_HOST_1_OPENS_FLOWS = ["ct state established accept", "iifname port1 accept", "drop"]


def under_way(sender):
    assert sender.stdout.readline().startswith("acked")
    return sender


def kill(process):
    process.kill()
    process.wait()


def source_ports_seen(router):
    table = router.run("cat /proc/net/nf_conntrack")
    return {int(port) for port in re.findall(r"src=10\.0\.1\.2 dst=\S+ sport=(\d+)", table)}


def test_name_that_appears_late(world):
    host = world.host()
    sender = host.send("receiver:9000")
    time.sleep(0.5)
    world.name("127.0.0.1")
    world.delivers(sender, host.recv())


def test_name_that_never_appears_is_the_cause(world):
    errors = world.host().send("receiver:9000", "--timeout", "1s").communicate(timeout=PATIENCE)[1]
    assert re.search("peer_silent: .*receiver:9000.*not known", errors)


def test_name_whose_first_addresses_are_wrong(world):
    _, a, b, _ = world.routed(3)
    world.name("10.0.1.77", "10.0.3.2", "10.0.2.2")
    world.delivers(a.send("receiver:9000"), b.recv())


def test_name_that_moves_to_another_host(world):
    _, a, b, c = world.routed(3)
    world.name("10.0.2.2")
    first = b.recv()
    sender = under_way(a.send("receiver:9000", *SLOWLY))
    kill(first)
    world.name("10.0.3.2")
    world.delivers(sender, c.recv())


def test_live_receiver_whose_address_in_use_is_cut_off(world):
    router, a, b = world.routed(2)
    b.run("ip address add 10.0.2.3/24 dev eth0")
    world.name("10.0.2.2", "10.0.2.3")
    router.filter("forward", ["ip daddr 10.0.2.3 drop"])
    receiver = b.recv()
    sender = under_way(a.send("receiver:9000", "--timeout", "10s", *SLOWLY))
    router.filter("forward", ["ip daddr 10.0.2.2 drop"])
    world.delivers(sender, receiver)


def test_link_local_addresses_with_a_zone(world):
    a, b = world.host(), world.host()
    a.run(f"""ip link add decoy up type veth peer name other; ip link set other up
              ip link add near type veth peer name far netns {b.pid}
              ip link set near addrgenmode none; ip link set near up; ip address add fe80::1/64 dev near nodad""")
    b.run("ip link set far up; ip address add fe80::2/64 dev far nodad")
    world.delivers(a.send("[fe80::2%near]:9000"), b.recv("[fe80::2%far]:9000"))


@pytest.mark.parametrize("named", ["eth0", "eth1"])
@pytest.mark.parametrize("form", ["10.0.0.{}/24", "fd00::{}/64 nodad"])
def test_data_leaves_by_the_named_interface_of_two_on_one_subnet(world, form, named):
    a, b = world.host(), world.host()
    b.run(f"ip link add switch up type bridge; ip address add {form.format(9)} dev switch")
    for n in (0, 1):
        b.run(f"ip link add port{n} up master switch type veth peer name eth{n} netns {a.pid}")
        a.run(f"ip link set eth{n} up; ip address add {form.format(n + 1)} dev eth{n}")
    to = "[fd00::9]:9000" if ":" in form else "10.0.0.9:9000"
    world.delivers(a.send(to, "--interface", named), b.recv(to))
    assert a.bytes_sent("eth0" if named == "eth1" else "eth1") < 100_000


@pytest.mark.parametrize("to", ["10.0.0.2:9000", "[fd00::2]:9000", "[fe80::2%eth0]:9000", "receiver:9000"])
def test_a_named_interface_sends_from_an_address_like_the_receivers(world, to):
    a, b = world.host(), world.host()
    a.run(f"ip link add eth0 type veth peer name eth0 netns {b.pid}")
    for number, host in enumerate((a, b), 1):
        host.run("ip link set eth0 addrgenmode none; ip link set eth0 up")
        for address in (f"10.0.0.{number}/24", f"fd00::{number}/64 nodad", f"fe80::{number}/64 nodad"):
            host.run(f"ip address add {address} dev eth0")
    world.name("fd00::2")
    world.delivers(a.send(to, "--interface", "eth0"), b.recv("[::]:9000"))


@pytest.mark.parametrize("where", ["own interface", "router", "router without ICMP"])
def test_mtu_that_shrinks_midway(world, where):
    router, a, b = world.routed(2, mtu=9000)
    receiver = b.recv()
    sender = under_way(a.send(TO_HOST_2, *SLOWLY))
    if where == "router without ICMP":
        router.filter("output", ["ip protocol icmp drop"])
    a.run("ip link set eth0 mtu 1400") if where == "own interface" else router.run("ip link set port2 mtu 1400")
    world.delivers(sender, receiver)
    assert a.counter("IpFragCreates") == router.counter("IpFragCreates") == 0
    assert a.bytes_sent("eth0") < 30_000_000


@pytest.mark.parametrize("options", [(), ("--no-gso",)])
def test_gso_batches_that_vanish(world, options):
    _, a, b = world.routed(2)
    b.filter("input", ["meta length > 1500 counter drop"])
    world.delivers(a.send(TO_HOST_2, *options), b.recv())
    dropped = int(re.search(r"packets (\d+)", b.run("nft list ruleset"))[1])
    assert 0 < dropped < 500 if not options else dropped == 0


def test_ports_stay_in_their_range(world):
    router, a, b = world.routed(2)
    router.filter("forward", ONLY_HOST_1_OPENS_FLOWS)
    world.delivers(a.send(TO_HOST_2, "--ports", "5000-5007"), b.recv())
    assert len(source_ports_seen(router)) > 1 and source_ports_seen(router) <= set(range(5000, 5008))


def test_nat_that_rewrites_every_port(world):
    router, a, b = world.routed(2)
    router.filter("postrouting", ["oifname port2 masquerade fully-random"], kind="nat")
    world.delivers(a.send(TO_HOST_2), b.recv())


def test_stale_nat_entry_to_a_receiver_that_has_moved(world):
    router, a, b, c = world.routed(3)
    router.filter("prerouting", ["ip daddr 10.9.0.1 dnat to 10.0.2.2"], kind="nat")
    first = b.recv()
    sender = under_way(a.send("10.9.0.1:9000", *SLOWLY))
    kill(first)
    router.filter("prerouting", ["ip daddr 10.9.0.1 dnat to 10.0.3.2"], kind="nat")
    world.delivers(sender, c.recv())


@pytest.mark.parametrize("rule", ["iifname port1 udp sport != 5000 drop", "oifname port1 udp dport != 5000 drop"])
def test_firewall_that_passes_one_port(world, rule):
    router, a, b = world.routed(2)
    router.filter("forward", [rule])
    world.delivers(a.send(TO_HOST_2, "--ports", "5000-5003"), b.recv())
    assert a.bytes_sent("eth0") < 25_000_000


def test_firewall_that_forgets_flows_between_bursts(world):
    router, a, b = world.routed(2)
    router.filter("forward", ONLY_HOST_1_OPENS_FLOWS)
    router.run("cd /proc/sys/net/netfilter; echo 1 | tee nf_conntrack_udp_timeout nf_conntrack_udp_timeout_stream")
    world.delivers(a.send(TO_HOST_2, "--burst", "10MB", "--every", "2500ms"), b.recv())


def test_firewall_with_room_for_few_flows(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["ct state established accept", "limit rate 1/hour burst 3 packets accept", "drop"])
    receiver = b.recv()
    while "9000" not in b.run("ss -uln"):
        time.sleep(0.01)
    world.delivers(a.send(TO_HOST_2), receiver)


ALL_TO_ALL = """
import sys, taketurns
count, key = int(sys.argv[1]), taketurns.Key.generate()
ends = [taketurns.Endpoint(key, "127.0.0.1:0") for _ in range(count)]
pairs = [(a, b) for a in range(count) for b in range(count) if a != b]
receivers = [ends[b].open_receiver(f"{a}>{b}") for a, b in pairs]
senders = [ends[a].open_sender(ends[b].address, f"{a}>{b}") for a, b in pairs]
for _ in range(3):
    for sender in senders:
        sender.send(bytes(60_000), timeout=60)
    for receiver in receivers:
        receiver.commit(receiver.receive(timeout=60).end, timeout=60)
print(open("/proc/sys/net/netfilter/nf_conntrack_count").read())
"""


def test_all_to_all_makes_few_tracked_flows(world):
    host = world.host()
    host.run("ip link set lo mtu 1500")
    host.filter("input", ["ct state new accept"])
    count = 48
    tracked = int(succeeds(host.start(sys.executable, "-c", ALL_TO_ALL, str(count))))
    assert count * (count - 1) / 2 <= tracked <= count * 1200  # The budget is 1,024, and all ports would make 1,504.
