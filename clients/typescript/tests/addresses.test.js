// Bugs 6501 and 6502: a call reaches the world and the object that its caller has named, or none.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "lanternfall";
import { fileFor, serve } from "./cluster.js";
import { commandLine, PERFORMERS } from "./performers.js";

async function recordingNode(t) {
  const urls = [];
  const url = await serve(t, (request, response) => {
    urls.push(request.url);
    if (request.url.includes("/watch")) return response.end('event: missed\ndata: {"id": "ada"}\n\n');
    response.end(JSON.stringify({ key: "lf1-0-0", version: 1, token: "new", id: "1" }));
  });
  return { url, urls };
}

for (const [name, start] of Object.entries({
  Python: PERFORMERS.Python,
  TypeScript: PERFORMERS.TypeScript,
  "The command line": commandLine,
})) {
  test(`${name} keeps the path of a base URL`, async (t) => {
    for (const path of ["/worlds/rehearsal", "/worlds/rehearsal/"]) {
      const { url, urls } = await recordingNode(t);
      const ask = await start(t, fileFor(t, "any", url + path), "any", 30_000);
      await ask("make_token", ["game", "north"]);
      if (start !== commandLine) {
        await ask("write", ["ada"], { add: { n: 1 } });
        await ask("watch", ["ada"]).then(() => ask("next"));
      }
      assert.ok(urls.length > 0 && urls.every((it) => it.startsWith("/worlds/rehearsal/v1/")), String(urls));
    }
  });
}

for (const name of ["Python", "TypeScript"]) {
  test(`${name} refuses an id that a proxy would fold into another route`, async (t) => {
    const { url, urls } = await recordingNode(t);
    const ask = await PERFORMERS[name](t, fileFor(t, "any", url), "any", 30_000);
    for (const id of ["", ".", "..", "ada/failed"]) await assert.rejects(ask("delete", [id]), { code: "invalid" }, id);
    assert.deepEqual(urls, []);
  });
}

test("TypeScript refuses a base URL with a part that it would drop", () => {
  for (const url of ["http://a/?world=2", "http://a/#2", "http://me:secret@a", "http://", "a:7400"]) {
    assert.throws(() => new Client([url], "any"), TypeError, url);
  }
});

test("TypeScript refuses an id, name or key that is no string, and sends no change", async (t) => {
  const { url, urls } = await recordingNode(t);
  const world = new Client([url], "any");
  const first = async (stream) => stream().next();
  const calls = [
    (it) => world.send(it, "go"),
    (it) => world.send("ada", it),
    (it) => world.get(it),
    (it) => world.create(it),
    (it) => world.write(it, {}),
    (it) => world.delete(it),
    (it) => world.transfer(it, "bo", {}),
    (it) => world.transfers(it),
    (it) => world.failed(it),
    (it) => world.retryFailed(it),
    (it) => world.clearFailed(it),
    (it) => world.announce(it, ["ada"]),
    (it) => world.owner(it),
    (it) => world.place(it, "hall"),
    (it) => world.stay(it),
    (it) => world.frame(it, 1, {}),
    (it) => world.newestFrame(it),
    (it) => world.withdraw("hall:stall", it),
    (it) => world.deploy(it, "return {}"),
    (it) => world.deploy("door", it),
    (it) => world.rollback(it),
    (it) => world.versions(it),
    (it) => world.deleteScript(it),
    (it) => world.setScript(it, "door"),
    (it) => world.setSuspended(it, true),
    (it) => first(() => world.listRegion(it)),
    (it) => first(() => world.objectsOf(it)),
    (it) => first(() => world.watch(it)),
    (it) => first(() => world.watchRegion(it)),
    (it) => world.delete("ada", { key: it ?? null }),
    (it) => world.load([{ id: "ada" }], { key: it ?? null }),
    () => first(() => world.feed({ creator: null })),
  ];
  for (const call of calls) {
    for (const value of [undefined, null, NaN, 7, true, {}, ["ada"]]) {
      await assert.rejects(call(value), { code: "invalid" }, `${call} with ${value}`);
    }
  }
  assert.deepEqual(
    urls.filter((it) => !/\/(whoami|key)\?/.test(it)),
    [],
  );
});
