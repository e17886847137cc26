// Idempotency keys.
//
// A cluster remembers an ordinary key for 24 hours, which no steady stream of changes can afford. A brief key says when
// it was made, by the clock of its object's shard, so the shard can soon forget it and still refuse a late copy.

import { LanternfallError } from "./errors.js";
import { checkText } from "./options.js";

/** A shard's clock stands still while it has no owner, so an estimate of it must not get old. */
const READING_LIFE_MS = 60_000;
const KEY_BYTES = 256;

export const isBrief = (key: string): boolean => key.startsWith("lf1-");

export function lastingKey(): string {
  const words = Array.from(crypto.getRandomValues(new Uint32Array(4)));
  return words.map((word) => word.toString(16).padStart(8, "0")).join("");
}

/**
 * A load's refusals hold until its round rises, so that a late copy makes nothing. Every key begins in round 1.
 * `after` gives the key under which to go on after an error.
 */
export function keyOfLoad(given = lastingKey()): { key: string; round: number; after: (isRefused: boolean) => string } {
  const [, round = 1, key = given] = /^lf2-([1-9][0-9]{0,8})-(.+)$/s.exec(checkText("a key", given)) ?? [];
  return { key, round: Number(round), after: (isRefused) => (isRefused ? `lf2-${Number(round) + 1}-${key}` : given) };
}

/** The key's UTF-8, a character for each byte. One that a header would not keep whole goes by its digest. */
export async function keyHeader(key: string): Promise<string> {
  // UTF-8 has one stand-in for all of these, so two keys would become one.
  if (/\p{Surrogate}/u.test(key))
    throw new LanternfallError({ code: "invalid", message: "a key has a lone surrogate" });
  const bytes = new TextEncoder().encode(key);
  if (bytes.length <= KEY_BYTES && !/[^\t -~\x80-\uffff]|^[ \t]|[ \t]$/.test(key)) return String.fromCharCode(...bytes);
  const digest = String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)));
  return `sha256:${btoa(digest).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}

export class BriefKeys {
  /** By region, how far its clock is ahead of ours. Calls that come together share one reading. */
  private readonly leadsMs = new Map<string, Promise<number>>();
  private forgetAt = 0;

  constructor(private readonly fetchKey: (id: string, isFleeting: boolean) => Promise<string>) {}

  async make(id: string): Promise<string> {
    const time = await this.timeAt(id, false);
    return time === undefined ? lastingKey() : `lf1-${time}-${lastingKey()}`;
  }

  /** The time on the clock of the object's shard, in hex, unless that cannot be read. */
  async timeAt(id: string, isFleeting: boolean): Promise<string | undefined> {
    if (performance.now() >= this.forgetAt) {
      this.leadsMs.clear();
      this.forgetAt = performance.now() + READING_LIFE_MS;
    }
    const [region] = checkText("an id", id).split(":");
    const reading = this.leadsMs.get(region) ?? this.read(id, isFleeting);
    this.leadsMs.set(region, reading);
    try {
      return Math.round((await reading) + performance.now()).toString(16);
    } catch {
      // The request itself will meet the same trouble, or outlast it.
      this.forget(region);
      return undefined;
    }
  }

  /** A key that has expired may have been made by the clocks of a world that a restore has replaced. */
  note({ code, cause }: { code: string; cause?: unknown }): void {
    if (code === "expired" || (cause instanceof LanternfallError && cause.code === "expired")) this.leadsMs.clear();
  }

  forget(region: string): void {
    this.leadsMs.delete(region);
  }

  private async read(id: string, isFleeting: boolean): Promise<number> {
    return parseInt((await this.fetchKey(id, isFleeting)).split("-")[1], 16) - performance.now();
  }
}
