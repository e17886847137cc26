"""Makes the calls that it reads, one to a line, and prints each outcome. The clients' shared cases drive it."""

import json
import sys
from collections.abc import Iterator
from typing import Any

from lanternfall import Client, FrameEvent, LanternfallError, Offer


def plain(record: object) -> dict[str, Any]:
    return {"kind": type(record).__name__.lower(), **vars(record)}


def perform(client: Client) -> None:
    stream: Iterator[Any] = iter(())
    for line in sys.stdin:
        call, args, options = json.loads(line)
        if "offer" in options:
            options["offer"] = Offer(**options["offer"])
        if "events" in options:
            options["events"] = [FrameEvent(**event) for event in options["events"]]
        try:
            answer: Any = next(stream, None) if call == "next" else getattr(client, call)(*args, **options)
            if call == "watch_region":
                answer = ({"id": id, **plain(update)} for id, update in answer)
            if isinstance(answer, Iterator):
                stream, answer = answer, None
            outcome = {"answer": answer}
        except LanternfallError as error:
            outcome = {"error": error}
        print(json.dumps(outcome, default=plain), flush=True)


if __name__ == "__main__":
    file, token, timeout_ms = [*sys.argv[1:], "10000"][:3]
    perform(Client.from_cluster_file(file, token=token, timeout_s=int(timeout_ms) / 1000))
