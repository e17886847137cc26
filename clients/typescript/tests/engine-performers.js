// The C, C++ and C# clients, for the table of faults. scripts/test-engines builds them, and runs the table on them alone.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { PROGRAM } from "./cluster.js";

const { ENGINE_FAULTS, ENGINES = "", HAS_CSHARP } = process.env;

function engine(program, ...words) {
  async function start(scope, file, token, timeoutMs) {
    const cluster = JSON.stringify({ ...JSON.parse(readFileSync(file, "utf8")), token });
    const env = { ...process.env, LD_LIBRARY_PATH: dirname(PROGRAM) };
    const child = spawn(program, [...words, cluster], { env, stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(child, "exit");
    // A sanitizer reports leaks only at a normal end.
    scope.after(async () => {
      child.stdin.end();
      assert.deepEqual(await ended, [0, null]);
    });
    const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
    async function request(method, path, body = "") {
      child.stdin.write(`${method}\n/v1/objects/${path}?timeout_ms=${timeoutMs}\n${body}\n`);
      const line = JSON.parse((await lines.next()).value);
      if (line.body?.error) throw Object.assign(new Error(), line.body.error);
      return line.body ?? line.data;
    }
    let watched;
    return async (call, [id] = [], { add } = {}) => {
      if (call === "watch") return void (watched = id);
      if (call === "next") return request("GET", `${watched}/watch`);
      return call === "write" ? request("PATCH", id, JSON.stringify({ add })) : request("GET", id);
    };
  }
  return { start, calls: ["write", "get", "watch"], makesNoKeys: true };
}

export const ENGINE_CLIENTS = ENGINE_FAULTS && {
  C: engine(join(ENGINES, "performer")),
  "C++": engine(join(ENGINES, "performer-cpp")),
  ...(HAS_CSHARP && {
    "C# on .NET": engine("dotnet", join(ENGINES, "net/Tests.dll"), "performer"),
    "C# on Mono": engine("mono", join(ENGINES, "Tests.exe"), "performer"),
  }),
};
