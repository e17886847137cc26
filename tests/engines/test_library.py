"""The C library's routes, watches and bounds, called through ctypes."""

import ctypes
import ctypes.util
import json
import os
import signal
import ssl
import threading
import time
import unittest
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterator
from ctypes import c_char_p, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from world import LIBRARY_FOLDER, World, running_world

LF = ctypes.CDLL(str(LIBRARY_FOLDER / "liblanternfall_c.so"))
LF.lf_open.argtypes, LF.lf_open.restype = [c_char_p, c_char_p, c_size_t], c_void_p
LF.lf_request.argtypes = [c_void_p, c_uint64, c_char_p, c_char_p, c_char_p, c_char_p]
LF.lf_cancel.argtypes = [c_void_p, c_uint64]
LF.lf_poll.argtypes, LF.lf_poll.restype = [c_void_p, c_uint32], c_char_p
LF.lf_close.argtypes = [c_void_p]
PATIENCE_MS = 90_000

HALL = """
local hall = {}
function hall.note(self, event)
    world.store("notes"):set(event.args.key, event.args.value)
    self.state._secret = 1
    return event.args
end
function hall.shout(self, event)
    self.state.shouts = (self.state.shouts or 0) + 1
    world.emit("shout", string.rep("a", event.args))
end
function hall.count(self)
    local near = world.near(vector.create(0, 0, 0), 10)
    return #near
end
function hall.dawdle(self)
    world.sleep(3000)
end
return hall
"""

# Each row is a role, a method, a path and a body.
# `@` stands for the name of one of two like regions, and STAY for its avatar's stay.
REQUESTS = """
login | PUT    | /objects/@-ann                         | {"state": {"hat": "é灯"}}
login | PUT    | /objects/@-ann                         |
login | PUT    | /avatars/@-ann/region                  | {"region": "@"}
login | PUT    | /avatars/@-ann/region                  | {}
login | GET    | /avatars/@-ann/region                  |
login | GET    | /objects/@:hall                        |
login | GET    | /objects/@:hall/watch                  |
login | GET    | /regions/@/watch                       |
login | POST   | /regions/@/announce                    | {"ids": []}
game  | PATCH  | /objects/@-ann                         | {"set": {"at": {"$vector": [1, 2, 3]}}, "stay": STAY}
game  | PATCH  | /objects/@-ann                         | {"set": {"hat": 1}}
game  | PATCH  | /objects/@-ann                         | {"set": {"id": 76561198000000001}, "stay": STAY}
game  | GET    | /objects/@-ann                         |
game  | GET    | /objects/@-ann?max_age_ms=1&min_version=0 |
game  | GET    | /objects/@-ann?min_version=99999999999 |
game  | POST   | /objects/@:hall/events/note            | {"args": {"key": "a/b é", "value": 7}}
game  | POST   | /objects/@%3Ahall/events/note          | {"args": {"key": "c", "value": 9}, "avatar": "@-ann"}
game  | POST   | /objects/@:hall/events/nothing         |
game  | POST   | /objects/@:hall/events/note            |
game  | GET    | /objects/@:hall                        |
game  | GET    | /objects/@:hall?max_age_ms=1&min_version=0 |
game  | GET    | /objects/@:hall/stores                 |
game  | GET    | /objects/@:hall/stores/notes?limit=1   |
game  | GET    | /objects/@:hall/stores/notes?top=1     |
game  | GET    | /objects/@:hall/stores/notes?top=1&skip=1 |
game  | GET    | /objects/@:hall/stores/notes?ahead=7&key=z |
game  | GET    | /objects/@:hall/stores/notes/a%2Fb%20%C3%A9 |
game  | GET    | /objects/@:hall/owner?colour=red       |
game  | POST   | /objects/@:hall/keys                   | {"keys": ["unused"]}
game  | DELETE | /objects/@:hall/offers/@-ann           |
game  | DELETE | /objects/@:hall                        |
game  | GET    | /objects/@:hall/transfers              |
game  | GET    | /objects/@:none                        |
game  | GET    | /objects/@:none/watch                  |
game  | GET    | /watch?ids=@:hall,south:hall           |
game  | GET    | /objects/@:hall?timeout_ms=60001       |
game  | GET    | /regions/@/objects?limit=1             |
game  | GET    | /regions/south/watch                   |
game  | POST   | /regions/@/announce                    | {"ids": ["@-ann"]}
game  | POST   | /regions/south/frames                  | {"number": 1, "positions": {}}
game  | POST   | /regions/@/frames | {"number": 1, "positions": {"a": [1e30, 0, 0]}, "events": [SHOUT]}
game  | POST   | /regions/@/frames | {"number": 1, "positions": {"a": [1, 0, 0], "a": [1, 0, 0]}, "events": [SHOUT]}
game  | POST   | /regions/@/frames | {"number": 2, "positions": {"a": [1, 0, 0]}, "events": [{}, COUNT, SHOUT]}
game  | GET    | /regions/@/frames/newest               |
game  | GET    | /objects/@:hall                        |
game  | PUT    | /avatars/@-ann/region                  | {"region": null, "stay": STAY}
game  | PATCH  | /objects/@-ann                         | {"set": {"hat": 1}, "stay": STAY}
"""
VARYING = {"version", "age_ms", "stay", "message"}
# Only a gateway makes keys, and only a key makes a refusal final.
OF_KEYS = {"final", "key"}


def steady(value: Any) -> Any:
    """Blanks what may differ between two like regions, and between the two protocols."""
    if isinstance(value, dict):
        left_out = OF_KEYS if "error" in value else set()
        return {name: None if name in VARYING else steady(it) for name, it in value.items() if name not in left_out}
    return [steady(it) for it in value] if isinstance(value, list) else value


class Library:
    def __init__(self, test: unittest.TestCase, file: Path) -> None:
        self.handle = LF.lf_open(file.read_bytes(), None, 0)
        assert self.handle
        test.addCleanup(LF.lf_close, self.handle)

    def send(self, tag: int, method: str, path: str, body: str = "", key: str | None = None) -> None:
        LF.lf_request(self.handle, tag, method.encode(), f"/v1{path}".encode(), body.encode(), key and key.encode())

    def poll(self, wait_ms: int = PATIENCE_MS) -> Any:
        return json.loads(LF.lf_poll(self.handle, wait_ms) or "null")

    def drain(self, wait_ms: int = 500) -> Iterator[Any]:
        return iter(lambda: self.poll(wait_ms), None)

    def ask(self, method: str, path: str, body: str = "", key: str | None = None) -> tuple[int, Any]:
        self.send(0, method, path, body, key)
        line = self.poll()
        return line["status"], line["body"]


class Http:
    def __init__(self, file: Path) -> None:
        self.cluster = json.loads(file.read_bytes())

    def ask(self, method: str, path: str, body: str = "", key: str | None = None) -> tuple[int, Any]:
        headers = {"Authorization": f"Bearer {self.cluster['token']}", **({"Idempotency-Key": key} if key else {})}
        if path.endswith("/frames"):
            headers["Frame-Time"] = self.ask("GET", f"/objects/{path.split('/')[2]}/key")[1]["key"].split("-")[1]
        url = f"{self.cluster['nodes'][0]['http']}/v1{path}"
        tls = ssl.create_default_context(cadata=self.cluster.get("ca"))
        try:
            answer = urllib.request.urlopen(
                urllib.request.Request(url, body.encode(), headers, method=method), context=tls
            )
        except urllib.error.HTTPError as refusal:
            answer = refusal
        with answer:
            return answer.status, json.load(answer)


class TheLibrary(unittest.TestCase):
    world: World

    @classmethod
    def setUpClass(cls) -> None:
        cls.world = cls.enterClassContext(running_world())
        cls.world.operator.deploy("hall", HALL)

    def hall_in(self, region: str) -> str:
        self.world.operator.create(f"{region}:hall", script="hall")
        return f"/objects/{region}:hall"

    def game(self) -> Library:
        return Library(self, self.world.file_for("game", ["north-*"]))

    def test_it_answers_as_the_http_api_does(self) -> None:
        files = {"login": self.world.file_for("login"), "game": self.world.file_for("game", ["north-*"])}
        ways: dict[str, dict[str, Library | Http]] = {
            "north-lib": {role: Library(self, file) for role, file in files.items()},
            "north-web": {role: Http(file) for role, file in files.items()},
        }
        stays = {region: self.hall_in(region) for region in ways}
        for row in REQUESTS.strip().splitlines():
            answers = []
            for region, clients in ways.items():
                text = row.replace("STAY", stays[region]).replace("COUNT", '{"object": "@:hall", "name": "count"}')
                text = text.replace("SHOUT", '{"object": "@:hall", "name": "shout", "args": 1}').replace("@", region)
                role, method, path, body = (part.strip() for part in text.split("|"))
                status, answer = clients[role].ask(method, path, body)
                stays[region] = str(answer.get("stay") or stays[region])
                answers.append((status, json.dumps(steady(answer), sort_keys=True).replace(region, "@")))
            with self.subTest(row):
                self.assertEqual(*answers)

    def test_it_places_a_thing_and_packs_it(self) -> None:
        operator, library = self.world.operator, self.game()
        operator.create("tia")
        item = operator.mend("tia", mint_unique={"name": "chair", "properties": {"script": "hall"}}).item
        stay = operator.place("tia", "north-1")
        assert stay
        body = json.dumps({"avatar": "tia", "item": item, "region": "north-1", "stay": stay.number})
        status, placed = library.ask("POST", "/things", body)
        self.assertEqual((status, library.ask("GET", f"/objects/{placed['id']}")[1]["owner"]), (200, "tia"))
        self.assertEqual(library.ask("POST", f"/objects/{placed['id']}/pack"), (200, {"item": item}))

    def test_a_key_means_what_it_does_over_http(self) -> None:
        file, hall = self.world.file_for("game", ["north-*"]), self.hall_in("north-keys")
        library, http = Library(self, file), Http(file)
        for key in "order-1", library.ask("GET", "/objects/north-keys/key")[1]["key"]:
            answers = [way.ask("POST", f"{hall}/events/shout", '{"args": 1}', key) for way in (library, http, library)]
            self.assertEqual(answers, [(200, answers[0][1])] * 3)
        self.assertEqual(library.ask("GET", hall)[1]["state"], {"shouts": 2})
        self.assertEqual(library.ask("GET", f"{hall}/owner"), http.ask("GET", f"{hall}/owner"))

    def test_requests_start_in_order_and_end_by_their_deadline(self) -> None:
        library, hall = self.game(), self.hall_in("north-order")
        for tag in range(3000):
            library.send(tag, "POST", f"{hall}/events/shout", '{"args": 1}')
        versions = {line["tag"]: line["body"]["version"] for line in (library.poll() for _ in range(3000))}
        self.assertEqual(sorted(versions, key=versions.__getitem__), list(range(3000)))
        status, answer = library.ask("POST", f"{hall}/events/dawdle?timeout_ms=200")
        self.assertEqual((status, answer["error"]["code"]), (504, "timeout"))

    def test_a_watch_gives_nothing_once_it_is_cancelled_or_replaced(self) -> None:
        library, hall = self.game(), self.hall_in("north-cancel")
        for tag, path in enumerate([f"{hall}/watch", "/watch?ids=north-cancel:hall", "/regions/north-cancel/watch"]):
            for _ in range(50):
                library.send(tag, "GET", path)
                LF.lf_cancel(library.handle, tag)
        self.assertIsNone(library.poll(200))
        for tag in 0, 0, 1:
            library.send(tag, "GET", f"{hall}/watch")
        library.send(2, "GET", hall)
        while library.poll()["tag"] != 2:
            pass
        list(library.drain())
        for _ in range(2):
            self.world.operator.send("north-cancel:hall", "shout", 1)
        time.sleep(0.3)
        LF.lf_cancel(library.handle, 1)
        self.assertEqual([line["tag"] for line in library.drain(1000) if line["event"] == "emit"], [0, 0])

    def test_an_unpolled_watch_keeps_the_newest_view_and_says_what_it_missed(self) -> None:
        for region, path, most in (
            ("north-a", "/objects/north-a:hall", 4 << 20),
            ("north-b", "/regions/north-b", 9 << 20),
        ):
            with self.subTest(path):
                library, sender, hall = self.game(), self.game(), self.hall_in(region)
                library.send(1, "GET", f"{path}/watch")
                self.assertIn(library.poll()["event"], ["view", "spawn"])
                list(library.drain())
                for _ in range(400):
                    self.assertEqual(sender.ask("POST", f"{hall}/events/shout", '{"args": 50000}')[0], 200)
                # The last emit may come after its answer, and must come while nothing polls.
                time.sleep(1)
                lines = list(library.drain(2000))
                kept = sum(len(line["data"]["data"]) for line in lines if line["event"] == "emit")
                self.assertTrue(3 << 20 < kept <= most, kept)
                self.assertIn("missed", [line["event"] for line in lines])
                views = [line["data"]["state"]["shouts"] for line in lines if line["event"] in ("view", "spawn")]
                self.assertEqual(views[-1], 400)
                # A region's watch also keeps older views.
                self.assertEqual(views, sorted(set(views)) if "regions" in path else [400])

    def test_a_revoked_token_ends_a_watch_with_one_failure(self) -> None:
        file = self.world.file_for("game", ["north-*"])
        library, token = Library(self, file), Http(file).ask("GET", "/whoami")[1]["id"]
        paths = ["/objects/north-1:stall/watch", "/watch?ids=north-1:stall,cy", "/regions/north-1/watch"]
        for tag, path in enumerate(paths):
            library.send(tag, "GET", path)
        self.assertEqual(Http(self.world.cluster.file).ask("DELETE", f"/tokens/{token}")[0], 200)
        failures: list[Any] = []
        while len(failures) < len(paths):
            failures += [line for line in [library.poll()] if "status" in line]
        self.assertEqual(
            sorted((it["tag"], it["body"]["error"]["code"]) for it in failures), [(n, "denied") for n in range(3)]
        )
        self.assertIsNone(library.poll(500))

    def test_requests_are_overloaded_past_100000_unpolled_answers(self) -> None:
        library = self.game()
        for tag in range(100_000):
            library.send(tag, "GET", "/nothing")
        library.send(100_000, "POST", "/objects/north-1:stall/events/buy")
        lines = [library.poll() for _ in range(100_001)]
        self.assertEqual(len({line["tag"] for line in lines}), len(lines))
        self.assertEqual(
            Counter((it["tag"] == 100_000, it["status"]) for it in lines), {(False, 400): 100_000, (True, 429): 1}
        )
        self.assertEqual(library.ask("GET", "/objects/cy")[0], 200)

    def test_a_flood_of_large_bodies_is_refused_before_it_fills_memory(self) -> None:
        # Copying such a body is far quicker than parsing it. Only its last byte is wrong, so none is sent on.
        library, body = self.game(), b'{"args": [' + b"1," * 500_000 + b"]"
        for tag in range(400):
            LF.lf_request(library.handle, tag, b"POST", b"/v1/objects/north-1:stall/events/buy", body, None)
        self.assertEqual({library.poll()["status"] for _ in range(400)}, {400, 429})
        self.assertEqual(library.ask("POST", "/objects/north-1:stall/events/buy", " " * (1 << 20) + "{}")[0], 422)
        self.assertEqual(library.ask("GET", "/objects/cy")[0], 200)

    def test_a_forked_child_gets_invalid_and_leaves_its_parent_alone_though_that_was_polling(self) -> None:
        library, lines = self.game(), []
        poller = threading.Thread(target=lambda: lines.append(library.poll()))
        poller.start()
        time.sleep(0.2)
        if not (child := os.fork()):
            signal.alarm(PATIENCE_MS // 1000)
            LF.lf_cancel(library.handle, 0)
            status, answer = library.ask("GET", "/objects/cy")
            LF.lf_close(library.handle)
            os._exit(status != 400 or "final" in answer)
        ending = os.waitpid(child, 0)[1]
        library.send(0, "GET", "/objects/cy")
        poller.join()
        self.assertEqual([ending, lines[0]["status"]], [0, 200])

    def test_a_watch_that_the_library_refuses_still_ends_the_one_under_its_tag(self) -> None:
        library, hall = self.game(), self.hall_in("north-twice")
        library.send(1, "GET", f"{hall}/watch")
        self.assertEqual(library.poll()["event"], "view")
        library.send(1, "GET", "/watch?ids=south:hall")
        while "status" not in library.poll():
            pass
        self.assertEqual(library.ask("POST", f"{hall}/events/shout", '{"args": 1}')[0], 200)
        self.assertIsNone(library.poll(500))

    def test_a_games_way_of_rounding_changes_no_number(self) -> None:
        """Bug 11420."""
        libm, file = ctypes.CDLL(ctypes.util.find_library("m")), self.world.file_for("operator")
        downwards = {"x86_64": 0x400, "aarch64": 0x800000}[os.uname().machine]
        self.assertEqual(libm.fesetround(downwards), 0)
        try:
            library = Library(self, file)
            library.send(0, "PUT", "/objects/north-round:box", '{"state": {"x": 0.1}}')
            self.assertEqual(libm.fegetround(), downwards)
        finally:
            libm.fesetround(0)
        self.assertEqual(library.poll()["status"], 200)
        self.assertEqual(self.world.operator.get("north-round:box").state, {"x": 0.1})


class DeadShards(unittest.TestCase):
    def test_requests_that_wait_for_other_shards_refuse_no_bystander(self) -> None:
        """Bug 11415."""
        with running_world("--nodes", "7") as world:
            library = Library(self, world.cluster.file)
            members: dict[str, set[int]] = {}
            for region in (f"r{number}" for number in range(60)):
                copies = Http(world.cluster.file).ask("GET", f"/objects/{region}/owner")[1]
                members[region] = {copies["node"], *copies["followers"]}
            # Each of these shards loses two copies, and the bystander's loses none.
            healthy = max(
                members, key=lambda it: len({frozenset(m) for m in members.values() if len(m - members[it]) > 1})
            )
            dead = {frozenset(nodes): it for it, nodes in members.items() if len(nodes - members[healthy]) > 1}
            self.assertGreater(len(dead), 2)
            for node in set(range(1, 8)) - members[healthy]:
                world.cluster.kill(node, signal.SIGKILL)
            for tag, region in enumerate(list(dead.values())[:3] * 40_000, start=1):
                library.send(tag, "GET", f"/objects/{region}?timeout_ms=5000")
            library.send(0, "GET", f"/objects/{healthy}?timeout_ms=60000")
            self.assertEqual(next(line for line in library.drain(PATIENCE_MS) if line["tag"] == 0)["status"], 404)
