"""What the client knows of an error beyond its code."""

from collections.abc import Mapping
from typing import Any

from .links import Answer
from .values import LanternfallError

TRANSIENT = frozenset({"overloaded", "refused", "stale", "timeout"})


class FinalError(LanternfallError):
    """The request's outcome, even if its code is `timeout`: a resend under the same key gets the same error."""


class UnsentError(LanternfallError):
    """The request has reached no node, so this try has left no copy anywhere."""


class UnknownTokenError(LanternfallError):
    """The node does not know the token. It may be of another world, and have taken over a node's address."""


class OtherWorldError(UnknownTokenError):
    """The node is of another world than the client."""


class SilenceError(LanternfallError):
    """No node has answered, or one that cannot hear the others."""


def error_of(body: Mapping[str, Any], key: str | None) -> LanternfallError:
    error, kind = body["error"], LanternfallError
    if body.get("final"):
        kind = FinalError
    elif error["code"] == "denied" and "cause" not in error:
        kind = UnknownTokenError
    elif error.get("cause") == "other_world":
        kind = OtherWorldError
    elif error.get("cause") == "cut_off":
        kind = SilenceError
    return kind(error["code"], error["message"], key, "had_effect" in error)


def error_in(answer: Answer, key: str | None) -> LanternfallError:
    try:
        return error_of(answer.body, key)
    except (KeyError, TypeError, AttributeError):
        if answer.status == 413:
            return UnsentError("limit", "a proxy has refused the request as too large", key)
        # A proxy's other answers say nothing about what the node did.
        return SilenceError("timeout", f"HTTP {answer.status} from something that is not a node", key)
