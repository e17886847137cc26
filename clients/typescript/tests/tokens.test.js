// Bug 5501: what each client says when its token is refused, before a change or in the middle of one.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileFor, PROGRAM, serve, startCluster } from "./cluster.js";
import { commandLine, consoleApi, PERFORMERS } from "./performers.js";

const { world, nodes, file } = await startCluster({ after });
await world.deploy("tally", "return { add = function(self) self.state.n += 1 end }");

/** A rotation spares the tokens that this one has made. */
async function end(token) {
  execFileSync(PROGRAM, ["token", "rotate", token, `--cluster=${file}`, "--timeout-ms=60000"]);
  const headers = { authorization: `Bearer ${token}` };
  while ((await fetch(`${nodes[0].http}/v1/whoami`, { headers })).status !== 401) await sleep(20);
}

/** It loses the answer to the first change, and repeats that change once the token has ended. */
function repeatingBalancer(t, token) {
  let hasRepeated = false;
  return serve(t, async (request, response) => {
    const { method, url, headers } = request;
    const body = method === "GET" ? undefined : await buffer(request);
    const pass = () => fetch(nodes[0].http + url, { method, headers, body });
    let answer = await pass();
    if (method !== "GET" && answer.ok && !hasRepeated) {
      hasRepeated = true;
      await end(token);
      answer = await pass();
    }
    response.writeHead(answer.status).end(await answer.text());
  });
}

const failureOf = (call) =>
  call.then(
    (answer) => answer.results?.[0] ?? assert.fail("it did not fail"),
    (error) => error,
  );
const countOf = async (id) => (await world.get(id)).state.n;
const CHANGES = {
  write: { make: (ask, id) => ask("write", [id], { add: { n: 1 } }), applied: countOf },
  frame: {
    make: (ask, id) => ask("frame", [id.split(":")[0], 1, {}], { events: [{ object: id, name: "add" }] }),
    applied: countOf,
  },
  make_token: {
    make: (ask) => ask("make_token", ["game", "made"]),
    applied: async () => (await world.read("/v1/tokens")).tokens.filter(({ name }) => name === "made").length,
  },
};

for (const [at, [name, start, change]] of [
  ["Python", PERFORMERS.Python, "write"],
  ["Python", PERFORMERS.Python, "frame"],
  ["TypeScript", PERFORMERS.TypeScript, "write"],
  ["TypeScript", PERFORMERS.TypeScript, "frame"],
  ["The command line", commandLine, "make_token"],
  ["The console", consoleApi, "write"],
].entries()) {
  test(`${name} does not call a ${change} denied that a balancer's copy has applied`, async (t) => {
    const [{ make, applied }, id, token] = [CHANGES[change], `r${at}:till`, await world.makeToken("operator", "ops")];
    await world.create(id, { script: "tally", state: { n: 0 } });
    const ask = await start(t, fileFor(t, token, await repeatingBalancer(t, token)), token, 30_000);
    assert.deepEqual([(await failureOf(make(ask, id))).code, await applied(id)], ["timeout", 1]);
    // The console signs its user out instead.
    if (start !== consoleApi) assert.equal((await failureOf(make(ask, id))).code, "denied");
    assert.equal(await applied(id), 1);
  });
}

for (const name of ["Python", "TypeScript"]) {
  test(`${name} says denied of every change under a token that had ended before`, async (t) => {
    const token = await world.makeToken("operator", "ops");
    await end(token);
    const ask = await PERFORMERS[name](t, fileFor(t, token, nodes[0].http), token, 30_000);
    const write = (key) => failureOf(ask("write", ["ada"], { add: { n: 1 }, key }));
    assert.deepEqual([(await write("order-1")).code, (await write()).code], ["denied", "denied"]);
  });
}
