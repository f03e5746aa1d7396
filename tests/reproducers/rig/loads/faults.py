"""Faults of processes and disks, and the choice of each fault's victim."""

import contextlib
import os
import shutil
import signal
import time

from loads.cluster import after, dice, duration, folder, hold, new_key, nodes, plan, record
from loads.files import TransferEnd, reruns_due
from loads.jobs import duplicate, duplicated
from loads.network import network_fault, nic_fault
from loads.options import args
from loads.streams import fail_over


def back_up(victim):
    with contextlib.suppress(OSError):  # A file was renamed meanwhile, so the copy lacks it.
        shutil.copytree(victim.disk, folder / "backups" / victim.name / f"{time.monotonic():.6f}")


def harm_disk(victim):
    """Replaces the state folder, and at times the application's own files, with an old, empty or damaged one."""
    backups = sorted((folder / "backups" / victim.name).glob("*"), key=lambda path: float(path.name))[-3:]
    how = dice.choice(["empty", "damaged", "damaged"] + ["old", "old"] * bool(backups))
    whole = how != "damaged" and dice.random() < 0.4
    backup = dice.choice(backups) if how == "old" else None
    for part in ["state", "app"][: 1 + whole]:
        if how != "damaged":
            shutil.rmtree(victim.disk / part, ignore_errors=True)
        if backup and (backup / part).exists():
            shutil.copytree(backup / part, victim.disk / part)
    for path in (victim.disk / "state").rglob("*") if how == "damaged" else []:
        if not path.is_file():
            continue
        data = bytearray(path.read_bytes())
        last = max(0, len(data) - 1) // 8192 * 8192
        for offset in dice.choice([[0], [4096], [0, 4096], [last], [last + 4096], [last, last + 4096]]):
            if (offset := offset + dice.randrange(dice.choice([128, 256, 4096]))) < len(data):
                data[offset] ^= 0x10
        path.write_bytes(data[: dice.choice([len(data)] * 4 + [100, 4100])])
    if isinstance(victim, TransferEnd) and victim.role == "recv" and whole and victim.files()[1].exists():
        victim.look()
        os.truncate(victim.files()[1], dice.randrange(victim.files()[1].stat().st_size + 1))
        victim.done_in = None
    record("disk", node=victim.name, how=how, whole=whole)


def fault(kind):
    if kind == "rerun":
        return reruns_due.update(plan["transfers"])
    if kind == "duplicate":
        jobs = [name for name, job in plan["jobs"].items() if job["kind"] == "member" and name not in duplicated]
        return args.named and jobs and duplicate(dice.choice(jobs))
    free = [each for each in nodes.values() if not each.busy and each.process]
    if kind == "rekey":
        if len(free) < len([each for each in nodes.values() if each.process]) or dice.random() < 0.7:
            return
        for victim in free:
            victim.kill()
        new_key()
        return record("rekey")
    if kind == "failover":
        return fail_over(free)
    if kind == "suspend":  # As a batch system does: all processes stop, and later go on within half a second.
        length = dice.uniform(1, 2.5) * max(args.silence, args.stream_timeout)
        for victim in free if not any(each.busy for each in nodes.values()) else []:
            record("pause", node=victim.name, all=True)
            victim.process.send_signal(signal.SIGSTOP)
            hold(
                [victim],
                length + dice.uniform(0, 0.5),
                lambda victim: (victim.process.send_signal(signal.SIGCONT), record("resume", node=victim.name)),
            )
        return
    if kind == "nic":
        return nic_fault()
    if kind.endswith("-disk"):
        victims = [
            each
            for each in nodes.values()
            if each.name.startswith(("streams", "send", "recv")) and not each.mode.exists()
        ]
        for victim in dice.sample(victims, min(len(victims), 3 if kind == "slow-disk" else 1)):
            record("disk-mode", node=victim.name, kind=kind)
            victim.mode.write_text({"slow-disk": "s", "hung-disk": "h", "bad-disk": "f"}[kind])
            after(
                duration() * {"slow-disk": 5, "hung-disk": 1, "bad-disk": 0.2}[kind],
                lambda victim=victim: (victim.mode.unlink(), record("disk-well", node=victim.name)),
            )
        return
    if kind not in ("kill", "disk", "pause"):
        return network_fault(kind)
    if kind == "disk":
        free = [each for each in free if each.name.startswith(("streams", "send", "recv"))]
    if not free:
        return
    victims = [dice.choice(free)]
    if dice.random() < 0.25:
        victims = [each for each in free if each.host == victims[0].host]
    if kind == "pause":
        for victim in victims:
            record("pause", node=victim.name)
            victim.process.send_signal(signal.SIGSTOP)
        return hold(
            victims,
            duration(),
            lambda victim: (victim.process.send_signal(signal.SIGCONT), record("resume", node=victim.name)),
        )
    for victim in victims:
        victim.kill()
        if kind == "disk":
            harm_disk(victim)
    hold(victims, dice.choice([0, 0, duration()]), lambda victim: None)
