// Sends one request until some node answers it.
//
// Every node answers for every object, and a change under a key applies once however often it is sent. So an attempt
// with no verdict is simply made again, at the next node.

import { type Failure, FinalError, inDoubt, invalid, LanternfallError, mayPass, type Refusal } from "./errors.js";
import { type Exchange, type Incoming, NotSent } from "./exchange.js";
import { keyHeader } from "./keys.js";

/** A node that is silent for this long has probably stopped. Later attempts wait longer, for slow handlers. */
export const FIRST_ATTEMPT_MS = 2000;
const ATTEMPT_MS_MAX = 60_000;
/** How much longer than the node's own deadline an attempt waits, so that the node's error arrives. */
const GRACE_MS = 250;
const PAUSE_MS_MIN = 20;
const PAUSE_MS_MAX = 500;
/** Nodes send a comment each second on a quiet stream. */
const STREAM_SILENCE_MS = 3000;
/** A read's `stale` may never pass, so resends end when it has come back quickly this often, and from each node. */
const STALE_READS_MAX = 3;
const DOUBTS_MAX = 100_000;
/** A token that no node has taken for this long is tested before the next change. */
const TOKEN_TRUST_MS = 10_000;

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
}

/** `opened` is not the node's: it marks each new connection. */
export interface StreamEvent {
  kind: string;
  data?: unknown;
}

type Verdict<Answer> = { answer: Answer } | Refusal;

const sleep = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

function target(path: string, query: Query = {}): string {
  const present = Object.entries(query).filter(([, value]) => value !== undefined);
  const [odd] = present.find(([, value]) => !["string", "number", "boolean"].includes(typeof value)) ?? [];
  if (odd !== undefined) throw invalid(`${odd} must be a string, a number or a boolean`);
  return `${path}?${new URLSearchParams(present.map(([name, value]) => [name, String(value)]))}`;
}

async function verdictOf<Answer>({ status, text }: Incoming): Promise<Verdict<Answer>> {
  let whole = "";
  for await (const chunk of text) whole += chunk;
  const answer = JSON.parse(whole);
  if (status < 300) return { answer };
  // A proxy's answer says nothing of what the node did.
  if (typeof answer?.error?.code !== "string") throw new Error(`HTTP ${status} from something that is not a node`);
  return { error: answer.error, final: answer.final };
}

function silenceOf(node: string, cause: unknown): Failure {
  return { code: cause instanceof NotSent ? "refused" : "timeout", message: `no answer from ${node}: ${cause}`, cause };
}

export class Transport {
  private readonly nodes: string[];
  private readonly headers: Record<string, string>;
  /** The keys of changes that may have applied, or may yet. The oldest is forgotten first. */
  private readonly doubts = new Set<string>();
  private preferred: number;
  private tokenTrustedUntil = 0;
  /** Changes that come together share one test of the token. It gives the refusal, if there is one. */
  private tokenTest?: Promise<LanternfallError | undefined>;

  constructor(
    nodes: readonly string[],
    token: string,
    private readonly exchange: Exchange,
  ) {
    if (nodes.length === 0 || !nodes.every((node) => /^https?:\/\/[^/?#@\s]+(\/[^?#\s]*)?$/.test(node))) {
      throw new TypeError("nodes must be one or more base URLs, such as http://127.0.0.1:7400");
    }
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("that is not a token");
    this.nodes = nodes.map((node) => node.replace(/\/+$/, ""));
    this.headers = { Authorization: `Bearer ${token.trim()}` };
    this.preferred = Math.floor(Math.random() * nodes.length);
  }

  /** No answer ends a doubt, since its key may also be that of a change to another object. */
  doubt(key: string): void {
    this.doubts.delete(key);
    this.doubts.add(key);
    if (this.doubts.size > DOUBTS_MAX) this.doubts.delete(this.doubts.values().next().value ?? key);
  }

  /** What to tell the caller of one attempt's error. An earlier attempt, or a balancer's copy, may do what it did not. */
  judge({ error: failure, final }: Refusal, key?: string): LanternfallError {
    if (final) return new FinalError(failure, key);
    const error = new LanternfallError(failure, key);
    if (key === undefined) return error;
    if (!(failure.cause instanceof NotSent)) this.doubt(key);
    return this.doubts.has(key) ? inDoubt(key, error) : error;
  }

  /** A change that meets a refused token is in doubt. So a read goes first, which can get a plain `denied`. */
  async checkToken(key: string | undefined, timeoutMs: number): Promise<void> {
    if (performance.now() < this.tokenTrustedUntil) return;
    const read = { method: "GET", path: "/v1/whoami", isFleeting: true };
    const refusal = await (this.tokenTest ??= this.request(read, Math.min(FIRST_ATTEMPT_MS, timeoutMs / 4))
      .then(
        () => undefined,
        (error: LanternfallError) => (error.code === "denied" ? error : undefined),
      )
      .finally(() => (this.tokenTest = undefined)));
    if (!refusal) return;
    if (key !== undefined && this.doubts.has(key)) throw inDoubt(key, refusal);
    throw new LanternfallError(
      { code: "denied", message: refusal.message.replace("denied: ", ""), cause: refusal.cause },
      key,
    );
  }

  async request<Answer>(request: Request, timeoutMs: number): Promise<Answer> {
    const { method, path, query, body, key } = request;
    const deadline = performance.now() + timeoutMs;
    const headers = { ...this.headers, ...request.headers };
    if (key !== undefined) {
      headers["Idempotency-Key"] = await keyHeader(key);
      await this.checkToken(key, timeoutMs);
    }
    let [staleReads, attemptMs, pauseMs] = [0, FIRST_ATTEMPT_MS, PAUSE_MS_MIN];
    for (let node = this.preferred; ;) {
      const sentAt = performance.now();
      const waitMs = Math.max(1, Math.round(Math.min(attemptMs, deadline - sentAt, ATTEMPT_MS_MAX)));
      const url = this.nodes[node] + target(path, { ...query, timeout_ms: waitMs });
      const stop = new AbortController();
      const timer = setTimeout(() => stop.abort(), waitMs + GRACE_MS);
      const verdict: Verdict<Answer> = await this.exchange(url, { method, headers, body, signal: stop.signal })
        .then(verdictOf<Answer>)
        .catch((cause) => ({ error: silenceOf(this.nodes[node], cause) }));
      clearTimeout(timer);
      if ("answer" in verdict) {
        this.tokenTrustedUntil = performance.now() + TOKEN_TRUST_MS;
        return verdict.answer;
      }

      const [{ code }, told] = [verdict.error, this.judge(verdict, key)];
      if (verdict.final) throw told;
      if (code === "denied") this.tokenTrustedUntil = 0;
      if (code === "timeout") attemptMs *= 1.5;
      node = this.moveOnFrom(node);
      if (code === "stale" && key === undefined && performance.now() - sentAt < waitMs / 2) staleReads += 1;
      const isHopeless = !mayPass(verdict.error) || staleReads === Math.max(STALE_READS_MAX, this.nodes.length);
      if (isHopeless || request.isFleeting || performance.now() + pauseMs >= deadline) throw told;
      await sleep((pauseMs * (1 + Math.random())) / 2);
      pauseMs = Math.min(pauseMs * 2, PAUSE_MS_MAX);
    }
  }

  /** Server-sent events from whichever node has them, until `signal` aborts or no node has served for `timeoutMs`. */
  async *events(request: Request, timeoutMs: number, signal?: AbortSignal): AsyncGenerator<StreamEvent> {
    let [headers, deadline] = [this.headers, performance.now() + timeoutMs];
    for (let node = this.preferred; !signal?.aborted; node = (node + 1) % this.nodes.length) {
      let [problem, hasServed]: [unknown, boolean] = ["the stream ended", false];
      try {
        for await (const event of this.eventsFrom(this.nodes[node], request, headers, deadline, signal)) {
          if (signal?.aborted) return;
          yield event;
          if (event.kind === "opened") continue;
          // With this header, the next node says what may have been missed.
          [headers, hasServed] = [{ ...this.headers, "Last-Event-ID": "1" }, true];
        }
      } catch (error) {
        if (error instanceof LanternfallError && !mayPass(error)) {
          // A dead node's streams count towards the limit for a while, the one that is being resumed among them.
          if (error.code !== "limit" || headers === this.headers) throw error;
        }
        problem = error;
      }
      if (signal?.aborted) return;
      if (hasServed) {
        deadline = performance.now() + timeoutMs;
      } else if (performance.now() + PAUSE_MS_MIN * 5 >= deadline) {
        throw new LanternfallError({ code: "timeout", message: `no node serves the stream: ${problem}` });
      }
      await sleep(PAUSE_MS_MIN * 5);
    }
  }

  private async *eventsFrom(
    node: string,
    { method, path, query, body }: Request,
    headers: Record<string, string>,
    opensBy: number,
    signal?: AbortSignal,
  ): AsyncGenerator<StreamEvent> {
    const stop = new AbortController();
    const abort = (): void => stop.abort();
    signal?.addEventListener("abort", abort);
    // A silent node must leave time for the next.
    const shareMs = (opensBy - performance.now()) / Math.min(2, this.nodes.length);
    let silence = setTimeout(abort, Math.min(STREAM_SILENCE_MS, shareMs));
    try {
      const response = await this.exchange(node + target(path, query), { method, headers, body, signal: stop.signal });
      if (response.status !== 200) {
        const verdict = await verdictOf(response);
        throw "error" in verdict ? new LanternfallError(verdict.error) : new Error(`HTTP ${response.status}`);
      }
      // The time that the reader takes is not the node's silence.
      clearTimeout(silence);
      yield { kind: "opened" };
      silence = setTimeout(abort, STREAM_SILENCE_MS);
      let [rest, kind] = ["", ""];
      for await (const chunk of response.text) {
        clearTimeout(silence);
        const lines = chunk.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop() ?? "";
        for (const line of lines) {
          if (line.startsWith(":")) yield { kind: "comment" };
          if (line.startsWith("event:")) kind = line.slice("event:".length).trim();
          if (!line.startsWith("data:")) continue;
          const data = JSON.parse(line.slice("data:".length));
          if (kind === "error") throw new LanternfallError(data.error);
          yield { kind, data };
        }
        silence = setTimeout(abort, STREAM_SILENCE_MS);
      }
    } finally {
      clearTimeout(silence);
      signal?.removeEventListener("abort", abort);
      abort();
    }
  }

  /** Many calls can fail at one node together, and must not skip the next. */
  private moveOnFrom(node: number): number {
    const next = (node + 1) % this.nodes.length;
    if (this.preferred === node) this.preferred = next;
    return next;
  }
}
