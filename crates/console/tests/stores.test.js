import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { inBrowser, lanternfall, press, see } from "./stage.js";

inBrowser("an object's stores appear, by key and by score", async (page, go) => {
  lanternfall("deploy", fileURLToPath(new URL("../../../examples/leaderboard.luau", import.meta.url)));
  lanternfall("spawn", "arena:board", "--script", "leaderboard");
  await go("objects/arena:board");
  await see(page, "h2", "Recent transfers");
  assert.equal(await page.getByLabel("Store").isVisible(), false);
  lanternfall("send", "arena:board", "import", JSON.stringify({ "<b>ada": 1, bo: 3, cy: 2 }));
  await see(page, ".note", "3 keys");
  await see(page, "tbody tr:first-child", "<b>ada");
  await page.getByLabel("After key").fill("bo");
  await press(page, "Show");
  await see(page, "tbody tr:first-child", "cy");
  await page.getByLabel("Order").selectOption("highest first");
  await press(page, "Show");
  await see(page, "tbody tr:first-child", "bo");
  await page.getByLabel("Skip").fill("2");
  await press(page, "Show");
  await see(page, "tbody tr:first-child", "<b>ada");
  await page.getByLabel("Score", { exact: true }).fill("1.5");
  await press(page, "Rank");
  await see(page, ".note", "the rank is 3");
});
