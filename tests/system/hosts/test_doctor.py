"""`taketurns doctor` between network namespaces that have real defects."""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import PATIENCE, PROGRAM

HOST_2 = "10.0.2.2:9000"
FORWARD, BACK = "From 10.0.1.2 to 10.0.2.2", "From 10.0.2.2 to 10.0.1.2"
WITHOUT_PRIVILEGE = ("setpriv", "--bounding-set=-net_admin")


class Report:
    def __init__(self, text):
        self.all = json.loads(text)
        self.forward = self.all["connecting"]["outbound"]
        self.back = self.all["listening"]["outbound"]

    def finding(self, topic, section=FORWARD):
        (found,) = [f for f in self.all["findings"] if f["topic"] == topic and section in f["section"]]
        return found

    def verdict(self, topic, section=FORWARD):
        return self.finding(topic, section)["verdict"]


def doctor(host, *options, key="key", under=()):
    return host.start(*under, PROGRAM, "doctor", *(["--key", key] if key else []), *options)


def take_priority(process):
    """A load of 100 Mbit/s takes a tenth of a core, which a busy machine may not spare. Only root may ask."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, process.pid, -20)


def examine(a, b, *options, to=HOST_2, listen="0.0.0.0:9000", load=False, under=(), meanwhile=None):
    """Runs both ends, which must print the same and exit as their findings say."""
    options = ["--json", *options]
    ends = [
        doctor(b, "--listen", listen, *options, *([] if load else ["--no-load"]), under=under),
        doctor(a, "--to", to, *options, under=under),
    ]
    if load:
        for end in ends:
            take_priority(end)
    if meanwhile:
        meanwhile(ends[1])
    (output, errors), (other_output, other_errors) = [end.communicate(timeout=PATIENCE) for end in ends]
    assert errors + other_errors == ""
    assert output == other_output
    report = Report(output)
    changes = [finding for finding in report.all["findings"] if finding["verdict"] == "change"]
    assert all(finding["remedy"] for finding in changes)
    assert [end.returncode for end in ends] == [2 if changes else 0] * 2
    return report


def failure(process):
    output, errors = process.communicate(timeout=PATIENCE)
    assert (process.returncode, output) == (1, "")
    return errors


def dead_ports(direction):
    return {port["number"] for port in direction["ports"] if port["answered"] == 0}


def shape(host, interface, rate, limit):
    host.run(f"tc qdisc add dev {interface} root tbf rate {rate} burst 20k limit {limit}")


def leaves_and_spines(world, count, hash_ports=True):
    """Hosts 1 and 2 on a leaf each. Spine N reaches leaf L over the subnet 10.L.N.0."""
    spines = [world.host() for _ in range(count)]
    leaves, hosts = [world.host(), world.host()], [world.host(), world.host()]
    for router in spines + leaves:
        router.run("echo 1 > /proc/sys/net/ipv4/ip_forward; echo 0 > /proc/sys/net/ipv4/icmp_ratelimit")
    for side, (leaf, host) in enumerate(zip(leaves, hosts, strict=True), 1):
        leaf.run(f"""ip link add host0 up type veth peer name eth0 netns {host.pid}
                     ip address add 10.0.{side}.1/24 dev host0
                     echo {int(hash_ports)} > /proc/sys/net/ipv4/fib_multipath_hash_policy""")
        host.run(f"""ip address add 10.0.{side}.2/24 dev eth0; ip link set eth0 up
                     ip route add default via 10.0.{side}.1""")
        for n, spine in enumerate(spines):
            leaf.run(f"""ip link add spine{n} up type veth peer name leaf{side} netns {spine.pid}
                         ip address add 10.{side}.{n}.1/24 dev spine{n}""")
            spine.run(f"""ip address add 10.{side}.{n}.2/24 dev leaf{side}; ip link set leaf{side} up
                          ip route add 10.0.{side}.0/24 via 10.{side}.{n}.1""")
        leaf.run("ip route add default " + " ".join(f"nexthop via 10.{side}.{n}.2" for n in range(count)))
    return spines, leaves, hosts


def test_loopback_in_plain_text(world):
    host = world.host()
    connecting = doctor(host, "--to", "127.0.0.1:9000")
    time.sleep(0.3)
    listening = doctor(host, "--listen", "127.0.0.1:9000")
    text = connecting.communicate(timeout=PATIENCE)[0]
    assert text == listening.communicate(timeout=PATIENCE)[0]
    assert connecting.returncode == (2 if "CHANGE" in text else 0)
    for line in ["ok +ports +All 32 source ports work", "ok +MTU +Packets of 65535 bytes", "unknown +rate +The path"]:
        assert len(re.findall(line, text)) == 2, text


def test_sound_network_needs_no_change(world):
    _, a, b = world.routed(2, mtu=9000)
    report = examine(a, b)
    for section in FORWARD, BACK:
        assert {report.verdict(topic, section) for topic in ["ports", "paths", "loss", "MTU", "DSCP"]} == {"ok"}
        assert report.verdict("rate", section) == "unknown"
    assert report.forward["mtu"]["passes"] == 9000
    assert report.forward["batches"] == {"accepted": True, "arrive": True}
    assert report.forward["load"] is report.back["load"] is None, "one end's --no-load holds for both"


def test_ipv6(world):
    router, a, b = world.routed(2)
    router.run("echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    for n, host in enumerate([a, b], 1):
        router.run(f"ip address add fd00:{n}::1/64 dev port{n} nodad")
        host.run(f"ip address add fd00:{n}::2/64 dev eth0 nodad; ip route add default via fd00:{n}::1")
    report = examine(a, b, to="[fd00:2::2]:9000", listen="[::]:9000")
    for direction in report.forward, report.back:
        assert (direction["mtu"]["passes"], direction["marks"]["arrives_as"]) == (1500, 48)
        assert direction["hops"][0]["routers"] == 1


def test_small_mtu_that_icmp_reports(world):
    router, a, b = world.routed(2, mtu=9000)
    router.run("ip link set port2 mtu 1400")
    b.run("ip link set eth0 mtu 1400")
    report = examine(a, b)
    assert report.forward["mtu"] == {"interface": 9000, "reported": 1400, "passes": 1400, "narrow_ports": 0}
    assert (report.verdict("MTU"), report.verdict("MTU", BACK)) == ("note", "ok")


def test_black_hole_and_its_remedy(world):
    router, a, b = world.routed(2, mtu=9000)
    router.run("ip link set port2 mtu 1437")
    b.run("ip link set eth0 mtu 1437")
    router.filter("output", ["ip protocol icmp drop"])
    report = examine(a, b)
    assert report.forward["mtu"] == {"interface": 9000, "reported": 9000, "passes": 1437, "narrow_ports": 32}
    assert (report.verdict("MTU"), report.verdict("paths")) == ("change", "unknown")
    remedy = report.finding("MTU")["remedy"]
    assert examine(a, b, "--mtu", re.search("TAKETURNS_MTU=(.*?)`", remedy)[1]).verdict("MTU") == "ok"
    a.run(re.search("`(ip link.*?)`", remedy)[1])
    assert examine(a, b).verdict("MTU") == "ok"


def test_batches_that_vanish(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["iifname port1 meta length > 1500 drop"])  # A veth passes each batch on whole.
    report = examine(a, b)
    assert (report.verdict("GSO", "connecting"), report.verdict("GSO", "listening")) == ("change", "ok")


@pytest.mark.parametrize(("rule", "arrives_as"), [("ip dscp set 0", 0), ("ip dscp 48 drop", None)])
def test_dscp_that_is_bleached_or_dropped_one_way(world, rule, arrives_as):
    router, a, b = world.routed(2)
    router.filter("forward", [f"iifname port2 {rule}"])
    report = examine(a, b)
    assert (report.forward["marks"]["arrives_as"], report.back["marks"]["arrives_as"]) == (48, arrives_as)
    assert (report.verdict("DSCP"), report.verdict("DSCP", BACK)) == ("ok", "change")


@pytest.mark.parametrize(
    ("rule", "topic", "text"),
    [
        ("ip dscp 34 drop", "data", "from 32 of 32"),
        ("ip dscp 34 udp sport & 1 == 1 drop", "data", "dropped from"),
        ("ip dscp 34 numgen inc mod 7 == 0 drop", "data", "are dropped ("),
        ("ip dscp 34 ip dscp set 10", "data", "arrives as 10"),
        ("ip dscp 34 meta length > 1000 drop", "MTU", "1000 bytes"),
    ],
)
def test_the_datas_own_class_is_probed(world, rule, topic, text):
    router, a, b = world.routed(2)
    router.filter("forward", [f"iifname port1 {rule}"])
    report = examine(a, b, "--dscp", "34", "--ports", "9000-9199")
    assert (report.verdict(topic), report.verdict(topic, BACK)) == ("change", "ok")
    assert text in report.finding(topic)["text"]


def test_tcp_beside_the_class_keeps_to_the_range_of_ports(world):
    router, a, b = world.routed(2)
    for port in "port1", "port2":
        shape(router, port, "40mbit", "150k")
    router.filter("forward", ["tcp sport != 9000-9199 drop"])
    report = examine(a, b, "--dscp", "34", "--own-class", "--ports", "9000-9199", load=True)
    assert report.forward["beside_tcp"]["connected"]
    assert report.back["beside_tcp"]["connected"]


def test_buffers_without_privilege_are_what_the_sysctl_allows(world):
    _, a, b = world.routed(2)
    limit = min(int(Path("/proc/sys/net/core/rmem_max").read_text()), 32 << 20)
    if limit == 32 << 20:
        pytest.skip("net.core.rmem_max is ample, and a namespace has none of its own")
    report = examine(a, b, "--nic-rate", "400Gbit", under=WITHOUT_PRIVILEGE)
    assert report.all["listening"]["host"]["receive_buffer"] == limit
    assert "net.core.rmem_max=33554432" in report.finding("buffers", "listening")["remedy"]
    assert examine(a, b, "--nic-rate", "400Gbit").verdict("buffers", "listening") == "ok"


@pytest.mark.parametrize(("hash_ports", "paths", "verdict"), [(True, 2, "ok"), (False, 1, "note")])
def test_ecmp_paths_are_counted(world, hash_ports, paths, verdict):
    _, _, (a, b) = leaves_and_spines(world, 2, hash_ports)
    report = examine(a, b)
    for direction, section in (report.forward, FORWARD), (report.back, BACK):
        assert direction["hops"][1]["routers"] == paths
        assert (report.verdict("paths", section), report.verdict("ports", section)) == (verdict, "ok")


def test_one_dead_spine_of_three(world):
    spines, _, (a, b) = leaves_and_spines(world, 3)
    spines[1].run("""nft 'add table ip test; add set ip test lost { type inet_service; flags dynamic; }'""")
    spines[1].filter("prerouting", ["iifname leaf1 udp dport 9000 add @lost { udp sport } drop"])
    report = examine(a, b)
    dropped = {int(port) for port in re.findall(r"\d+", spines[1].run("nft list set ip test lost"))}
    assert dead_ports(report.forward) == dropped & {port["number"] for port in report.forward["ports"]} != set()
    assert "and 0 on the way back" in report.finding("ports")["text"]
    assert report.forward["mtu"]["passes"] == 1500


def test_one_narrow_spine_of_two(world):
    spines, _, (a, b) = leaves_and_spines(world, 2)
    spines[0].run("ip link set leaf2 mtu 1300")
    spines[0].filter("output", ["ip protocol icmp drop"])
    mtu = examine(a, b).forward["mtu"]
    assert mtu["passes"] == 1300
    assert 0 < mtu["narrow_ports"] < 32


def test_firewall_that_passes_one_port(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["udp sport 9000 udp dport 9000 accept", "drop"])
    report = examine(a, b, "--ports", "9000-9000")
    assert [port["number"] for port in report.forward["ports"]] == [9000]
    assert (report.verdict("ports"), report.verdict("MTU")) == ("note", "ok")


def test_firewall_that_passes_a_range_and_its_remedy(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["udp sport 9000-9599 udp dport 9000-9599 accept", "drop"])
    report = examine(a, b, "--ports", "9000-9959")
    for direction in report.forward, report.back:
        assert dead_ports(direction) == {port["number"] for port in direction["ports"] if port["number"] > 9599}
    assert report.verdict("ports") == "change"
    assert examine(a, b, "--ports", "9000-9599").verdict("ports") == "ok"


def test_firewall_that_lets_one_host_open_flows(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["ct state established accept", "iifname port1 accept", "drop"])
    report = examine(a, b)
    assert report.verdict("ports") == "ok"
    assert "Only the listening port, 9000, works" in report.finding("ports", BACK)["text"]


@pytest.mark.parametrize("one_in", [19, 199])
def test_loss_is_not_taken_for_a_black_hole_or_dead_ports(world, one_in):
    router, a, b = world.routed(2)
    router.filter("forward", [f"iifname port1 numgen inc mod {one_in} 0 drop"])
    report = examine(a, b)
    assert [report.verdict(topic) for topic in ["loss", "ports", "MTU", "DSCP"]] == ["change", "ok", "ok", "ok"]
    assert report.verdict("loss", BACK) == "ok"
    assert [report.back["kinds"][f"{kind}_lost"] for kind in ("plain", "full", "marked")] == [0, 0, 0]


@pytest.mark.parametrize(
    ("rule", "topic"),
    [
        ("ip length > 1000 numgen inc mod 7 0 drop", "loss"),
        ("ip dscp 48 udp sport & 3 == 1 drop", "DSCP"),
        ("ip dscp 48 numgen inc mod 7 0 drop", "DSCP"),
        ("udp sport & 3 == 1 ip dscp set 0", "DSCP"),
    ],
)
def test_path_that_harms_only_some_packets_of_one_kind(world, rule, topic):
    router, a, b = world.routed(2)
    router.filter("forward", [f"iifname port1 {rule}"])
    report = examine(a, b, "--ports", "30000-30099")
    assert {each for each in ["loss", "ports", "DSCP"] if report.verdict(each) == "change"} == {topic}


def test_rate_and_buffer_of_a_narrow_link(world):
    router, a, b = world.routed(2)
    shape(router, "port2", "100mbit", 500_000)
    shape(b, "eth0", "50mbit", 250_000)
    report = examine(a, b, "--nic-rate", "1Gbit", "--queue-budget", "200ms", load=True)
    # A busy machine can only slow a shaper, so the lower bounds are loose.
    load = report.forward["load"]
    assert 50e6 < load["delivery_rate"] < 110e6
    assert 30e6 < load["queue"] < 80e6
    assert [report.verdict(topic) for topic in ["rate", "queue", "DSCP"]] == ["ok", "ok", "note"]
    assert 25e6 < report.back["load"]["delivery_rate"] < 55e6
    assert "formed in the sending host" in report.finding("queue", BACK)["text"]


def test_one_queue_is_told_from_a_queue_for_each_port(world):
    router, a, b = world.routed(2)
    router.run("""tc qdisc add dev port2 root handle 1: htb default 1
                  tc class add dev port2 parent 1: classid 1:1 htb rate 50mbit""")
    for queue in range(10, 74):
        router.run(f"""tc class add dev port2 parent 1:1 classid 1:{queue} htb rate 100kbit ceil 50mbit quantum 1500
                       tc qdisc add dev port2 parent 1:{queue} bfifo limit 30000""")
    router.filter("forward", [f"udp sport {20000 + n} meta priority set 1:{10 + n}" for n in range(64)])
    shape(router, "port1", "50mbit", 300_000)
    report = examine(a, b, "--ports", "20000-20063", to="10.0.2.2:20000", listen="0.0.0.0:20000", load=True)
    assert "ports have separate queues" in report.finding("sharing")["text"]
    assert "share one queue" in report.finding("sharing", BACK)["text"]


def test_dscp_that_has_priority(world):
    router, a, b = world.routed(2)
    router.run("""tc qdisc add dev port2 root handle 1: htb default 2
                  tc class add dev port2 parent 1: classid 1:1 htb rate 10mbit
                  tc class add dev port2 parent 1: classid 1:2 htb rate 20mbit""")
    router.filter("forward", ["ip dscp 48 meta priority set 1:1"])
    shape(router, "port1", "20mbit", 100_000)
    report = examine(a, b, load=True)
    assert "It overtakes" in report.finding("DSCP")["text"]
    assert "no priority" in report.finding("DSCP", BACK)["text"]


def test_stated_class_is_tried_beside_tcp(world):
    router, a, b = world.routed(2)
    router.run("""tc qdisc add dev port2 root handle 1: htb default 3
                  tc class add dev port2 parent 1: classid 1:1 htb rate 100mbit quantum 1500
                  tc class add dev port2 parent 1:1 classid 1:2 htb rate 80mbit ceil 100mbit quantum 1500
                  tc class add dev port2 parent 1:1 classid 1:3 htb rate 20mbit ceil 100mbit quantum 1500
                  tc qdisc add dev port2 parent 1:2 bfifo limit 200000
                  tc qdisc add dev port2 parent 1:3 bfifo limit 200000""")
    router.filter("forward", ["ip dscp 34 meta priority set 1:2"])
    shape(router, "port1", "100mbit", 300_000)
    report = examine(a, b, "--dscp", "34", "--own-class", load=True)
    assert "The class kept" in report.finding("class")["text"]
    assert "They share a class" in report.finding("class", BACK)["text"]


def test_stated_class_is_unknown_where_no_tcp_passes(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["ip protocol tcp drop"])
    for port in "port1", "port2":
        shape(router, port, "20mbit", 100_000)
    report = examine(a, b, "--dscp", "34", "--own-class", load=True)
    assert {report.verdict("class"), report.verdict("class", BACK)} == {"unknown"}


def test_limit_on_packets_is_told_from_one_on_bytes(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["iifname port1 limit rate over 8000/second burst 100 packets drop"])
    shape(router, "port1", "100mbit", 300_000)
    report = examine(a, b, "--no-gso", load=True)
    assert [each["section"] for each in report.all["findings"] if each["topic"] == "packets"] == [FORWARD]
    assert report.verdict("packets") == "change"
    assert report.back["load"]["drops_from"] > 15e6, "the shaper drops only when its 24 ms are full"


def test_limit_on_packets_is_seen_although_the_sender_was_held_up(world):
    router, a, b = world.routed(2)
    router.filter("forward", ["iifname port1 limit rate over 8000/second burst 100 packets drop"])
    shape(router, "port1", "100mbit", 300_000)
    # The watcher waits for the first 20 packets of half the size in a row.
    watch = """import os, signal, socket, sys, time
tap, run = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), 0
print(flush=True)
sender = int(input())
while run < 20:
    packet, (_, _, kind, *_) = tap.recvfrom(2000)
    if kind == socket.PACKET_OUTGOING and len(packet) > 700:
        run = run + 1 if len(packet) < 800 else 0
os.kill(sender, signal.SIGSTOP)
time.sleep(0.05)
os.kill(sender, signal.SIGCONT)
"""
    watcher = a.start(sys.executable, "-c", watch, stdin=subprocess.PIPE)
    take_priority(watcher)
    watcher.stdout.readline()
    report = examine(a, b, "--no-gso", load=True, meanwhile=lambda end: print(end.pid, file=watcher.stdin, flush=True))
    assert watcher.wait(PATIENCE) == 0
    assert report.verdict("packets") == "change"


def test_core_that_is_shared_with_busy_processes(world):
    host = world.host()
    one_core = ("taskset", "-c", str(max(os.sched_getaffinity(0))))
    for _ in range(3):
        host.start(*one_core, "sh", "-c", "while :; do :; done")
    report = examine(host, host, to="127.0.0.1:9000", under=one_core)
    assert report.all["connecting"]["host"]["cores"] == 1
    assert report.verdict("timing", "connecting") == "change"


def test_absent_listener(world):
    _, a, _ = world.routed(2)
    assert "reports that the port is closed" in failure(doctor(a, "--to", HOST_2, "--timeout", "1s"))


def test_no_route(world):
    assert "no route to 10.0.2.2:9000" in failure(doctor(world.host(), "--to", HOST_2))


@pytest.mark.parametrize(
    ("rules", "key", "cause"),
    [
        (["drop"], "key", "UDP to this port is blocked"),
        (["iifname port2 drop"], "key", "the answers did not get back"),
        ([], "other", "with another key"),
    ],
)
def test_listener_names_why_no_doctor_connected(world, rules, key, cause):
    router, a, b = world.routed(2)
    router.filter("forward", rules)
    (world.folder / "other").write_text("0" * 64)
    connecting = doctor(a, "--to", HOST_2, "--timeout", "60s", key=key)
    listening = doctor(b, "--listen", HOST_2, "--timeout", "3s", key=None, under=["env", "TAKETURNS_KEY_FILE=key"])
    assert cause in (error := failure(listening))
    assert ("keys may differ" in error) == (key == "other")
    assert connecting.poll() is None
    if key == "other":
        assert b.counter("UdpOutDatagrams") == 0


def test_blocked_udp_at_the_connecting_end(world):
    router, a, _ = world.routed(2)
    router.filter("forward", ["drop"])
    assert "UDP is blocked, or the keys differ" in failure(doctor(a, "--to", HOST_2, "--timeout", "1s"))


def test_peer_that_dies_midway(world):
    _, a, b = world.routed(2)
    listening, connecting = doctor(b, "--listen", HOST_2), doctor(a, "--to", HOST_2)
    while b.counter("UdpOutDatagrams") < 100:
        assert connecting.poll() is None
    listening.kill()
    assert "has been silent for 10s" in failure(connecting)


@pytest.mark.parametrize("option", [("--ack-dscp", "99"), ("--mtu", "5B"), ("--queue-budget", "0s")])
def test_setting_out_of_range_is_a_usage_error(world, option):
    process = doctor(world.host(), "--listen", HOST_2, *option)
    process.communicate(timeout=PATIENCE)
    assert process.returncode >= 100


def test_one_direction_that_is_cut_midway(world):
    """The echoes of the first doctor's probes take about 20 KB of the quota, and the second's probes 140 KB."""
    router, a, b = world.routed(2)
    router.filter("forward", ["iifname port2 udp dport 9000-9015 quota over 60 kbytes drop"])
    doctor(a, "--to", HOST_2, "--ports", "9000-9063")
    assert "has stopped answering" in failure(doctor(b, "--listen", HOST_2))


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ([], "--listen or --to is required"),
        (["--to", HOST_2, "--listen", HOST_2], "excludes"),
        (["--to", "10.0.2.2"], "--to"),
        (["--to", "10.0.2.2:0"], "port 0"),
        (["--listen", "0.0.0.0:0"], "port 0"),
        (["--to", HOST_2, "--ack-dscp", "64"], "between 0 and 63"),
        (["--listen", HOST_2], "cannot listen"),
    ],
)
def test_bad_options(world, options, cause):
    process = doctor(world.host(), *options)
    assert cause in process.communicate(timeout=PATIENCE)[1]
    assert process.returncode not in (0, 2)
