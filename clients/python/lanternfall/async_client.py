"""One method for each route of the HTTP API."""

import json
import os
import ssl
import weakref
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterable, Mapping, Sequence
from types import EllipsisType
from typing import Any, Self, TypeVar

from . import frames, loads, regions
from .changes import with_whole_views
from .connections import Trust
from .diagnosis import Top, Traces
from .encoding import encode
from .errors import TRANSIENT, FinalError
from .keys import lasting_key
from .links import Request
from .nodes import ClusterFile, Nodes
from .paths import path_of
from .streams import Event, Stream
from .transport import Transport
from .values import (
    Delivery,
    Emit,
    FeedEntry,
    Frame,
    FrameEvent,
    FrameResults,
    Items,
    LanternfallError,
    Mended,
    Missed,
    Object,
    Offer,
    Reply,
    Stay,
    StoreEntry,
    Stores,
    Transfer,
    UniqueMint,
    View,
)

IDS_PER_REQUEST = 1_000

T = TypeVar("T")


def _present(**values: Any) -> dict[str, Any]:
    return {name: value for name, value in values.items() if value is not None}


def _failed_path(id: str, number: int | None) -> str:
    return path_of("/v1/objects/{}/failed", id) + ("" if number is None else f"/{number:d}")


def _stay(answer: Mapping[str, Any]) -> Stay | None:
    return None if answer["region"] is None else Stay(answer["region"], answer["stay"])


def _listed(ids: Iterable[str]) -> list[str]:
    if isinstance(ids, str):
        raise TypeError("ids must be a collection of ids, not one string")
    return list(ids)


class AsyncClient:
    """Talks to a cluster through any of `nodes`, which are base URLs. Use it on one event loop at a time.

    A change is resent under one idempotency key until it is answered or `timeout_s` has passed, so it applies at most
    once. Pass your own `key` to extend that across calls and restarts, for 24 hours. Calls that overlap share requests.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        token: str,
        *,
        timeout_s: float = 10.0,
        tls: ssl.SSLContext | None = None,
        world: int | None = None,
    ) -> None:
        self._transport, self._timeout_s = Transport(Nodes(nodes, world), token, Trust(tls)), timeout_s
        weakref.finalize(self, self._transport.close_soon)

    @classmethod
    def from_cluster_file(
        cls,
        path: str | os.PathLike[str] = ".lanternfall/cluster.json",
        *,
        token: str | None = None,
        timeout_s: float = 10.0,
    ) -> Self:
        """Uses the file's authority, and its token unless given another. It learns of nodes that the file lacks."""
        file = ClusterFile.read(path)
        token = file.token if token is None else token
        client = cls(file.urls, token, timeout_s=timeout_s, tls=file.tls, world=file.world)
        client._transport.follow_cluster()
        return client

    async def close(self) -> None:
        await self._run(self._transport.close())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def deploy(
        self, name: str, source: str, *, replaces: str | None = None, force: bool = False, key: str | None = None
    ) -> str:
        """Makes `source` the script's current code, and returns its hash.

        With `replaces`, it raises `conflict` unless that hash is the current one, or is "none" and the script is new.
        It also does so for a lower `state_version`, unless `force` is set.
        """
        path = path_of("/v1/scripts/{}", name)
        forced = "true" if force else None
        return str((await self._change("PUT", path, source.encode(), key, replaces=replaces, force=forced))["hash"])

    async def rollback(
        self,
        name: str,
        *,
        to: str | None = None,
        replaces: str | None = None,
        force: bool = False,
        key: str | None = None,
    ) -> str:
        """Goes back to the version with the hash `to`, or else to the one that was current before. Returns its hash."""
        path = path_of("/v1/scripts/{}/rollback", name)
        forced = "true" if force else None
        return str((await self._change("POST", path, None, key, to=to, replaces=replaces, force=forced))["hash"])

    async def versions(self, name: str) -> tuple[str, list[str]]:
        """The script's current hash, and those of all the versions that it keeps, last deployed first."""
        script = await self._read(path_of("/v1/scripts/{}", name))
        return script["hash"], script["versions"]

    async def scripts(self) -> AsyncIterator[tuple[str, str]]:
        """The creator and name of each script that the token may work on."""
        after = ""
        while after is not None:
            page = await self._read("/v1/scripts", after=after)
            if not page["complete"]:
                raise LanternfallError("refused", "some shards did not answer")
            for script in page["scripts"]:
                yield script["creator"], script["name"]
            after = page["next"]

    async def delete_script(self, name: str, *, key: str | None = None) -> None:
        await self._change("DELETE", path_of("/v1/scripts/{}", name), None, key)

    # `init` starts an object afresh under its new script. Off because `_init` can wipe state: it once emptied a ledger
    # (journal/upgrades.md). Turn it on if the script needs its `_init`, or to give up a failed start. The gain was not
    # measured.
    async def set_script(self, id: str, script: str, *, init: bool = False, key: str | None = None) -> int:
        """Gives an object another script, and returns its new version. `_init` runs with `init`, or on no state."""
        body = {"script": script, "init": init}
        return int((await self._change("PUT", path_of("/v1/objects/{}/script", id), body, key))["version"])

    async def create(
        self,
        id: str,
        *,
        script: str | None = None,
        state: Mapping[str, Any] | None = None,
        items: Items | None = None,
        creator: str | None = None,
        key: str | None = None,
    ) -> int:
        """Makes an object and returns its version."""
        body = _present(script=script, state=state, items=items, creator=creator)
        return int((await self._change("PUT", path_of("/v1/objects/{}", id), body, key, id))["version"])

    async def load(self, objects: Iterable[Mapping[str, Any]], *, key: str | None = None) -> int:
        """Makes many objects, each given by an `id` and the arguments of `create`, and returns how many.

        It stops after the batch in which one fails. After any error, load them again with `key=error.key`.
        """
        own, made = loads.Key.of(key), 0
        round = str(own.round)
        batches = loads.batches(map(encode, objects))
        while True:
            try:
                lines = next(batches, None)
            except Exception as unsent:
                if made:
                    unsent.add_note(f"the first {made} objects were made; go on with key={own.after(is_refused=False)}")
                raise
            if lines is None:
                return made
            try:
                await self._change(
                    "POST", "/v1/objects", b"\n".join(lines), own.base, loaded_before=str(made), round=round
                )
            except LanternfallError as error:
                told = error
                if made and error.code in TRANSIENT - {"timeout"}:
                    # A refusal would promise that nothing was made.
                    told = await self._run(self._transport.put_in_doubt(own.base, error))
                message, next_key = (
                    loads.explain(told.message, made, len(lines)),
                    own.after(is_refused=isinstance(told, FinalError)),
                )
                raise LanternfallError(told.code, f"{message}; go on with key={next_key}", next_key) from None
            made += len(lines)

    async def get(self, id: str, *, max_age_ms: int | None = None, min_version: int | None = None) -> Object:
        """Reads the object afresh, or from a replica if given `max_age_ms` and the last version seen, or 0."""
        path = path_of("/v1/objects/{}", id)
        return Object.from_json(await self._read(path, id, max_age_ms=max_age_ms, min_version=min_version))

    async def write(
        self,
        id: str,
        *,
        set: Mapping[str, Any] | None = None,
        add: Mapping[str, float] | None = None,
        if_version: int | None = None,
        mint: Items | None = None,
        burn: Items | None = None,
        stores: Stores | None = None,
        state_version: int | None = None,
        mint_unique: UniqueMint | None = None,
        stay: int | None = None,
        key: str | None = None,
    ) -> int:
        """Changes fields and returns the new version. Setting None removes a field. Only operators mint and burn."""
        body = _present(set=set, add=add, if_version=if_version, mint=mint, burn=burn, stay=stay)
        body |= _present(stores=stores, state_version=state_version, mint_unique=mint_unique)
        return int((await self._patch(id, body, key))["version"])

    async def mend(
        self,
        id: str,
        *,
        set: Mapping[str, Any] | None = None,
        add: Mapping[str, float] | None = None,
        if_version: int | None = None,
        mint: Items | None = None,
        burn: Items | None = None,
        stores: Stores | None = None,
        state_version: int | None = None,
        mint_unique: UniqueMint | None = None,
        key: str | None = None,
    ) -> Mended:
        """The same write, which also returns the name of the unique item that it has minted."""
        body = _present(set=set, add=add, if_version=if_version, mint=mint, burn=burn)
        body |= _present(stores=stores, state_version=state_version, mint_unique=mint_unique)
        answer = await self._patch(id, body, key)
        return Mended(answer["version"], answer.get("item"))

    def _patch(self, id: str, body: dict[str, Any], key: str | None) -> Awaitable[Any]:
        return self._change("PATCH", path_of("/v1/objects/{}", id), body, key, id)

    async def store_top(self, id: str, store: str, limit: int, *, skip: int | None = None) -> list[StoreEntry]:
        """The keys of one of the object's stores with the highest numbers, but for the first `skip`."""
        page = await self._read(path_of("/v1/objects/{}/stores/{}", id, store), id, top=limit, skip=skip)
        return [StoreEntry.from_json(entry) for entry in page["entries"]]

    async def store_ahead(self, id: str, store: str, score: float, *, key: str | None = None) -> int:
        """Counts the store's numbers above `score`, and the equal ones that `store_top` lists before `key`."""
        path = path_of("/v1/objects/{}/stores/{}", id, store)
        return int((await self._read(path, id, ahead=score, key=key))["ahead"])

    async def delete(self, id: str, *, key: str | None = None) -> None:
        await self._change("DELETE", path_of("/v1/objects/{}", id), None, key, id)

    async def send(
        self,
        id: str,
        event: str,
        args: Any = None,
        *,
        avatar: str | None = None,
        offer: Offer | None = None,
        stay: int | None = None,
        key: str | None = None,
    ) -> Reply:
        """Runs one of the object's handlers."""
        terms = offer and _present(give=offer.give, want=offer.want, lasts_ms=offer.lasts_ms)
        body = _present(args=args, avatar=avatar, offer=terms, stay=stay)
        path = path_of("/v1/objects/{}/events/{}", id, event)
        answer = await self._change("POST", path, body, key, id)
        return Reply(answer.get("result"), answer.get("version"))

    async def withdraw(self, id: str, avatar: str, *, key: str | None = None) -> bool:
        """Ends the avatar's standing offer at the object. True means that one stood, and its trade never happens."""
        answer = await self._change("DELETE", path_of("/v1/objects/{}/offers/{}", id, avatar), None, key, id)
        return bool(answer["withdrawn"])

    async def transfer(
        self, from_id: str, to_id: str, give: Items, *, take: Items | None = None, key: str | None = None
    ) -> tuple[int, int]:
        """Moves items, all or nothing, and returns both objects' new versions."""
        body = {"from": from_id, "to": to_id, **_present(give=give, take=take)}
        answer = await self._change("POST", "/v1/transfers", body, key, from_id)
        return answer["from_version"], answer["to_version"]

    async def place_thing(
        self,
        avatar: str,
        item: str,
        *,
        region: str | None = None,
        state: dict[str, Any] | None = None,
        stay: int | None = None,
        key: str | None = None,
    ) -> str:
        """Makes one of the avatar's unique items into a thing, and returns its id. With no region, it is worn."""
        body = _present(avatar=avatar, item=item, region=region, state=state, stay=stay)
        return str((await self._change("POST", "/v1/things", body, key, region or avatar))["id"])

    async def pack(self, id: str, *, stay: int | None = None, to: str | None = None, key: str | None = None) -> str:
        """Gives a thing's items to its owner, deletes it, and returns the name of its own item."""
        path = path_of("/v1/objects/{}/pack", id)
        answer = await self._change("POST", path, _present(stay=stay, to=to), key, id)
        return str(answer["item"])

    # `supply` shows where items came from and went. It is off because programs written for a release take each row's
    # `other` for an id (journal/goods.md). Turn it on to audit an inventory. Not measured.
    async def transfers(self, id: str, *, limit: int | None = None, supply: bool = False) -> list[Transfer]:
        """The object's recent transfers, newest first. `supply` adds its mints and burns, as those with `$supply`."""
        path = path_of("/v1/objects/{}/transfers", id)
        records = (await self._read(path, id, limit=limit, supply="true" if supply else None))["transfers"]
        return [Transfer(one["with"], one["gave"], one["got"], one["version"], one["unix_ms"]) for one in records]

    async def failed(self, id: str) -> list[Delivery]:
        """The object's sends, timers and watches that have failed for good, and then those that are still retried."""
        page = await self._read(_failed_path(id, None))
        entries = page["failed"] + page["retrying"]
        while page["earlier"]:
            page = await self._read(_failed_path(id, None), before=entries[0]["number"])
            entries = page["failed"] + entries
        return list(map(Delivery.from_json, entries))

    async def retry_failed(self, id: str, number: int | None = None, *, key: str | None = None) -> int:
        """Runs one again, or all that had no effect, and returns how many."""
        return await self._change_failed("POST", _failed_path(id, number) + "/retry", key, id)

    async def clear_failed(self, id: str, number: int | None = None, *, key: str | None = None) -> int:
        """Forgets one, or all that have failed for good, and returns how many."""
        return await self._change_failed("DELETE", _failed_path(id, number), key, id)

    async def _change_failed(self, method: str, path: str, key: str | None, id: str) -> int:
        """One request does only so many. The first one's key keeps the last number, and later ones go under `KEY#N`."""
        key = lasting_key() if key is None else key
        first = await self._change(method, path, None, key)
        counts: list[int] = [first["count"]]
        while counts[-1] and "last" in first:
            try:
                counts.append(
                    (await self._change(method, path, None, f"{key}#{len(counts)}", through=first["last"]))["count"]
                )
            except LanternfallError as error:
                # A destroyed object's id is known only while it has a list, and may since be another creator's.
                if error.code == "not_found" or (error.code == "denied" and isinstance(error, FinalError)):
                    break
                await self._run(self._transport.put_in_doubt(key, error))
                raise LanternfallError("timeout", f"{sum(counts)} were done, and then: {error}", key) from None
        return sum(counts)

    async def feed(self, after: int | None = None, *, creator: str | None = None) -> AsyncIterator[FeedEntry]:
        """The creator's kept emits past the number `after`, or else all. It raises `expired` if some were dropped."""
        while entries := (await self._read("/v1/feed", after=after, creator=creator))["entries"]:
            for entry in entries:
                yield FeedEntry.from_json(entry)
            after = entries[-1]["number"]

    async def top(self, *, by: str = "object", creator: str | None = None, seconds: int = 60, limit: int = 20) -> Top:
        """The objects, or with `by="creator"` the creators, that have lately cost most.

        `by="queue"` ranks objects by how long requests have waited for their other handlers.
        """
        return Top.from_json(await self._read("/v1/top", by=by, creator=creator, seconds=seconds, limit=limit))

    async def traces(
        self,
        object: str | None = None,
        *,
        creator: str | None = None,
        script: str | None = None,
        handler: str | None = None,
        avatar: str | None = None,
        failed: bool | None = None,
        until_ms: int | None = None,
        limit: int = 20,
    ) -> Traces:
        """The newest events that failed or were slow."""
        names = {"object": object, "creator": creator, "script": script, "handler": handler, "avatar": avatar}
        outcome = None if failed is None else json.dumps(failed)
        return Traces.from_json(await self._read("/v1/traces", **names, failed=outcome, until_ms=until_ms, limit=limit))

    def list_region(self, region: str) -> AsyncIterator[str]:
        """The ids of all the region's objects, in order."""
        return self._pages(path_of("/v1/regions/{}/objects", region), "ids")

    async def place(
        self,
        avatar: str,
        region: str | None,
        *,
        from_region: str | EllipsisType | None = ...,
        stay: int | None = None,
        key: str | None = None,
    ) -> Stay | None:
        """Begins a new stay in `region`, or logs the avatar out. A wrong `from_region` or `stay` raises `conflict`."""
        body = {"region": region, **_present(stay=stay), **({} if from_region is ... else {"from": from_region})}
        return _stay(await self._change("PUT", path_of("/v1/avatars/{}/region", avatar), body, key, avatar))

    async def stay(self, avatar: str) -> Stay | None:
        """Where the avatar is, unless it is logged out."""
        return _stay(await self._read(path_of("/v1/avatars/{}/region", avatar), avatar))

    async def frame(
        self, region: str, number: int, positions: Mapping[str, Sequence[float]], events: Iterable[FrameEvent] = ()
    ) -> FrameResults:
        """Gives the region all its positions, and runs the events. Only the events are resent, in order."""
        head = encode({"number": number, "positions": positions})
        copies = list(map(frames.copy_of, events))
        sound = [one for one in copies if isinstance(one, FrameEvent)]
        sent = await self._run(frames.send(self._transport, region, head, sound, self._timeout_s))
        outcomes = iter(sent.results)
        results = [next(outcomes) if isinstance(one, FrameEvent) else one for one in copies]
        return FrameResults(results, sent.positions_error)

    async def newest_frame(self, region: str) -> Frame:
        """Raises `stale` if the region's owner has none."""
        return Frame.from_json(await self._read(path_of("/v1/regions/{}/frames/newest", region)))

    async def announce(self, region: str, ids: Iterable[str]) -> None:
        """Says that the region's scripts will soon read these objects, so that its owner fetches them ahead."""
        path, ids = path_of("/v1/regions/{}/announce", region), _listed(ids)
        for at in range(0, len(ids), IDS_PER_REQUEST):
            body = encode({"ids": ids[at : at + IDS_PER_REQUEST]})
            await self._run(self._transport.read(Request("POST", path, body=body), self._timeout_s))

    async def owner(self, id: str) -> int:
        """The id of the node that owns the object now."""
        return int((await self._read(path_of("/v1/objects/{}/owner", id)))["node"])

    async def make_token(
        self, role: str, name: str, *, regions: Iterable[str] | None = None, key: str | None = None
    ) -> str:
        """For operators. `role` is `operator`, `login`, `game` or `creator`. The last two may have `regions`."""
        body = _present(role=role, name=name, regions=None if regions is None else _listed(regions))
        return str((await self._change("POST", "/v1/tokens", body, key))["token"])

    async def set_suspended(self, creator: str, suspended: bool, *, key: str | None = None) -> None:
        """For operators. Suspends or resumes a creator."""
        await self._change("PUT", path_of("/v1/creators/{}", creator), {"suspended": suspended}, key)

    def suspended(self) -> AsyncIterator[str]:
        """For operators. The suspended creators, in order."""
        return self._pages("/v1/creators", "suspended")

    def objects_of(self, creator: str) -> AsyncIterator[str]:
        """The ids of all the creator's objects, region by region."""
        return self._pages(path_of("/v1/creators/{}/objects", creator), "ids")

    def watch(self, id: str) -> AsyncIterator[View | Emit | Missed]:
        """Yields the current view, then newer views and emits, and reconnects by itself.

        Versions may be skipped but never go back. `Missed` marks each place where emits may have been lost.
        """
        return (update async for _, update in self._updates(path_of("/v1/objects/{}/watch", id), None))

    def watch_all(self, ids: Iterable[str]) -> AsyncIterator[tuple[str, View | Emit | Missed]]:
        """Like `watch`, for up to 1,000 objects on one connection. It waits for those that do not exist yet."""
        return self._updates("/v1/watch", encode({"ids": _listed(ids)}))

    def watch_region(self, region: str) -> AsyncIterator[tuple[str, regions.RegionUpdate]]:
        """Yields a `Spawn` for each of the region's objects, `Synced`, and then all that happens there.

        Each update comes with its object's id, or with its region if it is `Synced` or `Missed`.
        """
        path = path_of("/v1/regions/{}/watch", region)
        return regions.updates(region, with_whole_views(self._events(path, None)))

    async def _updates(self, path: str, body: bytes | None) -> AsyncIterator[tuple[str, View | Emit | Missed]]:
        shown: dict[str, tuple[int, bool]] = {}
        async for kind, data in with_whole_views(self._events(path, body)):
            if kind == "emit":
                yield data["id"], Emit.from_json(data)
            elif kind == "missed":
                yield data["id"], Missed()
            elif kind == "view":
                (newest, existed), exists = shown.get(data["id"], (-1, False)), "state" in data
                if data["version"] < newest and (existed or exists):
                    # Each node's stream begins with a fresh view, so this is not the world that was being watched.
                    cause = f"{data['id']} has gone back in time, as after a restore; watch it anew"
                    raise LanternfallError("denied", cause)
                if data["version"] > newest and (existed or exists):
                    shown[data["id"]] = data["version"], exists
                    yield data["id"], View(data["version"], Object.from_json(data) if exists else None)

    async def _events(self, path: str, body: bytes | None) -> AsyncIterator[Event]:
        stream = Stream(self._transport, path, body, self._timeout_s)
        try:
            while True:
                for event in await self._run(stream.read()):
                    yield event
        finally:
            stream.close_soon()

    async def _pages(self, path: str, field: str) -> AsyncIterator[str]:
        after = ""
        while after is not None:
            page = await self._read(path, after=after)
            for item in page[field]:
                yield item
            after = page["next"]

    def _read(self, path: str, id: str | None = None, /, **query: Any) -> Awaitable[Any]:
        """It keeps its place among the calls to `id`."""
        return self._run(self._transport.read(Request("GET", path, _present(**query), object=id), self._timeout_s))

    def _change(
        self,
        method: str,
        path: str,
        body: dict[str, Any] | bytes | None,
        key: str | None,
        id: str | None = None,
        **query: str | None,
    ) -> Awaitable[Any]:
        """It keeps its place among the calls to `id`, by whose clock a default key is made."""
        text = encode(body) if isinstance(body, dict) else body
        request = Request(method, path, query and _present(**query), text, key, object=id)
        return self._run(self._transport.change(request, id, self._timeout_s))

    def _run(self, work: Coroutine[Any, Any, T]) -> Awaitable[T]:
        """Every wait goes through here, so that the blocking client can hand it to another thread."""
        return work
