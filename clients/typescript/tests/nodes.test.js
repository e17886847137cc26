// Which node an HTTP client asks, and in which order its calls arrive by any of them.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileFor, serve, startCluster, startTwin } from "./cluster.js";
import { OVERLAPPING_PERFORMERS } from "./performers.js";

const live = await startCluster({ after });
const [{ world, nodes, token }, twin] = [live, await startTwin({ after }, live)];
await world.deploy(
  "till",
  `return {
    count = function(self) self.state.n += 1 return self.state.n end,
    hog = function(self)
      self.state.hogs = 1
      world.send("flag" .. self.id, "count")
      world.sleep(1000, { hold = true })
    end,
    paint = function(self, event) self.state.sign = event.args end,
    wipe = function(self, event) self.state.sign, self.state.hogs = event.args, self.state.hogs - 1 end,
    doze = function(self) while not self.state.woken do world.sleep(20) end return "awake" end,
  }`,
);
let tills = 0;
async function newTill() {
  const id = `r${(tills += 1)}:till`;
  await Promise.all([
    world.create(id, { script: "till", state: { n: 0 } }),
    twin.world.create(id, { state: { n: 0 } }),
  ]);
  return id;
}

/** `route` gets each request's path, body and answer, and gives the node for it, or nothing if it has answered itself. */
const proxy = (t, route) =>
  serve(t, async (request, response) => {
    const { method, url, headers } = request;
    const body = method === "GET" ? undefined : await text(request);
    const node = await route(url, body, response);
    const answer =
      node && (await fetch(node.http + url, { method, headers, body }).catch(() => void response.destroy()));
    if (!answer) return;
    const named = answer.headers.get("lanternfall-world");
    if (!response.headersSent) response.writeHead(answer.status, named ? { "lanternfall-world": named } : {});
    await pipeline(Readable.fromWeb(answer.body), response).catch(() => {});
  });

for (const [name, start] of Object.entries(OVERLAPPING_PERFORMERS)) {
  for (const [what, earlier] of Object.entries({ "a lone call": 1, "a batch": 2 })) {
    test(`${name} lets no call pass ${what} that a balancer holds`, async (t) => {
      const [id, news] = [await newTill(), new EventEmitter()];
      let [turn, holds] = [0, 0];
      const balancer = await proxy(t, async (url, body, response) => {
        if (`${url}${body}`.includes("/count") && holds-- > 0) {
          if (earlier > 1) response.flushHeaders();
          await Promise.race([once(news, "ended"), sleep(1500)]);
        }
        return nodes[(turn += 1) % nodes.length];
      });
      const ask = await start(t, fileFor(t, token, balancer), token, 60_000);
      const count = ["send", [id, "count"]];
      await ask(...count);
      holds = 1;
      const outcomes = await ask("together", [...Array(earlier).fill(count), ["after", [100, ...count]]]);
      news.emit("ended");
      assert.deepEqual(
        outcomes.map(({ answer }) => answer.result),
        [2, 3, 4].slice(0, earlier + 1),
      );
    });
  }

  for (const [what, first, second] of [
    ["write", (id) => ["write", [id], { set: { hogs: 0, sign: 1 } }], (id) => ["write", [id], { set: { sign: 2 } }]],
    [
      "avatar's event",
      (id) => ["send", [id, "wipe"], { avatar: "ada", args: 1 }],
      (id) => ["send", [id, "paint"], { avatar: "ada", args: 2 }],
    ],
  ]) {
    test(`${name} lets no ${what} pass one that waits for another's handler, though each goes by another node`, async (t) => {
      const id = await newTill();
      let turn = 0;
      const balancer = await proxy(t, () => nodes[(turn += 1) % nodes.length]);
      const ask = await start(t, fileFor(t, token, balancer), token, 60_000);
      await Promise.all([ask("send", [id, "count"]), world.create(`flag${id}`, { script: "till", state: { n: 0 } })]);
      const hog = world.send(id, "hog");
      while ((await world.get(`flag${id}`)).state.n === 0) await sleep(10);
      await ask("together", [first(id), ...[100, 300].map((ms) => ["after", [ms, ...second(id)]])]);
      await hog;
      assert.equal((await world.get(id)).state.sign, 2);
    });
  }

  test(`${name} lets a later call go while a lone one's handler waits for it`, async (t) => {
    const [id, ask] = [await newTill(), await start(t, live.file, token, 60_000)];
    const [dozed] = await ask("together", [
      ["send", [id, "doze"]],
      ["after", [100, "write", [id], { set: { woken: true } }]],
    ]);
    assert.equal(dozed.answer.result, "awake");
  });

  test(`${name} stays with a node that answers, though one of its calls fails there`, async (t) => {
    const [id, heard] = [await newTill(), []];
    const standIn = (at) =>
      proxy(t, (url, _, response) => {
        if (url.includes(id) && !url.includes("/key")) heard.push(at);
        if (!url.includes("nowhere")) return nodes[at];
        response.writeHead(503).end(JSON.stringify({ error: { code: "stale", message: "its shard has no owner" } }));
      });
    const ask = await start(t, fileFor(t, token, await standIn(0), await standIn(1)), token, 60_000);
    await ask("get", [id]);
    await assert.rejects(ask("get", ["nowhere"]), { code: "stale" });
    await ask("get", [id]);
    assert.equal(heard.at(-1), heard.at(-2));
  });

  test(`${name} keeps to its world while that has one address, and goes on in one that has taken them all`, async (t) => {
    const [id, targets] = [await newTill(), nodes.slice(0, 3)];
    let last;
    const urls = await Promise.all(targets.map((_, at) => proxy(t, () => targets[(last = at)])));
    const ask = await start(t, fileFor(t, token, ...urls), token, 60_000);
    const counts = () => Promise.all([world, twin.world].map(async (it) => (await it.get(id)).state.n));
    for (const expected of [
      [1, 0],
      [2, 0],
      [3, 0],
      [3, 1],
    ]) {
      await ask("write", [id], { add: { n: 1 } });
      assert.deepEqual(await counts(), expected);
      targets[last] = twin.nodes[0];
    }
  });
}
