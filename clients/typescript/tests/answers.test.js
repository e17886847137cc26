// What both HTTP clients make of a node's rarer answers. The node is a stand-in that gives them in order.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { serve } from "./cluster.js";
import { PERFORMERS } from "./performers.js";

async function clientOf(t, name, answerTo) {
  const http = await serve(t, async (request, response) => {
    await text(request);
    const answer = answerTo(request);
    response.writeHead(answer.error ? 400 : 200).end(JSON.stringify(answer));
  });
  const folder = mkdtempSync(join(tmpdir(), "lanternfall-"));
  t.after(() => rmSync(folder, { recursive: true }));
  writeFileSync(join(folder, "cluster.json"), JSON.stringify({ token: "any", nodes: [{ http }] }));
  return PERFORMERS[name](t, join(folder, "cluster.json"), "any", 60_000);
}

for (const name of ["Python", "TypeScript"]) {
  test(`${name} reads the clocks again once a new key has expired, as after a restore`, async (t) => {
    let nowMs = 2 ** 30;
    const ask = await clientOf(t, name, ({ url, headers }) => {
      if (url.includes("/key")) return { key: `lf1-${nowMs.toString(16)}-0` };
      const [, born] = /^lf1-(\w+)-/.exec(headers["idempotency-key"]) ?? [];
      const isOld = Math.abs(parseInt(born, 16) - nowMs) > 180_000;
      return isOld ? { error: { code: "expired", message: "too old" } } : { version: 1 };
    });
    const write = (id) => ask("write", [id], { add: { n: 1 } }).catch(({ code }) => code);
    assert.deepEqual([await write("ada"), await write("bo")], [1, 1]);
    nowMs = 2 ** 20;
    await write("ada");
    assert.deepEqual([await write("ada"), await write("bo")], [1, 1]);
  });

  test(`${name} has cleared a whole list once its id is another creator's, but not once its token ends`, async (t) => {
    let final;
    const ask = await clientOf(t, name, ({ url }) => {
      const isLater = url.includes("through");
      return isLater ? { error: { code: "denied", message: "no" }, final } : { count: 1, last: 7 };
    });
    await assert.rejects(ask("clear_failed", ["post:one"]), { code: "timeout" });
    final = true;
    assert.equal(await ask("clear_failed", ["post:one"]), 1);
  });
}

test("TypeScript refuses an item with no count, and takes an undefined field in a script's own data", async (t) => {
  const ask = await clientOf(t, "TypeScript", ({ url }) =>
    url.includes("/key") ? { key: "lf1-0-0" } : { version: 1, result: null, results: [], created: 1 },
  );
  const none = { apple: undefined };
  const event = { object: "fair:stall", name: "buy", avatar: "ada", offer: { want: none } };
  for (const call of [
    ["send", ["fair:stall", "buy"], { avatar: "ada", offer: { give: { coins: 5 }, want: none } }],
    ["transfer", ["ada", "bo", { coins: 5 }], { take: none }],
    ["write", ["ada"], { burn: none }],
    ["load", [[{ id: "cy", items: none }]]],
  ]) {
    await assert.rejects(ask(...call), { code: "invalid" }, call[0]);
  }
  const { results } = await ask("frame", ["fair", 1, {}], { events: [event] });
  assert.equal(results[0].code, "invalid");
  await ask("send", ["fair:stall", "look"], { args: { want: none }, offer: undefined });
});
