// One table of faults on the way, for every client. A change applies once, or not at all if its caller is told so. No call
// outlasts its timeout by over a second, and none gives up early if its client resends.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ENGINE_CLIENTS } from "./engine-performers.js";
import { commandLine, consoleApi, PERFORMERS } from "./performers.js";
import { startBehindProxies } from "./proxies.js";

/** The timeouts of calls whose fault ends, which no busy machine should use up, and of those whose fault does not. */
const [AMPLE_MS, SHORT_MS] = [40_000, 3300];
const OUTAGE_MS = 1500;
const LATE_MS_MAX = 1000;
/** No client begins a pause that would pass its deadline, and the longest is half a second. */
const EARLY_MS_MAX = 550;

const CLIENTS = {
  Python: { start: PERFORMERS.Python, calls: ["write", "get", "watch"] },
  "Python with asyncio": { start: PERFORMERS["Python with asyncio"], calls: ["batch", "watch"] },
  TypeScript: { start: PERFORMERS.TypeScript, calls: ["write", "batch", "get", "watch"] },
  Rust: { start: PERFORMERS.Rust, calls: ["write", "get"], makesNoKeys: true },
  // It speaks both protocols.
  "The command line": { start: commandLine, calls: ["write", "get", "make_token"] },
  "The console": { start: consoleApi, calls: ["write", "get"], fixedMs: 7000, leavesResendsToUser: true },
};

const addTo = (id, field, key) => ["write", [id], { add: { [field]: 1 }, key }];

/**
 * `mark` is in the call's request, and `applied` counts its effects. A call with `parts` begins those changes together, and
 * each is judged, and settled, by itself.
 */
const CALLS = {
  write: {
    mark: () => "tally",
    make: (ask, id, key) => ask("write", [id], { add: { tally: 1 }, key }),
    applied: async (world, id) => (await world.get(id)).state.tally,
  },
  batch: {
    mark: () => "tally",
    parts: ["tally", "tally2", "tally3"],
    make: (ask, id, key, part) => ask(...addTo(id, part, key)),
    applied: async (world, id, part) => (await world.get(id)).state[part] ?? 0,
  },
  make_token: {
    mark: (id) => `${id}-made`,
    make: (ask, id, key) => ask("make_token", ["game", `${id}-made`], { key }),
    applied: async (world, id) =>
      (await world.read("/v1/tokens")).tokens.filter((it) => it.name === `${id}-made`).length,
  },
  get: { mark: (id) => id, make: (ask, id) => ask("get", [id]) },
  watch: { mark: (id) => id, make: (ask, id) => ask("watch", [id]).then(() => ask("next")) },
};

const drop = () => {};
const cut = ({ connection }) => connection.cut();
const cutShort = ({ chunk, pass, connection }) => {
  // A chunk of the binary protocol may begin with a whole answer.
  pass(chunk.subarray(0, chunk.indexOf("HTTP/") === 0 ? 40 : 3));
  return sleep(20).then(() => connection.cut());
};
const delay = ({ pass }) => sleep(2400).then(() => pass());
async function trickle({ chunk, pass, connection }, isOver) {
  let at = 0;
  for (; at < chunk.length && !isOver() && !connection.client.destroyed; at += 1) {
    pass(chunk.subarray(at, at + 1));
    await sleep(400);
  }
  pass(chunk.subarray(at));
}

/**
 * A fault harms the `request`, the `answers` that come after one has passed, or `all`. It lasts for one chunk (`once`), for an
 * `outage` that begins with its first harm, or `ever`.
 */
const FAULTS = {
  "the request is cut off": { request: cutShort, lasts: ["once", "outage", "ever"] },
  "the request is dropped": { request: drop, lasts: ["once", "ever"] },
  "the request is delayed": { request: delay, lasts: ["once"] },
  "the request is repeated": {
    request: ({ pass, connection }) => Promise.all([pass(), connection.repeat()]),
    lasts: ["once"],
  },
  "the request is cut, and a copy comes after its resend": {
    request: ({ connection }) => (connection.cut(), sleep(OUTAGE_MS).then(() => connection.repeat())),
    lasts: ["once"],
  },
  "answers are cut off": { answers: cutShort, lasts: ["outage", "ever"] },
  "answers are dropped": { answers: drop, lasts: ["outage", "ever"] },
  "answers trickle": { answers: trickle, lasts: ["ever"] },
  "every connection is cut": { all: cut, lasts: ["outage", "ever"] },
  "nothing gets through": { all: drop, lasts: ["outage", "ever"] },
};

/** One fault, on one client's line. */
class Harm {
  work = [];
  /** TCP leaves no holes, so a connection that has lost a chunk carries no more. */
  holed = new Set();

  constructor(fault, lasts, mark) {
    Object.assign(this, { fault, lasts, mark });
  }

  isOver = () =>
    this.isMended ||
    (this.lasts === "once" && this.work.length > 0) ||
    (this.lasts === "outage" && performance.now() > this.beganAt + OUTAGE_MS);

  up(passage) {
    this.firstHeardAt ??= performance.now();
    const isRequest = passage.chunk.includes(this.mark);
    this.hasAsked ||= isRequest;
    this.hasSeenBatch ||= passage.chunk.includes("/v1/batch");
    return this.apply(this.fault.all ?? (isRequest && this.fault.request), passage);
  }

  down(passage) {
    return this.apply(this.fault.all ?? (this.hasAsked && this.fault.answers), passage);
  }

  apply(harm, passage) {
    if (this.holed.has(passage.connection)) return;
    if (!harm || this.isOver()) return passage.pass();
    this.beganAt ??= performance.now();
    if (harm === drop) this.holed.add(passage.connection);
    this.work.push(harm(passage, this.isOver));
    return this.work.at(-1);
  }

  /** Returns once every late copy has arrived. */
  async mend() {
    this.isMended = true;
    await Promise.all(this.work);
    this.holed.forEach((connection) => connection.cut());
  }
}

/** How much time this process has lost to a busy machine. The client may have lost as much. */
let stalledMs = 0;
let lastTickAt = performance.now();
setInterval(() => {
  stalledMs += Math.max(0, performance.now() - lastTickAt - 20);
  lastTickAt = performance.now();
}, 10).unref();

let cluster;
let casesBegun = 0;
const cleanups = [];
before(async () => (cluster = await startBehindProxies({ after: (cleanup) => cleanups.push(cleanup) })));
after(() => Promise.all(cleanups.map((cleanup) => cleanup())));

async function run(t, client, call, fault, lasts) {
  const [{ world, harms, file }, id] = [cluster, `case-${(casesBegun += 1)}-box`];
  const [token] = await Promise.all([world.makeToken("operator", "caller"), world.create(id, { state: { tally: 0 } })]);
  const timeoutMs = client.fixedMs ?? (lasts === "ever" ? SHORT_MS : AMPLE_MS);
  const ask = await client.start(t, file, token, timeoutMs);
  const failureOf = (answer) => answer.then(drop, (error) => error);
  const insist = async (make) => {
    for (let error; (error = await failureOf(make())); t.signal.throwIfAborted())
      assert.match(error.code, /^(timeout|refused)$/);
  };
  await insist(() => ask("get", [id]));

  const harm = new Harm(fault, lasts, call.mark(id));
  harms.set(token, harm);
  const [beganAt, stalledBefore] = [performance.now(), stalledMs];
  const errors = call.parts
    ? (
        await ask(
          "together",
          call.parts.map((part) => addTo(id, part)),
        )
      ).map(({ error }) => error)
    : [await failureOf(call.make(ask, id))];
  const endedAt = performance.now();
  await harm.mend();
  harms.delete(token);
  await sleep(20);

  // A command's time to start is not its call's.
  const lateMs = endedAt - harm.firstHeardAt - timeoutMs - (stalledMs - stalledBefore);
  assert.ok(harm.hasSeenBatch || !call.parts, "the changes shared no request");
  for (const [at, error] of errors.entries()) {
    const part = call.parts?.[at];
    assert.ok(harm.work.length > 0 || error, "the fault never struck");
    assert.ok(lateMs < LATE_MS_MAX, `it outlasted its timeout by ${Math.round(lateMs)} ms`);
    if (lasts === "ever") assert.ok(error, "it succeeded with no answer");
    if (error) assert.match(error.code, /^(timeout|refused)$/, error.message);
    if (error && !client.leavesResendsToUser) {
      const tookMs = Math.round(endedAt - beganAt);
      assert.ok(
        lasts === "ever" && tookMs > timeoutMs - EARLY_MS_MAX,
        `it gave up after ${tookMs} ms: ${error.message}`,
      );
    }
    if (!call.applied) continue;
    if (error?.code === "refused") assert.equal(await call.applied(world, id, part), 0, "a refused change has applied");
    if (error?.code === "timeout" && client.makesNoKeys) return assert.ok((await call.applied(world, id)) <= 1);
    if (error) await insist(() => call.make(ask, id, error.key, part));
    assert.equal(await call.applied(world, id, part), 1);
  }
}

describe("faults on the way", { concurrency: 16 }, () => {
  for (const [harm, fault] of Object.entries(FAULTS)) {
    for (const lasts of fault.lasts) {
      for (const [name, client] of Object.entries(ENGINE_CLIENTS ?? CLIENTS)) {
        for (const call of client.calls) {
          test(`${name}, ${call}: ${harm} (${lasts})`, { timeout: 300_000 }, (t) =>
            run(t, client, CALLS[call], fault, lasts),
          );
        }
      }
    }
  }
});
