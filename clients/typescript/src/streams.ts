// Joins the streams of several connections into one that never goes back.

import { LanternfallError } from "./errors.js";
import type { StreamEvent } from "./transport.js";
import type { RegionUpdate, Update, WorldObject } from "./values.js";

type View = WorldObject | { id: string; version: number; deleted: true };

/** Each connection begins with fresh views, so an older version is not of the world that was being watched. */
function wentBack(id: string): LanternfallError {
  return new LanternfallError({
    code: "denied",
    message: `${id} has gone back in time, as after a restore; watch it anew`,
  });
}

export async function* objectUpdates(events: AsyncIterable<StreamEvent>): AsyncGenerator<Update> {
  const shown = new Map<string, { version: number; exists: boolean }>();
  for await (const { kind, data } of events) {
    if (kind === "emit" || kind === "missed") yield { kind, ...(data as object) } as Update;
    if (kind !== "view") continue;
    const view = data as View;
    const { id, version } = view;
    const [last, object] = [shown.get(id), "state" in view ? view : null];
    if (!object && !last?.exists) continue;
    if (last && version < last.version) throw wentBack(id);
    if (version === last?.version) continue;
    shown.set(id, { version, exists: object !== null });
    yield { kind, id, version, object };
  }
}

export async function* regionUpdates(region: string, events: AsyncIterable<StreamEvent>): AsyncGenerator<RegionUpdate> {
  const shown = new Map<string, { version: number; life?: number }>();
  /** The objects that only an earlier connection has shown. */
  let unconfirmed: Set<string> | undefined;
  function* forget(ids: Iterable<string>): Generator<RegionUpdate> {
    for (const id of ids) if (shown.delete(id)) yield { kind: "delete", id };
  }
  for await (const { kind, data } of events) {
    if (kind === "opened") {
      if (unconfirmed) yield { kind: "missed", region };
      yield* forget([...shown.keys()].filter((id) => id.split(":")[0] !== region));
      unconfirmed = new Set(shown.keys());
    } else if (kind === "spawn" || kind === "view") {
      const { life, ...object } = data as WorldObject & { life?: number };
      const { id, version } = object;
      const earlier = shown.get(id);
      if (unconfirmed?.delete(id) && version < (earlier?.version ?? 0)) throw wentBack(id);
      // Only a spawn names its life.
      if (life !== undefined && life !== (earlier?.life ?? life)) yield* forget([id]);
      const last = shown.get(id);
      shown.set(id, { version, life: life ?? last?.life });
      if (version !== last?.version) yield { kind: last ? "view" : "spawn", id, object };
    } else if (kind === "unchanged") {
      for (const id of (data as { ids: string[] }).ids) unconfirmed?.delete(id);
    } else if (kind === "delete") {
      yield* forget([(data as { id: string }).id]);
    } else if (kind === "emit" || kind === "missed" || kind === "synced") {
      const update = { kind, ...(data as object) } as RegionUpdate;
      if (update.kind === "synced" && update.region === region) {
        yield* forget(unconfirmed ?? []);
        unconfirmed?.clear();
      }
      yield update;
    }
  }
}
