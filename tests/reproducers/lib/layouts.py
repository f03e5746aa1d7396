"""Two racks with a trunk, and jobs that log their own iterations. Shared by the scripts on `status`."""

from lib.operator_rig import *

JOB = """
import random
kind, count = os.environ["KIND"], int(os.environ["BYTES"]) // 4 // size * size
data, more = array("f", [0]) * count, array("f", [0]) * count
part = array("f", [0]) * (count // size)
compute = float(os.environ["COMPUTE"])
group.barrier()
with open(f"{os.environ['TAKETURNS_JOB']}.{rank}", "w", buffering=1) as log:
    while True:
        if kind != "buckets": time.sleep(compute)
        began = time.monotonic()
        if kind == "sum": group.all_reduce(data, "sum")
        if kind == "broadcast": group.broadcast(data, 0)
        if kind == "all_to_all": group.all_to_all(data, more)
        if kind == "server":
            group.gather(part, data if rank == 0 else None, 0); group.broadcast(part, 0)
        if kind == "fsdp":
            group.all_gather(part, data); time.sleep(compute / 2); group.reduce_scatter(data, part, "sum")
        if kind == "pipeline":
            if rank > 0: group.receive(data, rank - 1)
            if rank + 1 < size: group.send(data, rank + 1); group.receive(data, rank + 1)
            if rank > 0: group.send(data, rank - 1)
            group.barrier()
        if kind == "buckets":
            time.sleep(compute / 3); calls = []
            for n in range(4):
                time.sleep(compute / 6)
                calls.append(group.all_reduce(memoryview(data)[n * count // 4:(n + 1) * count // 4], "sum", wait=False))
            for call in calls: call.wait()
        print(time.monotonic(), file=log)
"""
PORTS = iter(range(7000, 7900))


def racks(count, far, trunk="50mbit", nic="200mbit"):
    hosts = make_hosts(count)
    sh("ip link add far up type bridge && ip link add east up type veth peer name west && ip link set west up")
    sh("ip link set east master switch0 && ip link set west master far")
    for host in far:
        sh(f"ip link set host0-{host} master far")
    for end in ("east", "west") if trunk else ():
        sh(f"tc qdisc replace dev {end} root tbf rate {trunk} burst 16k latency 20ms")
    for host in range(count):
        set_nic(host, nic)
    return hosts


def set_nic(host, rate):
    sh(f"ip netns exec host0-{host} tc qdisc replace dev eth0 root tbf rate {rate} burst 16k latency 20ms")
    sh(f"tc qdisc replace dev host0-{host} root tbf rate {rate} burst 16k latency 20ms")


def job(name, on, kind, size, compute, sites=None, **env):
    members = " ".join(f"10.0.0.{host + 1}:{next(PORTS)}" for host in on)
    env = {
        "TAKETURNS_STATUS_DIR": "status",
        "TAKETURNS_JOB": name,
        "WORLD_SIZE": str(len(on)),
        "MEMBERS": members,
        "KIND": kind,
        "BYTES": str(size),
        "COMPUTE": str(compute),
        **env,
    }
    return [
        Process(
            ["ip", "netns", "exec", f"host0-{host}", python(), "-c", PRELUDE + JOB],
            {**env, "RANK": str(rank), **({"TAKETURNS_SITE": sites[rank]} if sites else {})},
        )
        for rank, host in enumerate(on)
    ]


def period(name, start, end):
    times = [t for t in map(float, read(f"{name}.0").decode().split("\n")[:-1]) if start <= t <= end]
    return (times[-1] - times[0]) / (len(times) - 1)


def report(name="job"):
    (one,) = (each for each in status_jobs() if each["name"] == name)
    return one
