// Every call of every HTTP client, through a real nginx. One of the clients runs in a real browser.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { inChromium, newPage } from "./browser.js";
import { fileFor, PROGRAM, REPOSITORY, startCluster } from "./cluster.js";
import { startNginx } from "./nginx.js";
import { HTTP_PERFORMERS } from "./performers.js";

const SHOP = `return {
  echo = function(_, event) return event.args end,
  ring = function(_, event) world.emit("rang", event.args) world.emit("kept", 1, { keep = true }) end,
  order = function(self) world.send(self.id, "jam") end,
  jam = function() error("jammed") end,
}`;

/** The methods of the client's own source, in the form of a performer's calls. */
const METHODS = [
  ...readFileSync(new URL("../src/client.ts", import.meta.url), "utf8").matchAll(/^ {2}(?:async \*?)?([a-z]\w*)[(<]/gm),
]
  .map(([, name]) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`))
  .filter((name) => name !== "constructor");

async function makeEveryCall(perform) {
  const made = new Set();
  const ask = (call, ...rest) => (made.add(call), perform(call, ...rest));
  const first = async (...call) => (await ask(...call), ask("next"));
  const until = async (isWanted, ...call) => {
    for (let answer; ; await sleep(20)) if (isWanted((answer = await ask(...call)))) return answer;
  };
  const showing = (text) => until((update) => JSON.stringify(update).includes(text), "next");

  const hash = await ask("deploy", ["shop", SHOP]);
  await ask("deploy", ["shop", `${SHOP} -- again`], { replaces: hash });
  assert.equal(await ask("rollback", ["shop"]), hash);
  assert.equal((await ask("versions", ["shop"]))[0], hash);
  assert.deepEqual(await first("scripts"), ["operator", "shop"]);
  await ask("create", ["ada"], { items: { coins: 5 } });
  await ask("create", ["fair:shop"]);
  await ask("set_script", ["fair:shop", "shop"]);
  // Over the 1 MiB that nginx takes in one request, in characters of three bytes.
  const murals = Array.from({ length: 100 }, (_, at) => ({
    id: `hall:mural${at}`,
    state: { text: "林".repeat(9000) },
  }));
  assert.equal(await ask("load", [murals]), 100);
  const version = await ask("write", ["ada"], { set: { hat: "red" }, key: "café 1" });
  assert.equal(await ask("write", ["ada"], { set: { hat: "red" }, key: "café 1" }), version);
  assert.equal((await ask("get", ["ada"], { max_age_ms: 1000, min_version: version })).state.hat, "red");
  await assert.rejects(ask("get", ["nobody"]), { code: "not_found" });
  assert.equal((await ask("send", ["fair:shop", "echo"], { args: "hi" })).result, "hi");
  const echoes = murals.map(({ state }, at) => ["send", ["fair:shop", "echo"], { args: [at, state.text] }]);
  const heard = await ask("together", echoes);
  assert.deepEqual(
    heard.map(({ answer, error }) => error ?? answer.result[0]),
    [...echoes.keys()],
  );
  await ask("transfer", ["ada", "fair:shop", { coins: 2 }]);
  assert.deepEqual((await ask("transfers", ["ada"]))[0].gave, { coins: 2 });
  await ask("send", ["fair:shop", "echo"], { avatar: "ada", offer: { give: { coins: 1 }, lasts_ms: 600_000 } });
  assert.equal(await ask("withdraw", ["fair:shop", "ada"]), true);
  assert.deepEqual(await ask("place", ["ada", "fair"]), await ask("stay", ["ada"]));
  const mint_unique = { name: "chair", properties: { script: "shop" } };
  const { item } = await ask("mend", ["ada"], { mint_unique, stores: { best: { a: 2, b: 1 } } });
  assert.equal((await ask("store_top", ["ada", "best", 1], { skip: 1 }))[0].key, "b");
  assert.equal(await ask("store_ahead", ["ada", "best", 1]), 1);
  assert.equal(await ask("pack", [await ask("place_thing", ["ada", item], { region: "fair" })]), item);
  await ask("announce", ["fair", ["ada"]]);
  const framed = await ask("frame", ["fair", 1, { ada: [1, 2, 3] }], {
    events: [{ object: "fair:shop", name: "echo", args: 7 }],
  });
  assert.deepEqual([framed.positions_error ?? null, framed.results[0].result], [null, 7]);
  assert.deepEqual((await ask("newest_frame", ["fair"])).positions, { ada: [1, 2, 3] });
  assert.equal(typeof (await ask("owner", ["ada"])), "number");
  assert.equal(await first("list_region", ["fair"]), "fair:shop");
  assert.equal(typeof (await first("objects_of", ["operator"])), "string");

  for (const [call, subject] of [
    ["watch", "fair:shop"],
    ["watch_all", ["fair:shop"]],
    ["watch_region", "fair"],
  ]) {
    await ask(call, [subject]);
    await showing(call === "watch_region" ? "synced" : "fair:shop");
    await ask("send", ["fair:shop", "ring"], { args: `for ${call}` });
    await showing(`for ${call}`);
  }
  while (!(await first("feed"))) await sleep(20);

  await ask("send", ["fair:shop", "order"]);
  await until((failed) => failed.length > 0, "failed", ["fair:shop"]);
  assert.equal(await ask("retry_failed", ["fair:shop"]), 1);
  await until((count) => count === 1, "clear_failed", ["fair:shop"]);
  assert.ok(Array.isArray((await ask("top")).rows) && Array.isArray((await ask("traces")).traces));
  assert.match(await ask("make_token", ["game", "north"]), /north/);
  await ask("set_suspended", ["rook", true]);
  assert.equal(await first("suspended"), "rook");
  await ask("delete", ["hall:mural0"]);
  await ask("delete_script", ["shop"]);
  assert.deepEqual([METHODS.length > 30, METHODS.filter((name) => !made.has(name))], [true, []]);
}

/** The commands that speak HTTP. The others speak the binary protocol, and never pass such a proxy. */
async function runEveryCommand(world, file) {
  const run = async (...words) =>
    (await promisify(execFile)(PROGRAM, [...words, `--cluster=${file}`, "--timeout-ms=60000"])).stdout;
  await world.deploy("shop", "return { say = function() print('hello there') end }");
  await world.create("fair:shop", { script: "shop" });
  await world.send("fair:shop", "say");
  const token = (await run("token", "game", "north")).trim();
  assert.match(await run("token", "list"), /north/);
  await run("token", "revoke", (await run("token", "rotate", token)).trim());
  assert.match(await run("logs"), /hello there/);
  assert.match(await run("scripts"), /shop/);
  for (const words of [["top"], ["trace"], ["upgrade", "status"], ["scripts", "--delete", "shop"]]) await run(...words);
}

const plainly = (locations) => (address) => `server { listen ${address}; ${locations} }`;
const PROXIES = {
  async "with its defaults"(t) {
    const { nodes, token, world } = await startCluster(t, "--nodes=4");
    const address = await startNginx(t, plainly(`location / { proxy_pass ${nodes[0].http}; }`));
    return { token, world, address, file: fileFor(t, token, `http://${address}`) };
  },
  async "under a path"(t) {
    const { nodes, token, world } = await startCluster(t, "--nodes=4");
    const address = await startNginx(
      t,
      plainly(`location / { return 404; } location /copy/ { proxy_pass ${nodes[0].http}/; }`),
    );
    return { token, world, address, file: fileFor(t, token, `http://${address}/copy`) };
  },
  /** One of its nodes is dead. The proxy borrows the nodes' certificate. */
  async "as in deploy/"(t, { losesNode = true } = {}) {
    const { folder, file: own, nodes, token, world, signal } = await startCluster(t, "--tls");
    const [credentials, upstreams] = [
      join(folder, ".lanternfall/credentials"),
      nodes.map(({ http }) => new URL(http).host),
    ];
    const address = await startNginx(t, (address) =>
      readFileSync(join(REPOSITORY, "deploy/nginx.conf"), "utf8")
        .replace(/10\.0\.\d\.\d:7400/g, () => upstreams.shift())
        .replace("listen 443", `listen ${address}`)
        .replaceAll("/etc/lanternfall/proxy", `${credentials}/node`)
        .replace("/etc/lanternfall/ca", `${credentials}/ca`),
    );
    if (losesNode) signal(2, "SIGKILL");
    const file = join(folder, "proxied.json");
    writeFileSync(
      file,
      JSON.stringify({ ...JSON.parse(readFileSync(own, "utf8")), nodes: [{ http: `https://${address}` }] }),
    );
    return { token, world, file };
  },
};

describe("through nginx", { concurrency: 3 }, () => {
  for (const [how, start] of Object.entries(PROXIES)) {
    // A browser would need the cluster's authority in its own store.
    const performers = { ...HTTP_PERFORMERS, ...(how !== "as in deploy/" && { "TypeScript in Chromium": inChromium }) };
    for (const [name, perform] of Object.entries(performers)) {
      test(`${how}, ${name} makes every call`, { timeout: 300_000 }, async (t) => {
        const { file, token } = await start(t);
        await makeEveryCall(await perform(t, file, token, 30_000));
      });
    }
    test(`${how}, the command line runs`, async (t) => {
      // A command that gathers from all nodes fails if one is missing.
      const { file, world } = await start(t, { losesNode: false });
      await runEveryCommand(world, file);
    });
  }

  test("under a path, the console shows an object live and changes it", async (t) => {
    const { address, token, world } = await PROXIES["under a path"](t);
    await world.deploy("bell", "return { ring = function(self) self.state.sound = 'ding' .. 'dong' end }");
    await world.create("tower:bell", { script: "bell" });
    const [host, port] = address.split(":");
    const page = await newPage(t, "staff.test", host);
    page.on("pageerror", (error) => t.diagnostic(error.message));
    await page.goto(`http://staff.test:${port}/copy/#token=${token}`);
    await page.getByRole("button", { name: "Sign out" }).waitFor();
    await page.goto(`http://staff.test:${port}/copy/#/objects/tower:bell`);
    await page.getByLabel("Handler").fill("ring");
    await page.getByRole("button", { name: "Send", exact: true }).click();
    await page.getByText("dingdong").first().waitFor();
    await world.write("tower:bell", { set: { sound: "clang" } });
    await page.getByText("clang").first().waitFor();
  });

  test("a batch's quick answers are not held back for its slow one", async (t) => {
    const { file, token, world } = await PROXIES["with its defaults"](t);
    await world.deploy("bed", "return { doze = function(self) while not self.state.woken do world.sleep(50) end end }");
    await world.create("inn:bed", { script: "bed" });
    const calls = [
      { method: "POST", path: "/v1/objects/inn:bed/events/doze" },
      { method: "GET", path: "/v1/objects/inn:bed" },
    ];
    const [{ http }] = JSON.parse(readFileSync(file, "utf8")).nodes;
    const { body } = await fetch(`${http}/v1/batch?timeout_ms=30000`, {
      method: "POST",
      headers: { authorization: `Bearer ${token}` },
      body: calls.map((call) => JSON.stringify(call)).join("\n"),
    });
    let text = "";
    for await (const chunk of body.pipeThrough(new TextDecoderStream())) {
      text += chunk;
      await world.write("inn:bed", { set: { woken: true } });
    }
    assert.deepEqual(text.match(/"line":\d,"status":\d+/g), ['"line":2,"status":200', '"line":1,"status":200']);
  });
});

test("a balancer may check a node's health with OPTIONS", async (t) => {
  const { nodes } = await startCluster(t, "--nodes=4");
  for (const path of ["/healthz", "/servingz"]) {
    assert.equal((await fetch(nodes[0].http + path, { method: "OPTIONS" })).status, 200, path);
  }
});

test("a store's key with a slash is read whole through a proxy that decodes paths", async (t) => {
  const { token, world, address } = await PROXIES["under a path"](t);
  const prices = { "wren/sword": 5, "x/../bo": 1, bo: 999 };
  await world.create("fair:shop");
  await world.write("fair:shop", { stores: { prices } });
  for (const [key, value] of Object.entries(prices)) {
    const url = `http://${address}/copy/v1/objects/fair:shop/stores/prices?${new URLSearchParams({ key, timeout_ms: 30_000 })}`;
    assert.equal((await (await fetch(url, { headers: { Authorization: `Bearer ${token}` } })).json()).value, value);
  }
});
