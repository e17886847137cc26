// What a caller is told when answers, nodes and tokens are lost.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, FinalError } from "lanternfall";
import { NotSent } from "../dist/exchange.js";
import { losingProxy, serve, startCluster } from "./cluster.js";

const { world, nodes, token } = await startCluster({ after });
const failureOf = (call) =>
  call.then(
    () => assert.fail("it did not fail"),
    (error) => error,
  );
/** A stand-in for a node, which takes every token when it is only asked about that. */
const standIn = (scope, answer) =>
  serve(scope, (request, response) =>
    request.url.includes("/whoami") ? response.end("{}") : answer(request, response),
  );
const refuse = (response, status, error) =>
  response.writeHead(status).end(JSON.stringify({ error: { message: "no", ...error }, final: error.cause === "kept" }));

test("a change whose answers are all lost applies once, and its key settles it", async (scope) => {
  let lost = 0;
  const unlucky = new Client([await losingProxy(scope, nodes[0], () => ++lost)], token, { timeout_ms: 4000 });
  await world.create("r:box", { state: { n: 0 } });
  const { code, key } = await failureOf(unlucky.write("r:box", { add: { n: 1 } }));
  assert.ok(code === "timeout" && key.startsWith("lf1-") && lost > 1);
  const version = await world.write("r:box", { add: { n: 1 }, key });
  const box = await world.get("r:box");
  assert.deepEqual([box.state, box.version], [{ n: 1 }, version]);
});

test("a frame whose answer is lost is not sent again, and its events apply once", async (scope) => {
  await world.deploy("tally", "return { add = function(self) self.state.n += 1; return self.state.n end }");
  await world.create("r:tally", { script: "tally", state: { n: 0 } });
  let frames = 0;
  const unlucky = new Client(
    [await losingProxy(scope, nodes[0], ({ url }) => url.includes("/frames") && ++frames)],
    token,
  );
  const add = { object: "r:tally", name: "add" };
  const { results, positions_error } = await unlucky.frame("r", 1, {}, { events: [add, add] });
  assert.deepEqual([frames, positions_error.code, results.map(({ result }) => result)], [1, "timeout", [1, 2]]);
  assert.equal((await world.get("r:tally")).state.n, 2);
});

test("a region's stream tells what changed between two connections", async (scope) => {
  const spawn = (id, version) => `event: spawn\ndata: ${JSON.stringify({ id, version })}\n\n`;
  const synced = 'event: synced\ndata: {"region": "r"}\n\n';
  const connections = [
    spawn("r:same", 1) + spawn("r:changed", 1) + spawn("r:gone", 1) + synced,
    spawn("r:same", 1),
    spawn("r:same", 1) + spawn("r:changed", 2) + spawn("r:new", 3) + synced,
  ];
  const stream = new Client(
    [await serve(scope, (_, response) => response.end(connections.shift()))],
    "token",
  ).watchRegion("r");
  const told = [];
  for await (const { kind, id, region } of stream) if (told.push(`${kind} ${id ?? region}`) === 10) break;
  assert.deepEqual(told.slice(4), [
    "missed r",
    "missed r",
    "view r:changed",
    "spawn r:new",
    "delete r:gone",
    "synced r",
  ]);
});

test("a load goes on under its key, and names its bad object", async (scope) => {
  const objects = Array.from({ length: 5003 }, (_, at) => ({ id: `field:o${at}` }));
  const { key } = await failureOf(new Client([await losingProxy(scope, nodes[0], () => true)], token).load(objects));
  assert.equal(await world.load(objects, { key }), 5003);
  const listed = new Set();
  for await (const id of world.listRegion("field")) listed.add(id);
  assert.equal(listed.size, 5003);
  await assert.rejects(world.load([{ id: "yard:a" }, { id: "no good" }]), { code: "invalid", message: /line 2/ });

  const rest = objects.map(({ id }) => ({ id: `${id}-more` }));
  const unsent = await failureOf(world.load([...rest, { id: "yard:b", state: { at: NaN } }]));
  assert.match(unsent.message, /^invalid: .*first 5000 objects were made/);
  assert.equal(await world.load(rest, { key: unsent.key }), 5003);
  await assert.rejects(world.get("yard:a", { timeout_ms: 1 }), { code: "invalid", message: /timeout_ms/ });
});

for (const [status, code] of [
  [401, "denied"],
  [410, "expired"],
  [503, "refused"],
]) {
  test(`a change stays in doubt when its resends get ${code}, in later calls too`, async (scope) => {
    let tries = 0;
    const node = await standIn(scope, (_, response) =>
      tries++ ? refuse(response, status, { code }) : response.destroy(),
    );
    const client = new Client([node], "token", { timeout_ms: 1000 });
    await assert.rejects(client.delete("r:a", { key: "k" }), { code: "timeout", key: "k" });
    await assert.rejects(client.delete("r:a", { key: "k" }), { code: "timeout" });
    await assert.rejects(client.delete("r:a", { key: "lf1-1-2" }), { code: "timeout" });
    await assert.rejects(client.delete("r:a", { key: "new" }), { code: "timeout" });
  });
}

test("a refusal that the key keeps is the outcome, and a proxy's is not", async (scope) => {
  let tries = 0;
  const node = await standIn(scope, (_, response) =>
    tries++ ? refuse(response, 503, { code: "stale", cause: "kept" }) : response.writeHead(403).end('{"error": "no"}'),
  );
  await assert.rejects(new Client([node], "token").delete("r:a", { key: "k" }), { code: "stale" });
  assert.equal(tries, 2);
});

test("a caller can tell a timeout that the key keeps from one that is in doubt", async (scope) => {
  for (const cause of ["kept", undefined]) {
    const node = await standIn(scope, (_, response) => refuse(response, 504, { code: "timeout", cause }));
    const client = new Client([node], "token", { timeout_ms: cause ? 60_000 : 300 });
    const error = await failureOf(client.send("r:a", "buy", { key: "k" }));
    assert.deepEqual([error.code, error instanceof FinalError], ["timeout", cause === "kept"]);
  }
});

test("another object's success under the same key settles nothing", async (scope) => {
  let tries = 0;
  const node = await standIn(scope, ({ url }, response) => {
    if (url.includes("r:other")) return response.end("{}");
    return tries++ ? refuse(response, 401, { code: "denied" }) : response.destroy();
  });
  const client = new Client([node], "token");
  await assert.rejects(client.delete("r:a", { key: "k" }), { code: "timeout" });
  await client.delete("r:other", { key: "k" });
  await assert.rejects(client.delete("r:a", { key: "k" }), { code: "timeout" });
});

test("a call with one address outlasts a short outage", async (scope) => {
  let tries = 0;
  const node = await standIn(scope, (_, response) => (++tries > 6 ? response.end('{"node": 7}') : response.destroy()));
  assert.equal(await new Client([node], "token", { timeout_ms: 60_000 }).owner("r:a"), 7);
});

test("a frame's events are resent in order, and none behind its avatar's next", async (scope) => {
  const [busy, applied] = [{ error: { code: "overloaded", message: "no" } }, []];
  let [tries, isClosed] = [0, false];
  const node = await standIn(scope, ({ url, headers }, response) => {
    if (url.includes("/frames")) return response.end(JSON.stringify({ results: [busy, busy, busy, busy, {}] }));
    isClosed ||= url.includes("/keys?");
    if (url.includes("/key")) return response.end("{}");
    if (headers["idempotency-key"] === "2" && isClosed)
      return refuse(response, 503, { code: "refused", cause: "kept" });
    if (headers["idempotency-key"] === "0" && ++tries < 3) return refuse(response, 429, busy.error);
    applied.push(headers["idempotency-key"]);
    return response.end("{}");
  });
  const events = ["ann", "ann", "bo", "ann", "bo"].map((avatar, at) => ({
    object: "r:a",
    name: "go",
    avatar,
    key: `${at}`,
  }));
  const { results } = await new Client([node], "token").frame("r", 1, {}, { events });
  assert.deepEqual([applied, results[2].code], [["0", "1", "3"], "refused"]);
});

test("a frame's lines are resent side by side", async (scope) => {
  const places = [["r:a", "ann"], ["r:a", "bo"], ["r:a"], ["r:b"]];
  const events = places.map(([object, avatar], at) => ({ object, name: "go", avatar, key: `${at}` }));
  const waiting = new Map();
  const node = await standIn(scope, ({ url, headers }, response) => {
    if (!url.includes("/events")) return response.destroy();
    waiting.set(headers["idempotency-key"], response);
    if (waiting.size === events.length) waiting.forEach((it) => it.writableEnded || it.end('{"result": 1}'));
  });
  const { results } = await new Client([node], "token").frame("r", 1, {}, { events });
  assert.deepEqual(
    results.map(({ result }) => result),
    [1, 1, 1, 1],
  );
});

test("a load that has made objects is not called refused", async () => {
  let tries = 0;
  const exchange = async (url) =>
    url.includes("/whoami") || ++tries === 2 ? { status: 200, text: ["{}"] } : Promise.reject(new NotSent());
  const client = new Client([nodes[0].http], "token", { timeout_ms: 1, exchange });
  const objects = Array.from({ length: 5001 }, (_, at) => ({ id: `r:o${at}` }));
  for (const code of ["refused", "timeout", "timeout"]) {
    await assert.rejects(client.load(objects, { key: "k" }), { code, key: "k" });
  }
});

test("an unknown option is refused, and never dropped", async () => {
  await world.create("r:kept");
  for (const [method, ...args] of [
    ["delete", "r:kept"],
    ["load", []],
    ["retryFailed", "r:kept"],
    ["clearFailed", "r:kept"],
    ["feed"],
    ["watch", "r:kept"],
    ["watchAll", ["r:kept"]],
    ["watchRegion", "r"],
    ["frame", "r", 9, {}],
    ["withdraw", "r:kept", "ann"],
    ["deleteScript", "none"],
    ["setSuspended", "rook", false],
    ["get", "r:kept"],
    ["send", "r:kept", "go"],
    ["create", "r:new"],
    ["transfer", "r:kept", "r:b", { coins: 1 }],
    ["transfers", "r:kept"],
    ["top"],
    ["traces"],
    ["place", "ann", "r"],
    ["deploy", "none", "return {}"],
    ["rollback", "none"],
    ["setScript", "r:kept", "none"],
    ["makeToken", "game", "north"],
  ]) {
    const call = async () => (await world[method](...args, { only_if: 9 }))?.next?.();
    await assert.rejects(call, { code: "invalid", message: /only_if/ }, method);
  }
  assert.equal((await world.get("r:kept")).id, "r:kept");
});

test("a region's stream outlasts a limit, and a reader that is slow over a gap", async (scope) => {
  const synced = 'event: synced\ndata: {"region": "r"}\n\n';
  let [connections, last] = [0, undefined];
  const node = await standIn(scope, (_, response) => {
    if (++connections === 1) return response.end(synced);
    return connections === 2 ? refuse(response, 422, { code: "limit" }) : (last = response).flushHeaders();
  });
  const stream = new Client([node], "token").watchRegion("r");
  await stream.next();
  assert.equal((await stream.next()).value.kind, "missed");
  await sleep(3300);
  last.write(synced);
  assert.equal((await stream.next()).value.kind, "synced");
  await stream.return();
});

test("a silent node is left for the next, by calls and by streams", async (scope) => {
  const silent = await serve(scope, () => {});
  scope.mock.method(Math, "random", () => 0);
  const client = () => new Client([silent, nodes[0].http], token);
  await world.create("r:lamp");
  const stream = client().watch("r:lamp");
  const [lamp, update] = await Promise.all([client().get("r:lamp"), stream.next()]);
  assert.equal(update.value.version, lamp.version);
  await stream.return();
});

test("a slow reader misses nothing, and a signal ends a quiet stream", async () => {
  await world.create("r:clock");
  const stop = new AbortController();
  const stream = world.watchAll(["r:clock"], { signal: stop.signal });
  await stream.next();
  await sleep(3500);
  await world.delete("r:clock");
  assert.equal((await stream.next()).value.object, null);
  const last = stream.next();
  stop.abort();
  assert.ok((await last).done);
});

test("a watch whose object goes back in time ends", async (scope) => {
  let version = 9;
  const node = await standIn(scope, (_, response) =>
    response.end(`event: view\ndata: {"id": "r:a", "state": {}, "version": ${version--}}\n\n`),
  );
  const stream = new Client([node], "token").watch("r:a");
  await stream.next();
  await assert.rejects(stream.next(), { code: "denied" });
});

test("what JSON or a URL would change is refused, and moves nothing", async () => {
  await world.create("r:safe", { state: { n: 1 } });
  for (const n of [
    NaN,
    Infinity,
    new Map([[1, 2]]),
    new Float32Array(3),
    new ArrayBuffer(3),
    Buffer.from("ab"),
    Object.create({ gold: 70 }),
    new (class {
      #gold = 70;
      get gold() {
        return this.#gold;
      }
    })(),
    new Date("soon"),
    Promise.resolve(1),
    new Error("no"),
    [() => 1],
    Symbol(),
    1n,
  ]) {
    await assert.rejects(world.write("r:safe", { set: { n } }), { code: "invalid" });
  }
  await assert.rejects(world.clearFailed("r:safe", { number: ".." }), { code: "invalid" });
  await assert.rejects(world.delete("r:safe", { key: "\ud800" }), { code: "invalid" });
  await assert.rejects(world.delete("r:safe?x"), { code: "invalid" });
  await assert.rejects(world.write("r:safe", { sett: { n: 2 } }), { code: "invalid" });
  assert.deepEqual((await world.get("r:safe")).state, { n: 1 });
});

test("a cluster file sets up TLS", async (scope) => {
  const secure = await startCluster(scope, "--tls", "--nodes", "4");
  const hash = await secure.world.deploy("sign", "return {}");
  assert.deepEqual(await secure.world.versions("sign"), [hash, [hash]]);
  assert.equal((await secure.world.scripts().next()).value[1], "sign");
  await assert.rejects(new Client([secure.nodes[0].http], secure.token).versions("sign"));
});

test("a creator is suspended and resumed", async () => {
  await world.create("den:till", { creator: "rook" });
  await world.setSuspended("rook", true);
  assert.equal((await world.suspended().next()).value, "rook");
  assert.equal((await world.objectsOf("rook").next()).value, "den:till");
  await world.setSuspended("rook", false);
  assert.ok((await world.suspended().next()).done);
});
