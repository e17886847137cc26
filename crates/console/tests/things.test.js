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
  const asked = new Promise((resolve) => page.once("dialog", (dialog) => resolve(dialog.dismiss())));
  await Promise.all([asked, page.keyboard.press("Enter")]);
  assert.deepEqual(itemsOf("lot:till"), { coins: 7 });
  page.once("dialog", (dialog) => dialog.accept());
  await press(page, "Evict");
  await see(page, ".note", "Evicted 2 objects");
  assert.deepEqual(itemsOf("lot:vault"), { coins: 7 });
});

inBrowser(
  "the page of a thing that has changed hands names its last owner, and lists its region truly",
  async (page, go) => {
    deploy("seat", edition(1));
    for (const avatar of ["uma", "val"]) lanternfall("spawn", avatar);
    const mint = ["--mint-unique", "a-chair-with-a-long-name", "--properties", '{"script": "seat"}'];
    const { item } = JSON.parse(lanternfall("write", "uma", ...mint, "--json"));
    const place = (/** @type {string} */ avatar) =>
      JSON.parse(lanternfall("place", avatar, item, "--region", "porch", "--json")).id;
    const first = place("uma");
    await go(`objects/${first}`);
    await see(page, "dl", "Owneruma");
    lanternfall("pack", first);
    await see(page, ".note", "Region porch is empty.");
    await see(page, ".note", "its last owner was uma");
    lanternfall("transfer", "uma", "val", "--give", `${item}=1`);
    const second = place("val");
    await see(page, ".list li", second);

    await page.setViewportSize({ width: 1280, height: 800 });
    await go("objects/uma");
    const table = page.locator(".scroll", { hasText: "Got" });
    await table.getByText(item).first().waitFor();
    assert.equal(await table.evaluate((it) => it.scrollWidth - it.clientWidth), 0);
  },
);
