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

test("a stream resumes with only what changed, and a reader's changes to one view do not reach the next", async (t) => {
  const { nodes, token, world } = await startCluster(t);
  const rows = Array.from({ length: 500 }, (_, at) => ({ at }));
  const names = ["door", "lamp", "rug", "vase"];
  await Promise.all(names.map((name) => world.create(`hall:${name}`, { state: { rows, dust: 1 } })));
  let hangUp;
  let text = "";
  const proxy = await serve(t, ({ url, headers }, response) => {
    const pass = (answer) => answer.on("data", (part) => (text += part)).pipe(response);
    const onward = get(nodes[0].http + url, { headers }, pass).on("error", () => {});
    hangUp = () => [onward, response].forEach((end) => end.destroy());
  });
  const stream = new Client([proxy], token, { timeout_ms: 30_000 }).watchRegion("hall");
  const nextState = async () => (await stream.next()).value.object.state;
  (await nextState()).rows.length = 0;
  await untilSynced(stream);
  text = "";
  await world.write("hall:door", { set: { open: true, dust: null } });
  assert.deepEqual(await nextState(), { rows, open: true });
  assert.ok(text.length < 1000, text);
  hangUp();
  text = "";
  await Promise.all([world.delete("hall:rug"), world.write("hall:lamp", { set: { lit: true } })]);
  assert.deepEqual(await untilSynced(stream), ["view hall:lamp", "delete hall:rug"]);
  assert.doesNotMatch(text, /"id":"hall:vase"/);
  await world.write("hall:vase", { set: { dust: 2 } });
  assert.deepEqual(await nextState(), { rows, dust: 2 });
  await stream.return();
  hangUp();
});
