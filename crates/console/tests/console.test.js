// The console in a real browser, against `lanternfall demo`. With SCREENSHOTS set to a folder, it saves each page.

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

/** @import { Browser, Page } from "playwright-core" */

const PROGRAM = process.env.LANTERNFALL ?? fileURLToPath(new URL("../../../target/debug/lanternfall", import.meta.url));
const MARKUP = `<img src=x onerror="document.title='run'"><b id="planted">bold</b>`;

const folder = mkdtempSync(join(tmpdir(), "lanternfall-console-"));
const clusterFile = join(folder, "cluster.json");
const demo = spawn(PROGRAM, ["demo", "--port", "0", "--dir", folder], { stdio: ["ignore", "pipe", "inherit"] });
const ended = once(demo, "exit");
let link = "";
/** @type {Browser} */
let browser;

/** @param {string[]} args */
const lanternfall = (...args) => execFileSync(PROGRAM, [...args, "--cluster", clusterFile], { encoding: "utf8" });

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

/**
 * A test in a signed-in page. It also fails on an uncaught error, a breach of the policy or a request to another host.
 * @param {string} name
 * @param {(page: Page, go: (route: string) => Promise<unknown>) => Promise<void>} body
 */
function inBrowser(name, body) {
  test(name, async () => {
    const page = await browser.newPage({ viewport: { width: 1360, height: 812 } });
    const { origin } = new URL(link);
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
    page.on("request", (request) => request.url().startsWith(origin) || faults.push(request.url()));
    await page.goto(link);
    try {
      await body(page, (route) => page.goto(`${origin}/#/${route}`));
    } finally {
      if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
      await page.close();
    }
    assert.deepEqual(faults, []);
  });
}

/**
 * @param {Page} page
 * @param {string} name
 */
const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

inBrowser("the demo world is live", async (page) => {
  await see(page, '[data-object="left-rig:light"]', /read v\d+, \d+ ms old/);
  assert.doesNotMatch(page.url(), /token/);
  const beam = page.locator(".light-0 .beam");
  await page.locator(`.light-0 .beam:not([d="${await beam.getAttribute("d")}"])`).waitFor();

  await press(page, "bo touches");
  await see(page, ".feed .tag", "locked");
  await see(page, ".feed li", /counted 0 brass-key on bo: v\d+, \d+ ms old/);
  for (const coins of [15, 5]) {
    await press(page, "bo buys");
    await see(page, '[data-object="bo"] .chip', new RegExp(`^${coins} coins`));
  }
  await press(page, "bo buys");
  await see(page, ".feed .tag", "insufficient");
  await see(page, '[data-object="market:stall"]', "3 sold");
  await press(page, "ada touches");
  await see(page, ".feed .tag", "welcome");
  await page.locator(".door.open").waitFor();
});

inBrowser("a script is edited, refused, deployed and rolled back", async (page, go) => {
  await go("scripts/greeter");
  const source = page.getByLabel("Source");
  await source.fill("local greeter = {}\nfunction greeter.greet(self)\n    return = 1\nend\nreturn greeter");
  await press(page, "Deploy");
  await see(page, ".gutter .bad", "3");
  for (const answer of ["hello", "goodbye"]) {
    await source.fill(`return { greet = function() print("said ${answer}") return "${answer}" end }`);
    await Promise.all([page.waitForResponse((sent) => sent.request().method() === "PUT"), press(page, "Deploy")]);
  }
  await press(page, "Roll back");
  await see(page, "[role=status]", "Rolled back");
  assert.match(await source.inputValue(), /hello/);

  await go("objects/porch:greeter");
  await page.getByLabel("Script", { exact: true }).fill("greeter");
  await press(page, "Spawn it");
  await see(page, "dd a", "greeter");
  await page.getByLabel("Handler").fill("greet");
  await press(page, "Send");
  await see(page, "output pre", '"hello"');
  await go("scripts/greeter");
  await see(page, ".log li", "said hello");
  await see(page, ".list li", /greeter.*runs 1 /);
});

inBrowser("markup stays text", async (page, go) => {
  await go("scripts/echo");
  const shout = "function(self, event) print(event.args) world.emit('said', event.args) return event.args end";
  await page.getByLabel("Source").fill(`return { shout = ${shout}, fail = function(_, event) error(event.args) end }`);
  await press(page, "Deploy");
  await see(page, "[role=status]", "Deployed");
  lanternfall("spawn", "cave:echo", "--script", "echo", "--state", JSON.stringify({ [MARKUP]: MARKUP }));

  await go("objects/cave:echo");
  const quoted = JSON.stringify(MARKUP);
  await see(page, ".state", `${quoted}: ${quoted}`);
  await page.getByLabel("Args").fill(quoted);
  await page.getByLabel("Handler").fill("shout");
  await press(page, "Send");
  await see(page, "output pre", quoted);
  await see(page, ".log li", `emit said${quoted}`);
  await see(page, ".log li:has(time)", MARKUP);
  await page.getByLabel("Handler").fill("fail");
  await press(page, "Send");
  await see(page, "output .problem", MARKUP);
  await see(page, ".log .problem", MARKUP);
  assert.equal(await page.locator("main img, #planted").count(), 0);
  assert.equal(await page.title(), "Lanternfall");
});

inBrowser("an operator opens a creator's script from its object", async (page, go) => {
  const [file, token] = [join(folder, "kite.luau"), lanternfall("token", "creator", "mia").trim()];
  writeFileSync(file, "return { fly = function() return 'by mia' end }");
  lanternfall("deploy", file, "--token", token);
  lanternfall("spawn", "beach:kite", "--script", "kite", "--token", token);
  await go("objects/beach:kite");
  await page.locator("dd a").click();
  await see(page, "[role=status]", "This is the deployed code");
  assert.match(await page.getByLabel("Source").inputValue(), /by mia/);
});

inBrowser("a wrong token is refused", async (page) => {
  await press(page, "Sign out");
  await page.getByLabel("Token").fill("wrong");
  await press(page, "Sign in");
  await see(page, ".problem", "That token was refused");
});

inBrowser("2,000 made-up nodes can be searched and sorted", async (page, go) => {
  let polls = 0;
  await page.route("**/v1/cluster", (route) => {
    polls += 1;
    const nodes = Array.from({ length: 2000 }, (_, at) => {
      const node = { id: at + 1, up: at % 700 !== 699, http: `https://host-${at >> 1}.example:7400`, zone: "a" };
      const load = ((at * 7919) % 100) / 25;
      const totals = { requests: polls * load * 15000, cpu_s: polls * load, takeovers: 0, memory_bytes: 250e6 };
      const figures = { ready: true, owned: 4, objects: 200000, p50_ms: 2, p99_ms: at === 1233 ? 480 : 9, ...totals };
      return node.up ? { ...node, ...figures } : node;
    });
    return route.fulfill({ json: { shards: 8000, nodes } });
  });
  await go("cluster");
  await see(page, ".tile", "1,998 of 2,000");
  assert.equal(await page.locator(".map i").count(), 2000);
  assert.equal(await page.locator("tbody tr").count(), 50);
  await press(page, "HTTP p99 ms");
  assert.deepEqual((await page.locator("td:first-child").allTextContents()).slice(0, 3), ["700", "1400", "1234"]);
  await page.locator('.map [data-node="1999"]').click();
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["1999"]);
  await page.getByLabel("Filter nodes").fill("");
  await see(page, ".tile", /Requests a second[1-9]/);
});

// Last, because the node stays down.
inBrowser("a failover shows on the cluster page", async (page, go) => {
  await go("cluster");
  await see(page, ".tile", "5 of 5");
  process.kill(JSON.parse(readFileSync(clusterFile, "utf8")).nodes[2].pid, "SIGKILL");
  await see(page, ".feed li", "node 3 stopped answering");
  await see(page, ".feed li", /took over \d+ shard/);
  await see(page, ".tile", "4 of 5");
});
