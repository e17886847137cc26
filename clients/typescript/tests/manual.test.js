// The manual's programs run as they stand, against the demo's world.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { REPOSITORY, startDemo } from "./cluster.js";

const { folder } = await startDemo({ after });
mkdirSync(join(folder, "node_modules"));
symlinkSync(join(REPOSITORY, "clients/typescript"), join(folder, "node_modules/lanternfall"));

function runProgramOf(page) {
  const [, input] = /```js\n(.*?)```/s.exec(readFileSync(join(REPOSITORY, "docs", page), "utf8"));
  return execFileSync("node", ["--input-type=module"], { input, cwd: folder, encoding: "utf8", timeout: 60_000 });
}

test("the client's page buys an apple", () => {
  assert.match(runProgramOf("typescript-client.md"), /^enjoy .*apple: 2/);
});

test("the HTTP page's commands buy an apple", () => {
  const [, commands] = /```sh\n(.*?)```/s.exec(readFileSync(join(REPOSITORY, "docs/http-api.md"), "utf8"));
  const options = { cwd: folder, encoding: "utf8", stdio: "pipe", timeout: 60_000 };
  const printed = execFileSync("sh", ["-ec", commands], options);
  assert.match(printed, /"result":"enjoy".*"items":\{"apple":1,"coins":40\}/s);
});
