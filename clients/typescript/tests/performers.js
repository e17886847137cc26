// Gives the three clients one face: `ask(call, args, options)`. A call that makes a stream is followed by `ask("next")`.

import { spawn } from "node:child_process";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { fromClusterFile } from "lanternfall/node";
import { PROGRAM, REPOSITORY } from "./cluster.js";

async function typescript(scope, file, token) {
  const client = await fromClusterFile(file, { token });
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
  async (scope, file, token) => {
    const child = spawn(program, [...words, file, token], {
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
