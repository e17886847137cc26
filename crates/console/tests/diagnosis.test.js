import assert from "node:assert/strict";
import { deploy, inBrowser, lanternfall, see, signIn, signalNode } from "./stage.js";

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
