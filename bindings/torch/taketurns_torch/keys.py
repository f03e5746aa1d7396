"""Gives all ranks of a group one key, which a reader of the rendezvous store cannot learn."""

from __future__ import annotations

import hashlib
import os
from typing import Any

from . import extension


class KeyFile:
    """Each group reads it afresh. By then the job may have changed its folder, or removed the file."""

    def __init__(self, path: str) -> None:
        self._path = os.path.abspath(path)
        self._key = ""

    def read(self) -> str:
        if not self._key or os.path.isfile(self._path):
            self._key = extension.load().read_key(self._path)
        return self._key


class KeyAgreement:
    """Each rank makes an offer. Rank 0 answers with its key, wrapped for each rank under a secret of that pair."""

    def __init__(self, key_from_file: str | None, earlier_key: str | None, all_have_it: bool) -> None:
        """A key that all of the job's ranks have is never sent again, since only a stranger could need it."""
        native = extension.load()
        self._from_file = bool(key_from_file)
        self._may_travel = not key_from_file and not all_have_it
        self._key: str = key_from_file or earlier_key or native.generate_key()
        self._exchange = native.KeyExchange()

    def offer(self) -> dict[str, Any]:
        digest = hashlib.sha256(f"taketurns key {self._key}".encode()).hexdigest()
        return {"digest": digest, "from_file": self._from_file, "share": self._exchange.share.hex()}

    def answer(self, offers: list[dict[str, Any]]) -> list[str | None]:
        """On rank 0. A key from a file never travels, and a rank that has the key already needs none."""
        return [
            self._mask(self._key, offer) if self._may_travel and offer["digest"] != offers[0]["digest"] else None
            for offer in offers
        ]

    def conclude(self, offers: list[dict[str, Any]], wrapped: str | None, job_ranks: list[int]) -> str:
        """Returns the group's key, given what rank 0 answered to this rank."""
        first = offers[0]
        for rank, offer in zip(job_ranks, offers, strict=True):
            if offer["from_file"] != first["from_file"]:
                cause = "only one has a key file"
            elif not self._may_travel and offer["digest"] != first["digest"]:
                cause = "their key files differ" if self._from_file else "one of them lacks the job's key"
            else:
                continue
            raise ValueError(f"taketurns: rank {job_ranks[0]} and rank {rank} cannot talk, since {cause}")
        return self._mask(wrapped, first) if wrapped else self._key

    def _mask(self, key: str, peer: dict[str, Any]) -> str:
        """Wraps or unwraps a key. The agreed secret is as long as the key, and serves only once."""
        secret = self._exchange.agree(bytes.fromhex(peer["share"]))
        return f"{int(key, 16) ^ int(secret, 16):064x}"
