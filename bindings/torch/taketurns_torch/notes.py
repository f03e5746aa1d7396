"""Values in a store that a rank can look for without waiting."""

from __future__ import annotations

from typing import Any


class Notes:
    """A program's own store may lack check(), which Gloo never calls. A counter then marks each key that is set."""

    def __init__(self, store: Any) -> None:
        self._store = store
        self._can_check: bool | None = None

    def has(self, *keys: str) -> bool:
        if self._can_check is not False:
            try:
                found, self._can_check = bool(self._store.check(list(keys))), True
                return found
            except RuntimeError as error:
                if not isinstance(error, NotImplementedError) and "pure virtual" not in str(error):
                    raise
                self._can_check = False
        return all(self._store.add(f"{key}/is set", 0) > 0 for key in keys)

    def find(self, key: str) -> str | None:
        return str(self._store.get(key).decode()) if self.has(key) else None

    def set(self, key: str, value: str) -> None:
        if self._can_check is None:
            self.has(key)
        self._store.set(key, value)
        if not self._can_check:
            self._store.add(f"{key}/is set", 1)
