// The inspector: one object live, with its region, stores, transfers, emits and log.

import { EARLIER, change, get, hasCode, holder, isId, repeat, url } from "./api.js";
import { card, dateAndTime, fill, form, h, input, itemChips, note, objectLink } from "./dom.js";
import { problem, refill, scriptLink, table, whileBusy } from "./dom.js";
import { failuresCard } from "./failures.js";
import { logCard } from "./logs.js";
import { storesCard } from "./stores.js";
import { watch } from "./watch.js";

/** @import { WorldObject } from "./api.js" */
/** @typedef {{ with: string, gave: Record<string, number>, got: Record<string, number>, unix_ms: number }} Transfer */

const PAGE_IDS = 200;
const POLL_MS = 1000;
const LIST_MS = 2000;
const EMIT_LINES = 8;
const ID_RULE = "An id is region:name or a bare name, in up to 128 letters, digits and _ . -, but not just . or ..";
const AVATAR_RULE =
  "An avatar or an offer needs a game server's or an operator's token. " +
  "As a creator, try an offer in a .test.luau file, with `lanternfall test`.";

/**
 * It stays up to date until the reader asks for a second page.
 * @param {AbortSignal} signal
 * @param {string} region
 */
function regionList(signal, region) {
  const [list, more] = [h("ul", { class: "list" }), h("div")];
  let hasPaged = false;
  /** @param {string} after */
  async function load(after) {
    hasPaged ||= after !== "";
    try {
      /** @type {{ ids: string[] }} */
      const { ids } = await get(url`/v1/regions/${region}/objects?limit=${PAGE_IDS}&after=${after}`);
      const rows = ids.map((id) => h("li", { "data-key": id }, objectLink(id)));
      if (after) list.append(...rows);
      else if (hasPaged || (list.matches(":hover") && list.hasChildNodes())) return;
      else refill(list, ...rows);
      /** @type {HTMLButtonElement} */
      const next = h(
        "button",
        { class: "quiet", "data-key": ids.at(-1) ?? "", click: () => whileBusy([next], () => load(ids[PAGE_IDS - 1])) },
        "More",
      );
      refill(more, ids.length === PAGE_IDS && next, list.children.length === 0 && note(`Region ${region} is empty.`));
    } catch (error) {
      fill(more, problem(error));
    }
  }
  void repeat(
    signal,
    async () => (hasPaged || (await load("")), LIST_MS),
    () => {},
  );
  return h("div", {}, h("h3", {}, `Region ${region}`), list, more);
}

/**
 * A JSON object of the fields that are filled in. JSON goes as it was typed, since parsing would round large numbers.
 * @param {Record<string, HTMLInputElement>} texts
 * @param {Record<string, HTMLInputElement>} values
 */
function bodyOf(texts, values) {
  const members = Object.entries({ ...texts, ...values }).flatMap(([name, field]) => {
    const typed = field.value.trim();
    if (!typed) return [];
    if (name in texts) return `"${name}":${JSON.stringify(typed)}`;
    try {
      JSON.parse(typed);
    } catch (cause) {
      throw new Error(`${field.ariaLabel} is not JSON: ${cause}`, { cause });
    }
    return `"${name}":${typed}`;
  });
  return `{${members.join(",")}}`;
}

/** @param {string} id */
function eventForm(id) {
  const isCreator = holder().role === "creator";
  const [name, args] = [input("Handler", "handler", { required: true }), input("Args", "args, as JSON")];
  const avatar = input("Avatar", "avatar", { disabled: isCreator });
  const offer = input("Offer", 'offer: {"give": {"coins": 10}}', { disabled: isCreator });
  const stay = input("Stay", "the avatar's stay");
  async function send() {
    const event = bodyOf({ avatar }, { args, offer, stay });
    const { answer, isEarlier } = await change("POST", url`/v1/objects/${id}/events/${name.value.trim()}`, event);
    return h(
      "div",
      {},
      h("pre", {}, `v${answer.version}: ${JSON.stringify(answer.result)}`),
      isEarlier && note(EARLIER),
    );
  }
  const fields = [name, avatar, args, offer, ...(holder().role === "game" ? [stay] : [])];
  return form(send, ...fields, h("button", {}, "Send"), isCreator && note(AVATAR_RULE));
}

/** @param {string} id */
function withdrawForm(id) {
  const avatar = input("Who withdraws", "an avatar whose offer had lasts_ms", { required: true });
  async function withdraw() {
    const { answer, isEarlier } = await change("DELETE", url`/v1/objects/${id}/offers/${avatar.value.trim()}`, "");
    return note(`${answer.withdrawn ? "Withdrawn." : "No offer stood."} ${isEarlier ? EARLIER : ""}`);
  }
  return form(withdraw, avatar, h("button", { class: "quiet" }, "Withdraw"));
}

/** @param {string} id */
function createForm(id) {
  const [script, state] = [input("Script", "script"), input("State", "state, as JSON")];
  async function create() {
    const { isEarlier } = await change("PUT", url`/v1/objects/${id}`, bodyOf({ script }, { state }));
    return isEarlier && note(`It was spawned. ${EARLIER}`);
  }
  return form(create, script, state, h("button", {}, "Spawn it"));
}

/** @param {string} id */
function scriptForm(id) {
  const script = input("New script", "another script", { required: true });
  const init = h("select", { "aria-label": "Its _init" }, h("option", {}, "keep state"), h("option", {}, "run _init"));
  async function swap() {
    const body = { script: script.value.trim(), init: init.selectedIndex === 1 };
    const { isEarlier } = await change("PUT", url`/v1/objects/${id}/script`, body, { subject: `script of ${id}` });
    const start = body.init ? "The new _init runs on its state." : "_init runs only if it had no state.";
    return note(`Changed. ${start} ${isEarlier ? EARLIER : ""}`);
  }
  return form(swap, script, init, h("button", { class: "quiet" }, "Change script"));
}

/** @param {string} id */
function placeForm(id) {
  const item = input("Item to place", "a unique item", { required: true });
  const [region, state] = [input("Place in", "a region, or none to wear it"), input("First state", "state, as JSON")];
  const [avatar, stay] = [input("Owner", "", { value: id }), input("Stay of the owner", "the avatar's stay")];
  async function place() {
    const body = bodyOf({ avatar, item, region }, { state, stay });
    const { answer, isEarlier } = await change("POST", "/v1/things", body);
    return note("Placed as ", objectLink(answer.id), ". ", isEarlier && EARLIER);
  }
  return form(place, item, region, state, holder().role === "game" && stay, h("button", { class: "quiet" }, "Place"));
}

/** @param {string} id */
function packForm(id) {
  const [to, stay] = [input("Pack for", "another holder than its owner"), input("Stay of the wearer", "its stay")];
  async function pack() {
    const { answer, isEarlier } = await change("POST", url`/v1/objects/${id}/pack`, bodyOf({ to }, { stay }));
    return note(`Packed as ${answer.item}. `, isEarlier && EARLIER);
  }
  const field = holder().role === "game" ? id.includes(":worn.") && stay : to;
  return form(pack, field, h("button", { class: "quiet" }, "Pack"));
}

/**
 * An avatar's items can be placed, and a thing can be packed.
 * @param {string} id
 */
function thingsCard(id) {
  if (!["operator", "game"].includes(holder().role)) return null;
  if (id.includes("~")) return card("Give it back to its owner", null, packForm(id));
  return id.includes(":") ? null : card("Place a thing", null, placeForm(id));
}

/**
 * @param {HTMLElement} body
 * @param {WorldObject} object
 */
function describe(body, { script, creator, owner, version, state, items, properties }) {
  const facts = {
    Script: script ? scriptLink(script, creator, true) : "none",
    Creator: creator,
    ...(owner && { Owner: owner }),
    Version: String(version),
    Items: itemChips(items, properties),
  };
  const entries = Object.entries(facts).map(([term, value]) => h("div", {}, h("dt", {}, term), h("dd", {}, value)));
  // With an element for each line, a field that changes, comes or goes leaves the reader's selection in the others.
  const texts = JSON.stringify(state, null, 2).split(/^/m);
  const lines = texts.map((line) => h("span", { "data-key": line.split('": ')[0] }, line));
  refill(body, h("dl", {}, ...entries), h("pre", { class: "state" }, ...lines));
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 * @param {HTMLElement} owner
 */
function pollOwner(signal, id, owner) {
  async function refresh() {
    const { node, followers } = await get(url`/v1/objects/${id}/owner`);
    refill(owner, h("span", { class: "node" }, `node ${node}`), ` with copies on ${followers.join(", ")}`);
    return 2000;
  }
  void repeat(signal, refresh, () => refill(owner, h("span", { class: "tag bad" }, "no owner answers")));
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 */
function transfersCard(signal, id) {
  const body = h("div");
  async function refresh() {
    /** @type {{ transfers: Transfer[] }} */
    const { transfers } = await get(url`/v1/objects/${id}/transfers?limit=20&supply=true`);
    const rows = transfers.map((one) => [
      dateAndTime(one.unix_ms),
      one.with === "$supply" ? "minted or burned" : objectLink(one.with),
      itemChips(one.gave),
      itemChips(one.got),
    ]);
    refill(body, table(["Time", "With", "Gave", "Got"], rows, "None yet."));
    return 2000;
  }
  const hidden = note("Only the object's creator and operators can see these.");
  void repeat(signal, refresh, (error) => refill(body, hasCode(error, "denied") ? hidden : problem(error)));
  return card("Recent transfers", null, body);
}

/** @param {string} id @param {string} [lastOwner] */
function absenceCard(id, lastOwner) {
  const { role } = holder();
  const canSpawn = !id.includes("~") && (role === "operator" || (role === "creator" && id.includes(":")));
  const text = id.includes(":")
    ? "There is no such object."
    : "There is no such object. The region of this name is on the left.";
  const packed = lastOwner !== undefined && note("It was a thing, and its last owner was ", objectLink(lastOwner), ".");
  return card(id, null, note(text), packed, canSpawn && createForm(id));
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 * @param {() => void} onLife Called when the object has come or gone.
 */
function inspect(signal, id, onLife) {
  const [page, trouble, body] = [
    h("div", { class: "stack" }, note("Looking…")),
    h("div", { class: "banner" }),
    h("div"),
  ];
  const emits = h("ol", { class: "feed log" });
  // It outlives the object, since a handler that destroys it still has a result.
  const events = card("Send an event", null, eventForm(id), holder().role !== "creator" && withdrawForm(id), emits);
  const things = thingsCard(id);
  /** @type {boolean | undefined} */
  let exists;
  /** @type {string | undefined} */
  let lastOwner;
  let cards = new AbortController();

  /**
   * @param {string} tone
   * @param {string} tag
   * @param {string} text
   */
  function tell(tone, tag, text) {
    emits.prepend(h("li", {}, h("span", { class: `tag ${tone}` }, tag), h("span", {}, text)));
    emits.children[EMIT_LINES]?.remove();
  }

  /** @param {WorldObject | null} object */
  function view(object) {
    fill(trouble);
    if (object) describe(body, object);
    lastOwner = object?.owner ?? lastOwner;
    if (exists === (object !== null)) return;
    if (exists !== undefined) onLife();
    exists = object !== null;
    cards.abort();
    cards = new AbortController();
    const answered = [events, things].filter((kept) => kept?.querySelector("output")?.hasChildNodes());
    const [life, owner] = [AbortSignal.any([signal, cards.signal]), h("span", { class: "note" })];
    const { role, name } = holder();
    // An object's refused sends outlast it.
    const hasScripts = role === "operator" || role === "creator";
    if (!exists)
      return fill(page, absenceCard(id, lastOwner), ...answered, hasScripts && failuresCard(life, id, false));
    if (role === "login") return fill(page, card(id, null, body));
    pollOwner(life, id, owner);
    const mayChange = role === "operator" || (role === "creator" && name === object?.creator);
    const hiddenLog = card("Log", null, note("Only the object's creator and operators can see this."));
    const log = hasScripts && (mayChange ? logCard(life, { object: id }) : hiddenLog);
    fill(
      page,
      card(id, owner, body, mayChange && !object?.owner && scriptForm(id)),
      events,
      things,
      mayChange && failuresCard(life, id, true),
      storesCard(life, id),
      transfersCard(life, id),
      log,
    );
  }

  async function poll() {
    view(
      await get(url`/v1/objects/${id}`).catch((error) => (hasCode(error, "not_found") ? null : Promise.reject(error))),
    );
    return POLL_MS;
  }

  const whole = h("div", {}, trouble, page);
  // A login token may read, but not watch.
  if (holder().role === "login") {
    void repeat(signal, poll, (error) => fill(trouble, problem(error)));
    return whole;
  }
  const doubt = watch([id], signal, {
    view: (_, object) => view(object),
    emit: ({ name, data }) => tell("", `emit ${name}`, JSON.stringify(data)),
    missed: () => emits.firstElementChild?.querySelector(".warn") || tell("warn", "gap", "Emits may be missing here."),
    error: (error) => fill(trouble, problem(error)),
  });
  whole.prepend(doubt);
  return whole;
}

/**
 * @param {AbortSignal} signal
 * @param {string} id
 */
export function objectsPage(signal, id) {
  const field = input("Object or region", "object or region", { value: id, required: true });
  function open() {
    if (field.value.trim() === id) listRegion();
    location.hash = `#/objects/${encodeURIComponent(field.value.trim())}`;
    return null;
  }
  const region = h("div");
  const [regionName] = id.split(":");
  let listing = new AbortController();
  function listRegion() {
    listing.abort();
    listing = new AbortController();
    fill(region, isId(id) && isId(regionName) && regionList(AbortSignal.any([signal, listing.signal]), regionName));
  }
  listRegion();
  const finder = card("Find", null, form(open, field, h("button", {}, "Open")), region);
  const hint = note("Type an object's id, such as ", objectLink("market:stall"), ", or a region's name to list it.");
  const content = isId(id)
    ? inspect(signal, id, listRegion)
    : card("Inspector", null, id ? note(`${id} is not an id. ${ID_RULE}`) : hint);
  return h("div", { class: "columns wide-right" }, finder, content);
}
