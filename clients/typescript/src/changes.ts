// Makes whole views out of those that carry only the fields and items that changed.

import type { StreamEvent } from "./transport.js";
import type { Items, WorldObject } from "./values.js";

type Inventory = Required<Pick<WorldObject, "items" | "properties">>;
type State = Record<string, unknown>;
type ShortView = Partial<WorldObject> & {
  id: string;
  changed_fields?: State;
  removed_fields?: string[];
  changed_items?: Items;
};

export async function* withWholeViews(events: AsyncIterable<StreamEvent>): AsyncGenerator<StreamEvent> {
  const known = new Map<string, { state: State; inventory: Inventory }>();
  for await (const { kind, data } of events) {
    if (kind === "opened") known.clear();
    if (kind !== "spawn" && kind !== "view" && kind !== "delete") {
      yield { kind, data };
      continue;
    }
    const { changed_fields, removed_fields, changed_items, ...view } = data as ShortView;
    const [last, changes] = [known.get(view.id), changed_items ?? view.items];
    if (!changes) {
      known.delete(view.id);
      yield { kind, data };
      continue;
    }
    const state = view.state ?? { ...last?.state, ...changed_fields };
    for (const field of removed_fields ?? []) delete state[field];
    const inventory = changed(changed_items && last?.inventory, changes, view.properties);
    known.set(view.id, { state, inventory });
    // The reader may change its state, which must leave the next view as it is.
    yield { kind, data: { ...view, state: copyOf(state), ...inventory } };
  }
}

/** For JSON this is several times quicker than `structuredClone`. */
function copyOf(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyOf);
  const copy: Record<string, unknown> = { ...value };
  for (const field in copy) copy[field] = copyOf(copy[field]);
  return copy;
}

function frozen<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(frozen);
  return value;
}

/** Views share an inventory until it changes, so it is frozen. */
function changed(last: Inventory | undefined, changes: Items, described: WorldObject["properties"]): Inventory {
  if (last && Object.keys(changes).length === 0) return last;
  const [items, properties] = [
    { ...last?.items, ...changes },
    { ...last?.properties, ...frozen(described) },
  ];
  for (const item of Object.keys(changes).filter((item) => changes[item] === 0)) {
    delete items[item];
    delete properties[item];
  }
  return { items: Object.freeze(items), properties: Object.freeze(properties) };
}
