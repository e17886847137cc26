import json
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from multiprocessing.process import BaseProcess
from typing import ClassVar

from lanternfall import Client, Delete, Emit, FrameEvent, LanternfallError, Missed, Offer, Spawn, Synced, View
from lanternfall.blocking import finish

from .cluster import PROGRAM, REPOSITORY, Cluster, answer_losing_proxy, running_cluster
from .insides import prefer
from .known_bug import known_bug

PRICE = Offer(give={"coins": 10}, want={"apple": 1})


def open_market(client: Client, region: str) -> tuple[str, str]:
    stall, buyer = f"{region}:stall", f"{region}-buyer"
    client.deploy("stall", (REPOSITORY / "examples/stall.luau").read_text())
    client.create(stall, script="stall", state={"price": 10, "sold": 0}, items={"apple": 1000})
    client.create(buyer, items={"coins": 10_000})
    return stall, buyer


def forked(work: Callable[[], None]) -> BaseProcess:
    child = multiprocessing.get_context("fork").Process(target=work, daemon=True)
    child.start()
    return child


def exit_code(child: BaseProcess) -> int | None:
    child.join(60)
    return child.exitcode


class HealthyCluster(unittest.TestCase):
    cluster: ClassVar[Cluster]
    client: ClassVar[Client]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster())
        cls.client = cls.enterClassContext(Client.from_cluster_file(cls.cluster.file, timeout_s=30))

    def test_a_standing_offer_is_withdrawn_or_used(self) -> None:
        client = self.client
        client.deploy("window", (REPOSITORY / "examples/window.luau").read_text())
        client.create("swap:window", script="window")
        client.create("swap-ada", items={"sword": 1})
        client.create("swap-bo", items={"coins": 5})

        def offer(avatar: str, other: str, terms: Offer) -> object:
            return client.send("swap:window", "swap", other, avatar=avatar, offer=terms).result

        sale, bid = Offer({"sword": 1}, {"coins": 5}, 60_000), Offer({"coins": 5}, {"sword": 1}, 60_000)
        for lasts_ms, code in [(0, "invalid"), (-1, "invalid"), (600_001, "limit")]:
            with self.assertRaises(LanternfallError) as caught:
                offer("swap-ada", "swap-bo", Offer(lasts_ms=lasts_ms))
            self.assertEqual(caught.exception.code, code)
        self.assertEqual(offer("swap-ada", "swap-bo", sale), "waiting")
        answers = [client.withdraw("swap:window", "swap-ada", key=key) for key in ["first", "first", "second"]]
        self.assertEqual(answers, [True, True, False])
        self.assertEqual(offer("swap-bo", "swap-ada", bid), "waiting")
        self.assertEqual(offer("swap-ada", "swap-bo", sale), "swapped")
        self.assertEqual([client.get(id).items for id in ["swap-ada", "swap-bo"]], [{"coins": 5}, {"sword": 1}])

    def test_failed_sends_are_listed_retried_and_cleared(self) -> None:
        take = "function(self, event) self.state.n += event.args end"
        order = "function(self) world.send(self.id, 'take', 1) world.send(self.id, 'take', 10) end"
        self.client.deploy("depot", f"return {{ take = {take}, order = {order} }}")
        self.client.create("yard:depot", script="depot")
        self.client.send("yard:depot", "order")
        while len(failed := self.client.failed("yard:depot")) < 2:
            pass
        self.assertEqual([(one.args, one.error["code"]) for one in failed], [(1, "script_error"), (10, "script_error")])
        self.client.write("yard:depot", set={"n": 0})
        self.assertEqual(self.client.clear_failed("yard:depot", failed[0].number), 1)
        self.assertEqual(self.client.retry_failed("yard:depot"), 1)
        self.assertEqual((self.client.get("yard:depot").state, self.client.failed("yard:depot")), ({"n": 10}, []))

    def test_a_game_server_buys_in_a_frame_only_until_it_hands_its_avatar_on(self) -> None:
        stall, buyer = open_market(self.client, "pier")
        stay = self.client.place(buyer, "pier", from_region=None)
        assert stay is not None
        token = self.client.make_token("game", "coast", regions=["pier"])
        buy = FrameEvent(stall, "buy", avatar=buyer, offer=PRICE, stay=stay.number)
        with Client.from_cluster_file(self.cluster.file, token=token, timeout_s=30) as coast:
            self.assertEqual(coast.stay(buyer), stay)
            first, again = (coast.frame("pier", 1, {buyer: (1, 2, 3)}, [replace(buy, key="one")]) for _ in range(2))
            self.assertEqual(first, again)
            self.assertEqual(coast.newest_frame("pier").positions, {buyer: [1, 2, 3]})
            coast.write(buyer, set={"wet": True}, stay=stay.number)
            self.assertIsNone(coast.place(buyer, None, stay=stay.number))
            [late] = coast.frame("pier", 2, {}, [buy]).results
            self.assertEqual(isinstance(late, LanternfallError) and late.code, "denied")
        self.assertEqual(self.client.get(buyer).items, {"coins": 9_990, "apple": 1})

    def test_a_bad_event_is_refused_and_the_rest_of_its_frame_is_taken(self) -> None:
        stall, buyer = open_market(self.client, "wharf")
        buy = FrameEvent(stall, "buy", avatar=buyer, offer=PRICE)
        bad = [replace(buy, args=args) for args in (float("nan"), b"bytes", "cut \ud83c", 10**30)]
        sent = self.client.frame("wharf", 1, {buyer: (1, 2, 3)}, [buy, *bad, buy])
        told = [one.code if isinstance(one, LanternfallError) else one.result for one in sent.results]
        self.assertEqual(told, ["enjoy", *["invalid"] * 4, "enjoy"])
        self.assertEqual(self.client.newest_frame("wharf").number, 1)

    def test_a_frame_whose_answer_is_lost_is_not_resent_and_its_event_applies_once(self) -> None:
        stall, buyer = open_market(self.client, "dock")
        node = self.cluster.nodes[0]["http"]
        with answer_losing_proxy(node) as (url, _), Client([url, node], self.cluster.token, timeout_s=30) as client:
            # The first frame reads the region's clock.
            prefer(client, 1)
            client.frame("dock", 0, {})
            prefer(client, 0)
            sent = client.frame("dock", 1, {}, [FrameEvent(stall, "buy", avatar=buyer, offer=PRICE, key="dock")])
        self.assertEqual(sent.positions_error and sent.positions_error.code, "timeout")
        self.assertEqual([getattr(one, "result", one) for one in sent.results], ["enjoy"])
        self.assertEqual(self.client.get(buyer).items, {"coins": 9_990, "apple": 1})

    def test_a_loads_key_means_the_same_over_http(self) -> None:
        crates = [{"id": f"quay:crate{n}"} for n in range(5_002)]
        file = "\r\n\r\n".join(map(json.dumps, crates)).encode()
        self.client.load(crates[:5_001], key="cargo")
        self.assertEqual(finish(self.client._calls._change("POST", "/v1/objects", file, "cargo")), {"created": 5_002})
        self.assertEqual(self.client.load(crates, key="cargo"), 5_002)

    def test_forked_workers_get_their_own_answers(self) -> None:
        self.client.deploy("echo", "return { echo = function(_, event) return event.args end }")
        self.client.create("cave:echo", script="echo")

        def work() -> None:
            for said in (f"{os.getpid()} {n}" for n in range(100)):
                assert self.client.send("cave:echo", "echo", said).result == said

        work()
        # Other threads are in calls at each fork.
        with ThreadPoolExecutor(4) as pool:
            others = [pool.submit(work) for _ in range(4)]
            workers = [forked(work) for _ in range(4)]
            for other in others:
                other.result()
        work()
        self.assertEqual([exit_code(worker) for worker in workers], [0] * 4)

    def test_a_forked_child_takes_no_update_from_its_parents_watch(self) -> None:
        self.client.deploy("gong", "return { strike = function(_, event) world.emit('bong', event.args) end }")
        self.client.create("tower:gong", script="gong")
        updates = self.client.watch("tower:gong")
        next(updates)

        def listen() -> None:
            assert next(updates) == Missed()
            for n in range(5):
                self.client.send("tower:gong", "strike", n)
                assert next(update for update in updates if isinstance(update, Emit)) == Emit("bong", n)

        self.assertEqual(exit_code(forked(listen)), 0)
        self.assertEqual([next(updates) for _ in range(5)], [Emit("bong", n) for n in range(5)])

    def test_a_regions_stream_gives_only_the_differences_after_it_reconnects(self) -> None:
        self.client.load({"id": f"yard:{name}"} for name in ("cart", "pump", "well"))
        updates = ((id, type(update)) for id, update in self.client.watch_region("yard"))
        self.assertEqual([next(updates)[1] for _ in range(4)], [Spawn, Spawn, Spawn, Synced])

        # A forked child has a connection of its own.
        def go_on() -> None:
            self.client.delete("yard:cart")
            self.client.create("yard:gate")
            self.client.write("yard:well", set={"depth": 9})
            expected = [("yard", Missed), ("yard:gate", Spawn), ("yard:well", View), ("yard:cart", Delete)]
            assert [next(updates) for _ in range(5)] == [*expected, ("yard", Synced)]

        self.assertEqual(exit_code(forked(go_on)), 0)

    def test_a_feed_is_read_across_its_pages(self) -> None:
        ring = "function() for n = 1, 600 do world.emit('rang', n, { keep = true }) end end"
        self.client.deploy("till", f"return {{ ring = {ring} }}")
        self.client.create("inn:till", script="till", creator="host")
        for _ in range(2):
            self.client.send("inn:till", "ring")
        while len(entries := list(self.client.feed(creator="host"))) < 1_200:
            pass
        self.assertEqual([(entry.number, entry.data) for entry in entries[599:601]], [(600, 600), (601, 1)])
        self.assertEqual(list(self.client.feed(1_199, creator="host")), entries[-1:])

    def test_a_load_that_cannot_encode_a_later_object_says_how_to_go_on(self) -> None:
        kegs = [{"id": f"cellar:keg{n}"} for n in range(5_001)]
        with self.assertRaises(TypeError) as caught:
            self.client.load([*kegs, {"id": "cellar:odd", "state": {"at": object()}}])
        count, key = caught.exception.__notes__[0].split(" key=")
        self.assertIn("first 5000 objects were made", count)
        self.assertEqual(self.client.load(kegs, key=key), 5_001)

    def test_a_load_goes_on_without_its_bad_object(self) -> None:
        sacks = [{"id": f"mill:sack{n}", "items": {"flour": -1 if n == 1 else 1}} for n in range(4)]
        with self.assertRaises(LanternfallError) as caught:
            self.client.load(sacks)
        del sacks[1]
        try:
            outcome: int | str = self.client.load(sacks, key=caught.exception.key)
        except LanternfallError as error:
            outcome = error.code
        with known_bug(11424, "'exists' != 3"):
            self.assertEqual(outcome, 3)

    def test_a_load_names_its_bad_object_and_goes_on_under_its_key(self) -> None:
        crates = [{"id": f"dock{n % 7}:crate{n}", "items": {"nails": n}} for n in range(1, 10_101)]
        self.client.create("dock3:crate5001")
        with self.assertRaisesRegex(LanternfallError, r"^exists: object 5001: .*after object 10000 ") as caught:
            self.client.load(iter(crates))
        self.assertEqual(self.client.get("dock4:crate5002").items, {"nails": 5002})
        self.assertEqual(self.client.load(crates[:5000], key=caught.exception.key), 5000)
        self.assertEqual(self.client.load(crates[10_000:]), 100)
        self.assertEqual(sum(len(list(self.client.list_region(f"dock{n}"))) for n in range(7)), 10_100)

    def test_many_objects_are_announced_and_watched_together(self) -> None:
        ids = [f"choir-{n}" for n in range(1_200)]
        self.client.load({"id": id, "state": {"note": 0}} for id in ids)
        self.client.announce("hall", ids)
        updates = self.client.watch_all(ids[:1_000])
        self.assertEqual({next(updates)[0] for _ in range(1_000)}, set(ids[:1_000]))
        version = self.client.write(ids[7], set={"note": 1})
        id, view = next(updates)
        assert isinstance(view, View) and view.object
        self.assertEqual((id, view.version, view.object.state), (ids[7], version, {"note": 1}))
        self.assertRaises(TypeError, self.client.watch_all, "choir-1")

    def test_objects_are_made_changed_listed_and_deleted(self) -> None:
        made = self.client.create("shed:lamp", state={"colour": "red", "old": 1})
        self.client.create("shed:axe")
        changed = self.client.write("shed:lamp", set={"old": None}, add={"uses": 2}, if_version=made)
        lamp = self.client.get("shed:lamp", max_age_ms=1000, min_version=changed)
        self.assertEqual((lamp.state, lamp.version), ({"colour": "red", "uses": 2}, changed))
        with self.assertRaisesRegex(LanternfallError, "^conflict: "):
            self.client.write("shed:lamp", add={"uses": 1}, if_version=made)
        self.assertEqual(list(self.client.list_region("shed")), ["shed:axe", "shed:lamp"])
        self.client.delete("shed:lamp")
        with self.assertRaisesRegex(LanternfallError, "^not_found: "):
            self.client.get("shed:lamp")

    def test_deploys_and_rollbacks_name_versions(self) -> None:
        first = self.client.deploy("almanac", "return {} -- 1", replaces="none")
        second = self.client.deploy("almanac", "return {} -- 2", replaces=first)
        with self.assertRaisesRegex(LanternfallError, "^conflict: "):
            self.client.deploy("almanac", "return {} -- 3", replaces=first)
        for _ in range(2):
            self.assertEqual(self.client.rollback("almanac", to=first), first)
        self.assertEqual(self.client.versions("almanac"), (first, [second, first]))

    def test_scripts_are_listed_swapped_and_deleted(self) -> None:
        self.client.deploy("parrot", "return { say = function() return 'hi' end }")
        self.client.create("cage:bird")
        self.client.set_script("cage:bird", "parrot")
        self.assertEqual(self.client.send("cage:bird", "say").result, "hi")
        self.assertIn(("operator", "parrot"), self.client.scripts())
        self.client.delete_script("parrot")
        self.assertNotIn(("operator", "parrot"), self.client.scripts())

    def test_a_new_script_runs_its_init_only_if_asked(self) -> None:
        source = "return { _init = function(self) self.state.n = 0 end, n = function(self) return self.state.n end }"
        self.client.deploy("tally", source)
        self.client.create("cage:tally", state={"n": 7})
        for init, expected in [(False, 7), (True, 0)]:
            self.client.set_script("cage:tally", "tally", init=init)
            self.assertEqual(self.client.send("cage:tally", "n").result, expected)

    def test_an_id_cannot_change_the_route(self) -> None:
        self.client.create("plain")
        with self.assertRaisesRegex(LanternfallError, "^invalid: "):
            self.client.get("plain/owner")

    def test_a_transfer_shows_in_the_history(self) -> None:
        self.client.create("giver", items={"coins": 5})
        self.client.create("taker")
        _, version = self.client.transfer("giver", "taker", {"coins": 3})
        [record] = self.client.transfers("taker")
        self.assertEqual((record.other, record.got, record.version), ("giver", {"coins": 3}, version))

    def test_a_game_token_may_buy_but_not_mint(self) -> None:
        stall, buyer = open_market(self.client, "roles")
        with Client.from_cluster_file(self.cluster.file, token=self.client.make_token("game", "eu-1")) as game:
            self.assertEqual(game.send(stall, "buy", avatar=buyer, offer=PRICE).result, "enjoy")
            with self.assertRaisesRegex(LanternfallError, "^denied: "):
                game.write(buyer, mint={"coins": 1})

    def test_a_creator_is_suspended_and_resumed(self) -> None:
        self.client.create("den:till", creator="rook")
        self.client.set_suspended("rook", True)
        self.assertEqual(list(self.client.suspended()), ["rook"])
        self.assertEqual(list(self.client.objects_of("rook")), ["den:till"])
        self.client.set_suspended("rook", False)
        self.assertEqual(list(self.client.suspended()), [])

    def test_a_purchase_whose_answers_are_lost_charges_once(self) -> None:
        stall, buyer = open_market(self.client, "lossy")
        with (
            answer_losing_proxy(self.cluster.nodes[0]["http"]) as (url, lost),
            Client([url], self.cluster.token, timeout_s=3) as unlucky,
            self.assertRaisesRegex(LanternfallError, "^timeout: .*may have applied") as raised,
        ):
            unlucky.send(stall, "buy", avatar=buyer, offer=PRICE)
        self.assertGreater(sum(answer.startswith(b"HTTP/1.1 200") for answer in lost), 1)
        reply = self.client.send(stall, "buy", avatar=buyer, offer=PRICE, key=raised.exception.key)
        self.assertEqual(reply.result, "enjoy")
        self.assertEqual(self.client.get(buyer).items, {"coins": 9990, "apple": 1})

    def test_a_resent_event_keeps_its_outcome_though_it_changed_nothing(self) -> None:
        self.client.deploy("gauge", "return { look = function(self) return self.state.n end }")
        self.client.create("lossy:gauge", script="gauge", state={"n": 1})
        with (
            answer_losing_proxy(self.cluster.nodes[0]["http"]) as (url, _),
            Client([url], self.cluster.token, timeout_s=3) as unlucky,
            self.assertRaisesRegex(LanternfallError, "^timeout: ") as raised,
        ):
            unlucky.send("lossy:gauge", "look")
        self.client.write("lossy:gauge", set={"n": 2})
        self.assertEqual(self.client.send("lossy:gauge", "look", key=raised.exception.key).result, 1)

    def test_a_handlers_own_refusal_is_not_resent_until_the_deadline(self) -> None:
        self.client.deploy("sulk", 'return { go = function() error({ code = "stale", message = "no" }) end }')
        self.client.create("den:sulk", script="sulk")
        with (
            Client.from_cluster_file(self.cluster.file, timeout_s=1e6) as patient,
            self.assertRaisesRegex(LanternfallError, "^stale: no"),
        ):
            patient.send("den:sulk", "go")

    def test_a_refusal_after_an_effect_is_partial(self) -> None:
        source = 'return { go = function(self) self.state.n += 1; world.sleep(1); error({ code = "overloaded" }) end }'
        self.client.deploy("halfway", source)
        self.client.create("den:halfway", script="halfway", state={"n": 0})
        with self.assertRaisesRegex(LanternfallError, "^partial: "):
            self.client.send("den:halfway", "go")
        self.assertEqual(self.client.get("den:halfway").state, {"n": 1})

    def test_a_watch_gives_all_items_and_properties_of_a_large_inventory(self) -> None:
        mint = "mint = function() return world.mint('crown', { properties = { gems = 3 } }) end"
        self.client.deploy("vault", f"return {{ {mint}, burn = function(_, event) world.burn(event.args) end }}")
        self.client.create("keep:vault", script="vault", items={f"kind-{n}": 1 for n in range(500)})
        updates = self.client.watch("keep:vault")

        def properties_in_next_view() -> object:
            now = self.client.get("keep:vault")
            self.assertEqual(next(updates), View(now.version, now))
            return now.properties

        self.assertEqual(properties_in_next_view(), {})
        crown = self.client.send("keep:vault", "mint").result
        self.assertEqual(properties_in_next_view(), {crown: {"gems": 3}})
        for item, left in (("kind-7", {crown: {"gems": 3}}), (crown, {})):
            self.client.send("keep:vault", "burn", item)
            self.assertEqual(properties_in_next_view(), left)
        self.assertEqual(self.client.transfers("keep:vault"), [])
        last = self.client.transfers("keep:vault", supply=True)[0]
        self.assertEqual((last.other, last.gave), ("$supply", {crown: 1}))

    def test_a_watch_gives_views_and_emits(self) -> None:
        self.client.deploy("bell", 'return { ring = function(self, event) world.emit("rang", event.args) end }')
        self.client.create("tower:bell", script="bell")
        updates = self.client.watch("tower:bell")
        self.assertIsInstance(next(updates), View)
        self.client.send("tower:bell", "ring", {"times": 3})
        self.assertEqual(next(one for one in updates if isinstance(one, Emit)), Emit("rang", {"times": 3}))

    def test_a_default_key_is_a_brief_one_that_any_node_knows(self) -> None:
        self.client.deploy("dozer", "return { doze = function(self) self.state.n += 1 world.sleep(3000) end }")
        self.client.create("bed:dozer", script="dozer", state={"n": 0})
        with (
            Client.from_cluster_file(self.cluster.file, timeout_s=2) as hasty,
            self.assertRaisesRegex(LanternfallError, "^timeout: ") as raised,
        ):
            hasty.send("bed:dozer", "doze")
        self.assertRegex(str(raised.exception.key), "^lf1-[0-9a-f]+-[0-9a-f]{32}$")
        self.client.send("bed:dozer", "doze", key=raised.exception.key)
        self.assertEqual(self.client.get("bed:dozer").state, {"n": 1})

    def test_any_string_is_a_key_of_its_own(self) -> None:
        self.client.create("tally")
        keys = ["k", "k ", " k", "k\n", "k\r\nX: 1", "café", "注文-1", "注文-2", "\ud800", "🍎" * 50_000]
        for key in keys * 2:
            self.client.write("tally", add={"n": 1}, key=key)
        write = [PROGRAM, "write", "tally", "--add", '{"n": 1}', "--key", "注文-1", "--cluster", str(self.cluster.file)]
        subprocess.run(write, check=True, capture_output=True)
        self.assertEqual(self.client.get("tally").state, {"n": len(keys)})

    def test_the_manuals_example_runs(self) -> None:
        manual = (REPOSITORY / "docs/python-client.md").read_text()
        code = "\n".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL))
        code = code.replace("from_cluster_file()", f"from_cluster_file({str(self.cluster.file)!r})")
        code = code.replace('"examples/', f'"{REPOSITORY}/examples/')
        code += f"""
world = Client.from_cluster_file({str(self.cluster.file)!r})
print(buy(world, "fay", offer).result)
world.deploy("away", "return {{ buy = function() error({{ code = 'timeout', message = 'away' }}) end }}")
world.set_script("orchard:stall", "away")
try:
    buy(world, "fay", offer)
except FinalError as error:
    print(error.code)
"""
        run = subprocess.run([sys.executable, "-c", code], cwd=REPOSITORY / "clients/python", capture_output=True)
        expected = "enjoy\n{'apple': 1, 'coins': 40}\n1000\nenjoy\ntimeout\n"
        self.assertEqual(run.stdout.decode(), expected, run.stderr.decode())


class SecureCluster(unittest.TestCase):
    def test_a_cluster_file_sets_up_tls(self) -> None:
        with running_cluster("--tls") as cluster, Client.from_cluster_file(cluster.file, timeout_s=60) as client:
            version = client.create("safe")
            self.assertEqual(next(client.watch("safe")), View(version, client.get("safe")))


class FailingCluster(unittest.TestCase):
    def test_a_watch_leaves_a_paused_node_and_says_that_emits_were_missed(self) -> None:
        with running_cluster() as cluster, Client.from_cluster_file(cluster.file, timeout_s=60) as client:
            client.create("lamp")
            paused = next(node for node in cluster.nodes if node["id"] != client.owner("lamp"))
            prefer(client, cluster.nodes.index(paused))
            updates = client.watch("lamp")
            next(updates)
            cluster.kill(paused["id"], signal.SIGSTOP)
            try:
                with ThreadPoolExecutor(1) as pool:
                    self.assertEqual(pool.submit(next, updates).result(timeout=30), Missed())
                client.delete("lamp")
                self.assertIsNone(next(one for one in updates if isinstance(one, View)).object)
            finally:
                cluster.kill(paused["id"])

    def test_a_withdrawal_or_a_dishonest_windows_trade_wins_but_never_both(self) -> None:
        with running_cluster() as cluster, Client.from_cluster_file(cluster.file, timeout_s=60) as client:
            client.deploy("window", "return { stand = function() end, trade = function(_, e) world.trade(e.args) end }")
            client.create("fair:window", script="window")
            goods = {"ada": {"sword": 1}, "bo": {"coins": 1}}
            for avatar, items in goods.items():
                client.create(avatar, items=dict.fromkeys(items, 100))
            terms = [("ada", goods["ada"], goods["bo"]), ("bo", goods["bo"], goods["ada"])]
            swap = [{"with": avatar, "take": own, "give": other} for avatar, own, other in terms]

            def trades(legs: object, delay_s: float = 0) -> bool:
                time.sleep(delay_s)
                try:
                    client.send("fair:window", "trade", legs)
                except LanternfallError as error:
                    self.assertEqual(error.code, "denied")
                    return False
                return True

            swaps = 0
            with ThreadPoolExecutor(2) as pool:
                for number in range(60):
                    for avatar, own, other in terms:
                        client.send("fair:window", "stand", avatar=avatar, offer=Offer(own, other, 60_000))
                    self.assertFalse(trades({"with": "ada", "take": goods["ada"]}))
                    lead_s = (number % 20 - 5) / 2_000
                    tries = [pool.submit(trades, swap, max(-lead_s, 0)) for _ in range(2)]
                    time.sleep(max(lead_s, 0))
                    if number == 26:
                        cluster.kill(client.owner("fair:window"))
                    is_withdrawn = client.withdraw("fair:window", "ada")
                    self.assertEqual(is_withdrawn + sum(one.result() for one in tries), 1)
                    swaps += not is_withdrawn
            for avatar, own, other in terms:
                counts = [client.get(avatar).items.get(item, 0) for item in [*own, *other]]
                self.assertEqual(counts, [100 - swaps, swaps])

    def test_purchases_and_a_watch_come_through_the_owners_death(self) -> None:
        with running_cluster() as cluster, Client.from_cluster_file(cluster.file, timeout_s=60) as client:
            stall, buyer = open_market(client, "market")
            owner = client.owner(stall)
            # Start on the node that will die, so that the client too has to move.
            prefer(client, [node["id"] for node in cluster.nodes].index(owner))
            updates = client.watch(stall)
            next(updates)

            def buy(number: int) -> object:
                if number == 40:
                    cluster.kill(owner)
                return client.send(stall, "buy", avatar=buyer, offer=PRICE).result

            with ThreadPoolExecutor(8) as pool:
                self.assertEqual(list(pool.map(buy, range(100))), ["enjoy"] * 100)
            self.assertEqual(client.get(buyer).items, {"coins": 9000, "apple": 100})

            sold = 0
            while sold < 100:
                update = next(one for one in updates if one != Missed())
                assert isinstance(update, View) and update.object
                self.assertGreaterEqual(update.object.state["sold"], sold)
                sold = update.object.state["sold"]
            self.assertEqual(sold, 100)
