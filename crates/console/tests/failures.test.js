// Nodes that fail. Each test leaves the cluster worse for the next.

import assert from "node:assert/strict";
import { inBrowser, openTab, see, signalNode } from "./stage.js";

inBrowser("a pause of the node that serves the page is shown until it ends", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "5 of 5");
  signalNode(1, "SIGSTOP");
  try {
    await see(page, "#notice", "Node 1, which serves this page, is down");
  } finally {
    signalNode(1, "SIGCONT");
  }
  await see(page, ".feed li", "node 1 answers again");
  await page.locator("#notice").waitFor({ state: "hidden" });
});

inBrowser("a failover shows on the cluster page", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "5 of 5");
  signalNode(3, "SIGKILL");
  await see(page, ".feed li", "node 3 stopped answering");
  await see(page, ".tile", "4 of 5");
  const failovers = (/** @type {typeof page} */ tab) => tab.locator(".card", { hasText: /^Failovers/ }).locator("li");
  const failover = failovers(page).filter({ hasText: /is taken over by node \d, because node 3 .* was silent/ });
  const hasText = String(await failover.first().textContent());
  await failovers(await openTab(page, "cluster"))
    .filter({ hasText })
    .waitFor();
});

inBrowser("with two nodes down, the shards that wait are named", async (page, go) => {
  const world = await openTab(page, "world");
  await see(world, ".legend", /ms old/);
  await go("cluster");
  signalNode(4, "SIGKILL");
  await see(page, ".banner", /\d+ of 20 shards wait.*among 3, 4/);
  assert.deepEqual(await page.locator("td .tag").allTextContents(), ["down", "down", "waiting", "waiting", "waiting"]);
  await see(world, ".legend", /no news for|lost the performer/);
});

inBrowser("the death of the node that serves the page is shown, with a way to the others", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "3 of 5");
  signalNode(1, "SIGKILL");
  await see(page, ".feed li", "node 1 stopped answering");
  await see(page, ".tile", "? of 5");
  assert.deepEqual(await page.locator("td .tag").allTextContents(), ["down", "down", "down", "unknown", "unknown"]);
  const other = await page.context().newPage();
  await other.goto(String(await page.locator("#notice a", { hasText: "node 2" }).getAttribute("href")));
  await see(other, "h2", "Sign in");
});
