// The inspector: one object live, with its region, transfers, emits and log.

import { call, get, repeat, url, watch } from "./api.js";
import { card, clock, fill, form, h, input, itemChips, note, objectLink, problem, scriptLink, table } from "./dom.js";
import { logCard } from "./logs.js";

/** @import { Emit, WorldObject } from "./api.js" */
/** @typedef {{ with: string, gave: Record<string, number>, got: Record<string, number>, unix_ms: number }} Transfer */

const PAGE_IDS = 200;
const EMIT_LINES = 8;

/** @param {string} region */
function regionList(region) {
  const [list, more] = [h("ul", { class: "list" }), h("div")];
  /** @param {string} after */
  async function load(after) {
    try {
      /** @type {{ ids: string[] }} */
      const { ids } = await get(url`/v1/regions/${region}/objects?limit=${PAGE_IDS}&after=${after}`);
      list.append(...ids.map((id) => h("li", {}, objectLink(id))));
      const next = h("button", { class: "quiet", click: () => load(ids[PAGE_IDS - 1]) }, "More");
      fill(more, ids.length === PAGE_IDS && next, list.children.length === 0 && note(`Region ${region} is empty.`));
    } catch (error) {
      fill(more, problem(error));
    }
  }
  void load("");
  return h("div", {}, h("h3", {}, `Region ${region}`), list, more);
}

/**
 * Refuses a number that parsing may have rounded, since the server would never see its true digits.
 * @param {string} _key
 * @param {unknown} value
 */
function exact(_key, value) {
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) {
    throw new RangeError("a whole number of 2^53 or more cannot be held exactly; write it as a string, in quotes");
  }
  return value;
}

/** @param {HTMLInputElement} field */
function jsonIn(field) {
  try {
    return field.value.trim() ? JSON.parse(field.value, exact) : undefined;
  } catch (cause) {
    const problem = cause instanceof RangeError ? "is invalid" : "is not JSON";
    throw new Error(`${field.ariaLabel} ${problem}: ${cause}`, { cause });
  }
}

/** @param {string} id */
function eventForm(id) {
  const [name, avatar] = [input("Handler", "handler", { required: true }), input("Avatar", "avatar")];
  const [args, offer] = [input("Args", "args, as JSON"), input("Offer", 'offer: {"give": {"coins": 10}}')];
  async function send() {
    const event = { avatar: avatar.value || undefined, args: jsonIn(args), offer: jsonIn(offer) };
    const { result, version } = await call("POST", url`/v1/objects/${id}/events/${name.value}`, event);
    return h("pre", {}, `v${version}: ${JSON.stringify(result)}`);
  }
  return form(send, name, avatar, args, offer, h("button", {}, "Send"));
}

/** @param {string} id */
function createForm(id) {
  const [script, state] = [input("Script", "script"), input("State", "state, as JSON")];
  async function create() {
    await call("PUT", url`/v1/objects/${id}`, { script: script.value || undefined, state: jsonIn(state) });
    return null;
  }
  return form(create, script, state, h("button", {}, "Spawn it"));
}

/** @param {WorldObject} object */
function describe({ script, creator, version, state, items }) {
  const facts = {
    Script: script ? scriptLink(script, creator) : "none",
    Creator: creator,
    Version: String(version),
    Items: itemChips(items),
  };
  const entries = Object.entries(facts).map(([term, value]) => h("div", {}, h("dt", {}, term), h("dd", {}, value)));
  return [h("dl", {}, ...entries), h("pre", { class: "state" }, JSON.stringify(state, null, 2))];
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 */
function inspect(signal, id) {
  const [body, owner, transfers] = [h("div"), h("span", { class: "note" }), h("div")];
  const emits = h("ol", { class: "feed log" });
  /** @param {Emit} emit */
  function emit({ name, data }) {
    emits.prepend(h("li", {}, h("span", { class: "tag" }, `emit ${name}`), h("span", {}, JSON.stringify(data))));
    emits.children[EMIT_LINES]?.remove();
  }
  watch([id], signal, {
    view: (_, object) =>
      fill(body, ...(object ? describe(object) : [note("There is no such object."), createForm(id)])),
    emit,
    error: (error) => fill(body, problem(error)),
  });
  async function refresh() {
    const { node, followers } = await get(url`/v1/objects/${id}/owner`);
    fill(owner, h("span", { class: "node" }, `node ${node}`), ` with copies on ${followers.join(", ")}`);
    /** @type {{ transfers: Transfer[] }} */
    const recent = await get(url`/v1/objects/${id}/transfers?limit=20`);
    const rows = recent.transfers.map((one) => [
      clock(one.unix_ms),
      objectLink(one.with),
      itemChips(one.gave),
      itemChips(one.got),
    ]);
    fill(transfers, table(["Time", "With", "Gave", "Got"], rows, "None yet."));
    return 2000;
  }
  void repeat(signal, refresh, (error) => fill(transfers, problem(error)));
  return [
    card(id, owner, body),
    card("Send an event", null, eventForm(id), emits),
    card("Recent transfers", null, transfers),
    logCard(signal, { object: id }),
  ];
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 */
export function objectsPage(signal, id) {
  const field = input("Object or region", "object or region", { value: id, required: true });
  function open() {
    location.hash = `#/objects/${encodeURIComponent(field.value.trim())}`;
    return null;
  }
  const finder = card(
    "Find",
    null,
    form(open, field, h("button", {}, "Open")),
    id ? regionList(id.split(":")[0]) : null,
  );
  const hint = note("Type an object's id, such as ", objectLink("market:stall"), ", or a region's name to list it.");
  const content = id ? inspect(signal, id) : [card("Inspector", null, hint)];
  return h("div", { class: "columns wide-right" }, finder, h("div", { class: "stack" }, ...content));
}
