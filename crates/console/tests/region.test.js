// The demo's plaza on the map, and the TypeScript client in a page of another origin.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { folder, inBrowser, lanternfall, press, see } from "./stage.js";

/** @import { AddressInfo } from "node:net" */

inBrowser("plaza", async (page, go) => {
  await go("region");
  await see(page, ".note", "300 avatars");
  const places = () => page.$$eval(".crowd circle", (dots) => dots.map((dot) => dot.style.translate));
  const before = await places();
  await see(page, ".speech", /Welcome, guest-\d+/);
  await see(page, "code", /^aim /);
  lanternfall("spawn", "plaza:bench", "--state", '{"position": {"$vector": [20, 0, 20]}, "sign": "<b>wet paint</b>"}');
  await see(page, ".sight", "bench");
  await see(page, "code", "<b>wet paint</b>");
  lanternfall("delete", "plaza:bench");
  await page.locator(".sight", { hasText: "bench" }).waitFor({ state: "detached" });
  lanternfall("send", "plaza:door", "touch", "--avatar", "guest-1");
  await see(page, ".sight.open", "door");
  assert.ok((await places()).filter((place, at) => place !== before[at]).length > 250);
});

inBrowser("a region with no game server shows its objects, and no crowd", async (page, go) => {
  await go("region");
  await page.getByLabel("Region", { exact: true }).fill("market");
  await press(page, "Show");
  await see(page, "td", "market:stall");
  assert.equal(await page.locator(".crowd circle").count(), 0);
});

inBrowser("the TypeScript client works in a page of another origin", async (page) => {
  const site = createServer(({ url }, response) => {
    if (!/^\/\w+\.js$/.test(url ?? "")) return response.setHeader("Content-Type", "text/html").end();
    const file = new URL(`../../../clients/typescript/dist${url}`, import.meta.url);
    return response.setHeader("Content-Type", "text/javascript").end(readFileSync(file));
  }).listen(0, "127.0.0.1");
  await once(site.unref(), "listening");
  const tab = await page.context().newPage();
  await tab.goto(`http://127.0.0.1:${/** @type {AddressInfo} */ (site.address()).port}`);
  const { nodes, token } = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8"));
  const seen = await tab.evaluate(
    async ([module, node, token]) => {
      const world = new (await import(module)).Client([node], token);
      await world.create("web:note", { state: { n: 0 } });
      const stream = world.watchRegion("web");
      const kinds = [(await stream.next()).value.kind, (await stream.next()).value.kind];
      for (let tries = 0; tries < 2; tries += 1) await world.write("web:note", { add: { n: 1 }, key: "größe" });
      kinds.push((await stream.next()).value.kind);
      await stream.return();
      const missing = await world.get("web:none").catch((/** @type {any} */ error) => error.code);
      return [kinds, (await world.get("web:note")).state.n, missing];
    },
    ["/index.js", nodes[0].http, token],
  );
  assert.deepEqual(seen, [["spawn", "synced", "view"], 1, "not_found"]);
});
