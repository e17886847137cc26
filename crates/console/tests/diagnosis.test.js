import assert from "node:assert/strict";
import { deploy, inBrowser, lanternfall, press, see, signIn, signalNode } from "./stage.js";

const MILL = `local mill = {}
function mill.grind() world.sleep(300) end
function mill.order() world.call("farm:mill", "grind") end
function mill.jam() error("<b>jammed</b>") end
function mill.spin() for _ = 1, 200 do world.send("farm:mill", "rest") end end
function mill.rest() end
return mill`;

inBrowser("top leads from a creator to an object, and to the callee that it waited for", async (page, go) => {
  deploy("mill", MILL);
  const wren = JSON.parse(lanternfall("token", "creator", "wren", "--json")).token;
  for (const id of ["farm:mill", "bakery:mill"]) lanternfall("spawn", id, "--script", "mill", "--token", wren);
  lanternfall("send", "bakery:mill", "spin");
  lanternfall("send", "bakery:mill", "order", '{"sacks": 3}', "--avatar", "ada");
  await go("top");
  await page.getByRole("link", { name: "wren" }).first().click();
  await see(page, "h2", "Costliest objects of wren");
  await page.locator("tr", { hasText: "bakery:mill" }).getByRole("link", { name: "traces" }).click();
  await page.locator("summary", { hasText: /bakery:mill order, .* slow/ }).click();
  await see(page, "tr", /call\s*farm:mill grind/);
  await see(page, "pre", "mill:3 in order");
  await see(page, "pre", '{"sacks":3}');
});

inBrowser("a failure shows its stack as text, and only to its own creator", async (page, go) => {
  assert.throws(() => lanternfall("send", "farm:mill", "jam", "--json"));
  await go("objects/farm%3Amill");
  await see(page, ".log li", /at mill:4 in jam\s+handling jam/);
  await go("traces");
  await page.locator("summary", { hasText: "farm:mill jam" }).click();
  await see(page, "details .problem", "mill:4: <b>jammed</b>");
  await signIn(page, JSON.parse(lanternfall("token", "creator", "finch", "--json")).token);
  await see(page, "li", "None.");
});

inBrowser("one avatar's failure is found among many, by a filter or on an older page", async (page, go) => {
  const jam = (/** @type {string} */ avatar) =>
    assert.throws(() => lanternfall("send", "bakery:mill", "jam", "--avatar", avatar, "--json"));
  ["ada", ...Array(60).fill("bo")].forEach(jam);
  await go("traces/bakery:mill?failed=true");
  await page.locator("summary").nth(49).waitFor();
  await press(page, "Older");
  await page.locator("details", { hasText: "The avatar was ada." }).waitFor();
  await see(page, "span", "paused while older ones are shown");
  assert.equal(await page.locator("summary").count(), 61);
  await page.getByLabel("Avatar").fill("ada");
  await press(page, "Show");
  await see(page, "span", "newest first");
  assert.match((await page.locator("details").allTextContents()).join("|"), /^[^|]*The avatar was ada[^|]*$/);
});

inBrowser("top names only objects and creators", async (page, go) => {
  const [wren, game] = [
    ["creator", "wren"],
    ["game", "eu-7"],
  ].map((holder) => JSON.parse(lanternfall("token", ...holder, "--json")).token);
  const { origin } = new URL(page.url());
  for (let times = 0; times < 200; times += 1) {
    for (const [token, path] of [
      [wren, "feed"],
      [wren, "scripts"],
      [game, "regions/farm/objects"],
    ]) {
      const answer = await fetch(`${origin}/v1/${path}`, { headers: { Authorization: `Bearer ${token}` } });
      assert.equal(answer.status, 200, await answer.text());
    }
  }
  await go("top");
  const namesIn = (/** @type {string} */ title) =>
    page.locator(".card", { hasText: title }).locator("td:first-child").allTextContents();
  await see(page, "section", /Costliest creators.*wren/);
  assert.deepEqual((await namesIn("Costliest creators")).sort(), ["operator", "wren"]);
  lanternfall("send", "bakery:mill", "spin");
  await signIn(page, wren);
  await see(page, "section", /Costliest objects.*mill/);
  assert.deepEqual(
    (await namesIn("Costliest objects")).filter((id) => !id.endsWith(":mill")),
    [],
  );
});

inBrowser("both pages name a node that does not answer", async (page, go) => {
  signalNode(3, "SIGSTOP");
  try {
    await go("traces");
    await see(page, "section", /Failed and slow events.*did not answer: 3\./);
    await go("top");
    await see(page, "section", /Costliest creators.*did not answer: 3\./);
  } finally {
    signalNode(3, "SIGCONT");
  }
});
