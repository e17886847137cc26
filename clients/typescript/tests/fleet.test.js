// Bugs 6504 and 6505: clients go on when machines come and go, and when one node is not what its address promises.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { newFolder, ownAddress, PROGRAM, startCluster } from "./cluster.js";
import { HTTP_PERFORMERS } from "./performers.js";

const PORT = 18_400;

test(
  "files and running clients outlive every founder, though no certificate names the new machines",
  { timeout: 600_000 },
  async (t) => {
    const [cwd, machines, network] = [newFolder(), [], ownAddress().replace(/\d+$/, "")];
    t.after(async () => {
      await Promise.all(machines.filter((it) => it.kill()).map((it) => once(it, "exit")));
      rmSync(cwd, { recursive: true });
    });
    const run = async (line) => (await promisify(execFile)(PROGRAM, line.split(" "), { cwd })).stdout;
    const read = (name) => JSON.parse(readFileSync(join(cwd, name), "utf8"));
    function startMachines(file, numbers, ...options) {
      const hosts = numbers.map((number) => network + number);
      writeFileSync(join(cwd, file), hosts.map((host) => `${host} http=${PORT}\n`).join(""));
      const words = (host) => [
        "host",
        host,
        `--hosts=${file}`,
        "--credentials=keys",
        `--dir=${host}`,
        "--shards-per-node=1",
      ];
      return () =>
        machines.push(...hosts.map((host) => spawn(PROGRAM, [...words(host), ...options], { cwd, stdio: "ignore" })));
    }
    const startFounders = startMachines("hosts", [1, 2, 3, 4]);
    await run("credentials keys --hosts hosts");
    await run("cluster-file --hosts hosts --credentials keys --out cluster.json");
    startFounders();
    const operate = (line) => run(`${line} --cluster cluster.json --timeout-ms 60000`);
    await operate("found");
    await operate("spawn ada");
    copyFileSync(join(cwd, "cluster.json"), join(cwd, "first.json"));
    const { token } = read("cluster.json");
    const start = (name) =>
      Promise.all(Object.values(HTTP_PERFORMERS).map((it) => it(t, join(cwd, name), token, 60_000)));
    const visit = (clients) => Promise.all(clients.map((ask) => ask("write", ["ada"], { add: { visits: 1 } })));
    const running = await start("first.json");
    await visit(running);

    startMachines("new-hosts", [11, 12, 13, 14], `--join=${network}1:${PORT + 1}`)();
    do await operate("token game north --client-file north.json");
    while (read("north.json").nodes.length < 8 && !(await sleep(200, null, { signal: t.signal })));
    // A client that is in use asks for the nodes every two seconds.
    await sleep(2100);
    await visit(running);
    await operate("drain 1 2 3 4");
    await Promise.all(machines.splice(0, 4).map((it) => it.kill() && once(it, "exit")));

    await visit([...running, ...(await start("north.json"))]);
    assert.deepEqual(
      read("cluster.json").nodes.map(({ id }) => id),
      [5, 6, 7, 8],
    );
    assert.match(await operate("token list"), /north/);
    assert.equal(JSON.parse(await operate("get ada --json")).state.visits, 4 * running.length);
  },
);

for (const options of [["--tls"], []]) {
  test(`a node of another world, ${options[0] ? "with its own certificate" : "which does not know the token"}, stops no client`, async (t) => {
    const [home, other] = await Promise.all([1, 2].map(() => startCluster(t, "--nodes=4", ...options)));
    await home.world.create("ada");
    const fileOf = (name, nodes) => {
      writeFileSync(join(home.folder, name), JSON.stringify({ ...JSON.parse(readFileSync(home.file, "utf8")), nodes }));
      return join(home.folder, name);
    };
    const mixed = fileOf("mixed.json", [other.nodes[0], other.nodes[1], home.nodes[0]]);
    for (const start of Object.values(HTTP_PERFORMERS)) {
      // Each begins at a node of its own choice.
      for (let round = 0; round < 4; round += 1) {
        const [writer, watcher] = await Promise.all([1, 2].map(() => start(t, mixed, home.token, 30_000)));
        const version = await writer("write", ["ada"], { add: { visits: 1 } });
        assert.equal((await watcher("watch", ["ada"]).then(() => watcher("next"))).version, version);
      }
    }
  });
}
