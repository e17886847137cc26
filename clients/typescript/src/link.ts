// Makes attempts. Calls that overlap share a request to `/v1/batch`, and a lone one takes its own route.
//
// A node starts a batch's calls in order before it answers with the head. So a call waits for the head of an earlier
// request for its object, and for no other. A call that leaves for another node waits for the earlier calls' answers,
// since those may still be on their way from the first node to the owner.
//
// Nothing is sent again here: each call's own loop does that, under its own key.

import { invalid } from "./errors.js";
import { type Exchange, type Incoming, NotSent } from "./exchange.js";
import { keyHeader } from "./keys.js";

/** How much longer than the node's own deadline an attempt waits, so that the node's error arrives. */
const GRACE_MS = 250;
/** While a request is open, the next leaves no sooner than this after the last, so that it carries more calls. */
const GAP_MS = 5;
const BATCH_CALLS = 1000;
/** In UTF-8 these are under the 1 MiB that a node takes, and nginx by default. */
const BATCH_CHARACTERS = 1 << 18;
/** A lone call has no early head, and a proxy may hold a batch's back. Later calls wait only so long for each. */
const LONE_HOLD_MS = 50;
const BATCH_HOLD_MS = 1000;
/** A node of 0.3.0 has no batches, and a proxy may refuse them. Calls then go alone for a while. */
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

/** The link writes here to which node the latest attempt has gone. */
export type Sent = Request & { node: string };

/** The body is undefined if it is not JSON, as a proxy's own is not. */
export interface Answer {
  status: number;
  body: unknown;
}

/** Either an answer, or why there is none. */
export type Attempt = Answer | { silence: unknown };

interface Call {
  request: Sent;
  timeoutMs: number;
  hasEnded: boolean;
  end: (attempt: Attempt) => void;
}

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

function lineOf({ request: { method, path, query, key, body = "null" }, timeoutMs }: Call): string {
  const head = JSON.stringify({ method, path: query ? target(path, query) : path, timeout_ms: timeoutMs, key });
  return `${head.slice(0, -1)},"body":${body}}\n`;
}

/** A queue of attempts. Each goes to the node that `chooseNode` names when the attempt leaves. */
export class Link {
  private queue: Call[] = [];
  private nextFlush?: "at once" | ReturnType<typeof setTimeout>;
  private lastLeftAt = 0;
  private unbatchedUntil = 0;
  private readonly open = new Set<{ node: string; leftAt: number; calls: Call[] }>();
  /** The objects of the requests that the node may not have started yet. */
  private readonly unstarted = new Set<string | undefined>();

  constructor(
    private readonly chooseNode: () => string,
    private readonly headers: Record<string, string>,
    private readonly exchange: Exchange,
  ) {}

  attempt(request: Sent, timeoutMs: number): Promise<Attempt> {
    request.node = this.chooseNode();
    if (request.object === undefined || request.path.includes("%") || performance.now() < this.unbatchedUntil) {
      return this.askAlone(request, timeoutMs);
    }
    return new Promise((resolve) => {
      const timer = setTimeout(() => call.end({ silence: "timed out" }), timeoutMs + GRACE_MS);
      const end = (attempt: Attempt): void => {
        call.hasEnded = true;
        clearTimeout(timer);
        resolve(attempt);
      };
      const call = { request, timeoutMs, hasEnded: false, end };
      this.queue.push(call);
      this.planFlush();
    });
  }

  /** `read` gets the answer once its head has come, and has the rest of the time. */
  private async ask<T>(request: Sent, timeoutMs: number, read: (answer: Incoming) => Promise<T>): Promise<T> {
    const { method, path, query, body, key } = request;
    const headers = { ...this.headers, ...request.headers };
    if (key !== undefined) headers["Idempotency-Key"] = await keyHeader(key);
    const stop = new AbortController();
    const timer = setTimeout(() => stop.abort(), timeoutMs + GRACE_MS);
    try {
      const url = request.node + target(path, { ...query, timeout_ms: timeoutMs });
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

  private planFlush(): void {
    if (this.queue.length === 0 || this.nextFlush === "at once" || (this.nextFlush && this.open.size > 0)) return;
    clearTimeout(this.nextFlush);
    const earlyMs = this.open.size > 0 ? this.lastLeftAt + GAP_MS - performance.now() : 0;
    this.nextFlush = earlyMs > 0 ? setTimeout(() => this.flush(), Math.ceil(earlyMs)) : "at once";
    if (this.nextFlush === "at once") queueMicrotask(() => this.flush());
  }

  private flush(): void {
    const waiting = this.queue.filter((call) => !call.hasEnded);
    [this.queue, this.nextFlush] = [[], undefined];
    let [calls, size]: [Call[], number] = [[], 0];
    const node = this.chooseNode();
    const elsewhere = this.unansweredElsewhere(node);
    for (const call of waiting) {
      const { path, body = "", key = "", object } = call.request;
      const weight = path.length + body.length + key.length;
      if (calls.length === BATCH_CALLS || (calls.length > 0 && size + weight > BATCH_CHARACTERS)) {
        void this.leave(node, calls);
        [calls, size] = [[], 0];
      }
      if (this.unstarted.has(object) || elsewhere.has(object)) {
        this.queue.push(call);
      } else {
        call.request.node = node;
        calls.push(call);
        size += weight;
      }
    }
    if (calls.length > 0) void this.leave(node, calls);
    if (elsewhere.size > 0 && this.queue.length > 0) this.nextFlush ??= setTimeout(() => this.flush(), GAP_MS);
  }

  /** The objects of the calls that have lately left for other nodes, and have no answer yet. */
  private unansweredElsewhere(node: string): Set<string | undefined> {
    const since = performance.now() - BATCH_HOLD_MS;
    const calls = [...this.open].filter((it) => it.node !== node && it.leftAt > since).flatMap((it) => it.calls);
    return new Set(calls.filter((call) => !call.hasEnded).map(({ request }) => request.object));
  }

  private async leave(node: string, calls: Call[]): Promise<void> {
    const objects = new Set(calls.map(({ request }) => request.object));
    const noteStarted = (): void => {
      clearTimeout(hold);
      for (const object of objects) this.unstarted.delete(object);
      objects.clear();
      this.planFlush();
    };
    const hold = setTimeout(noteStarted, calls.length === 1 ? LONE_HOLD_MS : BATCH_HOLD_MS);
    for (const object of objects) this.unstarted.add(object);
    this.lastLeftAt = performance.now();
    const exchange = { node, leftAt: this.lastLeftAt, calls };
    this.open.add(exchange);
    const [{ request, timeoutMs }] = calls;
    const forTheRest = await (calls.length === 1 ? this.askAlone(request, timeoutMs) : this.askAll(calls, noteStarted));
    this.open.delete(exchange);
    noteStarted();
    for (const call of calls) {
      if (call.hasEnded) continue;
      if (forTheRest === "unbatched") void this.askAgainAlone(call);
      else call.end(forTheRest);
    }
  }

  /** Ends each call as its line comes, and returns what holds for those that have had none. */
  private async askAll(calls: Call[], noteStarted: () => void): Promise<Attempt | "unbatched"> {
    if (performance.now() < this.unbatchedUntil) return "unbatched";
    const batch = { node: calls[0].request.node, method: "POST", path: "/v1/batch", body: calls.map(lineOf).join("") };
    return this.ask(batch, Math.max(...calls.map(({ timeoutMs }) => timeoutMs)), async (answer) => {
      if (answer.status !== 200) {
        const refusal = await answerOf(answer);
        if (refusal.status < 400 || refusal.status >= 500 || [401, 408, 429].includes(refusal.status)) return refusal;
        this.unbatchedUntil = performance.now() + UNBATCHED_MS;
        return "unbatched" as const;
      }
      noteStarted();
      let rest = "";
      for await (const chunk of answer.text) {
        const lines = (rest + chunk).split("\n");
        rest = lines.pop() ?? "";
        for (const it of JSON.parse(`[${lines}]`) as (Answer & { line: number })[]) calls[it.line - 1].end(it);
      }
      return { silence: "the answer was cut short" };
    }).catch((silence) => ({ silence }));
  }

  private async askAgainAlone({ request, timeoutMs, end }: Call): Promise<void> {
    const attempt = await this.askAlone(request, timeoutMs);
    // A balancer may have given the refused batch to another node too.
    end("silence" in attempt && attempt.silence instanceof NotSent ? { silence: attempt.silence.message } : attempt);
  }
}
