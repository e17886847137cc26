// The order of a frame's events, in both clients that send them over HTTP.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { serve, startCluster } from "./cluster.js";
import { PERFORMERS } from "./performers.js";

const KEYPAD = "return { press = function(self, event) self.state.typed ..= event.args end }";

for (const name of ["Python", "TypeScript"]) {
  test(`${name} does not let an event land late that was turned away in a frame whose answer is lost`, async (t) => {
    const { folder, nodes, token, world } = await startCluster(t);
    await world.deploy("keypad", KEYPAD);
    await world.create("vault:keypad", { script: "keypad", state: { typed: "" } });
    // An event that is turned away leaves no trace, just like one that the owner never had.
    const proxy = await serve(t, async (request, response) => {
      const [{ method, url, headers }, isFrame] = [request, request.url.includes("/frames")];
      let body = method === "GET" ? undefined : await text(request);
      if (isFrame) {
        const frame = JSON.parse(body);
        body = JSON.stringify({ ...frame, events: frame.events.filter(({ args }) => "13".includes(args)) });
      }
      const passed = Object.entries(headers).filter(([name]) => ["authorization", "idempotency-key"].includes(name));
      const answer = await fetch(nodes[0].http + url, { method, headers: passed, body });
      const whole = await answer.text();
      if (isFrame) response.destroy();
      else response.writeHead(answer.status).end(whole);
    });
    const file = join(folder, "proxied.json");
    writeFileSync(file, JSON.stringify({ token, nodes: [{ http: proxy }] }));
    const ask = await PERFORMERS[name](t, file, token, 40_000);
    await ask("send", ["vault:keypad", "press"], { args: "" });
    const events = [..."1234"].map((args) => ({ object: "vault:keypad", name: "press", avatar: "ada", args }));
    const { results } = await ask("frame", ["vault", 1, {}], { events });
    assert.equal((await world.get("vault:keypad")).state.typed, "134");
    assert.deepEqual(
      results.map(({ code }) => code),
      [undefined, "timeout", undefined, undefined],
    );
  });
}
