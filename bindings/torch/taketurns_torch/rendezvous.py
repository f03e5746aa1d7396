"""Lets the ranks of a group exchange values through PyTorch's store."""

from __future__ import annotations

import json
import secrets
import time
from collections.abc import Callable
from typing import Any

from torch.distributed import DistStoreError

_MEETING = "taketurns/meeting"


class Rendezvous:
    """A store can outlive a restart, and then holds what the dead ranks wrote.

    So rank 0 names each meeting afresh, and the others answer whatever name they find, until a result shows their own
    fresh token. A result without that token, in a meeting that is known to be new, means that the rank is taken.
    """

    def __init__(self, store: Any, rank: int, job_ranks: list[int], timeout: float, check: Callable[[], None]) -> None:
        """`check` is called during every wait, and may end it by raising."""
        self.name = secrets.token_hex(8)
        self._token = self.name
        self._store = store
        self._rank = rank
        self._job_ranks = job_ranks
        self._timeout = timeout
        self._deadline = time.monotonic() + timeout
        self._check = check
        self._round = 0
        self._pause = 0.0
        if rank == 0:
            store.set(_MEETING, self.name)

    def exchange(self, value: Any, answer: Callable[[list[Any]], Any] = lambda _: None) -> tuple[list[Any], Any]:
        """Returns every rank's value, by rank, and what `answer` made of them on rank 0."""
        self._round += 1
        self._pause = 0.001
        entry = json.dumps([self._token, value])
        result = self._collect(entry, answer) if self._rank == 0 else self._contribute(entry)
        return [value for _, value in result["entries"]], result["answer"]

    def _key(self, part: int | str) -> str:
        return f"taketurns/{self.name}/{self._round}/{part}"

    def _collect(self, entry: str, answer: Callable[[list[Any]], Any]) -> dict[str, Any]:
        keys = [self._key(rank) for rank in range(len(self._job_ranks))]
        self._store.set(keys[0], entry)
        while not self._store.check(keys):
            if self._round == 1 and self._store.get(_MEETING).decode() != self.name:
                raise self._claimed_twice()
            self._wait()
        entries = [json.loads(text) for text in self._store.multi_get(keys)]
        result = {"entries": entries, "answer": answer([value for _, value in entries])}
        self._store.set(self._key("all"), json.dumps(result))
        return result

    def _contribute(self, entry: str) -> dict[str, Any]:
        answered = None
        old_meeting = None  # One that had ended before this process came.
        first_look = True
        while True:
            if self._round == 1 and self._store.check([_MEETING]):
                self.name = self._store.get(_MEETING).decode()
            if answered != self.name:
                self._store.set(self._key(self._rank), entry)
                answered = self.name
            if self.name != old_meeting and self._store.check([self._key("all")]):
                result: dict[str, Any] = json.loads(self._store.get(self._key("all")))
                if len(result["entries"]) == len(self._job_ranks) and result["entries"][self._rank][0] == self._token:
                    return result
                if not first_look:
                    raise self._claimed_twice()
                old_meeting = self.name
            first_look = False
            self._wait(after_old_meeting=self.name == old_meeting)

    def _claimed_twice(self) -> DistStoreError:
        rank = self._job_ranks[self._rank]
        return DistStoreError(
            f"taketurns: two processes claim rank {rank}, and the group goes on with the other. "
            "Is one of them left over from an earlier start?"
        )

    def _wait(self, after_old_meeting: bool = False) -> None:
        self._check()
        if time.monotonic() > self._deadline:
            absent = [job for rank, job in enumerate(self._job_ranks) if not self._store.check([self._key(rank)])]
            names = ", ".join(f"rank {rank}" for rank in (absent or self._job_ranks[:1])[:16])
            taken = f", or is in one with another process as rank {self._job_ranks[self._rank]}" * after_old_meeting
            raise DistStoreError(f"taketurns: {names} did not join the group within {self._timeout:g} s{taken}")
        time.sleep(self._pause)
        self._pause = min(1.5 * self._pause, 0.05)
