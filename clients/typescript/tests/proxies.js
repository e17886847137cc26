// A cluster whose every address, HTTP and binary, is a proxy's. Each token has a line of its own, which can be harmed.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "lanternfall";
import { newFolder, ownAddress, PROGRAM } from "./cluster.js";

const NODES = [1, 2, 3, 4];

const dial = (target) => connect({ ...target, noDelay: true }).on("error", () => {});

/** One client's connection, as a harm sees it. */
class Connection {
  /** All that the client has sent. */
  sent = Buffer.alloc(0);

  constructor(client, target) {
    Object.assign(this, { client, target, node: dial(target) });
  }

  cut() {
    this.client.destroy();
    this.node.destroy();
  }

  /** Sends all of that again, over a connection that the client knows nothing of. */
  repeat() {
    const copy = dial(this.target).resume();
    copy.write(this.sent);
    return sleep(300).then(() => copy.destroy());
  }
}

/** A harm's `up` and `down` may each take over a chunk. Chunks keep their order, however long that takes. */
function relay(connection, harms) {
  const carry = async (way, from, to) => {
    for await (const chunk of from) {
      if (way === "up") connection.sent = Buffer.concat([connection.sent, chunk]);
      const [, harm] = [...harms].find(([token]) => connection.sent.includes(token)) ?? [];
      const pass = (bytes = chunk) => to.write(bytes);
      await (harm?.[way] ? harm[way]({ chunk, pass, connection }) : pass());
    }
  };
  const { client, node } = connection;
  const cut = () => connection.cut();
  carry("up", client, node).then(cut, cut);
  carry("down", node, client).then(cut, cut);
}

/** `harms` says what to do to each token's traffic. `world` is a client that goes past the proxies. */
export async function startBehindProxies(scope) {
  // The nodes take the proxies' port numbers on a loopback address of their own, where no one else can have them.
  const host = ownAddress();
  const [folder, harms, servers, processes] = [newFolder(), new Map(), [], []];
  scope.after(async () => {
    await Promise.all(processes.filter((it) => it.kill("SIGKILL")).map((it) => once(it, "exit")));
    servers.forEach((server) => server.close());
    rmSync(folder, { recursive: true });
  });
  async function startProxy() {
    const accept = (client) => relay(new Connection(client, { host, port: client.localPort }), harms);
    const server = createServer({ noDelay: true }, accept).listen(0, "127.0.0.1");
    servers.push(server);
    await once(server, "listening");
    return server.address().port;
  }
  const ports = await Promise.all(NODES.map(async () => ({ http: await startProxy(), port: await startProxy() })));
  const hosts = ports.map(({ http, port }, at) => `127.0.0.1 machine=m${at} http=${http} port=${port}\n`);
  writeFileSync(join(folder, "hosts"), hosts.join(""));
  const shared = ["--hosts=hosts", "--credentials=credentials", "--plaintext"];
  execFileSync(PROGRAM, ["credentials", "credentials"], { cwd: folder });
  execFileSync(PROGRAM, ["cluster-file", ...shared, "--out=cluster.json"], { cwd: folder });
  const direct = ports.map(({ port }) => `--via=127.0.0.1:${port}=${host}:${port}`);
  const start = (...words) => processes.push(spawn(PROGRAM, words, { cwd: folder, stdio: "ignore" }));
  for (const id of NODES) {
    const { http, port } = ports[id - 1];
    start(
      "node",
      ...shared,
      ...direct,
      `--id=${id}`,
      `--dir=${id}`,
      `--http=${host}:${http}`,
      `--listen=${host}:${port}`,
    );
  }
  const urls = ports.map(({ http }) => `http://${host}:${http}`);
  const awaitAll = async (path) => {
    const signal = AbortSignal.timeout(60_000);
    for (const url of urls) while (!(await fetch(url + path).catch(() => null))?.ok) await sleep(50, null, { signal });
  };
  await awaitAll("/healthz");
  start("found", "--cluster=cluster.json", "--timeout-ms=60000");
  await awaitAll("/readyz");
  const file = join(folder, "cluster.json");
  return { file, harms, world: new Client(urls, JSON.parse(readFileSync(file, "utf8")).token, { timeout_ms: 60_000 }) };
}
