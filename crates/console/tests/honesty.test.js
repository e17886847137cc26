// The console takes every good token, shows nothing old as fresh, and keeps its user's edits.

import assert from "node:assert/strict";
import { deploy, edition, inBrowser, lanternfall, openTab, press, see, signalNode, signIn } from "./stage.js";

inBrowser("a token with regions signs in", async (page) => {
  await signIn(page, lanternfall("token", "game", "g2", "--regions", "north-*"));
  await see(page, "#holder", "g2");
});

inBrowser("a suspended creator is told why it cannot sign in", async (page) => {
  const token = lanternfall("token", "creator", "rook");
  lanternfall("creator", "suspend", "rook");
  await signIn(page, token);
  await see(page, ".problem", "suspended");
});

inBrowser("a login token sees an avatar", async (page, go) => {
  await go("objects/ada");
  await signIn(page, lanternfall("token", "login", "door"));
  await see(page, "#holder", "door");
  await see(page, ".state", "{");
});

inBrowser("a map whose link is cut shows its true age, and recovers", async (page, go) => {
  await go("region");
  await see(page, ".note", "300 avatars");
  await page.route("**/frames/newest", (route) => route.abort());
  await see(page, ".note", /\d{4} ms old frozen/);
  await see(page, ".problem", "did not answer");
  await page.unroute("**/frames/newest");
  await page.locator(".problem").waitFor({ state: "detached" });
  await see(page, ".note", /ms old\s*$/);
});

inBrowser("odd state stops no map", async (page, go) => {
  const states = [{ position: { $vector: 5, x: 1 } }, { position: { $vector: [1, 0, 1] }, radius: { toString: 1 } }];
  states.forEach((state, at) => lanternfall("spawn", `odd:thing${at}`, "--state", JSON.stringify(state)));
  await go("region/odd");
  await see(page, "td", "odd:thing0");
  await see(page, ".sight", "thing1");
});

inBrowser("many maps leave connections for the other pages", async (page, go) => {
  await go("region/market");
  await see(page, "td", "market:stall");
  let last = page;
  for (let maps = 2; maps <= 6; maps += 1) {
    last = await openTab(page, "region/market");
    await see(last, "main", maps <= 3 ? "market:stall" : "not live");
  }
  await see(await openTab(page, "objects/ada"), ".note", "with copies on");
  assert.equal(await last.locator("#notice").textContent(), "");
});

inBrowser("edits outlast a change of page when the browser's storage is full", async (page, go) => {
  await go("scripts/saga");
  await see(page, "[role=status]", "A new script");
  await page.evaluate(() => {
    for (let size = 1 << 23; size >= 1; size >>= 1) {
      try {
        localStorage.setItem(`${size}`, "x".repeat(size));
      } catch {
        // A smaller one may fit.
      }
    }
  });
  await page.getByLabel("Source").fill("-- a day's work");
  await see(page, ".problem", "no room");
  await go("objects");
  await see(page, "h2", "Inspector");
  await go("scripts/saga");
  await see(page, "[role=status]", "unsaved");
  assert.equal(await page.getByLabel("Source").inputValue(), "-- a day's work");
});

inBrowser("one's own rollback does not outdate a draft", async (page, go) => {
  [1, 2].forEach((number) => deploy("tale", edition(number)));
  await go("scripts/tale");
  await page.getByLabel("Source").fill(edition(3));
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  await press(page, "Deploy");
  await see(page, "[role=status]", /deployed code.*Deployed/);
});

inBrowser("a module's bad line is not marked in the script", async (page, go) => {
  deploy("rules", 'local m = {}\n\n\nfunction m.fail()\nerror("no")\nend\nreturn m');
  await go("scripts/user");
  await page.getByLabel("Source").fill('local rules = require("./rules")\nrules.fail()\n\n\n\nreturn {}');
  await press(page, "Deploy");
  await see(page, ".problem", ":5:");
  assert.equal(await page.locator(".gutter .bad", { hasText: "5" }).count(), 0);
});

inBrowser("a mistyped creator is not suspended", async (page, go) => {
  await go("creators");
  await page.getByLabel("Creator to suspend").fill("wrne");
  await press(page, "Suspend");
  await see(page, ".problem", "No creator named wrne");
  assert.doesNotMatch(lanternfall("creator", "suspended"), /wrne/);
});

inBrowser("a busy object's link can be clicked", async (page, go) => {
  await go("objects/stage:performer");
  await page.locator("dd a").click({ delay: 400 });
  await page.getByLabel("Source").waitFor();
});

inBrowser("opening a region again lists its new objects", async (page, go) => {
  await go("objects/attic");
  await see(page, ".note", "is empty");
  lanternfall("spawn", "attic:trunk");
  await press(page, "Open");
  await see(page, "li", "attic:trunk");
});

inBrowser("nodes are square, and long state stays in its column", async (page, go) => {
  await go("cluster");
  await page.waitForFunction(() => {
    const box = document.querySelector(".map i")?.getBoundingClientRect();
    return box && box.width > 0 && box.width === box.height;
  });
  await go("region/market");
  await see(page, "td", "market:stall");
  assert.equal(await page.$eval("td", (cell) => getComputedStyle(cell).overflowX), "hidden");
});

inBrowser("reading an avatar's transfers is not time in Luau", async () => {
  for (let reads = 0; reads < 20; reads += 1) lanternfall("transfers", "bo");
  /** @type {{ rows: { object: string, script_ms: number }[] }} */
  const { rows } = JSON.parse(lanternfall("top", "-n", "1000", "--json"));
  assert.equal(rows.find((row) => row.object === "bo")?.script_ms ?? 0, 0, "an avatar with no script ran Luau");
});

inBrowser("an object whose stream is cut is called old, and gets a gap when it is back", async (page, go) => {
  lanternfall("spawn", "cellar:cask", "--state", '{"pints": 71}');
  // The page's node still answers all else, as behind a proxy that drops long connections.
  await page.evaluate(() => {
    const plain = fetch;
    window.fetch = (path, options) => {
      const link = new AbortController();
      if (String(path).endsWith("/v1/watch")) addEventListener("cut", () => link.abort());
      return plain(path, { ...options, signal: AbortSignal.any([link.signal, options?.signal ?? link.signal]) });
    };
  });
  await go("objects/cellar:cask");
  await see(page, ".state", "71");
  await page.route("**/v1/watch", (route) => route.abort());
  await page.evaluate(() => dispatchEvent(new Event("cut")));
  lanternfall("write", "cellar:cask", "--set", '{"pints": 35}');
  await see(page, ".problem", "may be old");
  await page.unroute("**/v1/watch");
  await see(page, ".state", "35");
  await see(page, ".feed", "Emits may be missing");
  await page.locator(".problem").waitFor({ state: "detached" });
});

inBrowser("an object whose shard has no owner is called old until that is back", async (page, go) => {
  await go("objects/ada");
  await see(page, "dd", "coins");
  const others = [2, 3, 4];
  others.forEach((id) => signalNode(id, "SIGSTOP"));
  await see(page, ".problem", "may be old").finally(() => others.forEach((id) => signalNode(id, "SIGCONT")));
  await page.locator(".problem", { hasText: "may be old" }).waitFor({ state: "detached" });
});
