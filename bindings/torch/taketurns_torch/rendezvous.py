"""Lets the ranks of a group exchange values through PyTorch's store."""

from __future__ import annotations

import contextlib
import hmac
import json
import logging
import secrets
import threading
import time
from collections.abc import Callable
from typing import Any

from torch.distributed import DistBackendError, DistError, DistStoreError, HashStore

from .claims import Claims, claimed_twice
from .notes import Notes
from .watching import CHECK_EVERY, Result, watched

_MEETING = "taketurns/meeting"
# A longer gap between two looks at the store means that the process was frozen, which does not count as waiting.
_MAX_GAP = 1.0
_TIME_FOR_NEWS = 0.25  # If a death has made another rank give up, this one should report the death itself.
_FIRST_REPORT = 30.0  # As for a group's operations.


def different_groups(own: str, other: str) -> DistStoreError:
    return DistStoreError(
        f"taketurns: this rank makes a group of {own}, but has met one of {other}. All ranks must have one world size, "
        "and make every call of new_group(), also for groups that they are not in"
    )


def check_can_come(world: Any, job_ranks: list[int]) -> None:
    """Raises if the default group, which may be None, knows that one of these ranks will join no subgroup."""
    if world is not None and (obstacle := world.loss_among(job_ranks) or world.change_among(job_ranks)):
        raise DistBackendError(f"taketurns: {obstacle}")


class Rendezvous:
    """A store can outlive a restart, and then holds what the dead ranks wrote.

    So rank 0 names each meeting afresh, and the others answer whatever name they find, until a result shows their own
    fresh token. Any other result, of a meeting that had none when they came, means that it has failed.
    """

    def __init__(
        self,
        store: Any,
        rank: int,
        job_ranks: list[int],
        timeout: float,
        check: Callable[[], None],
        world: Any = None,
        secret_of_claims: str = "",
    ) -> None:
        """`check` is called during every wait, and may end it by raising.

        In a subgroup of the default group `world`, a rank that gives up ends the others' waits too.
        """
        if len(job_ranks) == 1:  # It needs no meeting, and PyTorch may give each rank's own group the same name.
            store = HashStore()
        self._launch = world and world.name()
        self.name = secrets.token_hex(8)
        self.claims = Claims(store, len(job_ranks), secret_of_claims)
        self._token = self.name
        self._store = store
        self._notes = Notes(store)
        self._rank = rank
        self._job_ranks = job_ranks
        self._timeout = timeout
        self._waited = 0.0
        self._next_report = _FIRST_REPORT
        self._last_look = time.monotonic()
        self._check = check
        self._round = 0
        self._pause = 0.0
        self._unanswered = 0.0  # How long the store has kept this rank waiting.
        self._given_up = threading.Event()
        if rank == 0:
            self.watch(self._open_meeting)

    def exchange(self, value: Any) -> list[Any]:
        """Returns every rank's value, by rank."""
        self._round += 1
        self._pause = 0.001
        entry = json.dumps([self._token, value])
        result = self.watch(lambda: self._take_part(entry))
        return [value for _, value in result["entries"]]

    def exchange_sealed(self, key: str, value: Any) -> list[Any]:
        """The same, but nobody who lacks the key can change a value, or bring one from another rank or meeting."""
        text, number = json.dumps(value), self._round + 1

        def seal(rank: int, text: str) -> str:
            return hmac.digest(key.encode(), f"meeting {self.name} {number} {rank} {text}".encode(), "sha256").hex()

        entries = self.exchange([text, seal(self._rank, text)])
        for rank, (theirs, their_seal) in enumerate(entries):
            if not hmac.compare_digest(their_seal, seal(rank, theirs)) or (rank == self._rank and theirs != text):
                entry = f"the store's entry for rank {self._job_ranks[rank]}"
                raise DistStoreError(f"taketurns: {entry} has been changed, or is another job's")
        return [json.loads(theirs) for theirs, _ in entries]

    def watch(self, step: Callable[[], Result]) -> Result:
        def check() -> None:
            self._check()
            self._unanswered += CHECK_EVERY
            if self._unanswered > self._timeout + _MAX_GAP:
                raise DistStoreError(f"taketurns: the store has not answered for {self._timeout:g} s")

        return watched(step, check, lambda _: self._given_up.set())

    def _open_meeting(self) -> None:
        earlier = self._current_meeting()
        self.claims.claim(self.name, self._job_ranks[0], has_ended=False)
        self._notes.set(_MEETING, self.name)
        if earlier:
            self.claims.claim(earlier, self._job_ranks[0], has_ended=True)

    def _key(self, part: int | str) -> str:
        return f"taketurns/{self.name}/{self._round}/{part}"

    def _current_meeting(self) -> str | None:
        return self._notes.find(_MEETING)

    def _take_part(self, entry: str) -> dict[str, Any]:
        try:
            return self._collect(entry) if self._rank == 0 else self._contribute(entry)
        except DistError as error:
            with contextlib.suppress(RuntimeError):  # The store may be what has failed.
                if self._launch and not self._notes.has(self._key_of_giving_up()):
                    cause = str(error).removeprefix("taketurns: ")
                    self._notes.set(self._key_of_giving_up(), f"rank {self._job_ranks[self._rank]} gave up: {cause}")
            raise

    def _key_of_giving_up(self) -> str:
        return f"taketurns/{self.name}/given up in {self._launch}"

    def _collect(self, entry: str) -> dict[str, Any]:
        keys = [self._key(rank) for rank in range(len(self._job_ranks))]
        self._notes.set(keys[0], entry)
        while not self._notes.has(*keys):
            self._check_claims()
            self._wait()
        entries = [json.loads(text) for text in self._store.multi_get(keys)]
        self._check_claims()
        result = {"entries": entries}
        self._notes.set(self._key("all"), json.dumps(result))
        return result

    def _check_claims(self) -> None:
        """On rank 0, which tells the others."""
        rank = self.claims.contested_rank(self.name)
        if self._round == 1 and (current := self._current_meeting()) not in (self.name, None):
            self.claims.contest(str(current), rank := self._job_ranks[0])
        if rank is not None:
            self._notes.set(self._key("all"), json.dumps({"contested": rank}))
            raise DistStoreError(f"taketurns: {claimed_twice(rank)}")

    def _contribute(self, entry: str) -> dict[str, Any]:
        old_meeting = self._current_meeting() if self._round == 1 else None  # One that had ended before this came.
        if old_meeting and not self._notes.has(f"taketurns/{old_meeting}/1/all"):
            old_meeting = None
        answered = None
        while True:
            meeting = self._current_meeting() if self._round == 1 else self.name
            if meeting and meeting != answered:
                self.name = answered = meeting
                if self._round == 1:
                    self.claims.claim(meeting, self._job_ranks[self._rank], has_ended=meeting == old_meeting)
                self._notes.set(self._key(self._rank), entry)
            # This comes first, since rank 0 may well begin again after it has posted the result.
            is_abandoned = self._round > 1 and self._current_meeting() != self.name
            if meeting not in (old_meeting, None):
                self.claims.defend(self.name, self._job_ranks[self._rank])
                if self._notes.has(self._key("all")):
                    return self._accepted(json.loads(self._store.get(self._key("all"))))
            if is_abandoned:
                raise DistStoreError(f"taketurns: {claimed_twice(self._job_ranks[0])}")
            self._wait(after_old_meeting=self.name == old_meeting)

    def _accepted(self, result: dict[str, Any]) -> dict[str, Any]:
        if (rank := result.get("contested")) is None:
            entries, size = result["entries"], len(self._job_ranks)
            if len(entries) == size and entries[self._rank][0] == self._token:
                return result
            self.claims.contest(self.name, rank := self._job_ranks[self._rank])
            if len(entries) != size:
                raise different_groups(f"{size} ranks", f"{len(entries)} ranks")
        raise DistStoreError(f"taketurns: {claimed_twice(rank)}")

    def _absent(self) -> str:
        absent = [job for rank, job in enumerate(self._job_ranks) if not self._notes.has(self._key(rank))]
        return ", ".join(f"rank {rank}" for rank in (absent or self._job_ranks[:1])[:16])

    def _wait(self, after_old_meeting: bool = False) -> None:
        self._check()
        if self._given_up.is_set():
            raise DistStoreError("taketurns: the join was given up")
        if self._launch and self._waited > _MAX_GAP and (cause := self._notes.find(self._key_of_giving_up())):
            time.sleep(_TIME_FOR_NEWS)
            self._check()
            raise DistStoreError(f"taketurns: {cause}")
        self._unanswered = 0.0
        now = time.monotonic()
        self._waited += min(now - self._last_look, _MAX_GAP)
        self._last_look = now
        if self._waited > self._timeout:
            names = self._absent()
            taken = f", or is in one with another process as rank {self._job_ranks[self._rank]}" * after_old_meeting
            raise DistStoreError(f"taketurns: {names} did not join the group within {self._timeout:g} s{taken}")
        # Only rank 0 asks the store about every rank, since all of a large job would swamp it.
        if self._waited > self._next_report and (self._rank == 0 or not self._notes.has(self._key(0))):
            text = "taketurns: rank %d has waited %g s to join a group: %s did not come"
            names = self._absent() if self._rank == 0 else f"rank {self._job_ranks[0]}"
            logging.getLogger(__package__).warning(text, self._job_ranks[self._rank], self._next_report, names)
            self._next_report *= 2
        time.sleep(self._pause)
        self._pause = min(1.5 * self._pause, 0.05)
