// Gives a test file its own `lanternfall demo` and a real browser. With SCREENSHOTS set to a folder, it saves each page.
// DEMO_OPTIONS shapes the cluster.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

/** @import { Browser, Page, Request } from "playwright-core" */

const PROGRAM = process.env.LANTERNFALL ?? fileURLToPath(new URL("../../../target/debug/lanternfall", import.meta.url));

export const folder = mkdtempSync(join(tmpdir(), "lanternfall-console-"));
const clusterFile = join(folder, "cluster.json");
const options = process.env.DEMO_OPTIONS?.split(" ") ?? [];
const demo = spawn(PROGRAM, ["demo", "--port", "0", "--dir", folder, ...options], {
  stdio: ["ignore", "pipe", "inherit"],
});
const ended = once(demo, "exit");
let link = "";
/** @type {Browser} */
let browser;

/** @param {string[]} args */
export const lanternfall = (...args) =>
  execFileSync(PROGRAM, [...args, "--cluster", clusterFile], { encoding: "utf8" });

before(async () => {
  for await (const line of createInterface(demo.stdout)) {
    link = /http\S+#token=\S+/.exec(line)?.[0] ?? link;
    if (line.startsWith("Ctrl-C")) break;
  }
  assert.ok(link, "the demo prints the console's link");
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
});

after(async () => {
  await browser?.close();
  demo.kill();
  await ended;
  rmSync(folder, { recursive: true });
});

/** @param {string} name @param {string} source */
export function deploy(name, source) {
  writeFileSync(join(folder, `${name}.luau`), source);
  lanternfall("deploy", join(folder, `${name}.luau`));
}

export const edition = (/** @type {number} */ number) => `return { edition = function() return ${number} end }`;
export const running = (/** @type {string} */ id) => JSON.parse(lanternfall("send", id, "edition", "--json")).result;
export const apples = (/** @type {string} */ id) => JSON.parse(lanternfall("get", id, "--json")).items.apple;

/**
 * Lets each matching request apply and drops its answer, until `unroute` is called.
 * @param {Page} page
 * @param {string} pattern
 */
export const loseAnswers = (page, pattern, times = Infinity) =>
  page.route(pattern, async (route) => (await route.fetch(), route.abort()), { times });

/**
 * A test in a signed-in page. It also fails on an uncaught error, a breach of the policy or a request to another host.
 * @param {string} name
 * @param {(page: Page, go: (route: string) => Promise<unknown>) => Promise<void>} body
 */
export function inBrowser(name, body) {
  test(name, async () => {
    const context = await browser.newContext({ viewport: { width: 1360, height: 812 } });
    const page = await context.newPage();
    const { origin } = new URL(link);
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
    /** @type {{ http: string }[]} */
    const nodes = JSON.parse(readFileSync(clusterFile, "utf8")).nodes;
    /** A page may be left for another node's, but asks only its own node for anything. @param {Request} request */
    const isOwn = (request) =>
      nodes.some(({ http }) => request.url().startsWith(`${http}/`)) &&
      (request.isNavigationRequest() || request.url().startsWith(`${new URL(page.url()).origin}/`));
    page.on("request", (request) => isOwn(request) || faults.push(request.url()));
    await page.goto(link);
    try {
      await body(page, (route) => page.goto(`${origin}/#/${route}`));
    } finally {
      if (process.env.SCREENSHOTS && !page.isClosed())
        await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
      await context.close();
    }
    assert.deepEqual(faults, []);
  });
}

/**
 * @param {Page} page
 * @param {string} name
 */
export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/**
 * Another tab of the same browser, signed in as the operator.
 * @param {Page} page
 * @param {string} route
 */
export async function openTab(page, route) {
  const tab = await page.context().newPage();
  await tab.goto(link);
  await tab.goto(`${new URL(link).origin}/#/${route}`);
  return tab;
}

/**
 * @param {Page} page
 * @param {string} token
 */
export async function signIn(page, token) {
  await press(page, "Sign out");
  await page.getByLabel("Token").fill(token);
  await press(page, "Sign in");
}

/**
 * @param {number} id
 * @param {NodeJS.Signals} signal
 */
export const signalNode = (id, signal) =>
  process.kill(JSON.parse(readFileSync(clusterFile, "utf8")).nodes[id - 1].pid, signal);

/** @param {number} index */
export const killSwitch = (index) =>
  process.kill(JSON.parse(readFileSync(clusterFile, "utf8")).machines[index].pid, "SIGKILL");
