"""The backend's settings."""

from __future__ import annotations

import dataclasses
import os


@dataclasses.dataclass(frozen=True)
class Options:
    """Give these as `pg_options`. Each that is None is read from TAKETURNS_<NAME>, or else found or left at default."""

    interface: str | None = None  # A name such as "eth0", several with commas, or one of this machine's addresses.
    nic_rate: str | None = None  # "25Gbit"
    mtu: str | None = None  # "9000B"
    policy: str | None = None  # "taketurns", "fair" or "mltcp"
    queue_budget: str | None = None  # "10ms"
    silence: str | None = None  # "60s"
    trust_closed_ports: bool | None = None
    ports: str | None = None  # "20000-20999"
    paths: int | None = None
    ack_dscp: int | None = None
    gso: bool | None = None
    shared_memory: bool | None = None
    lanes: int | None = None
    key_file: str | os.PathLike[str] | None = None
    dscp: int | None = None
    own_class: bool | None = None
    shards: int | None = None
    site: str | None = None  # Any name for this rank's data centre or rack.
    address: str | None = None  # Where other sites reach this host, if that is on none of its interfaces.
    anchor: int | None = None  # A rank of this group, whose side goes on in a change. No variable or parent sets it.

    def over(self, inherited: Options) -> Options:
        """These options, with those that they do not name taken from `inherited`."""
        named = {name: value for name, value in vars(self).items() if value is not None}
        return dataclasses.replace(inherited, **named | {"anchor": self.anchor})

    def texts(self) -> dict[str, str]:
        """Each setting as it is given here or in the environment. A blank one keeps its default."""
        found = {}
        for field in dataclasses.fields(self):
            value = getattr(self, field.name)
            found[field.name] = os.environ.get(f"TAKETURNS_{field.name.upper()}", "") if value is None else str(value)
        return {name: text.strip() for name, text in found.items() if name != "anchor"}
