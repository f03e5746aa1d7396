"""Has the groups closed after all exit handlers, and learns whether the program has failed."""

from __future__ import annotations

import atexit
import gc
import sys
from types import ModuleType, SimpleNamespace
from typing import Any


def leave_at_exit(native: ModuleType) -> None:
    status = SimpleNamespace(is_error=False)
    _note_exit_status(native, status)
    atexit.register(lambda _: None, _AfterExitHandlers(native, status))


class _AfterExitHandlers:
    """Any exit handler may need the groups. atexit lets go of its handlers' arguments once all of them have run."""

    def __init__(self, native: ModuleType, status: SimpleNamespace) -> None:
        self._native = native
        self._status = status

    def __del__(self) -> None:
        # Python keeps any other exception that ends it in sys.last_value.
        has_failed = self._status.is_error or hasattr(sys, "last_value")
        # A forked process of `multiprocessing` runs the exit handlers itself, and then ends at once.
        self._native.leave_at_exit(has_failed, sys._getframe().f_back is None)


def _note_exit_status(native: ModuleType, status: SimpleNamespace) -> None:
    """Python tells nobody of the SystemExit that ends it. But it reads that one's `code`, with no frame running."""
    member: Any = vars(SystemExit)["code"]
    current_frame = sys._getframe

    def read(exception: SystemExit) -> Any:
        code = member.__get__(exception)
        caller = current_frame().f_back
        if caller is None or caller.f_globals.get("__name__") == "multiprocessing.process":
            status.is_error = code is not None and (not isinstance(code, int) or code != 0)
        return code

    (attributes,) = gc.get_referents(vars(SystemExit))
    attributes["code"] = property(read, member.__set__, member.__delete__, member.__doc__)
    native.note_changed_type(SystemExit)
