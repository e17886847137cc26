// Sends one request until some node answers it.
//
// Every node answers for every object, and a change under a key applies once however often it is sent. So an attempt
// with no verdict is simply made again, at the next node.

import { FinalError, inDoubt, LanternfallError, mayPass, type Refusal } from "./errors.js";
import { type Exchange, NotSent } from "./exchange.js";
import { checkKey, Clocks, isBrief, lastingKey } from "./keys.js";
import { answerOf, type Attempt, checkQuery, Link, type Request, target } from "./link.js";
import type { Nodes } from "./nodes.js";
import { route } from "./routes.js";

/** A node that is silent for this long has probably stopped. Later attempts wait longer, for slow handlers. */
const FIRST_ATTEMPT_MS = 2000;
const ATTEMPT_MS_MAX = 60_000;
const PAUSE_MS_MIN = 20;
const PAUSE_MS_MAX = 500;
/** Nodes send a comment each second on a quiet stream. */
const STREAM_SILENCE_MS = 3000;
/** A read's `stale` may never pass, so resends end when it has come back quickly this often, and from each node. */
const STALE_READS_MAX = 3;
/** When so many nodes do not know the token, the fault is the token's. */
const STRANGERS_MAX = 3;
const DOUBTS_MAX = 100_000;
/** A token that no node has taken for this long is tested before the next change. */
const TOKEN_TRUST_MS = 10_000;

/** `opened` is not the node's: it marks each new connection. */
export interface StreamEvent {
  kind: string;
  data?: unknown;
}

const sleep = (ms: number): Promise<void> => new Promise((resolve) => setTimeout(resolve, ms));

function refusalIn(node: string, attempt: Attempt): Refusal {
  if ("silence" in attempt) {
    const [cause, message] = [attempt.silence, `no answer from ${node}: ${attempt.silence}`];
    return { error: { code: cause instanceof NotSent ? "refused" : "timeout", message, cause } };
  }
  const { error, final } = (attempt.body ?? {}) as Partial<Refusal>;
  if (typeof error?.code === "string") return { error, final };
  if (attempt.status === 413) {
    return { error: { code: "limit", message: "a proxy has refused the request as too large", cause: new NotSent() } };
  }
  // A proxy's other answers say nothing of what the node did.
  return { error: { code: "timeout", message: `HTTP ${attempt.status} from something that is not a node` } };
}

/** The node does not know the token. It may be of another world, and have taken over a node's address. */
const isFromStranger = ({ error, final }: Refusal): boolean => error.code === "denied" && !error.cause && !final;

class FromStranger extends LanternfallError {}

export class Transport {
  readonly clocks = new Clocks();
  private readonly headers: Record<string, string>;
  /** First attempts share the link under `undefined`, which keeps their order whichever node is preferred. */
  private readonly links = new Map<string | undefined, Link>();
  /** The keys of changes that may have applied, or may yet. The oldest is forgotten first. */
  private readonly doubts = new Set<string>();
  /** Clients that fail together come back apart. One client's calls come back together, and so in their order. */
  private readonly pauseShare = (1 + Math.random()) / 2;
  private tokenTrustedUntil = 0;
  /** Calls that come together share these. Each waits for those under way, so that it passes no earlier call. */
  private tokenTest?: Promise<LanternfallError | undefined>;
  private readonly readings = new Map<string, Promise<void>>();

  constructor(
    private readonly nodes: Nodes,
    token: string,
    private readonly exchange: Exchange,
    private readonly timeoutMs: number,
  ) {
    if (!/^[!-~]+$/.test(token.trim())) throw new TypeError("that is not a token");
    this.headers = { Authorization: `Bearer ${token.trim()}` };
  }

  /** No answer ends a doubt, since its key may also be that of a change to another object. */
  doubt(key: string): void {
    this.doubts.delete(key);
    this.doubts.add(key);
    if (this.doubts.size > DOUBTS_MAX) this.doubts.delete(this.doubts.values().next().value ?? key);
  }

  /** What to tell the caller of one attempt's error. An earlier attempt, or a balancer's copy, may do what it did not. */
  judge({ error: failure, final }: Refusal, key?: string): LanternfallError {
    // The key may have been made by the clocks of a world that a restore has replaced.
    if (failure.code === "expired") this.clocks.forgetAll();
    if (final) return new FinalError(failure, key);
    const error = new LanternfallError(failure, key);
    if (key === undefined) return error;
    if (!(failure.cause instanceof NotSent)) this.doubt(key);
    return this.doubts.has(key) ? inDoubt(key, error) : error;
  }

  /** With no key of its own, a change gets a brief one for the shard of `id`, if its clock has been read. */
  keyFor(own: string | undefined, id?: string): string {
    if (own === undefined) return id === undefined ? lastingKey() : this.clocks.keyFor(id);
    // A caller gets a brief key from an error, maybe in another process.
    if (isBrief(checkKey(own))) this.doubt(own);
    return own;
  }

  /** A change that meets a refused token is in doubt. So a read goes first, which can get a plain `denied`. */
  testToken(isNeeded: boolean): Promise<LanternfallError | undefined> | undefined {
    if (this.tokenTest || !isNeeded || performance.now() < this.tokenTrustedUntil) return this.tokenTest;
    this.tokenTest = this.prepare({ method: "GET", path: "/v1/whoami" }).then(
      () => undefined,
      (error: LanternfallError) => (error.code === "denied" ? error : undefined),
    );
    void this.tokenTest.then(() => (this.tokenTest = undefined));
    return this.tokenTest;
  }

  readClock(id: string, isNeeded: boolean, isFleeting = false): Promise<void> | undefined {
    const [region] = id.split(":", 1);
    if (this.readings.has(region) || !isNeeded || this.clocks.knows(region)) return this.readings.get(region);
    const reading = this.prepare<{ key: string }>({
      method: "GET",
      path: route`/objects/${id}/key`,
      isFleeting,
      object: id,
    })
      .then(({ key }) => this.clocks.read(region, key))
      // The request itself will meet the same trouble, or outlast it.
      .catch(() => {});
    void reading.then(() => this.readings.delete(region));
    this.readings.set(region, reading);
    return reading;
  }

  /** A change's `key` is its caller's own, if it has one. Otherwise one is made, by the clock of `id`. */
  async call<Answer>(kind: "change" | "read", request: Request, id = request.object): Promise<Answer> {
    const [isChange, deadline] = [kind === "change", performance.now() + this.timeoutMs];
    if (request.query) checkQuery(request.query);
    if (!isChange && id === undefined) return this.request(request, this.timeoutMs);
    const refusal = await this.testToken(isChange);
    if (id !== undefined) await this.readClock(id, isChange && !refusal && request.key === undefined);
    const key = isChange ? this.keyFor(request.key, id) : undefined;
    if (key !== undefined && refusal) throw this.doubts.has(key) ? inDoubt(key, refusal) : refusal.under(key);
    return this.request({ ...request, key }, deadline - performance.now());
  }

  async request<Answer>(request: Request, timeoutMs: number): Promise<Answer> {
    const [{ key }, { nodes }, deadline] = [request, this, performance.now() + timeoutMs];
    let [staleReads, strangers, attemptMs, pauseMs] = [0, 0, FIRST_ATTEMPT_MS, PAUSE_MS_MIN];
    const sent = { ...request, node: nodes.preferred };
    for (let next: string | undefined; ;) {
      const sentAt = performance.now();
      const waitMs = Math.max(1, Math.round(Math.min(attemptMs, deadline - sentAt, ATTEMPT_MS_MAX)));
      const attempt = await this.linkTo(next).attempt(sent, waitMs);
      if ("status" in attempt && attempt.status < 300 && attempt.body !== undefined) {
        this.noteServed();
        return attempt.body as Answer;
      }

      const refusal = refusalIn(sent.node, attempt);
      const [{ code }, told] = [refusal.error, this.judge(refusal, key)];
      if (refusal.final) throw told;
      if (code === "denied") this.tokenTrustedUntil = 0;
      if (code === "timeout") attemptMs *= 1.5;
      next = nodes.moveOnFrom(sent.node);
      if (code === "stale" && key === undefined && performance.now() - sentAt < waitMs / 2) staleReads += 1;
      const isHopeless = isFromStranger(refusal)
        ? (strangers += 1) >= Math.min(STRANGERS_MAX, nodes.urls.length)
        : !mayPass(refusal.error) || staleReads === Math.max(STALE_READS_MAX, nodes.urls.length);
      if (isHopeless || request.isFleeting || performance.now() + pauseMs >= deadline) throw told;
      await sleep(Math.ceil(pauseMs * this.pauseShare));
      pauseMs = Math.min(pauseMs * 2, PAUSE_MS_MAX);
    }
  }

  /** Server-sent events from whichever node has them, until `signal` aborts or no node has served for a timeout. */
  async *events(request: Request, signal?: AbortSignal): AsyncGenerator<StreamEvent> {
    const { nodes, timeoutMs } = this;
    let [headers, deadline, strangers] = [this.headers, performance.now() + timeoutMs, 0];
    /** A region's stream resumes from this. To any other it only says that there was a break. */
    let lastId = "1";
    for (let node = nodes.preferred; !signal?.aborted; node = nodes.moveOnFrom(node)) {
      let [problem, hasServed]: [unknown, boolean] = ["the stream ended", false];
      try {
        for await (const event of this.eventsFrom(node, request, headers, deadline, signal)) {
          if (signal?.aborted) return;
          yield event;
          if (event.kind === "opened") continue;
          if (event.kind === "cursor") lastId = (event.data as { cursor: string }).cursor;
          [headers, hasServed, strangers] = [{ ...this.headers, "Last-Event-ID": lastId }, true, 0];
        }
      } catch (error) {
        if (error instanceof FromStranger) {
          if ((strangers += 1) >= Math.min(STRANGERS_MAX, nodes.urls.length)) throw error;
        } else if (error instanceof LanternfallError && !mayPass(error)) {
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
    const shareMs = (opensBy - performance.now()) / Math.min(2, this.nodes.urls.length);
    let silence = setTimeout(abort, Math.min(STREAM_SILENCE_MS, shareMs));
    try {
      const open = async (query: Request["query"]) => {
        const url = node + target(path, { ...query, items: "changed" });
        const response = await this.exchange(url, { method, headers, body, signal: stop.signal });
        if (response.status === 200) return response;
        const refusal = refusalIn(node, await answerOf(response));
        throw new (isFromStranger(refusal) ? FromStranger : LanternfallError)(refusal.error);
      };
      const response = await open(query).catch((error) => {
        // A node of 0.3.0 refuses the names that it does not know.
        if (error instanceof LanternfallError && error.code === "invalid") return open({});
        throw error;
      });
      // The time that the reader takes is not the node's silence.
      clearTimeout(silence);
      yield { kind: "opened" };
      silence = setTimeout(abort, STREAM_SILENCE_MS);
      let [rest, kind] = ["", ""];
      for await (const chunk of response.text) {
        clearTimeout(silence);
        this.noteServed();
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

  /** For a read that comes before a call, and must leave that most of its time. */
  private prepare<Answer>(request: Request): Promise<Answer> {
    return this.request(request, Math.min(FIRST_ATTEMPT_MS, this.timeoutMs / 4));
  }

  private linkTo(node?: string): Link {
    const link = this.links.get(node) ?? new Link(() => node ?? this.nodes.preferred, this.headers, this.exchange);
    this.links.set(node, link);
    return link;
  }

  private noteServed(): void {
    const now = performance.now();
    this.tokenTrustedUntil = now + TOKEN_TRUST_MS;
    if (!this.nodes.isTimeToLearn(now)) return;
    this.prepare<{ nodes: { http: string }[] }>({ method: "GET", path: "/v1/nodes", isFleeting: true })
      .then((answer) => this.nodes.learn(answer))
      .catch(() => {});
  }
}
