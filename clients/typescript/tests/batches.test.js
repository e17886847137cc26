// Calls that overlap share a request, and each keeps its own key, place and outcome.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileFor, serve, startCluster } from "./cluster.js";
import { OVERLAPPING_PERFORMERS } from "./performers.js";

const { world, nodes, token, file } = await startCluster({ after });
await world.deploy(
  "till",
  `return {
    count = function(self) self.state.n += 1 return self.state.n end,
    fail = function() error({ code = "conflict", message = "no" }) end,
    doze = function(self) while not self.state.woken do world.sleep(20) end return "awake" end,
  }`,
);
let tills = 0;
async function newTill() {
  const id = `r${(tills += 1)}:till`;
  await world.create(id, { script: "till", state: { n: 0 } });
  return id;
}
const counts = (id, length) => Array.from({ length }, () => ["send", [id, "count"]]);
const resultsOf = (outcomes) => outcomes.map(({ answer, error }) => error?.code ?? answer.result);
const upTo = (length) => Array.from({ length }, (_, at) => at + 1);

/**
 * `meddle` gets each batch, and a function that passes it on. What it returns is the answer's status and text.
 * Without it, the head of an answer is passed on at once, as the manual asks of a proxy.
 */
async function behindProxy(t, start, meddle) {
  const paths = [];
  const proxy = await serve(t, async (request, response) => {
    const { method, url, headers } = request;
    const body = method === "GET" ? undefined : await text(request);
    const pass = async () => {
      const answer = await fetch(nodes[0].http + url, { method, headers, body });
      if (!meddle) response.writeHead(answer.status).flushHeaders();
      return [answer.status, await answer.text()];
    };
    paths.push(url.split("?")[0]);
    const [status, answer] = await (meddle && url.startsWith("/v1/batch") ? meddle(pass) : pass());
    if (meddle) response.writeHead(status);
    response.end(answer);
  });
  return { paths, ask: await start(t, fileFor(t, token, proxy), token, 60_000) };
}

for (const [name, start] of Object.entries(OVERLAPPING_PERFORMERS)) {
  test(`${name} sends overlapping calls in few requests, in order, and a lone one by its own route`, async (t) => {
    const [id, { ask, paths }] = [await newTill(), await behindProxy(t, start)];
    assert.deepEqual(resultsOf(await ask("together", counts(id, 2500))), upTo(2500));
    assert.ok(paths.length < 25, `${paths.length} requests`);
    await ask("send", [id, "count"]);
    assert.equal(paths.at(-1), `/v1/objects/${id}/events/count`);
  });

  test(`${name} keeps the order of calls of every kind, with and without keys, from its first on`, async (t) => {
    const [id, ask] = [await newTill(), await start(t, file, token, 60_000)];
    const outcomes = await ask("together", [
      ["send", [id, "count"]],
      ["send", [id, "count"], { key: "own\n" }],
      ["get", [id]],
      ["write", [id], { set: { n: 10 } }],
      ["send", [id, "fail"]],
      ["send", [id, "count"], { stay: "none" }],
      ["send", [id, "count"]],
      ["delete", [id]],
      ["get", [id]],
    ]);
    assert.deepEqual(
      outcomes.map(({ answer, error }) => error?.code ?? answer?.result ?? answer?.state?.n ?? "done"),
      [1, 2, 2, "done", "conflict", "invalid", 11, "done", "not_found"],
    );
    assert.equal((await world.send(id, "count", { key: "own\n" })).result, 2);
    assert.notEqual(outcomes[4].error.key, outcomes[5].error.key);
  });

  test(`${name} lets no slow call hold back another`, async (t) => {
    const [id, ask] = [await newTill(), await start(t, file, token, 60_000)];
    const outcomes = await ask("together", [
      ["send", [id, "doze"]],
      ["write", [id], { set: { woken: true } }],
    ]);
    assert.equal(outcomes[0].answer.result, "awake");
  });

  test(`${name} applies each call once though half of a batch's answer is lost, and a copy comes late`, async (t) => {
    const copies = [];
    const { ask } = await behindProxy(t, start, async (pass) => {
      const [status, lines] = await pass();
      return [status, copies.push(pass) === 1 ? lines.slice(0, lines.length / 2) : lines];
    });
    const id = await newTill();
    assert.deepEqual(resultsOf(await ask("together", counts(id, 40))), upTo(40));
    await Promise.all(copies.map((copy) => copy()));
    assert.deepEqual([copies.length > 1, (await world.get(id)).state.n], [true, 40]);
  });

  const NO_ROUTE = JSON.stringify({
    error: { code: "not_found", message: "there is no route /v1/batch" },
    final: true,
  });
  for (const [who, meddle] of Object.entries({
    "a proxy that knows no such route": () => [404, NO_ROUTE],
    "a balancer that has passed it on all the same": (pass) => pass().then(() => [404, NO_ROUTE]),
    "a proxy that allows only some routes": () => [403, "<h1>Forbidden</h1>"],
  })) {
    test(`${name} sends its calls alone when ${who} refuses a batch`, async (t) => {
      const [id, { ask, paths }] = [await newTill(), await behindProxy(t, start, meddle)];
      const results = [
        ...resultsOf(await ask("together", counts(id, 20))),
        ...resultsOf(await ask("together", counts(id, 20))),
      ];
      assert.deepEqual(results, upTo(40));
      assert.deepEqual([paths.filter((it) => it === "/v1/batch").length, (await world.get(id)).state.n], [1, 40]);
    });
  }
}
