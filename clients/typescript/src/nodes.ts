// Which nodes a client knows, and which of them it asks first.

/** A client that is in use asks for the list this often, or less often if the list is long. */
const LEARN_MS_MIN = 2000;
const LEARN_MS_PER_NODE = 50;
/** A node that was silent is passed over for this long. */
const SHUNNED_MS = 30_000;

const anyOf = (urls: readonly string[]): string => urls[Math.floor(Math.random() * urls.length)];

function checkBaseUrl(url: unknown): string {
  if (typeof url === "string" && /^https?:\/\/[^/?#@\s]+(\/[^?#\s]*)?$/.test(url)) return url.replace(/\/+$/, "");
  throw new TypeError("nodes must be one or more base URLs, such as http://127.0.0.1:7400");
}

export class Nodes {
  urls: string[];
  preferred: string;
  /** The world that the client belongs to: the one that it was told, or else the first that has served it. */
  world?: string;
  private learnAt: number;
  private listed = new Set<string>();
  private readonly shunnedUntil = new Map<string, number>();
  private readonly ofOtherWorlds = new Set<string>();

  constructor(
    urls: readonly string[],
    learns: boolean,
    private readonly givenWorld?: number,
  ) {
    this.urls = (urls.length > 0 ? urls : [""]).map(checkBaseUrl);
    this.preferred = anyOf(this.urls);
    this.learnAt = learns ? 0 : Infinity;
    this.world = givenWorld?.toString();
  }

  /** The next node that has not lately been silent. If all have, each gets its turn. */
  after(url: string): string {
    if (!this.urls.includes(url)) return this.preferred;
    const [at, now] = [this.urls.indexOf(url) + 1, performance.now()];
    const inTurn = [...this.urls.slice(at), ...this.urls.slice(0, at)];
    return inTurn.find((it) => (this.shunnedUntil.get(it) ?? 0) <= now) ?? inTurn[0];
  }

  /** For a node that is silent, or of no use to any call. Many calls can say so, and must not skip the next. */
  moveOnFrom(url: string): string {
    this.shunnedUntil.set(url, performance.now() + SHUNNED_MS);
    if (this.preferred === url) this.preferred = this.after(url);
    return this.preferred;
  }

  noteServed(url: string): void {
    this.shunnedUntil.delete(url);
    this.ofOtherWorlds.delete(url);
  }

  /** Says whether another world has taken every address. A client that was told no world then goes on there. */
  noteOtherWorld(url: string): boolean {
    this.ofOtherWorlds.add(url);
    if ((this.givenWorld ?? null) !== null || !this.urls.every((it) => this.ofOtherWorlds.has(it))) return false;
    this.world = undefined;
    this.ofOtherWorlds.clear();
    this.shunnedUntil.clear();
    return true;
  }

  /** Says so once in each period. */
  isTimeToLearn(now: number): boolean {
    if (now < this.learnAt) return false;
    this.learnAt = now + Math.max(LEARN_MS_MIN, this.urls.length * LEARN_MS_PER_NODE);
    return true;
  }

  /** Takes an answer of `/v1/nodes`. A client that knows none of those addresses is behind a proxy, and stays so. */
  learn({ nodes }: { nodes: { http: string }[] }): void {
    const listed = new Set(nodes.map(({ http }) => checkBaseUrl(http)));
    if (!this.urls.some((url) => listed.has(url))) {
      this.learnAt = Infinity;
      return;
    }
    this.urls = [...new Set([...this.urls, ...listed])].filter((url) => listed.has(url) || !this.listed.has(url));
    this.listed = listed;
    if (!this.urls.includes(this.preferred)) this.preferred = anyOf([...listed]);
  }
}
