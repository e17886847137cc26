import { fileURLToPath } from "node:url";
import { inBrowser, lanternfall, see } from "./stage.js";

inBrowser("a kept emit appears in the feed", async (page, go) => {
  lanternfall("deploy", fileURLToPath(new URL("../../../examples/vendor.luau", import.meta.url)));
  lanternfall("spawn", "fair:vendor", "--script", "vendor", "--item", "pie=1");
  await go("scripts");
  lanternfall("send", "fair:vendor", "buy", "--avatar", "ada", "--give", "coins=3");
  await see(page, "li", '#1 sold {"buyer":"ada","coins":3}');
});
