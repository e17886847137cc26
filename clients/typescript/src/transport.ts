// Sends one request until some node answers it.
//
// Every node answers for every object, and a change under a key applies once however often it is sent. So an attempt
// with no verdict is simply made again, at the next node.

import { type Failure, FinalError, inDoubt, LanternfallError, mayPass, type Refusal } from "./errors.js";
import { type Exchange, type Incoming, NotSent, type Outgoing } from "./exchange.js";
import { checkKey, Clocks, isBrief, lastingKey } from "./keys.js";
import { answerOf, type Attempt, checkQuery, HeldBack, Link, type Request, type Sent, target } from "./link.js";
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

/** The node does not know the token, or the client's world. It may have taken over a node's address. */
const isFromStranger = ({ error: { code, cause }, final }: Refusal): boolean =>
  code === "denied" && (!cause || cause === "other_world") && !final;

/** Whether its node is silent, or of no use to any call. */
function isNodeLost(attempt: Attempt, refusal: Refusal): boolean {
  if ("silence" in attempt) return !(attempt.silence instanceof HeldBack);
  const isFromProxy = attempt.status !== 413 && (attempt.body as Partial<Refusal> | undefined)?.error !== refusal.error;
  return isFromProxy || isFromStranger(refusal) || refusal.error.cause === "cut_off";
}

/** A node that is well has refused a stream, or ended it. */
class FromNode extends LanternfallError {}
class FromStranger extends LanternfallError {}

export class Transport {
  readonly clocks = new Clocks();
  private readonly authorization: string;
  private readonly link: Link;
  /** How many calls are under way with each of the keys that callers have given. */
  private readonly openKeys = new Map<string, number>();
  /** The keys of changes that may have applied, or may yet. The oldest is forgotten first. */
  private readonly doubts = new Set<string>();
  /** Clients that fail together come back apart. One client's calls come back together, and so in their order. */
  private readonly pauseShare = (1 + Math.random()) / 2;
  private servedAt = -Infinity;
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
    this.authorization = `Bearer ${token.trim()}`;
    this.link = new Link(
      () => nodes.preferred,
      (url, request) => this.ask(url, request),
    );
  }

  /** Every request shows the token, and the client's world once that is known. */
  private async ask(url: string, request: Outgoing): Promise<Incoming> {
    const { nodes } = this;
    const headers = { ...request.headers, Authorization: this.authorization };
    const world = nodes.world === undefined ? undefined : { "Lanternfall-World": nodes.world };
    const answer = await this.exchange(url, { ...request, headers: { ...headers, ...world } });
    if (answer.status === 200 && answer.world && answer.world !== (nodes.world ??= answer.world)) {
      throw new Error("the node is of another world");
    }
    return answer;
  }

  /** A call under these keys is in doubt for every other while it lasts. */
  async sending<T>(keys: string[], work: () => Promise<T>): Promise<T> {
    for (const key of keys) this.openKeys.set(key, (this.openKeys.get(key) ?? 0) + 1);
    try {
      return await work();
    } finally {
      for (const key of keys) {
        const others = (this.openKeys.get(key) ?? 1) - 1;
        if (others > 0) this.openKeys.set(key, others);
        else this.openKeys.delete(key);
      }
    }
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
    if (!(failure.cause instanceof NotSent) || (this.openKeys.get(key) ?? 0) > 1) this.doubt(key);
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
    // It shares a batch, but waits for no call.
    const path = route`/objects/${id}/key`;
    const reading = this.prepare<{ key: string }>({ method: "GET", path, isFleeting, object: path })
      .then(({ key }) => this.clocks.read(region, key))
      // The request itself will meet the same trouble, or outlast it.
      .catch(() => {});
    void reading.then(() => this.readings.delete(region));
    this.readings.set(region, reading);
    return reading;
  }

  /** A change's `key` is its caller's own, if it has one. Otherwise one is made, by the clock of its `object`. */
  async call<Answer>(kind: "change" | "read", request: Request): Promise<Answer> {
    const [isChange, id, deadline] = [kind === "change", request.object, performance.now() + this.timeoutMs];
    if (request.query) checkQuery(request.query);
    if (!isChange && id === undefined) return this.request(request, this.timeoutMs);
    const refusal = await this.testToken(isChange);
    if (id !== undefined) await this.readClock(id, isChange && !refusal && request.key === undefined);
    const key = isChange ? this.keyFor(request.key, id) : undefined;
    if (key !== undefined && refusal) {
      throw this.doubts.has(key) || this.openKeys.has(key) ? inDoubt(key, refusal) : refusal.under(key);
    }
    const send = (): Promise<Answer> =>
      this.request({ ...request, key }, deadline - performance.now(), key !== request.key);
    return key !== undefined && key === request.key ? this.sending([key], send) : send();
  }

  /** `hasMadeKey` says that no one else can have sent its key. */
  async request<Answer>(request: Request, timeoutMs: number, hasMadeKey = false): Promise<Answer> {
    const [{ nodes }, deadline] = [this, performance.now() + timeoutMs];
    let [staleReads, strangers, attemptMs, pauseMs] = [0, 0, FIRST_ATTEMPT_MS, PAUSE_MS_MIN];
    let [{ world }, isUntried] = [nodes, hasMadeKey];
    const sent: Sent = { ...request, node: nodes.preferred };
    try {
      for (let next: string | undefined; ;) {
        // Its key bears the time of a world that has been replaced.
        if (isUntried && world !== undefined && world !== nodes.world) [sent.key, world] = [lastingKey(), undefined];
        const [{ key }, sentAt] = [sent, performance.now()];
        const waitMs = Math.max(1, Math.round(Math.min(attemptMs, deadline - sentAt, ATTEMPT_MS_MAX)));
        const attempt = await this.link.attempt(next, sent, waitMs, deadline);
        if ("status" in attempt && attempt.status < 300 && attempt.body !== undefined) {
          this.noteServed(sent.node);
          // The preferred node may have a trouble of its own, and this one is known to be well.
          if (next !== undefined && nodes.urls.includes(sent.node)) nodes.preferred = sent.node;
          return attempt.body as Answer;
        }

        const refusal = refusalIn(sent.node, attempt);
        const [{ code, cause }, told] = [refusal.error, this.judge(refusal, key)];
        if (refusal.final) throw told;
        if (code === "denied") this.tokenTrustedUntil = 0;
        if (code === "timeout") attemptMs *= 1.5;
        isUntried &&= cause instanceof NotSent || cause === "other_world";
        // A fleeting request tries no other node, so it could keep a client at one that serves nothing.
        const isStuck = request.isFleeting && performance.now() > this.servedAt + FIRST_ATTEMPT_MS;
        if (isNodeLost(attempt, refusal) || isStuck) [next, sent.node] = [undefined, this.leave(sent.node, cause)];
        else if (code !== "timeout" || !sent.hasStarted) next = nodes.after(sent.node);
        if (code === "stale" && key === undefined && performance.now() - sentAt < waitMs / 2) staleReads += 1;
        const isHopeless = isFromStranger(refusal)
          ? this.areAllStrangers(refusal.error, (strangers += 1))
          : !mayPass(refusal.error) || staleReads === Math.max(STALE_READS_MAX, nodes.urls.length);
        if (isHopeless || request.isFleeting || performance.now() + pauseMs >= deadline) throw told;
        await sleep(Math.ceil(pauseMs * this.pauseShare));
        // Another world's node has answered at once, and the next may be the client's own.
        if (cause !== "other_world") pauseMs = Math.min(pauseMs * 2, PAUSE_MS_MAX);
      }
    } finally {
      this.link.release(sent);
    }
  }

  /** Gives the node to ask in place of one that is silent, or of no use to any call. */
  private leave(node: string, cause: unknown): string {
    if (cause !== "other_world" || !this.nodes.noteOtherWorld(node)) return this.nodes.moveOnFrom(node);
    this.clocks.forgetAll();
    return node;
  }

  /** Whether a call that so many nodes have turned away should end. */
  private areAllStrangers(last: Failure, strangers: number): boolean {
    const count = this.nodes.urls.length;
    return last.cause === "other_world" ? strangers > count : strangers >= Math.min(STRANGERS_MAX, count);
  }

  /** Server-sent events from whichever node has them, until `signal` aborts or no node has served for a timeout. */
  async *events(request: Request, signal?: AbortSignal): AsyncGenerator<StreamEvent> {
    const { nodes, timeoutMs } = this;
    let [deadline, strangers] = [performance.now() + timeoutMs, 0];
    let headers: Record<string, string> = {};
    /** A region's stream resumes from this. To any other it only says that there was a break. */
    let lastId = "1";
    for (let node = nodes.preferred; !signal?.aborted;) {
      let [problem, hasServed]: [unknown, boolean] = ["the stream ended", false];
      try {
        for await (const event of this.eventsFrom(node, request, headers, deadline, signal)) {
          if (signal?.aborted) return;
          yield event;
          if (event.kind === "opened") continue;
          if (event.kind === "cursor") lastId = (event.data as { cursor: string }).cursor;
          [headers, hasServed, strangers] = [{ "Last-Event-ID": lastId }, true, 0];
        }
      } catch (error) {
        if (error instanceof FromStranger) {
          if (this.areAllStrangers(error, (strangers += 1))) throw error;
        } else if (error instanceof LanternfallError && !mayPass(error)) {
          // A dead node's streams count towards the limit for a while, the one that is being resumed among them.
          if (error.code !== "limit" || !("Last-Event-ID" in headers)) throw error;
        }
        problem = error;
      }
      if (signal?.aborted) return;
      if (hasServed) {
        deadline = performance.now() + timeoutMs;
      } else if (performance.now() + PAUSE_MS_MIN * 5 >= deadline) {
        throw new LanternfallError({ code: "timeout", message: `no node serves the stream: ${problem}` });
      }
      node = problem instanceof FromNode ? nodes.after(node) : this.leave(node, (problem as Error).cause);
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
      const url = node + target(path, { ...query, items: "changed" });
      const response = await this.ask(url, { method, headers, body, signal: stop.signal });
      if (response.status !== 200) {
        const answer = await answerOf(response);
        const refusal = refusalIn(node, answer);
        const lost = isFromStranger(refusal) ? FromStranger : LanternfallError;
        throw new (isNodeLost(answer, refusal) ? lost : FromNode)(refusal.error);
      }
      // The time that the reader takes is not the node's silence.
      clearTimeout(silence);
      yield { kind: "opened" };
      silence = setTimeout(abort, STREAM_SILENCE_MS);
      let [rest, kind] = ["", ""];
      for await (const chunk of response.text) {
        clearTimeout(silence);
        this.noteServed(node);
        const lines = chunk.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop() ?? "";
        for (const line of lines) {
          if (line.startsWith(":")) yield { kind: "comment" };
          if (line.startsWith("event:")) kind = line.slice("event:".length).trim();
          if (!line.startsWith("data:")) continue;
          const data = JSON.parse(line.slice("data:".length));
          if (kind === "error") throw new FromNode(data.error);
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

  private noteServed(node: string): void {
    this.nodes.noteServed(node);
    const now = performance.now();
    [this.servedAt, this.tokenTrustedUntil] = [now, now + TOKEN_TRUST_MS];
    if (!this.nodes.isTimeToLearn(now)) return;
    this.prepare<{ nodes: { http: string }[] }>({ method: "GET", path: "/v1/nodes", isFleeting: true })
      .then((answer) => this.nodes.learn(answer))
      .catch(() => {});
  }
}
