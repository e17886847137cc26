// Joins the streams of several connections into one that never goes back.

import { LanternfallError } from "./errors.js";
import type { StreamEvent } from "./transport.js";
import type { Update, WorldObject } from "./values.js";

type View = WorldObject | { id: string; version: number; deleted: true };

export async function* objectUpdates(events: AsyncIterable<StreamEvent>): AsyncGenerator<Update> {
  const shown = new Map<string, { version: number; exists: boolean }>();
  for await (const { kind, data } of events) {
    if (kind === "emit" || kind === "missed") yield { kind, ...(data as object) } as Update;
    if (kind !== "view") continue;
    const view = data as View;
    const { id, version } = view;
    const [last, object] = [shown.get(id), "state" in view ? view : null];
    if (!object && !last?.exists) continue;
    if (last && version < last.version) {
      // Each node's stream begins with a fresh view, so this is not the world that was being watched.
      throw new LanternfallError({
        code: "denied",
        message: `${id} has gone back in time, as after a restore; watch it anew`,
      });
    }
    if (version === last?.version) continue;
    shown.set(id, { version, exists: object !== null });
    yield { kind, id, version, object };
  }
}
