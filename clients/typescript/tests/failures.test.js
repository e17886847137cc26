// Lists of failures that are longer than one answer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromClusterFile } from "lanternfall/node";
import { startCluster } from "./cluster.js";

const JAMMED = `return {
  post = function(self) for _ = 1, 300 do world.send(self.id, "_sort") end end,
  _sort = function() error("jammed") end,
}`;

test("all failures are shown in order, and cleared once under a key", { timeout: 300_000 }, async (t) => {
  const world = await fromClusterFile((await startCluster(t)).file, { timeout_ms: 30_000 });
  await world.deploy("jammed", JAMMED);
  await world.create("depot:chute", { script: "jammed" });
  const total = 10_200;
  for (let posted = 0; posted < total; posted += 300) await world.send("depot:chute", "post");
  let shown;
  while ((shown = await world.failed("depot:chute")).length < total) await sleep(200, null, { signal: t.signal });
  assert.ok(shown.every(({ number }, at) => at === 0 || shown[at - 1].number < number));
  for (let run = 0; run < 2; run += 1) assert.equal(await world.clearFailed("depot:chute", { key: "spring" }), total);
  assert.deepEqual(await world.failed("depot:chute"), []);
});
