"""The plain values that calls return. Times are in seconds."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from .errors import Error


class Cursor(NamedTuple):
    """A place between two messages of a stream, for an application to save beside its own state."""

    messages: int = 0
    bytes: int = 0
    digest: int = 0
    ended: bool = False
    issuer: int = 0
    """Which opening of a durable receiver issued it. Save it with the rest. It is no part of the place."""

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, tuple):
            return NotImplemented
        return len(other) <= len(self) and self[:4] == other[:4]

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(self[:4])


@dataclass(frozen=True)
class Waiting:
    """What one end of a stream waits for, other than the network."""

    what: Literal["nothing", "disk", "application", "credit"]
    time: float


@dataclass(frozen=True)
class StreamStatus:
    name: str
    state: Literal["opening", "flowing", "stalled", "finished", "failed"]
    peer: str | None
    error: Error | None
    stall_cause: str
    """In words, if it is stalled, or if a disk holds up its opening."""
    waiting: Waiting
    peer_waiting: Waiting


@dataclass(frozen=True)
class FlowStatistics:
    """Of all that an endpoint sends to one peer."""

    peer: str
    activity: Literal["idle", "sending", "yielding", "receiver_limited", "stalled"]
    bits_per_second: float
    weight: float
    queueing_delay: float
    round_trip: float
    bytes_sent: int
    bytes_retransmitted: int
    routers: int
    paths: int
    """Source ports that may carry data now."""
    slow_paths: int
    """Source ports that are set aside because their paths are longer or slower than the others."""
    silent_paths: int
    """Source ports that are set aside until they are answered."""
    transport: Literal["udp", "shared_memory"]
    guard: str
    """The state of the guard against competing traffic: "yielding" while the control law alone sets the rate."""
    policer_bits_per_second: float
    """Zero if no policer is known."""
    nic_bits_per_second: float
    mtu: int
    timeouts: int
    rails: int
    """The pairs of a NIC and an address of the peer that carry the flow now."""


@dataclass(frozen=True)
class NicStatistics:
    name: str
    address: str | None
    state: Literal["up", "silent", "no_address", "down", "missing"]
    bits_per_second: float
    """Zero if the interface states no rate."""
    bytes_sent: int
    bytes_received: int


@dataclass(frozen=True)
class Histogram:
    bounds: list[float]
    """The longest time in each bucket but the last, which has no bound."""
    counts: list[int]
    sum: float


@dataclass(frozen=True)
class BurstStatistics:
    completed: int
    expected_bytes: int
    last_time: float
    last_time_lost: float
    total_time_lost: float
    times: Histogram


@dataclass(frozen=True)
class Settings:
    """As the endpoint was given them."""

    policy: Literal["taketurns", "fair", "mltcp"]
    nic_bits_per_second: float
    mtu: int
    queue_budget: float
    paths: int
    ack_dscp: int
    ports: str | None
    gso: bool
    shared_memory: bool | None
    dscp: int
    own_class: bool


@dataclass(frozen=True)
class Statistics:
    flows: list[FlowStatistics]
    senders: list[StreamStatus]
    receivers: list[StreamStatus]
    bursts: BurstStatistics
    settings: Settings
    bytes_received: int
    timer_lateness: float
    """Above a few hundred microseconds, the endpoint is short of CPU."""
    packets_rejected: int
    warnings: list[str]
    """Settings of this host that may hold the endpoint back, each with its remedy."""
    nics: list[NicStatistics]
    """Empty unless the endpoint was given its interfaces by name."""


@dataclass(frozen=True)
class Event:
    """Something that slowed a flow down, silenced it, or ceased to."""

    number: int
    """An endpoint counts its events from 1."""
    time: float
    """By `time.monotonic()`."""
    level: Literal["debug", "info", "warning"]
    kind: Literal[
        "session",
        "yielding",
        "receiver_limited",
        "silence",
        "guard",
        "loss",
        "policer",
        "paths",
        "stream",
        "long_wait",
        "peer",
        "nic",
    ]
    peer: str | None
    message: str
