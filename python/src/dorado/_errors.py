"""The exceptions of the package, except those of incomplete scans."""


class DoradoError(Exception):
    """The base class of every exception that this package defines."""


class PeerUnreachableError(DoradoError, ConnectionError):
    """No peer was found, or the connection to it failed.

    Attributes:
        may_take_effect: True if the request was sent, so that a write may have been applied.
    """

    def __init__(self, message: str, may_take_effect: bool = False) -> None:
        super().__init__(message)
        self.may_take_effect = may_take_effect


class ApiError(DoradoError):
    """The peer answered with an error.

    Attributes:
        status: The HTTP status.
        code: The API's name for the error, such as ``unavailable``.
        message: The cause.
    """

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code} (status {self.status}): {self.message}"

    @property
    def may_take_effect(self) -> bool:
        """True if a write that failed with this error may have been applied."""
        is_refusal = self.code in ("not_initialized", "overloaded", "backlogged")
        return not (is_refusal or 400 <= self.status < 500)


class PreconditionFailedError(ApiError):
    """The condition of a write is false. The write has not taken effect, and never will.

    Attributes:
        current_version: The version of the key's value, or None if it has no value.
    """

    def __init__(
        self, status: int, code: str, message: str, current_version: str | None = None
    ) -> None:
        super().__init__(status, code, message)
        self.current_version = current_version


class MixedUnitsError(DoradoError, ValueError):
    """Never raised, as a label names its unit. It remains for programs that catch it."""


class WrongEndpointError(PeerUnreachableError):
    """The address speaks another protocol, or its certificate is not trusted. No retry helps."""
