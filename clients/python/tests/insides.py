"""What tests reach for inside a client."""

from typing import Any

from lanternfall import Client
from lanternfall.blocking import finish
from lanternfall.links import Answer
from lanternfall.transport import Transport


def transport_of(client: Client) -> Transport:
    return client._calls._transport


def prefer(client: Client, at: int) -> None:
    """The next call begins at this one of the client's nodes."""
    nodes = transport_of(client).nodes
    nodes.preferred = nodes.urls[at]


def trust_token(client: Client) -> Client:
    """Spares the read that tests the token, for a test that decides how each attempt ends."""
    transport_of(client)._token_trusted_until = float("inf")
    return client


def read(client: Client, path: str) -> Any:
    return finish(client._calls._read(path))


def ok(body: object) -> Answer:
    return Answer(200, body)


def refusal(code: str, *, final: bool = False, **fields: str) -> Answer:
    return Answer(503, {"error": {"code": code, "message": "it cannot be reached", **fields}, "final": final})
