import assert from "node:assert/strict";
import { deploy, edition, inBrowser, lanternfall, press, see } from "./stage.js";

const itemsOf = (/** @type {string} */ id) => JSON.parse(lanternfall("get", id, "--json")).items;

inBrowser("an operator places a player's chair, opens it and packs it", async (page, go) => {
  deploy("seat", edition(1));
  lanternfall("spawn", "tia");
  const mint = ["--mint-unique", "chair", "--properties", '{"script": "seat"}'];
  const { item } = JSON.parse(lanternfall("write", "tia", ...mint, "--json"));
  await go("objects/tia");
  await page.getByLabel("Item to place").fill(item);
  await page.getByLabel("Place in").fill("patio");
  await press(page, "Place");
  await page.locator("output a").click();
  await see(page, "dl", "Ownertia");
  assert.deepEqual(itemsOf("tia"), {});
  await press(page, "Pack");
  await see(page, ".note", `Packed as ${item}`);
  assert.deepEqual(itemsOf("tia"), { [item]: 1 });
});

inBrowser("an operator evicts a tenant, and keeps the items", async (page, go) => {
  lanternfall("spawn", "lot:till", "--creator", "rook", "--item", "coins=7");
  lanternfall("spawn", "lot:sign", "--creator", "rook");
  lanternfall("spawn", "lot:vault");
  await go("creators");
  await page.getByLabel("Region to clear").fill("lot");
  await page.getByLabel("Tenant").fill("rook");
  await page.getByLabel("Holder of the items").fill("lot:vault");
  await press(page, "Evict");
  await see(page, ".note", "Evicted 2 objects");
  assert.deepEqual(itemsOf("lot:vault"), { coins: 7 });
});
