// What each page shows.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { folder, inBrowser, lanternfall, openTab, press, see, signIn } from "./stage.js";

const MARKUP = `<img src=x onerror="document.title='run'"><b id="planted">bold</b>`;

inBrowser("the demo world is live", async (page) => {
  await see(page, '[data-object="left-rig:light"]', /read v\d+, \d+ ms old/);
  assert.doesNotMatch(page.url(), /token/);
  const beam = page.locator(".light-0 .beam");
  await page.locator(`.light-0 .beam:not([d="${await beam.getAttribute("d")}"])`).waitFor();

  await press(page, "bo touches");
  await see(page, ".feed .tag", "locked");
  await see(page, ".feed li", /counted 0 brass-key on bo: v\d+, \d+ ms old/);
  for (const coins of [15, 5]) {
    await press(page, "bo buys");
    await see(page, '[data-object="bo"] .chip', new RegExp(`^${coins} coins`));
  }
  await press(page, "bo buys");
  await see(page, ".feed .tag", "insufficient");
  await see(page, '[data-object="market:stall"]', "3 sold");
  await press(page, "ada touches");
  await see(page, ".feed .tag", "welcome");
  await page.locator(".door.open").waitFor();
});

inBrowser("a script is edited, refused, deployed and rolled back", async (page, go) => {
  await go("scripts/greeter");
  const source = page.getByLabel("Source");
  await source.fill("local greeter = {}\nfunction greeter.greet(self)\n    return = 1\nend\nreturn greeter");
  await press(page, "Deploy");
  await see(page, ".gutter .bad", "3");
  for (const answer of ["hello", "goodbye"]) {
    await source.fill(`return { greet = function() print("said ${answer}") return "${answer}" end }`);
    await Promise.all([page.waitForResponse((sent) => sent.request().method() === "PUT"), press(page, "Deploy")]);
  }
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  assert.match(await source.inputValue(), /hello/);

  await go("objects/porch:greeter");
  await page.getByLabel("Script", { exact: true }).fill("greeter");
  await press(page, "Spawn it");
  await see(page, "dd a", "greeter");
  await page.getByLabel("Handler").fill("greet");
  await press(page, "Send");
  await see(page, "output pre", '"hello"');
  await go("scripts/greeter");
  await see(page, ".log li", "said hello");
  await see(page, ".list li", /greeter.*runs 1 /);
});

inBrowser("markup stays text", async (page, go) => {
  await go("scripts/echo");
  const shout = "function(self, event) print(event.args) world.emit('said', event.args) return event.args end";
  await page.getByLabel("Source").fill(`return { shout = ${shout}, fail = function(_, event) error(event.args) end }`);
  await press(page, "Deploy");
  await see(page, "[role=status]", /Deployed \w{12}/);
  lanternfall("spawn", "cave:echo", "--script", "echo", "--state", JSON.stringify({ [MARKUP]: MARKUP }));

  await go("objects/cave:echo");
  const quoted = JSON.stringify(MARKUP);
  await see(page, ".state", `${quoted}: ${quoted}`);
  await page.getByLabel("Args").fill(quoted);
  await page.getByLabel("Handler").fill("shout");
  await press(page, "Send");
  await see(page, "output pre", quoted);
  await see(page, ".log li", `emit said${quoted}`);
  await see(page, ".log li:has(time)", MARKUP);
  await page.getByLabel("Handler").fill("fail");
  await press(page, "Send");
  await see(page, "output .problem", MARKUP);
  await see(page, ".log .problem", MARKUP);
  assert.equal(await page.locator("main img, #planted").count(), 0);
  assert.equal(await page.title(), "Lanternfall");
});

inBrowser("an operator opens a creator's script from its object", async (page, go) => {
  const [file, token] = [join(folder, "kite.luau"), lanternfall("token", "creator", "mia").trim()];
  writeFileSync(file, "return { fly = function() return 'by mia' end }");
  lanternfall("deploy", file, "--token", token);
  lanternfall("spawn", "beach:kite", "--script", "kite", "--token", token);
  await go("objects/beach:kite");
  await page.locator("dd a").click();
  await see(page, "[role=status]", "This is the deployed code");
  assert.match(await page.getByLabel("Source").inputValue(), /by mia/);
});

inBrowser("a script with no object is listed, given to an object, and deleted", async (page, go) => {
  const [file, token] = [join(folder, "spare.luau"), lanternfall("token", "creator", "olu").trim()];
  writeFileSync(file, "return {}");
  lanternfall("deploy", file, "--token", token);
  lanternfall("spawn", "attic:box", "--token", token);
  await go("objects/attic:box");
  await signIn(page, token);
  await page.getByLabel("New script").fill("spare");
  await press(page, "Change script");
  await see(page, "dd a", "spare");
  await go("scripts");
  await page.locator(".scripts a").click();
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Delete");
  await see(page, ".scripts", "None yet");
});

inBrowser("a wrong token is refused on any page, and a good one is named", async (page, go) => {
  await go("objects");
  await signIn(page, "wrong");
  await see(page, ".problem", "That token was refused");
  await page.getByLabel("Token").fill("“operator.quoted”");
  await press(page, "Sign in");
  await see(page, ".problem", "no quotes");
  await page.getByLabel("Token").fill(lanternfall("token", "creator", "noor"));
  await press(page, "Sign in");
  await see(page, "#holder", "noor creator");
});

inBrowser("a creator is told who can make an offer", async (page, go) => {
  await go("objects/market:stall");
  await signIn(page, lanternfall("token", "creator", "noor"));
  await see(page, "form .note", /needs a game server's.*lanternfall test/);
  await see(page, ".note", "Only the object's creator and operators");
});

inBrowser("a region, a bad id and a missing object each get their own page", async (page, go) => {
  const file = join(folder, "field.jsonl");
  writeFileSync(file, Array.from({ length: 450 }, (_, at) => `{"id": "field:${at}"}`).join("\n"));
  lanternfall("load", file);
  for (const [subject, text] of [
    ["ada,bo", "is not an id"],
    ["%E0", "is not an id"],
    ["field:none", "no such object"],
    ["field", "The region of this name"],
  ]) {
    await go(`objects/${subject}`);
    await see(page, ".note", text);
    assert.equal(await page.locator("main .problem, main .node, main .chip").count(), 0);
  }
  await page
    .getByRole("button", { name: "More" })
    .evaluate((/** @type {HTMLElement} */ more) => (more.click(), more.click()));
  await page.locator(".list li").nth(399).waitFor();
  await press(page, "More");
  await page.getByRole("button", { name: "More" }).waitFor({ state: "detached" });
  assert.equal(await page.locator(".list li").count(), 450);
  await go("objects/market:stall");
  await see(page, "td", String(new Date().getFullYear()));
});

inBrowser("eight live tabs all stay live", async (page) => {
  const tabs = [];
  for (let count = 0; count < 7; count++) tabs.push(await openTab(page, count % 2 ? "world" : "objects/ada"));
  const before = JSON.parse(lanternfall("get", "ada", "--json")).items.coins;
  await press(tabs[5], "ada buys");
  for (const tab of [page, ...tabs]) await see(tab, ".chip", new RegExp(`^${before - 10} coins`));
  await page.close();
  await press(tabs[5], "ada buys");
  for (const tab of tabs) await see(tab, ".chip", new RegExp(`^${before - 20} coins`));
});

inBrowser("2,000 made-up nodes can be searched and sorted", async (page, go) => {
  let polls = 0;
  await page.route("**/v1/cluster", (route) => {
    polls += 1;
    const nodes = Array.from({ length: 2000 }, (_, at) => {
      const node = { id: at + 1, up: at % 700 !== 699, http: `https://host-${at >> 1}.example:7400`, zone: "a" };
      const load = ((at * 7919) % 100) / 25;
      const totals = { requests: polls * load * 15000, cpu_s: polls * load, takeovers: 0, memory_bytes: 250e6 };
      const figures = { ready: true, owned: 4, objects: 200000, p50_ms: 2, p99_ms: at === 1233 ? 480 : 9, ...totals };
      const build = { version: at < 5 ? "0.3.0" : "0.2.0", commit: "c0" };
      return node.up ? { ...node, ...figures, build } : node;
    });
    return route.fulfill({ json: { shards: 8000, waiting: [], nodes } });
  });
  await go("cluster");
  await see(page, ".tile", "1,998 of 2,000");
  await see(page, ".banner", "5 on 0.3.0 (c0), 1,993 on 0.2.0 (c0)");
  assert.equal(await page.locator(".map i").count(), 2000);
  assert.equal(await page.locator("tbody tr").count(), 50);
  await press(page, "HTTP p99 ms");
  assert.deepEqual((await page.locator("td:first-child").allTextContents()).slice(0, 3), ["700", "1400", "1234"]);
  await page.locator('.map [data-node="1999"]').click();
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["1999"]);
  await page.getByLabel("Filter nodes").fill("");
  await see(page, ".tile", /Requests a second[1-9]/);
});
