"""Times the bursts of four groups on one link, while one of them loses ranks, shrinks, and grows again."""

import itertools
import statistics
import time

from rails import Rails
from rig import Child, Event, Rig, events, freeze, kill, thaw, wait_for

JOBS, BYTES, COMPUTE, MEGABITS, BUFFER = 4, 3_000_000, 0.22, 400, 0.008
ALONE = BYTES * 8 / (MEGABITS * 1e6) * 1514 / 1400  # A burst's time on the link, with its headers.
HOSTS = [0, 0, 1]  # By seat. The last one is never struck, and its record is judged.
SETTLING, MEASURED = 50, 25  # Iterations.


def play(rig: Rig, rails: Rails, policy: str) -> tuple[list[list[Event]], float]:
    """Returns each job's bursts, and when the churn stopped."""
    log, go = rig.folder / f"{policy}.log", rig.folder / f"{policy}.go"
    plan = {"bytes": BYTES, "compute": COMPUTE, "go": str(go), "settings": {"policy": policy, "lanes": 1}}

    def start(job: int, seat: int, is_founder: bool) -> Child:
        members = [f"{rails.ip(host)}:{9000 + 10 * job + each}" for each, host in enumerate(HOSTS)]
        own = {"job": job, "seat": seat, "members": members, "is_founder": is_founder}
        return rig.start_client("neighbour_client.py", log, None, rails.entry(HOSTS[seat]), **plan, **own)

    def bursts(job: int) -> list[Event]:
        return [each for each in events(log, "burst") if (each["job"], each["seat"]) == (job, len(HOSTS) - 1)]

    def await_whole_iterations(count: int) -> None:
        before = len(bursts(0))
        deadline = time.monotonic() + 60
        while sum(each["size"] == len(HOSTS) for each in bursts(0)[before:]) < count:
            if not rig.expect(time.monotonic() < deadline, f"under {policy}, the job lacks a rank or has stopped"):
                return
            time.sleep(COMPUTE)

    ranks = [start(job, seat, True) for job in range(JOBS) for seat in range(len(HOSTS))]
    wait_for(lambda: len(events(log, "ready")) == len(ranks), 60)
    go.touch()
    for seat in range(2):
        await_whole_iterations(rig.random.randrange(4, 10))
        kill(ranks[seat])
        ranks[seat] = start(0, seat, False)
        await_whole_iterations(rig.random.randrange(3, 6))
        freeze(ranks[seat])
        time.sleep(rig.random.uniform(2.5, 3))
        thaw(ranks[seat])
    await_whole_iterations(1)
    calm = time.monotonic()
    await_whole_iterations(SETTLING + MEASURED + 5)
    rig.close()
    rig.expect(all(each["right"] for each in events(log, "burst")), f"a WRONG result in {log}")
    return [bursts(job) for job in range(JOBS)], calm


def slowdown(jobs: list[list[Event]], calm: float, first: int) -> float:
    starts = [[each["began"] for each in job if each["began"] > calm][first : first + MEASURED] for job in jobs]
    return statistics.mean(b - a for job in starts for a, b in itertools.pairwise(job)) / (COMPUTE + ALONE)


def check(rig: Rig) -> None:
    settled = {}
    for policy in ("taketurns", "fair"):
        with Rails(rig, 2, 1, loss=0) as rails:
            rails.shape(1, MEGABITS, BUFFER)
            jobs, calm = play(rig, rails, policy)
        settled[policy] = slowdown(jobs, calm, SETTLING)
        times = [each["at"] - each["began"] for job in jobs for each in job if each["job"] or each["began"] > calm]
        rig.counts["bursts"] += len(times)
        rig.measure(f"burst under {policy}", max(times), round(1.5 * JOBS * ALONE + BUFFER, 3))
        figures = f"{slowdown(jobs, calm, 10):.3f} after 10 iterations, and {settled[policy]:.3f} after {SETTLING}"
        rig.notes.append(f"slowdown under {policy}: {figures}")
    rig.expect(settled["taketurns"] < 0.99 * settled["fair"], "there is no GAIN over fair sharing")
