// What the client takes and returns. Fields have the names that the HTTP API gives them.

import type { Failure, LanternfallError } from "./errors.js";

/** A script's value. A vector is `{ $vector: [x, y, z] }`. */
export type Value = null | boolean | number | string | readonly Value[] | Fields;
export type Fields = { readonly [name: string]: Value | undefined };
export type Items = Readonly<Record<string, number>>;

/** Consent to one trade that takes at most `give` and hands over at least `want`. */
export interface Offer {
  give?: Items;
  want?: Items;
  /** Lets the offer stand at the object for so long, for a later handler to use. */
  lasts_ms?: number;
}

export interface Keyed {
  /** Makes the change apply once across calls and restarts, for 24 hours. An order number is a good one. */
  key?: string;
}

export interface NewObject {
  script?: string;
  state?: Fields;
  items?: Items;
  creator?: string;
}

export interface InStay {
  /** The number that `place` gave. The request fails once the avatar has moved on. */
  stay?: number;
}

export interface Write extends InStay {
  /** Null removes a field. */
  set?: Fields;
  add?: Readonly<Record<string, number>>;
  if_version?: number;
  mint?: Items;
  burn?: Items;
  /** Values by their store and their key. Null removes a key. */
  stores?: Readonly<Record<string, Fields>>;
  /** A lower one than the script's runs `_upgrade` again. */
  state_version?: number;
  /** For operators. `name` is the item's kind, such as `wren/sword`. */
  mint_unique?: { name: string; properties?: Fields };
}

/** An object's version after a write, and the unique item that the write has minted. */
export interface Mended {
  version: number;
  item?: string;
}

export interface StoreEntry {
  key: string;
  value: Value;
}

export interface WorldEvent extends InStay {
  args?: Value;
  avatar?: string;
  offer?: Offer;
}

export interface WorldObject<State = Fields> {
  id: string;
  script: string | null;
  creator: string;
  /** The avatar of a thing. */
  owner?: string;
  state: State;
  items: Items;
  /** Those of its unique items, if it has any. */
  properties?: Readonly<Record<string, Fields>>;
  version: number;
  age_ms: number;
}

/** What a handler returned, and its object's version afterwards. */
export interface Reply<Result = Value> {
  result: Result;
  version: number;
}

/** One finished transfer, from one side. */
export interface Transfer {
  with: string;
  gave: Items;
  got: Items;
  version: number;
  unix_ms: number;
}

/** A failed send, timer or watch, or an event or call that failed after an effect. */
export interface Delivery {
  number: number;
  stage: "failed" | "retrying";
  kind: string;
  source: string;
  handler: string;
  args: Value;
  tries: number;
  error: Failure;
  unix_ms: number;
  had_effect: boolean;
}

/** `object` is null once it is deleted. At `missed`, some of that object's emits may have been lost. */
export type Update =
  | { kind: "view"; id: string; version: number; object: WorldObject | null }
  | { kind: "emit"; id: string; name: string; data: Value }
  | { kind: "missed"; id: string };

/** `region` is an avatar's name for the part of the stream that has that avatar and its attachments. */
export type RegionUpdate =
  | { kind: "spawn" | "view"; id: string; object: WorldObject }
  | { kind: "delete"; id: string }
  | { kind: "emit"; id: string; name: string; data: Value; to?: string }
  | { kind: "synced" | "missed"; region: string };

/** One spell of an avatar in a region. */
export interface Stay {
  region: string;
  number: number;
}

export type Positions = Readonly<Record<string, readonly [number, number, number]>>;

export interface FrameEvent extends WorldEvent, Keyed {
  object: string;
  name: string;
}

export interface FrameOutcome {
  /** One for each event, in their order. */
  results: (Reply | LanternfallError)[];
  /** Why the positions may not have been taken. The next frame mends that. */
  positions_error?: LanternfallError;
}

export interface Frame {
  number: number;
  age_ms: number;
  positions: Positions;
}

/** An emit that a script has kept. `id` is its object's. */
export interface FeedEntry {
  number: number;
  id: string;
  name: string;
  data: Value;
  unix_ms: number;
  /** After a restore an emit may come again, with another number and the same key. */
  key: string;
}

export interface Abortable {
  /** Ends the stream, even while it is quiet. */
  signal?: AbortSignal;
}
