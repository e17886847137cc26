// Idempotency keys.
//
// A cluster remembers an ordinary key for 24 hours, which no steady stream of changes can afford. A brief key says when
// it was made, by the clock of its object's shard, so the shard can soon forget it and still refuse a late copy.

import { invalid } from "./errors.js";
import { checkText } from "./options.js";

/** A shard's clock stands still while it has no owner, so an estimate of it must not get old. */
const READING_LIFE_MS = 60_000;
const READING_GRACE_MS = 1000;
const KEY_BYTES = 256;

export const isBrief = (key: string): boolean => key.startsWith("lf1-");

/** Drawing random bytes costs a fifth of a call, so keys share 116 random bits and count through the other twelve. */
let [prefix, keysMade] = ["", 0];

export function lastingKey(): string {
  const count = keysMade++ % 4096;
  if (count === 0) {
    const words = Array.from(crypto.getRandomValues(new Uint32Array(4)));
    prefix = words
      .map((word) => word.toString(16).padStart(8, "0"))
      .join("")
      .slice(3);
  }
  return prefix + count.toString(16).padStart(3, "0");
}

/**
 * A load's refusals hold until its round rises, so that a late copy makes nothing. Every key begins in round 1.
 * `after` gives the key under which to go on after an error.
 */
export function keyOfLoad(given = lastingKey()): { key: string; round: number; after: (isRefused: boolean) => string } {
  const [, round = 1, key = given] = /^lf2-([1-9][0-9]{0,8})-(.+)$/s.exec(checkText("a key", given)) ?? [];
  return { key, round: Number(round), after: (isRefused) => (isRefused ? `lf2-${Number(round) + 1}-${key}` : given) };
}

/** A quoted key goes whole at any length, since only a node can tell which of its spellings has been used. */
const fitsAHeader = (key: string): boolean =>
  !/[^\t -~\x80-\uffff]|^[ \t]|[ \t]$/.test(key) &&
  (key[0] === '"' || new TextEncoder().encode(key).length <= KEY_BYTES);

export function checkKey(key: unknown): string {
  const text = checkText("a key", key);
  // UTF-8 has one stand-in for all of these, so two keys would become one.
  if (/\p{Surrogate}/u.test(text)) throw invalid("a key has a lone surrogate");
  // A browser keeps its digests from a page that has come by plain HTTP.
  if (!crypto.subtle && !fitsAHeader(text)) throw invalid("a key that no header can carry needs a page with HTTPS");
  return text;
}

/** The key's UTF-8, a character for each byte. One that a header would not keep whole goes by its digest. */
export async function keyHeader(key: string): Promise<string> {
  const bytes = new TextEncoder().encode(key);
  if (fitsAHeader(key)) return String.fromCharCode(...bytes);
  const digest = String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)));
  return `sha256:${btoa(digest).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}

/** Estimates of the shards' clocks, by region. */
export class Clocks {
  /** How far each is ahead of ours. */
  private readonly leadsMs = new Map<string, number>();
  private forgetAt = 0;

  knows(region: string): boolean {
    return this.leadsMs.has(region) && performance.now() < this.forgetAt;
  }

  /** In hex. A reading that has just passed its age still serves the call that has waited for it. */
  timeAt(region: string): string | undefined {
    const leadMs = this.leadsMs.get(region);
    if (leadMs === undefined || performance.now() >= this.forgetAt + READING_GRACE_MS) return undefined;
    return Math.round(leadMs + performance.now()).toString(16);
  }

  keyFor(id: string): string {
    const time = this.timeAt(id.split(":", 1)[0]);
    return time === undefined ? lastingKey() : `lf1-${time}-${lastingKey()}`;
  }

  read(region: string, briefKey: string): void {
    if (performance.now() >= this.forgetAt) {
      this.forgetAll();
      this.forgetAt = performance.now() + READING_LIFE_MS;
    }
    this.leadsMs.set(region, parseInt(briefKey.split("-")[1], 16) - performance.now());
  }

  forget(region: string): void {
    this.leadsMs.delete(region);
  }

  forgetAll(): void {
    this.leadsMs.clear();
  }
}
