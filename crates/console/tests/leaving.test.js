// The node that serves the page dies while its user is at work.

import assert from "node:assert/strict";
import { inBrowser, lanternfall, press, see, signIn, signalNode } from "./stage.js";

inBrowser("edits come along to another node, for their holder alone", async (page, go) => {
  const [mia, noor] = ["mia", "noor"].map((name) => lanternfall("token", "creator", name));
  const [source, text] = [page.getByLabel("Source"), "-- é, 100%, #/ and ?drafts=\nreturn {}"];
  await go("scripts/aside");
  await signIn(page, mia);
  await source.fill("-- another draft");
  await go("scripts/saga");
  await see(page, "[role=status]", "A new script");
  signalNode(1, "SIGKILL");
  await see(page, "#notice", "Go on at");
  await source.fill(text);
  await page.locator("#notice a", { hasText: "node 2" }).click();
  await page.getByLabel("Token").fill(noor);
  assert.match(page.url(), /#\/scripts\/saga$/);
  await press(page, "Sign in");
  await see(page, "[role=status]", "A new script");
  await signIn(page, mia);
  await see(page, "[role=status]", "came with the link");
  assert.equal(await source.inputValue(), text);
  await see(page, ".scripts li", /aside.*unsaved/);
  await press(page, "Deploy");
  await see(page, "[role=status]", /deployed code.*Deployed/);
});
