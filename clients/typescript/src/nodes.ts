// Which nodes a client knows, and which of them it asks first.

/** A client that is in use asks for the list this often, or less often if the list is long. */
const LEARN_MS_MIN = 2000;
const LEARN_MS_PER_NODE = 50;

const anyOf = (urls: readonly string[]): string => urls[Math.floor(Math.random() * urls.length)];

function checkBaseUrl(url: unknown): string {
  if (typeof url === "string" && /^https?:\/\/[^/?#@\s]+(\/[^?#\s]*)?$/.test(url)) return url.replace(/\/+$/, "");
  throw new TypeError("nodes must be one or more base URLs, such as http://127.0.0.1:7400");
}

export class Nodes {
  urls: string[];
  preferred: string;
  private learnAt: number;
  private listed = new Set<string>();

  constructor(urls: readonly string[], learns: boolean) {
    this.urls = (urls.length > 0 ? urls : [""]).map(checkBaseUrl);
    this.preferred = anyOf(this.urls);
    this.learnAt = learns ? 0 : Infinity;
  }

  /** Many calls can fail at one node together, and must not skip the next. */
  moveOnFrom(url: string): string {
    if (!this.urls.includes(url)) return this.preferred;
    const next = this.urls[(this.urls.indexOf(url) + 1) % this.urls.length];
    if (this.preferred === url) this.preferred = next;
    return next;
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
