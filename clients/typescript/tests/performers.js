// Gives the clients one face: `ask(call, args, options)`. A call that makes a stream is followed by `ask("next")`.
// `ask("together", calls)` begins calls at once, and gives `{ answer }` or `{ error }` for each.
// Among those, `["after", [ms, ...call]]` begins a call later.

import { execFile, spawn } from "node:child_process";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { fromClusterFile } from "lanternfall/node";
import { PROGRAM, REPOSITORY } from "./cluster.js";
import { faceOf } from "./face.js";

async function typescript(scope, file, token, timeout_ms) {
  const { ask, close } = faceOf(await fromClusterFile(file, { token, timeout_ms }));
  scope.after(close);
  return ask;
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

/** Their calls begin in a known order. */
export const OVERLAPPING_PERFORMERS = {
  TypeScript: typescript,
  "Python with asyncio": inProcess("python3", "-m", "tests.performer", "asyncio"),
};
export const HTTP_PERFORMERS = {
  ...OVERLAPPING_PERFORMERS,
  Python: inProcess("python3", "-m", "tests.performer", "threads"),
};
export const PERFORMERS = { ...HTTP_PERFORMERS, Rust: inProcess(join(dirname(PROGRAM), "examples/performer")) };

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
