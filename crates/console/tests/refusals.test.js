// What cannot work is not offered, and what is refused says why.

import assert from "node:assert/strict";
import { inBrowser, lanternfall, press, see, signIn } from "./stage.js";

const tokenOf = (/** @type {string} */ role, /** @type {string} */ name) =>
  JSON.parse(lanternfall("token", role, name, "--json")).token;

inBrowser("a creator is offered nothing that acts for an avatar", async (page, go) => {
  await go("objects/market:stall");
  await signIn(page, tokenOf("creator", "wren"));
  await see(page, ".note", "An avatar or an offer needs a game server's or an operator's token");
  const fields = ["Handler", "Avatar", "Offer"].map((label) => page.getByLabel(label, { exact: true }).isDisabled());
  assert.deepEqual(await Promise.all(fields), [false, true, true]);
  await go("world");
  await see(page, ".note", "The buttons are off");
  assert.equal(await page.locator("main button:enabled").count(), 0);
});

inBrowser("a creator who is suspended while signed in is told so", async (page, go) => {
  await go("scripts");
  await signIn(page, tokenOf("creator", "rook"));
  await see(page, "#holder", "rook");
  lanternfall("creator", "suspend", "rook");
  await see(page, ".narrow .problem", "an operator has suspended");
});

inBrowser("a misspelt name is said not to exist", async (page, go) => {
  for (const [route, text] of [
    ["traces/market:stal", "There is no object named market:stal."],
    ["traces/market:stall?avatar=adda", "There is no object named adda."],
    ["top/wrne", "No creator named wrne"],
  ]) {
    await go(route);
    await see(page, ".problem", text);
  }
  await go("creators");
  await page.getByLabel("Creator to list").fill("wrne");
  await press(page, "List");
  await see(page, ".problem", "No creator named wrne");
  await page.getByLabel("Creator to list").fill("wren");
  await press(page, "List");
  await see(page, ".note", "wren has no objects.");
  for (const [label, text] of Object.entries({ "Region to clear": "market", Tenant: "rok", "Holder of the": "ada" })) {
    await page.getByLabel(label).fill(text);
  }
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Evict");
  await see(page, ".problem", "No creator named rok");
});

inBrowser("odd names and huge arguments are refused before anything is sent", async (page, go) => {
  /** @type {string[]} */
  const sent = [];
  page.on(
    "request",
    (request) => request.method() !== "GET" && !/watch/.test(request.url()) && sent.push(request.url()),
  );
  await go("objects/market:stall");
  for (const [handler, args, text] of [
    ["..", "", '".." cannot be a name or an id'],
    ["  ", "", "Handler is only spaces"],
    ["x".repeat(100_000), "", "no name or id has 100000 letters"],
    ["buy", JSON.stringify("x".repeat(3_000_000)), "a request can have 1 MiB"],
  ]) {
    await page.getByLabel("Handler").fill(handler);
    await page.getByLabel("Args").fill(args);
    await press(page, "Send");
    await see(page, "output .problem", text);
  }
  await page.getByLabel("Who withdraws").fill(".");
  await press(page, "Withdraw");
  await see(page, "output .problem", '"." cannot be a name or an id');
  for (const route of ["scripts/..", "region/."]) {
    await go(route);
    await see(page, ".problem", `"${route.split("/")[1]}" cannot be a name or an id`);
  }
  assert.deepEqual(sent, []);
});
