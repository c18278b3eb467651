"""One exception class for each status."""

from collections.abc import Callable, Sequence
from typing import Any, ClassVar, Optional


class Error(Exception):
    """A call that did not end `ok`.

    A batch raises the class of its gravest status: any other comes before
    `in_doubt`, `unavailable`, `retry` and `conflict`, in that order. If it
    has partly landed, Unfinished stands for the classes that say it has not.
    """

    status: ClassVar[str]
    #: For an access, the status of each of its pages.
    statuses: Sequence[str] = ()
    #: The version of each page whose status is "ok" or "conflict".
    versions: Sequence[int] = ()
    #: Whether any write of the call may have landed unseen, or may yet.
    in_doubt: bool = False
    #: Whether retry() may settle such a write if called at once. It cannot
    #: once this client has sent another write to the page.
    resolvable: bool = False
    _again: Optional[Callable[[], Any]] = None

    def retry(self) -> Any:
        """Finishes the access, and returns or raises as it would have.

        Only pages that are not "ok" or "conflict" are tried again. A write
        sends the bytes that it had at first and takes effect at most once,
        which making the call again would not ensure. It raises Ambiguous if
        this client has written those bytes since.
        """
        if self._again is None:
            raise Invalid("only an access can be retried")
        try:
            return self._again()
        except Invalid as refusal:  # Such as from a client that is closed.
            refusal.in_doubt |= self.in_doubt
            raise

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets it cross to another process, where it cannot be retried."""
        return type(self), self.args, {**vars(self), "_again": None}


class Conflict(Error):
    """A conditional write found another version.

    In a batch, those whose `statuses` are "ok" have landed.
    """
    status = "conflict"


class Retry(Error):
    """It had no effect and never will. Try again."""
    status = "retry"


class Unavailable(Error):
    """As Retry, but the servers needed are away, so it may take long."""
    status = "unavailable"


class InDoubt(Error):
    """A write was sent and not answered. retry() gives its outcome."""
    status = "in_doubt"


class Unfinished(InDoubt):
    """Some of a batch's writes have landed, or may have. Call retry().

    Making the call again would repeat them. `statuses` tells why the rest
    have not. It is an InDoubt, so a loop that retries those finishes it too.
    """
    status = "unfinished"


class LeaseExpired(Error):
    """Refused until Client.renew(). Then retry() finishes the call."""
    status = "lease_expired"


class Lost(Error):
    """Both copies of the page are gone."""
    status = "lost"


class Corrupt(Error):
    """No copy of the page matches its checksum."""
    status = "corrupt"


class NoRegion(Error):
    """The region does not exist, or was dropped."""
    status = "no_region"


class Exists(Error):
    """A region has that name already."""
    status = "exists"


class OutOfRange(Error):
    """The page is past the end of the region."""
    status = "out_of_range"


class NoSpace(Error):
    """The pool is full. It had no effect."""
    status = "no_space"


class Invalid(Error):
    """A bad argument or setting, or a client used after close or fork."""
    status = "invalid"


class Denied(Error):
    """The pool did not accept this client's key."""
    status = "denied"


class Fenced(Error):
    """The pool has retired this client. Only a new Client can go on."""
    status = "fenced"


class Sealed(Error):
    """The region is read-only for good.

    In a batch, the writes whose `statuses` are "ok" landed before the seal.
    """
    status = "sealed"


class Ambiguous(Error):
    """retry() did not send a failed write, and never will.

    This client has since sent a newer write to the same bytes, or has
    forgotten the failure. Only making the call again sends it. In a batch,
    the writes whose `statuses` are "ok" have landed.
    """
    status = "ambiguous"


class Interrupted(Error):
    """The __cause__ of a KeyboardInterrupt that ended an access.

    It is not raised, and comes with whatever else a signal's handler raises
    too. `statuses` tells how far the access got, and retry() finishes it.
    """
    status = "interrupted"


BY_STATUS = {kind.status: kind for kind in Error.__subclasses__()}
