"""A transport that lets periodic training bursts on shared links fall into taking turns."""

from . import _signals
from ._native import Cancel, Endpoint, Group, GroupEndpoint, Key, Message, Operation, Receiver, Sender
from ._native import __version__ as __version__
from .errors import (
    AbortedError,
    CancelledError,
    DeadlineError,
    DivergedError,
    Error,
    ExcludedError,
    FencedError,
    HistoryLostError,
    IncompatibleError,
    InvalidArgumentError,
    MessageTooLargeError,
    NoQuorumError,
    PeerRestartedError,
    PeerSilentError,
    SeekRequestedError,
    StorageError,
    SystemCallError,
)
from .selector import Selector
from .values import (
    BurstStatistics,
    Cursor,
    Event,
    FlowStatistics,
    Histogram,
    NicStatistics,
    Settings,
    Statistics,
    StreamStatus,
    Waiting,
)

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
    "Event",
    "ExcludedError",
    "FencedError",
    "FlowStatistics",
    "Group",
    "GroupEndpoint",
    "Histogram",
    "HistoryLostError",
    "IncompatibleError",
    "InvalidArgumentError",
    "Key",
    "Message",
    "MessageTooLargeError",
    "NicStatistics",
    "NoQuorumError",
    "Operation",
    "PeerRestartedError",
    "PeerSilentError",
    "Receiver",
    "SeekRequestedError",
    "Selector",
    "Sender",
    "Settings",
    "Statistics",
    "StorageError",
    "StreamStatus",
    "SystemCallError",
    "Waiting",
]

_signals.protect_results()
