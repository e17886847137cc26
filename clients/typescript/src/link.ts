// Makes attempts. Calls that overlap share a request to `/v1/batch`, and a lone one takes its own route.
//
// One rule keeps the order of an object's calls, through any nodes and proxies. A call leaves only when each earlier call
// has ended, has been started by the object's owner, or goes ahead of it in the same batch. A batch's answer says which of
// its slow calls have started. A lone call's answer cannot, so a slow one is repeated ahead of the calls that wait for it.
//
// Nothing else is sent again here: each call's own loop does that, under its own key.

import { invalid } from "./errors.js";
import { type Exchange, type Incoming, NotSent } from "./exchange.js";
import { keyHeader, lastingKey } from "./keys.js";

/** How much longer than the node's own deadline an attempt waits, so that the node's error arrives. */
const GRACE_MS = 250;
/** While a request is open, the next leaves no sooner than this after the last, so that it carries more calls. */
const GAP_MS = 5;
const BATCH_CALLS = 1000;
/** In UTF-8 these are under the 1 MiB that a node takes, and nginx by default. */
const BATCH_CHARACTERS = 1 << 18;
/** Later calls wait so long for a lone call's answer, and then take a copy of that call with them. */
const LONE_HOLD_MS = 50;
/** A proxy may refuse batches. Calls then go alone for a while. */
const UNBATCHED_MS = 30_000;

export type Query = Record<string, string | number | boolean | undefined>;

export interface Request {
  method: string;
  path: string;
  query?: Query;
  body?: string;
  key?: string;
  /** It is worthless when late, so it gets one attempt. */
  isFleeting?: boolean;
  headers?: Record<string, string>;
  /** The object among whose calls it keeps its place, if a batch takes its route. */
  object?: string;
}

/** The link writes here the call's place in the order, where its latest attempt has gone, and if the owner has started that. */
export type Sent = Request & { node: string; number?: number; hasStarted?: boolean };

/** The body is undefined if it is not JSON, as a proxy's own is not. */
export interface Answer {
  status: number;
  body: unknown;
}

/** Either an answer, or why there is none. */
export type Attempt = Answer | { silence: unknown };

/** The time ran out while the call waited for an earlier one, so it says nothing of any node. */
export class HeldBack extends NotSent {}

/** One attempt of a call. */
interface Call {
  request: Sent;
  /** Undefined for the node that is preferred when it leaves. */
  node?: string;
  waitMs: number;
  deadline: number;
  /** The request that it has last left in. */
  carrier?: Carrier;
  hasLeft: boolean;
  hasEnded: boolean;
  end: (attempt: Attempt) => void;
}

interface Carrier {
  node: string;
  calls: Call[];
  size: number;
  /** It has one call, which a later batch may repeat. */
  isSlow?: boolean;
}

type Line = { line: number } & (Answer | { started: true });

const timeoutOf = ({ waitMs, deadline }: Call, now: number): number =>
  Math.max(1, Math.round(Math.min(waitMs, deadline - now)));

/** Another copy has left, and a balancer may have passed on even one that it answered with a refusal. */
const afterCopy = (attempt: Attempt): Attempt =>
  "silence" in attempt && attempt.silence instanceof NotSent ? { silence: attempt.silence.message } : attempt;

export function checkQuery(query: Query = {}): void {
  for (const [name, value] of Object.entries(query)) {
    if (["undefined", "string", "number", "boolean"].includes(typeof value)) continue;
    throw invalid(`${name} must be a string, a number or a boolean`);
  }
}

export function target(path: string, query: Query = {}): string {
  const present = Object.entries(query).filter(([, value]) => value !== undefined);
  if (present.length === 0) return path;
  return `${path}?${new URLSearchParams(present.map(([name, value]) => [name, String(value)]))}`;
}

export async function answerOf({ status, text }: Incoming): Promise<Answer> {
  let whole = "";
  for await (const chunk of text) whole += chunk;
  try {
    return { status, body: JSON.parse(whole) };
  } catch {
    return { status, body: undefined };
  }
}

function lineOf({ method, path, query, key, body = "null" }: Request, timeoutMs: number): string {
  const head = JSON.stringify({ method, path: query ? target(path, query) : path, timeout_ms: timeoutMs, key });
  return `${head.slice(0, -1)},"body":${body}}\n`;
}

/** A client's attempts, to all nodes. */
export class Link {
  /** Each object's calls that its owner is not known to have started, in order. One that pauses has an ended attempt. */
  private readonly unstarted = new Map<string, Map<Sent, Call>>();
  /** The objects that may have calls to send, and those whose resends have put their calls out of order. */
  private stirred = new Set<string>();
  private readonly unsorted = new Set<string>();
  private nextFlush?: "at once" | ReturnType<typeof setTimeout>;
  private lastLeftAt = 0;
  private unbatchedUntil = 0;
  private open = 0;
  private numbered = 0;
  /** Owners keep the order of the calls that bear one name. */
  private readonly ownName = { "Lanternfall-Client": lastingKey() };

  constructor(
    private readonly preferredNode: () => string,
    private readonly exchange: Exchange,
  ) {}

  /** `waitMs` counts from when it leaves. The call keeps its place until `release`, whatever the outcome. */
  attempt(node: string | undefined, request: Sent, waitMs: number, deadline: number): Promise<Attempt> {
    [request.node, request.hasStarted] = [node ?? this.preferredNode(), false];
    const { object } = request;
    if (object === undefined) return this.askAlone(request, waitMs);
    return new Promise((resolve) => {
      const expire = (): void =>
        end({ silence: call.hasLeft ? "timed out" : new HeldBack("an earlier call has had no answer") });
      const timer = setTimeout(expire, Math.max(0, deadline - performance.now()) + GRACE_MS);
      const end = (attempt: Attempt): void => {
        if (call.hasEnded) return;
        call.hasEnded = true;
        clearTimeout(timer);
        if (request.hasStarted && !("status" in attempt && attempt.status === 200)) this.keepPlace(object, call);
        resolve(attempt);
      };
      const call: Call = { request, node, waitMs, deadline, hasLeft: false, hasEnded: false, end };
      this.keepPlace(object, call);
      this.stir(object);
    });
  }

  /** Lets later calls go without this one. */
  release(request: Sent): void {
    const { object = "" } = request;
    const calls = this.unstarted.get(object);
    if (!calls?.delete(request)) return;
    if (calls.size > 0) return this.stir(object);
    this.unstarted.delete(object);
    this.unsorted.delete(object);
  }

  private keepPlace(object: string, call: Call): void {
    const [{ request }, calls] = [call, this.unstarted.get(object) ?? new Map<Sent, Call>()];
    if (request.number !== undefined && !calls.has(request)) this.unsorted.add(object);
    request.number ??= this.numbered++;
    this.unstarted.set(object, calls.set(request, call));
  }

  /** `read` gets the answer once its head has come, and has the rest of the time. */
  private async ask<T>(request: Sent, timeoutMs: number, read: (answer: Incoming) => Promise<T>): Promise<T> {
    const { node, method, path, query, body, key } = request;
    const headers: Record<string, string> = { ...request.headers, ...(request.object !== undefined && this.ownName) };
    if (key !== undefined) headers["Idempotency-Key"] = await keyHeader(key);
    const stop = new AbortController();
    const timer = setTimeout(() => stop.abort(), timeoutMs + GRACE_MS);
    try {
      const url = node + target(path, { ...query, timeout_ms: timeoutMs });
      return await read(await this.exchange(url, { method, headers, body, signal: stop.signal }));
    } catch (error) {
      stop.abort();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  private askAlone(request: Sent, timeoutMs: number): Promise<Attempt> {
    return this.ask(request, timeoutMs, answerOf).catch((silence) => ({ silence }));
  }

  private stir(object: string): void {
    this.stirred.add(object);
    this.planFlush();
  }

  private planFlush(): void {
    if (this.stirred.size === 0 || this.nextFlush === "at once" || (this.nextFlush && this.open > 0)) return;
    clearTimeout(this.nextFlush);
    const earlyMs = this.open > 0 ? this.lastLeftAt + GAP_MS - performance.now() : 0;
    this.nextFlush = earlyMs > 0 ? setTimeout(() => this.flush(), Math.ceil(earlyMs)) : "at once";
    if (this.nextFlush === "at once") queueMicrotask(() => this.flush());
  }

  /** The object's calls that may leave now in one request, and their size. */
  private runOf(object: string, mayShare: (call: Call) => boolean): [Call[], number] {
    if (this.unsorted.delete(object)) {
      const calls = [...(this.unstarted.get(object) ?? [])];
      this.unstarted.set(object, new Map(calls.sort(([one], [other]) => (one.number ?? 0) - (other.number ?? 0))));
    }
    const run: Call[] = [];
    let size = 0;
    for (const call of this.unstarted.get(object)?.values() ?? []) {
      if (call.hasEnded || (call.carrier && !call.carrier.isSlow)) break;
      const { path, body = "", key = "" } = call.request;
      const weight = path.length + body.length + key.length;
      const isFull = run.length === BATCH_CALLS || size + weight > BATCH_CHARACTERS;
      if (run.length > 0 && (isFull || !mayShare(call) || !mayShare(run[0]))) break;
      run.push(call);
      size += weight;
    }
    return run.at(-1)?.carrier ? [[], 0] : [run, size];
  }

  private flush(): void {
    const [objects, batches] = [this.stirred, new Map<string, Carrier>()];
    [this.stirred, this.nextFlush] = [new Set(), undefined];
    const takesBatches = performance.now() >= this.unbatchedUntil;
    const mayShare = ({ request }: Call): boolean => takesBatches && !request.path.includes("%");
    for (const object of objects) {
      const [calls, size] = this.runOf(object, mayShare);
      if (calls.length === 0) continue;
      const node = calls[0].node ?? this.preferredNode();
      const batch = batches.get(node);
      if (!mayShare(calls[0])) {
        void this.leave({ node, calls, size });
      } else if (batch && batch.calls.length + calls.length <= BATCH_CALLS && batch.size + size <= BATCH_CHARACTERS) {
        batch.calls.push(...calls);
        batch.size += size;
      } else {
        if (batch) void this.leave(batch);
        batches.set(node, { node, calls, size });
      }
    }
    for (const batch of batches.values()) void this.leave(batch);
  }

  private async leave(carrier: Carrier): Promise<void> {
    const { calls, node } = carrier;
    const hasCopies = calls.some((call) => call.hasLeft);
    for (const call of calls) [call.carrier, call.hasLeft, call.request.node] = [carrier, true, node];
    this.lastLeftAt = performance.now();
    this.open += 1;
    const forTheRest = await (calls.length === 1 ? this.askOne(carrier) : this.askAll(carrier));
    this.open -= 1;
    for (const call of calls) {
      // Once a batch has a copy, this one may have come after later calls.
      if (call.hasEnded || call.carrier !== carrier) continue;
      if (forTheRest === "unbatched") {
        call.carrier = undefined;
        this.stir(call.request.object ?? "");
      } else {
        call.end(hasCopies ? afterCopy(forTheRest) : forTheRest);
      }
    }
    this.planFlush();
  }

  private async askOne(carrier: Carrier): Promise<Attempt> {
    const [call] = carrier.calls;
    const noteSlow = (): void => {
      carrier.isSlow = true;
      this.stir(call.request.object ?? "");
    };
    const hold = setTimeout(noteSlow, LONE_HOLD_MS);
    const attempt = await this.askAlone(call.request, timeoutOf(call, performance.now()));
    clearTimeout(hold);
    // Every copy of a change has the same result.
    if (call.request.key !== undefined && "status" in attempt && attempt.status === 200) call.end(attempt);
    return attempt;
  }

  /** Ends each call as its line comes, and returns what holds for those that have had none. */
  private async askAll({ node, calls }: Carrier): Promise<Attempt | "unbatched"> {
    const now = performance.now();
    const body = calls.map((call) => lineOf(call.request, timeoutOf(call, now))).join("");
    const batch = { node, method: "POST", path: "/v1/batch", headers: this.ownName, body };
    return this.ask(batch, Math.max(...calls.map((call) => timeoutOf(call, now))), async (answer) => {
      if (answer.status !== 200) {
        const refusal = await answerOf(answer);
        if (refusal.status < 400 || refusal.status >= 500 || [401, 408, 429].includes(refusal.status)) return refusal;
        this.unbatchedUntil = performance.now() + UNBATCHED_MS;
        return "unbatched" as const;
      }
      let rest = "";
      for await (const chunk of answer.text) {
        const lines = (rest + chunk).split("\n");
        rest = lines.pop() ?? "";
        for (const line of JSON.parse(`[${lines}]`) as Line[]) this.takeLine(calls[line.line - 1], line);
      }
      return { silence: "the answer was cut short" };
    }).catch((silence) => ({ silence }));
  }

  private takeLine(call: Call, line: Line): void {
    if (!("started" in line)) return call.end(line);
    if (call.hasEnded) return;
    call.request.hasStarted = true;
    this.release(call.request);
  }
}
