// One method for each route of the HTTP API.

import type { Top, TopQuery, TraceQuery, Traces } from "./diagnosis.js";
import { encode } from "./encode.js";
import { type Failure, FinalError, inDoubt, invalid, LanternfallError, mayPass, type Refusal } from "./errors.js";
import { byFetch, type Exchange, NotSent } from "./exchange.js";
import { type Outcome, copyOf, isEvent, settle } from "./frames.js";
import { withWholeViews } from "./changes.js";
import { keyOfLoad, lastingKey } from "./keys.js";
import type { Query, Request } from "./link.js";
import { Nodes } from "./nodes.js";
import { checkText, refuseUnknown } from "./options.js";
import { route } from "./routes.js";
import { objectUpdates, regionUpdates } from "./streams.js";
import { type StreamEvent, Transport } from "./transport.js";
import type {
  Abortable,
  Delivery,
  FeedEntry,
  Fields,
  Frame,
  FrameEvent,
  FrameOutcome,
  InStay,
  Items,
  Keyed,
  Mended,
  NewObject,
  Positions,
  RegionUpdate,
  Reply,
  Stay,
  StoreEntry,
  Transfer,
  Update,
  Value,
  WorldEvent,
  WorldObject,
  Write,
} from "./values.js";

const IDS_PER_REQUEST = 1000;
const LOAD_LINES = 5000;
/** In UTF-8 these are under the 1 MiB that nginx takes by default. */
const LOAD_CHARACTERS = 1 << 18;

export interface ClientOptions {
  /** How long a call goes on trying. The default is 10,000. */
  timeout_ms?: number;
  /** How a request is made. The default is `fetch`. */
  exchange?: Exchange;
  // Lets the client outlive every node that it was given. Off because given URLs may be the only ones that it should use.
  // `fromClusterFile` turns it on. See journal/bugs/6504-clients-know-only-the-founders.md.
  /** Whether to ask the cluster for its other nodes now and then. */
  learns_nodes?: boolean;
  /** The only world to use, as a client file names it. The default is the first that serves the client. */
  world?: number;
}

function stayOf({ region, stay }: { region: string | null; stay: number }): Stay | null {
  return region === null ? null : { region, number: stay };
}

function failedPath(id: string, number?: number): string {
  if (number === undefined) return route`/objects/${id}/failed`;
  if (!/^\d+$/.test(String(number))) throw invalid("a failure's number must be a whole number");
  return route`/objects/${id}/failed/${String(number)}`;
}

async function* batches(
  objects: Iterable<object> | AsyncIterable<object>,
  encodeLine: (object: object) => string,
): AsyncGenerator<string[]> {
  let [lines, characters]: [string[], number] = [[], 0];
  for await (const object of objects) {
    const line = encodeLine(object);
    if (lines.length > 0 && characters + line.length > LOAD_CHARACTERS) {
      yield lines;
      [lines, characters] = [[], 0];
    }
    characters += line.length;
    if (lines.push(line) < LOAD_LINES) continue;
    yield lines;
    [lines, characters] = [[], 0];
  }
  if (lines.length > 0) yield lines;
}

/**
 * Talks to a cluster through any of `nodes`, which are base URLs. A change is sent again under one key until it is
 * answered or its time is up, so it applies at most once. Calls that overlap share requests.
 */
export class Client {
  private readonly transport: Transport;
  private readonly timeoutMs: number;

  constructor(
    nodes: readonly string[],
    token: string,
    { timeout_ms = 10_000, exchange = byFetch, learns_nodes = false, world, ...unknown }: ClientOptions = {},
  ) {
    refuseUnknown(unknown);
    this.transport = new Transport(new Nodes(nodes, learns_nodes, world), token, exchange, timeout_ms);
    this.timeoutMs = timeout_ms;
  }

  /** Runs one of the object's handlers. */
  async send<Result = Value>(
    id: string,
    name: string,
    { key, ...event }: WorldEvent & Keyed = {},
  ): Promise<Reply<Result>> {
    const path = route`/objects/${id}/events/${name}`;
    return this.change({ method: "POST", path, body: encode(event), key, object: id });
  }

  /** Reads the object afresh, or from a replica if given `max_age_ms` and the last version seen, or 0. */
  async get<State = Fields>(
    id: string,
    bounds: { max_age_ms?: number; min_version?: number } = {},
  ): Promise<WorldObject<State>> {
    return this.read(route`/objects/${id}`, bounds, id);
  }

  /** Makes an object, and returns its version. */
  async create(id: string, { key, ...object }: NewObject & Keyed = {}): Promise<number> {
    return this.versionAfter({ method: "PUT", path: route`/objects/${id}`, body: encode(object), key, object: id });
  }

  /** Changes fields, and returns the new version. */
  async write(id: string, write: Write & Keyed): Promise<number> {
    return (await this.mend(id, write)).version;
  }

  /** The same write, which also returns the name of the unique item that it has minted. */
  async mend(id: string, { key, ...write }: Write & Keyed): Promise<Mended> {
    return this.change({ method: "PATCH", path: route`/objects/${id}`, body: encode(write), key, object: id });
  }

  /** The keys of one of the object's stores with the highest numbers, but for the first `skip`. */
  async storeTop(id: string, store: string, limit: number, query: { skip?: number } = {}): Promise<StoreEntry[]> {
    const path = route`/objects/${id}/stores/${store}`;
    return (await this.read<{ entries: StoreEntry[] }>(path, { ...query, top: limit }, id)).entries;
  }

  /** Counts the store's numbers above `score`, and the equal ones that `storeTop` lists before `key`. */
  async storeAhead(id: string, store: string, score: number, query: { key?: string } = {}): Promise<number> {
    const path = route`/objects/${id}/stores/${store}`;
    return (await this.read<{ ahead: number }>(path, { ...query, ahead: score }, id)).ahead;
  }

  async delete(id: string, { key, ...unknown }: Keyed = {}): Promise<void> {
    refuseUnknown(unknown);
    await this.change({ method: "DELETE", path: route`/objects/${id}`, key, object: id });
  }

  /** Makes many objects, and returns how many. After any error, load the same ones with the error's `key`. */
  async load(
    objects: Iterable<NewObject & { id: string }> | AsyncIterable<NewObject & { id: string }>,
    { key: given, ...unknown }: Keyed = {},
  ): Promise<number> {
    refuseUnknown(unknown);
    const { key, round, after } = keyOfLoad(given);
    let made = 0;
    const encodeLine = (object: object): string => {
      try {
        return encode(object);
      } catch (error) {
        if (made === 0 || !(error instanceof LanternfallError)) throw error;
        error.message += ` (the first ${made} objects were made)`;
        throw Object.assign(error, { key: after(false) });
      }
    };
    for await (const lines of batches(objects, encodeLine)) {
      const request = {
        method: "POST",
        path: route`/objects`,
        query: { loaded_before: made, round },
        body: lines.join("\n"),
        key,
      };
      await this.change(request).catch((error: Error) => {
        if (made > 0 && error instanceof LanternfallError && mayPass(error) && error.code !== "timeout") {
          // A refusal would promise that nothing was made.
          this.transport.doubt(key);
          error = inDoubt(key, error);
        }
        error.message += ` (line 1 is object ${made + 1}, and none after object ${made + lines.length} was tried)`;
        if (!(error instanceof LanternfallError)) throw error;
        const next = after(error instanceof FinalError);
        throw Object.assign(error, { key: next, message: `${error.message}; go on with the key ${next}` });
      });
      made += lines.length;
    }
    return made;
  }

  /** Moves items, all or nothing, and returns both objects' new versions. */
  async transfer(
    from: string,
    to: string,
    give: Items,
    { key, ...rest }: { take?: Items } & Keyed = {},
  ): Promise<[number, number]> {
    const request = { method: "POST", path: route`/transfers`, body: encode({ from, to, give, ...rest }), key };
    const answer = await this.change<{ from_version: number; to_version: number }>({
      ...request,
      object: checkText("an id", from),
    });
    return [answer.from_version, answer.to_version];
  }

  /** Makes one of the avatar's unique items into a thing, and returns its id. With no region, it is worn. */
  async placeThing(
    avatar: string,
    item: string,
    { key, ...rest }: { region?: string; state?: object; stay?: number } & Keyed = {},
  ): Promise<string> {
    const request = { method: "POST", path: route`/things`, body: encode({ avatar, item, ...rest }), key };
    return (await this.change<{ id: string }>({ ...request, object: checkText("an id", rest.region ?? avatar) })).id;
  }

  /** Gives a thing's items to its owner, deletes it, and returns the name of its own item. */
  async pack(id: string, { key, ...rest }: { stay?: number; to?: string } & Keyed = {}): Promise<string> {
    const request = { method: "POST", path: route`/objects/${id}/pack`, body: encode(rest), key };
    return (await this.change<{ item: string }>({ ...request, object: id })).item;
  }

  // `supply` shows where items came from and went. It is off because those rows' `with` is no id (journal/goods.md).
  // Turn it on to audit an inventory. Not measured.
  /** The object's recent transfers, newest first. With `supply`, its mints and burns too. */
  async transfers(id: string, query: { limit?: number; supply?: boolean } = {}): Promise<Transfer[]> {
    return (await this.read<{ transfers: Transfer[] }>(route`/objects/${id}/transfers`, query, id)).transfers;
  }

  /** What has failed for good at the object, and then what is still being retried. */
  async failed(id: string): Promise<Delivery[]> {
    type Page = Record<"failed" | "retrying", Delivery[]> & { earlier: number };
    let page: Page = await this.read(failedPath(id));
    const entries = [...page.failed, ...page.retrying];
    while (page.earlier > 0) {
      page = await this.read(failedPath(id), { before: entries[0].number });
      entries.unshift(...page.failed);
    }
    return entries;
  }

  /** Runs one again, or all that had no effect, and returns how many. */
  async retryFailed(id: string, { number, key, ...unknown }: { number?: number } & Keyed = {}): Promise<number> {
    refuseUnknown(unknown);
    return this.changeFailed({ method: "POST", path: `${failedPath(id, number)}/retry`, key });
  }

  /** Forgets one, or all that have failed for good, and returns how many. */
  async clearFailed(id: string, { number, key, ...unknown }: { number?: number } & Keyed = {}): Promise<number> {
    refuseUnknown(unknown);
    return this.changeFailed({ method: "DELETE", path: failedPath(id, number), key });
  }

  /** The creator's kept emits past the number `after`, or else all. It throws `expired` if some were dropped. */
  async *feed({ after, creator, ...unknown }: { after?: number; creator?: string } = {}): AsyncGenerator<FeedEntry> {
    refuseUnknown(unknown);
    for (;;) {
      const { entries } = await this.read<{ entries: FeedEntry[] }>(route`/feed`, { after, creator });
      if (entries.length === 0) return;
      yield* entries;
      after = entries[entries.length - 1].number;
    }
  }

  /** The objects or creators that have lately cost most. */
  top(query: TopQuery = {}): Promise<Top> {
    return this.read(route`/top`, { ...query });
  }

  /** The newest events that failed or were slow. */
  traces(query: TraceQuery = {}): Promise<Traces> {
    return this.read(route`/traces`, { ...query });
  }

  /** The ids of all the region's objects, in order. */
  async *listRegion(region: string): AsyncGenerator<string> {
    yield* this.pages(route`/regions/${region}/objects`, "ids");
  }

  /** The ids of all the creator's objects, region by region. */
  async *objectsOf(creator: string): AsyncGenerator<string> {
    yield* this.pages(route`/creators/${creator}/objects`, "ids");
  }

  /** Says that the region's scripts will soon read these objects, so that its owner fetches them ahead. */
  async announce(region: string, ids: readonly string[]): Promise<void> {
    for (let at = 0; at < ids.length; at += IDS_PER_REQUEST) {
      const body = encode({ ids: ids.slice(at, at + IDS_PER_REQUEST) });
      await this.transport.request({ method: "POST", path: route`/regions/${region}/announce`, body }, this.timeoutMs);
    }
  }

  /** The id of the node that owns the object now. */
  async owner(id: string): Promise<number> {
    return (await this.read<{ node: number }>(route`/objects/${id}/owner`)).node;
  }

  /** The current view, and then newer views and emits. It moves to another node by itself. */
  watch(id: string, { signal, ...unknown }: Abortable = {}): AsyncGenerator<Update> {
    refuseUnknown(unknown);
    return objectUpdates(this.stream({ method: "GET", path: route`/objects/${id}/watch` }, signal));
  }

  /** Like `watch`, for up to 1,000 objects on one connection. It waits for those that do not exist yet. */
  watchAll(ids: readonly string[], { signal, ...unknown }: Abortable = {}): AsyncGenerator<Update> {
    refuseUnknown(unknown);
    const request = { method: "POST", path: route`/watch`, body: encode({ ids }) };
    return objectUpdates(this.stream(request, signal));
  }

  /** A `spawn` for each of the region's objects, `synced`, and then all that happens there. */
  watchRegion(region: string, { signal, ...unknown }: Abortable = {}): AsyncGenerator<RegionUpdate> {
    refuseUnknown(unknown);
    const request = { method: "GET", path: route`/regions/${region}/watch`, query: { after: "start" } };
    return regionUpdates(region, this.stream(request, signal));
  }

  /** Begins the avatar's stay in a region, or logs it out with null. A wrong `from` or `stay` is a `conflict`. */
  async place(
    avatar: string,
    region: string | null,
    { key, ...rest }: { from?: string | null } & InStay & Keyed = {},
  ): Promise<Stay | null> {
    const request = { method: "PUT", path: route`/avatars/${avatar}/region`, body: encode({ region, ...rest }), key };
    return stayOf(await this.change({ ...request, object: avatar }));
  }

  /** Where the avatar is, unless it is logged out. */
  async stay(avatar: string): Promise<Stay | null> {
    return stayOf(await this.read(route`/avatars/${avatar}/region`, undefined, avatar));
  }

  /** Sends all of a region's positions, and its events. Only the events are ever sent again, in order. */
  async frame(
    region: string,
    number: number,
    positions: Positions,
    { events = [], ...unknown }: { events?: readonly FrameEvent[] } = {},
  ): Promise<FrameOutcome> {
    refuseUnknown(unknown);
    // The caller's next step may change both while the keys are being made.
    const [head, copies] = [encode({ number, positions }), events.map(copyOf)];
    const sound = copies.filter(isEvent);
    const ownKeys = sound.flatMap(({ key }) => key ?? []);
    const sent = await this.transport.sending(ownKeys, () => this.sendFrame(region, head, sound));
    let next = 0;
    return { ...sent, results: copies.map((it) => (isEvent(it) ? sent.results[next++] : it)) };
  }

  /** `head` is the frame's JSON without its events. */
  private async sendFrame(region: string, head: string, copies: FrameEvent[]): Promise<FrameOutcome> {
    const [path, deadline] = [route`/regions/${region}/frames`, performance.now() + this.timeoutMs];
    const refusal = copies.length > 0 && (await this.transport.testToken(true));
    if (refusal) throw refusal;
    await this.transport.readClock(
      region,
      true,
      copies.every(({ key }) => key !== undefined),
    );
    const keyed = copies.map((event) => ({ ...event, key: this.transport.keyFor(event.key, region) }));
    // With no reading of the clock, the earliest time keeps these positions from replacing newer ones.
    const headers = { "Frame-Time": this.transport.clocks.timeAt(region) ?? "0" };
    const body = `${head.slice(0, -1)},"events":${encode(keyed)}}`;
    type Taken = { results: (Reply | Refusal)[]; positions_error?: Failure };
    const { results, positions_error } = await this.transport
      .request<Taken>({ method: "POST", path, body, headers, isFleeting: true }, deadline - performance.now())
      .catch((error: LanternfallError): Taken => {
        // A balancer's copy of the frame may have run its events, whatever this try was told.
        if (!mayPass(error) && (error instanceof FinalError || error.cause instanceof NotSent || keyed.length === 0))
          throw error;
        return { results: keyed.map(() => ({ error })), positions_error: error };
      });
    // The frame may only have looked late, if the shard's clock has leapt.
    if (positions_error?.code === "conflict") this.transport.clocks.forget(region);
    const firsts = results.map((it, at) => ("error" in it ? this.transport.judge(it, keyed[at].key) : it));
    return {
      results: await settle(
        keyed,
        firsts,
        (event) => this.resend(event, deadline),
        (some) => this.closePassed(some, deadline),
      ),
      positions_error: positions_error && new LanternfallError(positions_error),
    };
  }

  async newestFrame(region: string): Promise<Frame> {
    return this.read(route`/regions/${region}/frames/newest`);
  }

  /** Ends the avatar's standing offer at the object. If this is true, no trade has used it or will. */
  async withdraw(id: string, avatar: string, { key, ...unknown }: Keyed = {}): Promise<boolean> {
    refuseUnknown(unknown);
    const request = { method: "DELETE", path: route`/objects/${id}/offers/${avatar}`, key };
    return (await this.change<{ withdrawn: boolean }>({ ...request, object: id })).withdrawn;
  }

  /** Makes `source` the script's code, and returns its hash. With `replaces`, that hash must be the current one. */
  async deploy(
    name: string,
    source: string,
    { key, ...query }: { replaces?: string; force?: boolean } & Keyed = {},
  ): Promise<string> {
    const request = { method: "PUT", path: route`/scripts/${name}`, query, body: checkText("a source", source), key };
    return (await this.change<{ hash: string }>(request)).hash;
  }

  /** Goes back to the version `to`, or else to the one that was current before. Returns its hash. */
  async rollback(
    name: string,
    { key, ...query }: { to?: string; replaces?: string; force?: boolean } & Keyed = {},
  ): Promise<string> {
    return (await this.change<{ hash: string }>({ method: "POST", path: route`/scripts/${name}/rollback`, query, key }))
      .hash;
  }

  /** The script's current hash, and those of all the versions that it keeps, last deployed first. */
  async versions(name: string): Promise<[string, string[]]> {
    const { hash, versions } = await this.read<{ hash: string; versions: string[] }>(route`/scripts/${name}`);
    return [hash, versions];
  }

  /** The creator and name of each script that the token may work on. */
  async *scripts(): AsyncGenerator<[string, string]> {
    type Page = { scripts: { creator: string; name: string }[]; complete: boolean; next: string | null };
    for (let after: string | null = ""; after !== null;) {
      const page: Page = await this.read(route`/scripts`, { after });
      if (!page.complete) throw new LanternfallError({ code: "refused", message: "some shards did not answer" });
      for (const { creator, name } of page.scripts) yield [creator, name];
      after = page.next;
    }
  }

  async deleteScript(name: string, { key, ...unknown }: Keyed = {}): Promise<void> {
    refuseUnknown(unknown);
    await this.change({ method: "DELETE", path: route`/scripts/${name}`, key });
  }

  // `init` starts an object afresh under its new script. It is off because `_init` can wipe state (journal/upgrades.md).
  // Turn it on if the script needs its `_init`, or to give up a failed start.
  /** Gives an object another script, and returns its new version. */
  async setScript(id: string, script: string, { key, ...rest }: { init?: boolean } & Keyed = {}): Promise<number> {
    const path = route`/objects/${id}/script`;
    return this.versionAfter({ method: "PUT", path, body: encode({ script, ...rest }), key, object: id });
  }

  /** For operators. */
  async makeToken(
    role: "operator" | "game" | "login" | "creator" | "metrics",
    name: string,
    { key, ...rest }: { regions?: readonly string[] } & Keyed = {},
  ): Promise<string> {
    const request = { method: "POST", path: route`/tokens`, body: encode({ role, name, ...rest }), key };
    return (await this.change<{ token: string }>(request)).token;
  }

  /** For operators. Suspends or resumes a creator. */
  async setSuspended(creator: string, suspended: boolean, { key, ...unknown }: Keyed = {}): Promise<void> {
    refuseUnknown(unknown);
    await this.change({ method: "PUT", path: route`/creators/${creator}`, body: encode({ suspended }), key });
  }

  /** For operators. The suspended creators, in order. */
  suspended(): AsyncGenerator<string> {
    return this.pages(route`/creators`, "suspended");
  }

  private async *pages(path: string, field: "ids" | "suspended"): AsyncGenerator<string> {
    let after: string | null = "";
    while (after !== null) {
      const page: Record<typeof field, string[]> & { next: string | null } = await this.read(path, { after });
      yield* page[field];
      after = page.next;
    }
  }

  private async read<Answer>(path: string, query?: Query, object?: string): Promise<Answer> {
    // A node would never see it, and so could not refuse it as it does any other.
    if (query?.timeout_ms !== undefined) refuseUnknown({ timeout_ms: query.timeout_ms });
    return this.transport.call("read", { method: "GET", path, query, object });
  }

  private stream(request: Request, signal?: AbortSignal): AsyncIterable<StreamEvent> {
    const query = { ...request.query, state: "changed" };
    return withWholeViews(this.transport.events({ ...request, query }, signal));
  }

  private change<Answer>(request: Request): Promise<Answer> {
    return this.transport.call("change", request);
  }

  /** One request does only so many. The first one's key keeps the last number, and later ones go under `KEY#N`. */
  private async changeFailed({ key = lastingKey(), ...request }: Request): Promise<number> {
    type Done = { count: number; last?: number };
    const first = await this.change<Done>({ ...request, key });
    let [{ count }, done] = [first, first.count];
    for (let part = 1; count > 0 && first.last !== undefined; part += 1) {
      try {
        ({ count } = await this.change<Done>({ ...request, query: { through: first.last }, key: `${key}#${part}` }));
      } catch (error) {
        // A destroyed object's id is known only while it has a list, and may since be another creator's.
        if (error instanceof LanternfallError && error.code === "not_found") break;
        if (error instanceof FinalError && error.code === "denied") break;
        this.transport.doubt(key);
        throw inDoubt(key, error as Error);
      }
      done += count;
    }
    return done;
  }

  /** Sends a frame's event by itself, unless the deadline has passed. */
  private async resend({ object, name, key, ...event }: FrameEvent, deadline: number): Promise<Outcome | undefined> {
    const leftMs = deadline - performance.now();
    if (leftMs <= 0) return undefined;
    const request = { method: "POST", path: route`/objects/${object}/events/${name}`, body: encode(event), key };
    return this.transport.request<Reply>(request, leftMs).catch((error: LanternfallError) => error);
  }

  private async closePassed(events: FrameEvent[], deadline: number): Promise<boolean> {
    const body = encode({ keys: events.map(({ key }) => key) });
    const request = { method: "POST", path: route`/objects/${events[0].object}/keys`, body };
    return this.transport.request(request, deadline - performance.now()).then(
      () => true,
      // The object may be gone.
      (error: LanternfallError) => !mayPass(error),
    );
  }

  private async versionAfter(request: Request): Promise<number> {
    return (await this.change<{ version: number }>(request)).version;
  }
}
