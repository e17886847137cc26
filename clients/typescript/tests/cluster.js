// A cluster of real processes, and stand-ins for its nodes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { fromClusterFile } from "lanternfall/node";

export const REPOSITORY = fileURLToPath(new URL("../../..", import.meta.url));
export const PROGRAM = process.env.LANTERNFALL ?? join(REPOSITORY, "target/debug/lanternfall");

export const newFolder = () => mkdtempSync(join(tmpdir(), "lanternfall-client-"));

/** A loopback address on which no one else listens, so that any port is free. */
export const ownAddress = () => `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;

/** A cluster file that names these URLs as its nodes. */
export const fileFor = (scope, token, ...urls) => fileOf(scope, { token, nodes: urls.map((http) => ({ http })) });

/** A copy of a cluster file, with other fields. */
export const fileWith = (scope, file, fields) =>
  fileOf(scope, { ...JSON.parse(readFileSync(file, "utf8")), ...fields });

function fileOf(scope, fields) {
  const file = join(newFolder(), "cluster.json");
  scope.after(() => rmSync(dirname(file), { recursive: true }));
  writeFileSync(file, JSON.stringify(fields));
  return file;
}

/** It runs until the test or file whose `after` is given ends. */
export const startCluster = (scope, ...options) => startIn(newFolder(), scope, options);

/** Another world that takes the same tokens, as the rehearsal of a restore does. */
export function startTwin(scope, of) {
  const [folder, credentials] = [newFolder(), ".lanternfall/credentials"];
  cpSync(join(of.folder, credentials), join(folder, credentials), { recursive: true });
  return startIn(folder, scope, ["--nodes", "4"]);
}

/** The world that `lanternfall demo` leaves. */
export function startDemo(scope) {
  const folder = newFolder();
  execFileSync(PROGRAM, ["demo", "--exit", "--port", "0"], { cwd: folder });
  rmSync(join(folder, ".lanternfall/cluster.json"), { force: true });
  return startIn(folder, scope, []);
}

async function startIn(folder, scope, options) {
  const file = join(folder, ".lanternfall/cluster.json");
  const up = spawn(PROGRAM, ["up", "--port", "0", ...options], { cwd: folder, stdio: "ignore" });
  const ended = once(up, "exit");
  scope.after(async () => {
    up.kill();
    await ended;
    rmSync(folder, { recursive: true });
  });
  for (const deadline = Date.now() + 60_000; !existsSync(file); await sleep(50)) {
    assert.ok(up.exitCode === null && Date.now() < deadline, "the cluster did not start");
  }
  const { token, nodes } = JSON.parse(readFileSync(file, "utf8"));
  const signal = (id, name) => process.kill(nodes.find((node) => node.id === id).pid, name);
  return { folder, file, token, nodes, signal, world: await fromClusterFile(file) };
}

export async function serve(scope, answer) {
  const server = createServer(answer).listen(0, "127.0.0.1");
  scope.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Passes each request on to the node, and hangs up in place of each answer that `loses` picks. */
export const losingProxy = (scope, node, loses) =>
  serve(scope, async (request, response) => {
    const { method, headers, url } = request;
    const answer = await fetch(node.http + url, {
      method,
      headers,
      body: method === "GET" ? undefined : await buffer(request),
    });
    const text = await answer.text();
    if (method !== "GET" && (await loses(answer))) response.destroy();
    else response.writeHead(answer.status).end(text);
  });
