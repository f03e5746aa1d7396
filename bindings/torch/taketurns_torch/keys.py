"""Gives all ranks of a group one key, which derives from the user's key and a public nonce. Neither key travels."""

from __future__ import annotations

import dataclasses
import hmac
import secrets
from typing import Any

from . import extension


@dataclasses.dataclass
class Keys:
    """What a job remembers, so that its later groups can share its endpoint, and outlive a change of the key file."""

    _user_keys: dict[str, Any] = dataclasses.field(default_factory=dict)  # By the file that was named, if any.
    nonce: str | None = None

    def offer(self, key_file: str, is_first: bool) -> dict[str, str]:
        """What a rank tells the others. All take the first rank's nonce, and repeat its advice if the keys differ."""
        own, nonce = self._user_key(key_file), self.nonce or secrets.token_hex(16)
        advice = {"advice": own.advice()} if is_first else {}
        # Releases up to 0.6 take an offer without the field "proof" for another release's, and say so.
        return {"nonce": nonce, "check": _proof(own, nonce), "file": own.file, **advice}

    def warning(self, key_file: str) -> str:
        return str(self._user_key(key_file).warning)

    def for_claims(self, key_file: str) -> str:
        """A secret that every launch with this key knows, before it has met."""
        return str(self._user_key(key_file).derive("PyTorch claims"))

    def agree(self, key_file: str, cards: dict[int, Any], is_within_the_job: bool) -> str:
        """Returns the group's key, given each rank's card with its offer. Within a job, no card can change it."""
        own = self._user_keys[key_file]
        first = next(iter(cards))
        is_ours = {rank: _is_proven(own, card["key"]) for rank, card in cards.items()}
        for rank in cards:
            if is_ours[rank] != is_ours[first]:
                raise ValueError(_describe_difference({first: cards[first], rank: cards[rank]}))
        return self.derive(key_file, (is_within_the_job and self.nonce) or cards[first]["key"]["nonce"])

    def derive(self, key_file: str, nonce: str) -> str:
        self.nonce = self.nonce or nonce
        return str(self._user_key(key_file).derive(f"PyTorch launch {nonce}"))

    def _user_key(self, key_file: str) -> Any:
        if key_file not in self._user_keys:
            self._user_keys[key_file] = extension.load().find_user_key(key_file)
        return self._user_keys[key_file]


def _proof(user_key: Any, nonce: str) -> str:
    """It only makes the error prompt. Whoever copies one still fails the handshake."""
    return str(user_key.derive(f"PyTorch proof {nonce}"))[:32]


def _is_proven(user_key: Any, offer: dict[str, str]) -> bool:
    return hmac.compare_digest(offer["check"], _proof(user_key, offer["nonce"]))


def _describe_difference(two_cards: dict[int, Any]) -> str:
    offers = [card["key"] for card in two_cards.values()]
    sources = (
        f"rank {rank} read {card['key']['file'] or 'TAKETURNS_KEY'} on {card['machine']}"
        for rank, card in two_cards.items()
    )
    what = "key files" if all(offer["file"] for offer in offers) else "keys"
    advice = offers[0]["advice"]
    return f"taketurns: the ranks cannot talk, since their {what} differ: {', and '.join(sources)}. {advice}"
