// Gives the clients one face: `ask(call, args, options)`. A call that makes a stream is followed by `ask("next")`.

import { execFile, spawn } from "node:child_process";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { fromClusterFile } from "lanternfall/node";
import { PROGRAM, REPOSITORY } from "./cluster.js";

async function typescript(scope, file, token, timeout_ms) {
  const client = await fromClusterFile(file, { token, timeout_ms });
  let stream;
  scope.after(() => stream?.return());
  return async (call, args = [], options = {}) => {
    if (call === "next") return (await stream.next()).value;
    const answer = await client[call.replace(/_(.)/g, (_, letter) => letter.toUpperCase())](...args, options);
    if (answer?.[Symbol.asyncIterator]) stream = answer;
    return answer;
  };
}

const inProcess =
  (program, ...words) =>
  async (scope, file, token, timeoutMs) => {
    const child = spawn(program, [...words, file, token, ...(timeoutMs ? [timeoutMs] : [])], {
      cwd: join(REPOSITORY, "clients/python"),
      stdio: ["pipe", "pipe", "inherit"],
    });
    scope.after(() => child.kill());
    const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
    return async (call, args = [], options = {}) => {
      child.stdin.write(`${JSON.stringify([call, args, options])}\n`);
      const { answer, error } = JSON.parse((await lines.next()).value);
      if (error) throw Object.assign(new Error(), error);
      return answer;
    };
  };

export const PERFORMERS = {
  TypeScript: typescript,
  Python: inProcess("python3", "-m", "tests.performer"),
  Rust: inProcess(join(dirname(PROGRAM), "examples/performer")),
};

/** These two make only the calls of the table of faults. */
export const consoleApi = inProcess(
  process.execPath,
  join(REPOSITORY, "clients/typescript/tests/console-performer.js"),
);

export const commandLine =
  (_, file, token, timeoutMs) =>
  async (call, args, { add, key } = {}) => {
    const words = [call === "make_token" ? "token" : call, ...args, "--json", `--cluster=${file}`, `--token=${token}`];
    const options = [`--timeout-ms=${timeoutMs}`, add && `--add=${JSON.stringify(add)}`, key && `--key=${key}`];
    const { stdout } = await promisify(execFile)(PROGRAM, [...words, ...options.filter(Boolean)]).catch(
      (ended) => ended,
    );
    const { error, ...answer } = JSON.parse(stdout);
    if (error) throw Object.assign(new Error(), error, { key: error.message.match(/--key (\S+)/)?.[1] });
    return answer;
  };
