// A real nginx, in a folder of its own.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { newFolder, ownAddress } from "./cluster.js";

const PORT = 18_080;

/** `siteAt` gives the inside of the `http` block, for the address on which to listen. All else is as nginx has it. */
export async function startNginx(scope, siteAt) {
  const [folder, host] = [newFolder(), ownAddress()];
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${folder}/${it};`);
  const own = `daemon off; master_process off; pid ${folder}/pid; ${process.getuid() === 0 ? "user root;" : ""}`;
  const file = join(folder, "nginx.conf");
  writeFileSync(file, `${own} events {} http { access_log off; ${paths.join(" ")}\n${siteAt(`${host}:${PORT}`)}\n}`);
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  const nginx = spawn("nginx", ["-c", file, "-e", join(folder, "errors")], { env, stdio: "inherit" });
  const ended = once(nginx, "exit");
  scope.after(async () => {
    nginx.kill();
    await ended;
    rmSync(folder, { recursive: true });
  });
  for (; ; await sleep(20)) {
    assert.equal(nginx.exitCode, null, "nginx did not start");
    const socket = connect(PORT, host);
    const isUp = await once(socket, "connect").catch(() => false);
    socket.destroy();
    if (isUp) return `${host}:${PORT}`;
  }
}
