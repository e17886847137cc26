// Makes whole views out of those that carry only the items that changed.

import type { StreamEvent } from "./transport.js";
import type { Items, WorldObject } from "./values.js";

type Inventory = Required<Pick<WorldObject, "items" | "properties">>;

export async function* withWholeItems(events: AsyncIterable<StreamEvent>): AsyncGenerator<StreamEvent> {
  const known = new Map<string, Inventory>();
  for await (const { kind, data } of events) {
    if (kind !== "spawn" && kind !== "view" && kind !== "delete") {
      yield { kind, data };
      continue;
    }
    const { changed_items, ...view } = data as Partial<WorldObject> & { id: string; changed_items?: Items };
    const changes = changed_items ?? view.items;
    const inventory = changes && changed(changed_items && known.get(view.id), changes, view.properties);
    if (inventory) known.set(view.id, inventory);
    else known.delete(view.id);
    yield { kind, data: { ...view, ...inventory } };
  }
}

/** Views share an inventory until it changes, so it is frozen. */
function changed(last: Inventory | undefined, changes: Items, described: WorldObject["properties"]): Inventory {
  if (last && Object.keys(changes).length === 0) return last;
  const [items, properties] = [
    { ...last?.items, ...changes },
    { ...last?.properties, ...described },
  ];
  for (const item of Object.keys(changes).filter((item) => changes[item] === 0)) {
    delete items[item];
    delete properties[item];
  }
  return { items: Object.freeze(items), properties: Object.freeze(properties) };
}
