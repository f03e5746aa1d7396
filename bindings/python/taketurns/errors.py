"""One exception for each way in which a call can fail."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._native import Operation


class Error(Exception):
    """The base of all the others."""

    code = 0
    """Its number in the C and C++ interfaces."""

    failed_ranks: tuple[int, ...] = ()
    """For an error of a group: its ranks that were known to have died, restarted, frozen or been cut off."""

    operation: "Operation | None" = None
    """For the error of a group's operation: that operation. See its `took_effect`."""

    def __reduce__(self) -> tuple[Any, ...]:
        """The operation belongs to this process, so a pickled error leaves it out."""
        return type(self), self.args, {name: value for name, value in vars(self).items() if name != "operation"}


class InvalidArgumentError(Error, ValueError):
    """The call cannot be right. Nothing was changed."""

    code = 1


class SystemCallError(Error, OSError):
    """The operating system refused, for example to bind a port."""

    code = 2


class DeadlineError(Error, TimeoutError):
    """A timeout passed. A stream lives on."""

    code = 3


class CancelledError(Error):
    """The call was cancelled, or what it used was closed."""

    code = 4


class PeerSilentError(Error, ConnectionError):
    """The peer was silent for the stream's timeout."""

    code = 5


class PeerRestartedError(Error, ConnectionError):
    """The other end of an ephemeral stream restarted."""

    code = 6


class AbortedError(Error, ConnectionError):
    """One end gave the stream or the group up."""

    code = 7


class FencedError(Error):
    """A later incarnation of this end has taken the stream over."""

    code = 8


class HistoryLostError(Error):
    """The receiver lacks acknowledged bytes, and they cannot be sent again."""

    code = 9


class DivergedError(Error):
    """The sender's bytes differ from those that the stream has already carried."""

    code = 10


class StorageError(Error, OSError):
    """The state folder cannot be read or written, or another process holds it."""

    code = 11


class IncompatibleError(Error):
    """The ends' options, versions or collective calls do not fit together."""

    code = 12


class MessageTooLargeError(Error):
    """A message did not fit its buffer or the receiver's limit."""

    code = 13


class ExcludedError(Error, ConnectionError):
    """The group's next generation does not include this rank."""

    code = 14


class NoQuorumError(Error, ConnectionError):
    """This rank reaches too few others to make the group's next generation."""

    code = 15


class SeekRequestedError(Error):
    """A seekable stream's receiver is at another position, and the call did nothing. See Sender.seek()."""

    code = 256


BY_CODE: dict[int, type[Error]] = {kind.code: kind for kind in Error.__subclasses__()}
