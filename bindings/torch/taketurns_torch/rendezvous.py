"""Lets the ranks of a group exchange values through PyTorch's store."""

from __future__ import annotations

import json
import secrets
import time
from typing import Any

from torch.distributed import DistStoreError


class Rendezvous:
    """A store can outlive a restart, and then holds what the dead ranks wrote.

    So rank 0 names each meeting afresh, and the others answer whatever name they find, until a result shows their own
    fresh token.
    """

    def __init__(self, store: Any, rank: int, job_ranks: list[int], timeout: float) -> None:
        self.name = secrets.token_hex(8)
        self._token = self.name
        self._store = store
        self._rank = rank
        self._job_ranks = job_ranks
        self._timeout = timeout
        self._deadline = time.monotonic() + timeout
        self._round = 0
        self._pause = 0.0
        if rank == 0:
            store.set("taketurns/meeting", self.name)

    def exchange(self, value: Any) -> list[Any]:
        """Every rank's value, by rank."""
        self._round += 1
        self._pause = 0.001
        entry = json.dumps([self._token, value])
        entries = self._collect(entry) if self._rank == 0 else self._contribute(entry)
        return [value for _, value in entries]

    def _key(self, part: int | str) -> str:
        return f"taketurns/{self.name}/{self._round}/{part}"

    def _collect(self, entry: str) -> list[Any]:
        keys = [self._key(rank) for rank in range(len(self._job_ranks))]
        self._store.set(keys[0], entry)
        while not self._store.check(keys):
            self._wait()
        entries = [json.loads(text) for text in self._store.multi_get(keys)]
        self._store.set(self._key("all"), json.dumps(entries))
        return entries

    def _contribute(self, entry: str) -> list[Any]:
        answered = None
        while True:
            if self._round == 1 and self._store.check(["taketurns/meeting"]):
                self.name = self._store.get("taketurns/meeting").decode()
            if answered != self.name:
                self._store.set(self._key(self._rank), entry)
                answered = self.name
            if self._store.check([self._key("all")]):
                entries: list[Any] = json.loads(self._store.get(self._key("all")))
                if len(entries) == len(self._job_ranks) and entries[self._rank][0] == self._token:
                    return entries
            self._wait()

    def _wait(self) -> None:
        if time.monotonic() > self._deadline:
            absent = [job for rank, job in enumerate(self._job_ranks) if not self._store.check([self._key(rank)])]
            names = ", ".join(f"rank {rank}" for rank in (absent or self._job_ranks[:1])[:16])
            raise DistStoreError(f"taketurns: {names} did not join the group within {self._timeout:g} s")
        time.sleep(self._pause)
        self._pause = min(1.5 * self._pause, 0.05)
