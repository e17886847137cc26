// A region's stream across connections.

import assert from "node:assert/strict";
import { get } from "node:http";
import { test } from "node:test";
import { Client } from "lanternfall";
import { serve, startCluster } from "./cluster.js";

async function untilSynced(stream) {
  const heard = [];
  for (let update; (update = (await stream.next()).value).kind !== "synced";) {
    if (update.kind !== "missed") heard.push(`${update.kind} ${update.id}`);
  }
  return heard;
}

test("an object that is made again while the stream reconnects is deleted and spawned", async (t) => {
  const { nodes, token, world } = await startCluster(t);
  await Promise.all([world.create("hall:door"), world.create("hall:lamp")]);
  let hangUp;
  const proxy = await serve(t, ({ url, headers }, response) => {
    const onward = get(nodes[0].http + url, { headers }, (answer) => answer.pipe(response)).on("error", () => {});
    hangUp = () => [onward, response].forEach((end) => end.destroy());
  });
  const stream = new Client([proxy], token, { timeout_ms: 30_000 }).watchRegion("hall");
  assert.deepEqual(await untilSynced(stream), ["spawn hall:door", "spawn hall:lamp"]);
  hangUp();
  await world.delete("hall:door");
  await Promise.all([world.create("hall:door"), world.write("hall:lamp", { set: { lit: true } })]);
  assert.deepEqual(await untilSynced(stream), ["delete hall:door", "spawn hall:door", "view hall:lamp"]);
  await stream.return();
  hangUp();
});
