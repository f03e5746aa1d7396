"""A transport that lets periodic training bursts on shared links fall into taking turns."""

from ._native import Cancel, Endpoint, Group, GroupEndpoint, Key, Message, Operation, Receiver, Sender
from ._native import __version__ as __version__
from .errors import (
    AbortedError,
    CancelledError,
    DeadlineError,
    DivergedError,
    Error,
    FencedError,
    HistoryLostError,
    IncompatibleError,
    InvalidArgumentError,
    MessageTooLargeError,
    PeerRestartedError,
    PeerSilentError,
    SeekRequestedError,
    StorageError,
    SystemCallError,
)
from .values import BurstStatistics, Cursor, FlowStatistics, Statistics, StreamStatus

__all__ = [
    "AbortedError",
    "BurstStatistics",
    "Cancel",
    "CancelledError",
    "Cursor",
    "DeadlineError",
    "DivergedError",
    "Endpoint",
    "Error",
    "FencedError",
    "FlowStatistics",
    "Group",
    "GroupEndpoint",
    "HistoryLostError",
    "IncompatibleError",
    "InvalidArgumentError",
    "Key",
    "Message",
    "MessageTooLargeError",
    "Operation",
    "PeerRestartedError",
    "PeerSilentError",
    "Receiver",
    "SeekRequestedError",
    "Sender",
    "Statistics",
    "StorageError",
    "StreamStatus",
    "SystemCallError",
]
