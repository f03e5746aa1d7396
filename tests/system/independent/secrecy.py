"""The claims of docs/internals/security.md that a user can test, from a recording of one transfer's packets."""

import select
import socket
import subprocess
from pathlib import Path

from relay import place
from rig import Child, Rig, free_address, kill, wait_for

WORDS = b"a secret gradient "
Recording = list[bytes]


class Tap:
    """A relay on this thread, which records what passes each way."""

    def __init__(self, target: str) -> None:
        self.address, self.target = free_address(), place(target)
        self.front, self.back = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
        self.front.bind(place(self.address))
        self.back.bind(place(free_address()))

    def record(self, sender: Child) -> tuple[Recording, Recording]:
        out: Recording = []
        back: Recording = []
        source = None
        while sender.poll() is None:
            for ready in select.select([self.front, self.back], [], [], 0.05)[0]:
                packet, origin = ready.recvfrom(65536)
                if ready is self.front:
                    source = origin
                    out.append(packet)
                    self.back.sendto(packet, self.target)
                elif source:
                    back.append(packet)
                    self.front.sendto(packet, source)
        return out, back

    def replay(self, packet: bytes) -> Recording:
        self.back.sendto(packet, self.target)
        replies = []
        while select.select([self.back], [], [], 0.01)[0]:
            replies.append(self.back.recv(65536))
        return replies


def check(rig: Rig) -> None:
    source, out, other_key = (rig.folder / name for name in ("source", "out", "other-key"))
    source.write_bytes(WORDS * 20_000)
    other_key.touch(0o600)
    other_key.write_bytes(subprocess.check_output([rig.program, "keygen"]))

    def start(end: str, key: Path, state: str, *arguments: object) -> Child:
        command = [rig.program, end, "--name=file", "--key", key, "--state", rig.folder / f"{end}-{state}", *arguments]
        return rig.start(command, rig.folder / f"{end}.log")

    def connect(key: Path, state: str) -> tuple[Child, Tap]:
        listen = free_address()
        return start("recv", key, state, "--listen", listen, "--out", out), Tap(listen)

    receiver, tap = connect(rig.key, "first")
    sent, answers = tap.record(start("send", other_key, "outsider", "--to", tap.address, "--timeout", "2s", source))
    rig.expect(bool(sent) and not answers, f"{len(sent)} packets under another key drew {len(answers)} answers")
    sent, answers = tap.record(start("send", rig.key, "first", "--to", tap.address, source))
    rig.expect(out.read_bytes() == source.read_bytes(), "the transfer failed")
    kill(receiver)
    key_text = rig.key.read_bytes().strip()
    saved = [path.read_bytes() for path in rig.folder.glob("*-first/*")]
    for secret in WORDS, key_text, bytes.fromhex(key_text.decode()):
        rig.expect(not any(secret in each for each in sent + answers), f"a packet SHOWS {secret!r}")
        rig.expect(not any(secret in each for each in saved), f"a state file SHOWS {secret!r}")

    out.unlink()
    receiver, tap = connect(rig.key, "fresh")
    rig.expect(wait_for(lambda: tap.replay(sent[0]), 20), "the first recorded packet is no Hello")
    hellos = [packet for packet in sent if packet[0] == sent[0][0]]
    replies = [reply for packet in sent for reply in tap.replay(packet)]
    rig.expect(len(replies) <= len(hellos), f"{len(hellos)} replayed Hellos drew {len(replies)} answers")
    rig.expect(all(len(reply) < len(sent[0]) for reply in replies), "an answer is no shorter than its Hello")
    rig.expect(not out.exists() or not out.read_bytes(), "a replayed session was DELIVERED")
    kill(receiver)

    out.write_bytes(source.read_bytes()[:1000])
    receiver, tap = connect(other_key, "first")
    tap.record(sender := start("send", other_key, "first", "--to", tap.address, source))
    rig.expect(sender.returncode == 0 and out.read_bytes() == source.read_bytes(), "old state failed under a new key")
    rig.counts.update({"packets recorded": len(sent + answers), "state files": len(saved)})
