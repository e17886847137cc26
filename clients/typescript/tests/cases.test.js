// One list of cases, which the clients in every language must pass. Each has a cluster of its own.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { fileWith, startCluster } from "./cluster.js";
import { ENGINE_CLIENTS } from "./engine-performers.js";
import { PERFORMERS } from "./performers.js";

const SHOP = `return {
  echo = function(_, event) return event.args end,
  buy = function(self, event)
    world.trade({ with = event.avatar, give = { apple = 1 }, take = { coins = 10 } })
    world.emit("sold", { to = event.avatar })
  end,
  forge = function(_, event)
    local sword = world.mint("sword", { properties = { edge = 3 } })
    world.trade({ with = event.avatar, give = { [sword] = 1 } })
    world.emit("forged", sword, { keep = true })
    return sword
  end,
  crowd = function() return #world.near(vector.zero, 5, { max_age_ms = 5000 }) end,
  spill = function(self) self.state.spills = 1; world.sleep(1); error({ code = "timeout" }) end,
}`;
const OFFER = { give: { coins: 10 }, want: { apple: 1 } };

async function nextOf(ask, kind) {
  for (;;) {
    const update = await ask("next");
    if (update.kind === kind) return update;
  }
}

const CASES = {
  async "an object is made, changed, read and deleted"({ ask }) {
    const version = await ask("create", ["a:box"], { state: { n: 1, old: true } });
    await assert.rejects(ask("create", ["a:box"]), { code: "exists" });
    const written = await ask("write", ["a:box"], { set: { old: null }, add: { n: 2 }, if_version: version });
    await assert.rejects(ask("write", ["a:box"], { add: { n: 1 }, if_version: version }), { code: "conflict" });
    const box = await ask("get", ["a:box"]);
    assert.deepEqual([box.state, box.version], [{ n: 3 }, written]);
    await ask("delete", ["a:box"]);
    await assert.rejects(ask("get", ["a:box"]), { code: "not_found" });
  },

  async "values come back as they went"({ ask }) {
    const args = { text: 'é "🏮"\n\0', list: [1.5, -(2 ** 53 - 1), false], at: { $vector: [1, 2, 3] } };
    await ask("create", ["b:shop"], { script: "shop" });
    assert.deepEqual((await ask("send", ["b:shop", "echo"], { args })).result, args);
  },

  async "a change under a key applies once, whichever client repeats it"({ ask, world }) {
    await ask("create", ["c:box"], { state: { n: 0 } });
    for (const key of ["order-1", "größe 🏮", "long".repeat(100)]) {
      await ask("write", ["c:box"], { add: { n: 1 }, key });
      await ask("write", ["c:box"], { add: { n: 1 }, key });
      await world.write("c:box", { add: { n: 1 }, key });
    }
    assert.equal((await ask("get", ["c:box"])).state.n, 3);
  },

  async "a game server buys within an offer, and cannot transfer"({ ask, as, world }) {
    await ask("create", ["d:shop"], { script: "shop", items: { apple: 5 } });
    await ask("create", ["dee"], { items: { coins: 15 } });
    const game = await as(await world.makeToken("game", "north"));
    await assert.rejects(game("send", ["d:shop", "buy"], { avatar: "dee" }), { code: "denied" });
    await game("send", ["d:shop", "buy"], { avatar: "dee", offer: OFFER });
    await assert.rejects(game("send", ["d:shop", "buy"], { avatar: "dee", offer: OFFER }), { code: "insufficient" });
    await assert.rejects(game("transfer", ["dee", "d:shop", { coins: 1 }]), { code: "denied" });
    await ask("transfer", ["dee", "d:shop", { coins: 1 }]);
    assert.deepEqual((await ask("get", ["dee"])).items, { apple: 1, coins: 4 });
    assert.deepEqual(
      (await ask("transfers", ["dee"], { limit: 2 })).map(({ gave }) => gave),
      [{ coins: 1 }, { coins: 10 }],
    );
  },

  async "a write sets a field and keys of a store, and mints a unique item"({ ask }) {
    await ask("create", ["w:bank"]);
    const mint_unique = { name: "wren/sword", properties: { edge: 7 } };
    const stores = { accounts: { ada: 40, bo: 2 } };
    const { version, item } = await ask("mend", ["w:bank"], { set: { n: 1 }, stores, mint_unique });
    const bank = await ask("get", ["w:bank"]);
    assert.deepEqual([bank.state, bank.properties, bank.version], [{ n: 1 }, { [item]: { edge: 7 } }, version]);
    const plain = await ask("mend", ["w:bank"], { stores: { accounts: { ada: null } }, state_version: 2 });
    assert.deepEqual([plain.item ?? null, plain.version > version], [null, true]);
    const [only, ...others] = await ask("store_top", ["w:bank", "accounts", 5]);
    assert.deepEqual([only.key, only.value, others], ["bo", 2, []]);
    await assert.rejects(ask("mend", ["w:bank"], { stores: { accounts: 5 } }), { code: "invalid" });
  },

  async "a store gives a score's rank and its neighbours"({ ask, world }) {
    await world.create("r:board");
    await world.write("r:board", { stores: { best: { a: 1e21, "b &+é": 2.5, c: 2.5, d: -1, e: "no number" } } });
    const ahead = (score, options) => ask("store_ahead", ["r:board", "best", score], options);
    const ranks = [await ahead(1e21), await ahead(2.5), await ahead(2.5, { key: "c" }), await ahead(-2)];
    assert.deepEqual([...ranks, await ahead(2.5, { key: "b &+é" })], [0, 1, 2, 4, 1]);
    const near = await ask("store_top", ["r:board", "best", 2], { skip: 1 });
    assert.deepEqual(
      near.map(({ key }) => key),
      ["b &+é", "c"],
    );
  },

  async "a game server places a player's chair, packs it, and has her wear it"({ as, world }) {
    await world.create("tia");
    const { item } = await world.mend("tia", { mint_unique: { name: "chair", properties: { script: "shop" } } });
    const game = await as(await world.makeToken("game", "town", { regions: ["town-*"] }));
    const { number: stay } = await world.place("tia", "town-1");
    await assert.rejects(game("place_thing", ["tia", item], { region: "far", stay }), { code: "denied" });
    await assert.rejects(game("place_thing", ["tia", "coins"], { region: "town-1", stay }), { code: "invalid" });
    const id = await game("place_thing", ["tia", item], { region: "town-1", state: { x: 3 }, stay });
    const chair = await game("get", [id]);
    assert.deepEqual([chair.owner, chair.state, chair.items], ["tia", { x: 3 }, { [item]: 1 }]);
    assert.equal((await game("send", [id, "echo"], { args: 1 })).result, 1);
    assert.equal(await game("pack", [id]), item);
    const worn = await game("place_thing", ["tia", item], { stay });
    assert.deepEqual([worn.startsWith("tia:worn."), await game("pack", [worn], { stay })], [true, item]);
  },

  async "an error after an effect says so"({ ask }) {
    await ask("create", ["e:shop"], { script: "shop" });
    await assert.rejects(ask("send", ["e:shop", "spill"]), { code: "timeout", had_effect: true });
  },

  async "a watch gives views and emits"({ ask }) {
    await ask("create", ["f:shop"], { script: "shop", items: { apple: 1 } });
    await ask("create", ["fay"], { items: { coins: 10 } });
    await ask("watch", ["f:shop"]);
    assert.deepEqual((await ask("next")).object.items, { apple: 1 });
    await ask("send", ["f:shop", "buy"], { avatar: "fay", offer: OFFER });
    const updates = [await ask("next"), await ask("next")];
    assert.deepEqual(updates.find(({ kind }) => kind === "emit").data, { to: "fay" });
    assert.deepEqual(updates.find(({ kind }) => kind === "view").object.items, { coins: 10 });
  },

  async "a large inventory stays whole in a watch, though only its changes travel"({ ask }) {
    const items = Object.fromEntries(Array.from({ length: 500 }, (_, at) => [`kind-${at}`, 2]));
    await ask("create", ["max"], { items: { ...items, gone: 1 } });
    await ask("create", ["m:bin"]);
    await ask("watch", ["max"]);
    await ask("next");
    await ask("write", ["max"], { set: { x: 1 } });
    assert.deepEqual((await nextOf(ask, "view")).object.items, { ...items, gone: 1 });
    await ask("transfer", ["max", "m:bin", { gone: 1, "kind-7": 1 }]);
    assert.deepEqual((await nextOf(ask, "view")).object.items, { ...items, "kind-7": 1 });
  },

  async "a rollback names the version before"({ ask }) {
    const first = await ask("deploy", ["sign", "return {}"]);
    assert.notEqual(await ask("deploy", ["sign", "return {} -- second"]), first);
    await assert.rejects(ask("deploy", ["sign", "return +"]), { code: "invalid" });
    assert.equal(await ask("rollback", ["sign"]), first);
  },

  async "a server that has handed an avatar on cannot change it, even when it comes back"({ as, world }) {
    const login = await as(await world.makeToken("login", "gate"));
    const game = await as(await world.makeToken("game", "east", { regions: ["east-*"] }));
    await login("create", ["gil"]);
    assert.equal(await login("stay", ["gil"]), null);
    const { number: stay } = await login("place", ["gil", "east-1"]);
    await game("write", ["gil"], { set: { hat: "red" }, stay });
    assert.deepEqual(await game("place", ["gil", "west-1"], { stay }), await login("stay", ["gil"]));
    await assert.rejects(game("write", ["gil"], { set: { hat: "late" }, stay }), { code: "denied" });
    await login("place", ["gil", "east-1"]);
    await assert.rejects(game("write", ["gil"], { set: { hat: "late" }, stay }), { code: "conflict" });
    assert.deepEqual((await world.get("gil")).state, { hat: "red" });
  },

  async "a frame's events see its positions, and fail one by one"({ as, world }) {
    await world.create("h:shop", { script: "shop" });
    const game = await as(await world.makeToken("game", "hill", { regions: ["h"] }));
    const positions = { hal: [1, 0, 0], ivy: [0, 2.5, 0], joe: [50, 0, 0] };
    const events = ["h:none", "h:shop"].map((object) => ({ object, name: "crowd" }));
    const { results } = await game("frame", ["h", 7, positions], { events });
    assert.deepEqual([results[0].code, results[1].result], ["not_found", 2]);
    const newest = await game("newest_frame", ["h"]);
    assert.deepEqual([newest.number, newest.positions], [7, positions]);
    await assert.rejects(game("frame", ["other", 1, {}]), { code: "denied" });
  },

  async "a region's stream tells of spawns and deletes"({ ask }) {
    await ask("create", ["i:old"]);
    await ask("watch_region", ["i"]);
    assert.deepEqual([(await ask("next")).object.id, (await ask("next")).kind], ["i:old", "synced"]);
    await ask("create", ["i:new"]);
    assert.equal((await nextOf(ask, "spawn")).object.id, "i:new");
    await ask("delete", ["i:old"]);
    assert.equal((await nextOf(ask, "delete")).id, "i:old");
  },

  async "a standing offer is withdrawn once"({ ask }) {
    await ask("create", ["k:shop"], { script: "shop" });
    await ask("create", ["kim"]);
    await ask("send", ["k:shop", "echo"], { avatar: "kim", offer: { ...OFFER, lasts_ms: 60_000 } });
    assert.deepEqual(
      [await ask("withdraw", ["k:shop", "kim"]), await ask("withdraw", ["k:shop", "kim"])],
      [true, false],
    );
  },

  async "a unique item shows its properties, and its making is in the feed"({ ask, as, world }) {
    const wren = await as(await world.makeToken("creator", "wren"));
    await wren("create", ["l:smith"], { script: "shop" });
    await ask("create", ["lee"]);
    const { result: sword } = await ask("send", ["l:smith", "forge"], { avatar: "lee" });
    assert.deepEqual((await ask("get", ["lee"])).properties, { [sword]: { edge: 3 } });
    let entry;
    while (!entry) entry = (await wren("feed"), await wren("next"));
    assert.deepEqual([entry.number, entry.name, entry.data], [1, "forged", sword]);
  },

  async "a creator sees its own costs and failures"({ as, world }) {
    const moss = await as(await world.makeToken("creator", "moss"));
    await moss("create", ["m:shop"], { script: "shop" });
    let [traces, rows] = [[], []];
    // A node may be late, and `top` only samples.
    while (traces.length === 0 || rows.length === 0) {
      await assert.rejects(world.send("m:shop", "spill", { args: [7] }));
      [{ traces }, { rows }] = [await moss("traces", [], { failed: true }), await moss("top", [], { by: "creator" })];
    }
    const [{ object, handler, args, stack, waits, error }] = traces;
    assert.deepEqual([object, handler, args, stack], ["m:shop", "spill", [7], ["shop:14 in spill"]]);
    assert.deepEqual([waits.at(-1).kind, error.had_effect, rows.map((row) => row.creator)], ["sleep", true, ["moss"]]);
    await assert.rejects(moss("traces", [], { creator: "wren" }), { code: "denied" });
    await assert.rejects(moss("top", [], { seconds: 61 }), { code: "limit" });
  },

  async "a long key means the same in quotes"({ ask, world }) {
    await ask("create", ["q:box"], { state: { n: 0 } });
    for (const [at, key] of ["k".repeat(255), "k".repeat(400)].entries()) {
      for (const spelling of [`"${key}"`, key]) await ask("write", ["q:box"], { add: { n: 1 }, key: spelling });
      await world.write("q:box", { add: { n: 1 }, key: `"${key}"` });
      assert.equal((await ask("get", ["q:box"])).state.n, at + 1);
    }
  },

  async "a client whose file names another world changes nothing here"({ as, world, token }) {
    await world.create("o:box", { state: { n: 0 } });
    const own = (await world.read("/v1/nodes")).world;
    await (
      await as(token, { world: own })
    )("write", ["o:box"], { add: { n: 1 } });
    await assert.rejects((await as(token, { world: own + 1 }))("write", ["o:box"], { add: { n: 1 } }));
    assert.equal((await world.get("o:box")).state.n, 1);
  },

  async "overlapping calls of every kind start in order"({ ask, world, language }) {
    // Threads make their calls in no order.
    if (language === "Python") return;
    await Promise.all([world.create("p:shop", { script: "shop" }), world.create("pam")]);
    const { number: stay } = await world.place("pam", "p");
    for (let round = 0; round < 10; round += 1) {
      const [, , read, , withdrawn, saved] = await ask("together", [
        ["mend", ["p:shop"], { set: { n: -1 }, stores: { notes: { round } } }],
        ["write", ["p:shop"], { set: { n: round } }],
        ["get", ["p:shop"]],
        ["send", ["p:shop", "echo"], { avatar: "pam", offer: { ...OFFER, lasts_ms: 60_000 } }],
        ["withdraw", ["p:shop", "pam"]],
        ...(round === 9
          ? [
              ["write", ["pam"], { set: { x: 1 }, stay }],
              ["place", ["pam", "elsewhere"], { stay }],
            ]
          : []),
      ]);
      assert.deepEqual([read.answer.state.n, withdrawn.answer, saved?.error], [round, true, undefined]);
    }
  },

  async "a write passes no earlier one that waits for a handler"({ ask, world, language }) {
    if (language === "Python") return;
    const hog = `return { hog = function(self) self.state.n = 1; world.sleep(500, { hold = true }) end }`;
    await world.deploy("hog", hog);
    await world.create("t:pen", { script: "hog" });
    const hogged = world.send("t:pen", "hog");
    while (!(await world.get("t:pen")).state.n);
    await ask("together", [
      ["write", ["t:pen"], { set: { n: 0, sign: 1 } }],
      ["write", ["t:pen"], { set: { sign: 2 } }],
    ]);
    await hogged;
    assert.equal((await world.get("t:pen")).state.sign, 2);
  },

  async "each view of a watch is the object as a read gives it"({ ask, world }) {
    await world.create("vi");
    const { item } = await world.mend("vi", { mint_unique: { name: "sofa", properties: { script: "shop" } } });
    const id = await world.placeThing("vi", item, { region: "v", state: { cloth: "x".repeat(400) } });
    await ask("watch", [id]);
    await ask("next");
    for (const set of [{ x: 1 }, { $$vector: "north" }, { x: 2 }, { $$vector: null }, { x: null }]) {
      await world.write(id, { set });
      const [{ object }, read] = [await nextOf(ask, "view"), await world.get(id)];
      assert.deepEqual([object.owner, object.state], ["vi", read.state]);
    }
  },

  async "a second watch begins with every change that has been acknowledged"({ ask, world }) {
    await world.create("s:box");
    for (let n = 0; n < 20; n += 1) {
      await ask("write", ["s:box"], { set: { n } });
      await ask("watch", ["s:box"]);
      assert.equal((await nextOf(ask, "view")).object.state.n, n);
    }
  },

  // This one comes last, since it leaves the cluster short of a node.
  async "purchases and a watch come through the owner's death"({ ask, world, signal }) {
    await ask("create", ["z:shop"], { script: "shop", items: { apple: 20 } });
    await ask("create", ["zed"], { items: { coins: 200 } });
    await ask("watch", ["z:shop"]);
    await ask("next");
    for (let bought = 0; bought < 10; bought += 1) {
      if (bought === 5) signal(await world.owner("z:shop"), "SIGKILL");
      await ask("send", ["z:shop", "buy"], { avatar: "zed", offer: OFFER });
    }
    assert.deepEqual((await ask("get", ["zed"])).items, { apple: 10, coins: 100 });
    await nextOf(ask, "missed");
  },
};

const engines = ENGINE_CLIENTS && Object.entries(ENGINE_CLIENTS).map(([language, { start }]) => [language, start]);
for (const [language, performer] of engines ?? Object.entries(PERFORMERS)) {
  describe(language, () => {
    let cluster, stop;
    before(async () => {
      cluster = await startCluster({ after: (end) => (stop = end) });
      await cluster.world.deploy("shop", SHOP);
    });
    after(() => stop());
    for (const [name, run] of Object.entries(CASES)) {
      test(name, { timeout: 60_000 }, async (scope) => {
        const as = (token, more) => performer(scope, more ? fileWith(scope, cluster.file, more) : cluster.file, token);
        await run({ ...cluster, language, as, ask: await as(cluster.token) });
      });
    }
  });
}
