"""Passes the events of all endpoints to the logger "taketurns"."""

import atexit
import logging
import os
import signal
import threading

from . import _native

_LEVELS = {"debug": logging.DEBUG, "info": logging.INFO, "warning": logging.WARNING}

_logger = logging.getLogger("taketurns")
_logger.addHandler(logging.NullHandler())


class _Forwarder:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._is_started = False
        self._is_stopped = False

    def start(self) -> None:
        _native.set_log_level(_logger.getEffectiveLevel())
        if self._is_started or self._is_stopped:
            return
        self._is_started = True
        # The thread inherits this mask, and so takes no signal that the program waits for.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            threading.Thread(target=self._run, name="taketurns-log", daemon=True).start()
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def stop(self) -> None:
        """Passes the last events on, and keeps the thread from writing while the interpreter shuts down."""
        with self._lock:
            self._forward()
            self._is_stopped = True

    def _run(self) -> None:
        while not self._is_stopped:
            _native.wait_for_events(1)  # The timeout bounds how long a change of the logger's level goes unseen.
            with self._lock:
                if not self._is_stopped:
                    self._forward()

    def _forward(self) -> None:
        _native.set_log_level(_logger.getEffectiveLevel())
        for event in _native.take_events():
            _logger.log(_LEVELS[event.level], "%s", event.message, extra={"event": event})


_forwarder = _Forwarder()


def start() -> None:
    """Called for each new endpoint."""
    _forwarder.start()


def _start_afresh() -> None:
    global _forwarder
    _forwarder = _Forwarder()


os.register_at_fork(after_in_child=_start_afresh)
atexit.register(lambda: _forwarder.stop())
