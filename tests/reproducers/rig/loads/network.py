"""Faults of the network."""

import time

import fabric

from loads.cluster import after, dice, duration, hosts, lags, record, router, two_nics
from loads.options import args


def network_fault(kind):
    a, b = dice.sample(range(args.hosts), 2)
    both = lambda host: f"{{ 10.1.{host}.2-10.1.{host}.127, 10.2.{host}.2 }}"
    link = lambda source, target: f"ip saddr {both(source)} ip daddr {both(target)}"
    around = [f"ip saddr {both(a)}", f"ip daddr {both(a)}"]
    dead = dice.choice([1, 1, 2, 4])
    rules = {
        "cut": [f"{link(a, b)} drop", f"{link(b, a)} drop"],
        "oneway": [f"{link(a, b)} drop"],
        "isolate": [f"{side} drop" for side in around],
        "reject": [f"{link(a, b)} meta l4proto udp reject with icmp type {dice.choice(['net', 'host'])}-unreachable"],
        "deaf": [f"{around[1]} drop"],
        "mute": [f"{around[0]} drop"],
        "lag": [f"{side} meta mark set 7" for side in around],
        "unplug": [],
        "link-mtu": [],
        "loss": [f"{side} numgen random mod 100 < {dice.choice([1, 3, 8])} drop" for side in around],
        "unruly": [
            f"{side} meta l4proto udp numgen random mod 100 < {dice.choice([2, 10])} meta mark set 7" for side in around
        ],
        "path": [
            f"{side} jhash ip saddr . ip daddr . udp sport . udp dport mod 8 seed {dice.getrandbits(30)} < {dead} drop"
            for side in around
        ],
        "mtu": [f"{around[1]} meta length > {dice.choice([1000, 1400])} drop"],
    }[kind]
    if kind == "unplug":
        if a in unplugged or a in broken_nics:
            return
        unplugged.add(a)
    if kind == "lag":
        if lags[a]:
            return
        lags[a] = dice.choice([2, 3, 4])
    name, began = dice.getrandbits(48), time.monotonic()
    router.add(name, *rules)
    if kind == "unplug":
        fabric.sh(f"ip link set h{a}r0 down; ip link set h{a}r1 down")
    if kind == "link-mtu":
        fabric.sh(f"ip route replace 10.1.{a}.0/25 dev h{a}r0 mtu lock {dice.randrange(600, 1500)} || true")
    record("fault", kind=kind, id=name, a=a, b=b, began=began, dead=dead)

    def repair():
        began = time.monotonic()
        router.remove(name)
        if kind == "unplug":
            fabric.sh(f"ip link set h{a}r0 up; ip link set h{a}r1 up")
            unplugged.remove(a)
        if kind == "lag":
            after(0.1, lambda: lags.__setitem__(a, 0))  # Marked packets may still be queued.
        if kind == "link-mtu":
            fabric.sh(f"ip route flush 10.1.{a}.0/25")
            for host in hosts:
                host.sh("ip route flush cache")
        record("repair", id=name, began=began)

    after(duration(), repair)


unplugged, broken_nics, mended = set(), {}, [0, 0]


def nic_fault():
    """Breaks one NIC of a host that has two. All broken NICs are of one rail, so that the other rail works."""
    free = [host for host in hosts if two_nics[host.number] and host.number not in {*broken_nics, *unplugged}]
    rail = next(iter(broken_nics.values()), dice.randrange(2))
    if not free or time.monotonic() - mended[1 - rail] < dice.choice([0.5, 6]):
        return
    host, how = dice.choice(free), dice.choice(["down", "carrier", "address", "in", "out", "both"])
    name, began, own = dice.getrandbits(48), time.monotonic(), host.addresses[rail]
    broken_nics[host.number] = rail
    router.add(
        name, *[f"ip daddr {own} drop"] * (how in ("in", "both")), *[f"ip saddr {own} drop"] * (how in ("out", "both"))
    )
    if how == "carrier":
        fabric.sh(f"ip link set {host.port(rail)} down")
    if how in ("down", "address"):
        host.sh(f"ip link set eth{rail} down" if how == "down" else f"ip addr flush dev eth{rail}")
    record("fault", kind="nic", id=name, a=host.number, b=None, began=began, rail=rail, how=how)

    def repair():
        began = time.monotonic()
        router.remove(name)
        fabric.sh(f"ip link set {host.port(rail)} up")
        host.raise_nic(rail)
        del broken_nics[host.number]
        mended[rail] = time.monotonic()
        record("repair", id=name, began=began)

    after(duration() * args.nic_scale, repair)
