// The C, C++ and C# clients, for the tables of cases and of faults. scripts/test-engines builds them, and runs the tables on
// them alone. A call that their library has no route for is made by the TypeScript client.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { PROGRAM } from "./cluster.js";
import { PERFORMERS } from "./performers.js";

const { ONLY_ENGINES, ENGINES = "", HAS_CSHARP } = process.env;

const stayOf = ({ region, stay }) => region && { region, number: stay };
const queryOf = (fields) => `?${new URLSearchParams(fields)}`;

/** Each gives a call's method, path and body, and what to make of the answer. */
const ROUTES = {
  create: ([id], body) => ["PUT", `objects/${id}`, body, (it) => it.version],
  get: ([id]) => ["GET", `objects/${id}`],
  write: ([id], body) => ["PATCH", `objects/${id}`, body, (it) => it.version],
  mend: ([id], body) => ["PATCH", `objects/${id}`, body],
  delete: ([id]) => ["DELETE", `objects/${id}`],
  send: ([id, name], body) => ["POST", `objects/${id}/events/${name}`, body],
  withdraw: ([id, avatar]) => ["DELETE", `objects/${id}/offers/${avatar}`, {}, (it) => it.withdrawn],
  transfer: ([from, to, give]) => ["POST", "transfers", { from, to, give }],
  transfers: ([id], query) => ["GET", `objects/${id}/transfers${queryOf(query)}`, {}, (it) => it.transfers],
  store_top: ([id, store, top], query) => [
    "GET",
    `objects/${id}/stores/${store}${queryOf({ top, ...query })}`,
    {},
    (it) => it.entries,
  ],
  store_ahead: ([id, store, ahead], query, key) => [
    "GET",
    `objects/${id}/stores/${store}${queryOf({ ahead, ...(key && { key }) })}`,
    {},
    (it) => it.ahead,
  ],
  place_thing: ([avatar, item], body) => ["POST", "things", { avatar, item, ...body }, (it) => it.id],
  pack: ([id], body) => ["POST", `objects/${id}/pack`, body, (it) => it.item],
  place: ([id, region], body) => ["PUT", `avatars/${id}/region`, { region, ...body }, stayOf],
  stay: ([id]) => ["GET", `avatars/${id}/region`, {}, stayOf],
  frame: ([region, number, positions], body) => [
    "POST",
    `regions/${region}/frames`,
    { number, positions, ...body },
    ({ results }) => ({ results: results.map((it) => it.error ?? it) }),
  ],
  newest_frame: ([region]) => ["GET", `regions/${region}/frames/newest`],
};
const STREAMS = { watch: (id) => `objects/${id}/watch`, watch_region: (region) => `regions/${region}/watch` };

function engine(program, ...words) {
  async function start(scope, file, token, timeoutMs = 30_000) {
    const cluster = JSON.stringify({ ...JSON.parse(readFileSync(file, "utf8")), token });
    const env = { ...process.env, LD_LIBRARY_PATH: dirname(PROGRAM) };
    const child = spawn(program, [...words, cluster], { env, stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(child, "exit");
    child.stdin.on("error", () => {});
    // A sanitizer reports leaks only at a normal end.
    scope.after(async () => {
      child.stdin.end();
      assert.deepEqual(await ended, [0, null]);
    });
    const [lines, unread] = [createInterface(child.stdout)[Symbol.asyncIterator](), []];
    let [lastTag, watchTag, other] = [0];
    function send(method, path, body = {}, key = "") {
      const timed = `/v1/${path}${path.includes("?") ? "&" : "?"}timeout_ms=${timeoutMs}`;
      child.stdin.write(`${method}\n${timed}\n${JSON.stringify(body)}\n${key}\n`);
      return (lastTag += 1);
    }
    async function take(tag) {
      while (!unread.some((line) => line.tag === tag)) {
        child.stdin.write("POLL\n");
        unread.push(JSON.parse((await lines.next()).value));
      }
      const [{ event, data, body = data }] = unread.splice(
        unread.findIndex((line) => line.tag === tag),
        1,
      );
      if (body.error) throw Object.assign(new Error(), body.error);
      return event ? { ...body, kind: event, object: body } : body;
    }
    /** Sends the call, and gives the function that awaits its answer. */
    function begin(call, args = [], { key, ...options } = {}) {
      const [method, path, body, show = (it) => it] = ROUTES[call](args, options, key);
      const tag = send(method, path, body, key);
      return () => take(tag).then(show);
    }
    let isOthersStream;
    return async (call, args = [], options = {}) => {
      if (call in ROUTES) return begin(call, args, options)();
      if (call in STREAMS) return void ([watchTag, isOthersStream] = [send("GET", STREAMS[call](args[0])), false]);
      if (call === "next" && !isOthersStream) return take(watchTag);
      if (call === "together") {
        const outcomes = [];
        for (const end of args.map((it) => begin(...it))) {
          outcomes.push(
            await end().then(
              (answer) => ({ answer }),
              (error) => ({ error }),
            ),
          );
        }
        return outcomes;
      }
      isOthersStream ||= call === "feed";
      other ??= await PERFORMERS.TypeScript(scope, file, token);
      return other(call, args, options);
    };
  }
  return { start, calls: ["write", "get", "watch"], makesNoKeys: true };
}

export const ENGINE_CLIENTS = ONLY_ENGINES && {
  C: engine(join(ENGINES, "performer")),
  "C++": engine(join(ENGINES, "performer-cpp")),
  ...(HAS_CSHARP && {
    "C# on .NET": engine("dotnet", join(ENGINES, "net/Tests.dll"), "performer"),
    "C# on Mono": engine("mono", join(ENGINES, "Tests.exe"), "performer"),
  }),
};
