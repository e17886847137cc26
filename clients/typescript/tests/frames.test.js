// Frames, events and loads that are late, repeated or partly turned away, in both clients that send them over HTTP.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { serve, startCluster } from "./cluster.js";
import { PERFORMERS } from "./performers.js";

const KEYPAD = "return { press = function(self, event) self.state.typed ..= event.args end }";

const PRESSES = [..."1234"].map((args) => ({ object: "vault:keypad", name: "press", avatar: "ada", args }));
const CROWDED = { error: { code: "overloaded", message: "too many events wait their turn" } };

/** A client whose frames go to `meddle`, with a function that passes one on. What that returns is the answer. */
async function behindProxy(t, name, meddle, { route = "/frames", timeoutMs = 40_000 } = {}) {
  const { folder, nodes, token, world } = await startCluster(t);
  await world.deploy("keypad", KEYPAD);
  await world.create("vault:keypad", { script: "keypad", state: { typed: "" } });
  const proxy = await serve(t, async (request, response) => {
    const { method, url } = request;
    const headers = Object.entries(request.headers).filter(([it]) => /^(authorization|idem|frame)/.test(it));
    const pass = (body) => fetch(nodes[0].http + url, { method, headers, body });
    const body = method === "GET" ? undefined : await text(request);
    if (!url.includes(route)) {
      const answer = await pass(body);
      return response.writeHead(answer.status).end(await answer.text());
    }
    const answer = await meddle(JSON.parse(body), async (frame) => (await pass(JSON.stringify(frame))).json());
    return answer ? response.writeHead(answer.error ? 429 : 200).end(JSON.stringify(answer)) : response.destroy();
  });
  const file = join(folder, "proxied.json");
  writeFileSync(file, JSON.stringify({ token, nodes: [{ http: proxy }] }));
  const ask = await PERFORMERS[name](t, file, token, timeoutMs);
  return { world, ask };
}

// An event that is turned away leaves no trace, just like one that the owner never had.
const withOnly = (kept, frame) => ({ ...frame, events: frame.events.filter(({ args }) => kept.includes(args)) });
const codesOf = ({ results }) => results.map(({ code }) => code);

for (const name of ["Python", "TypeScript"]) {
  test(`${name} does not let an event land late that was turned away in a frame whose answer is lost`, async (t) => {
    const { world, ask } = await behindProxy(t, name, async (frame, pass) => void (await pass(withOnly("13", frame))));
    const answer = await ask("frame", ["vault", 1, {}], { events: PRESSES });
    assert.equal((await world.get("vault:keypad")).state.typed, "134");
    assert.deepEqual(codesOf(answer), [undefined, "refused", undefined, undefined]);
  });

  test(`${name} calls an event refused only if no copy of its frame can apply it`, async (t) => {
    let repeat;
    const { world, ask } = await behindProxy(t, name, async (frame, pass) => {
      repeat = () => pass(frame);
      const [first, ...rest] = (await pass(withOnly("134", frame))).results;
      return { results: [first, CROWDED, ...rest] };
    });
    const answer = await ask("frame", ["vault", 1, {}], { events: PRESSES });
    await repeat();
    assert.equal((await world.get("vault:keypad")).state.typed, "134");
    assert.deepEqual(codesOf(answer), [undefined, "refused", undefined, undefined]);
  });

  test(`${name} can count its frames anew, and a late copy of its first is not taken for that`, async (t) => {
    const copies = [];
    const { world, ask } = await behindProxy(t, name, (frame, pass) => {
      copies.push(() => pass(frame));
      return pass(frame);
    });
    const send = (number) => ask("frame", ["vault", number, { ada: [number, 0, 0] }], {});
    for (const number of [1, 2, 3]) await send(number);
    await sleep(1100);
    await copies[0]();
    assert.equal((await world.newestFrame("vault")).number, 3);
    await send(1);
    assert.equal((await world.newestFrame("vault")).number, 1);
  });

  test(`${name} does not call an event turned away of which a balancer has kept a copy`, async (t) => {
    let repeat;
    const meddle = (event, pass) => ((repeat ??= () => pass(event)), CROWDED);
    const { world, ask } = await behindProxy(t, name, meddle, { route: "/events", timeoutMs: 5000 });
    const error = await ask("send", ["vault:keypad", "press"], { args: "1" }).catch((error) => error);
    await repeat();
    assert.equal(error.code, "timeout");
    await world.send("vault:keypad", "press", { args: "1", key: error.key });
    assert.equal((await world.get("vault:keypad")).state.typed, "1");
  });

  for (const own of [undefined, "cargo"])
    test(`${name} makes nothing by a late copy of a refused load under ${own ?? "a default key"}, and the rest under the error's key`, async (t) => {
      const copies = [];
      const meddle = (object, pass) => (copies.push(() => pass(object)), pass(object));
      const { world, ask } = await behindProxy(t, name, meddle, { route: "loaded_before" });
      const load = (key) => ask("load", [[{ id: "fair:stall", script: "stall", items: { coins: 50 } }]], { key });
      const first = await load(own).catch((error) => error);
      const second = await load(first.key).catch((error) => error);
      assert.deepEqual([first.code, second.code], ["not_found", "not_found"]);
      await world.deploy("stall", "return {}");
      for (const copy of copies) await copy();
      await assert.rejects(world.get("fair:stall"), { code: "not_found" });
      for (const step of ["makes it", "counts it"]) assert.equal(await load(second.key), 1, step);
      assert.deepEqual((await world.get("fair:stall")).items, { coins: 50 });
    });
}

test("TypeScript refuses a bad event, and sends the rest of its frame", async (t) => {
  const { world } = await startCluster(t);
  await world.deploy("keypad", KEYPAD);
  await world.create("vault:keypad", { script: "keypad", state: { typed: "" } });
  const circle = {};
  circle.next = circle;
  const events = ["1", NaN, 7n, circle, "cut \ud83c", "2"].map((args) => ({ ...PRESSES[0], args }));
  const answer = await world.frame("vault", 1, { ada: [1, 2, 3] }, { events });
  assert.deepEqual(codesOf(answer), [undefined, "invalid", "invalid", "invalid", "invalid", undefined]);
  assert.equal((await world.get("vault:keypad")).state.typed, "12");
  assert.equal((await world.newestFrame("vault")).number, 1);
});
