// An operator's page for suspending and resuming creators, and finding their objects.

import { change, EARLIER, get, holder, repeat, sleep, url } from "./api.js";
import { card, fill, form, h, input, note, objectLink, problem, table } from "./dom.js";

/** @import { Holder } from "./api.js" */

const SEARCH_MS = 3000;
const REFRESH_MS = 2000;
const SHOWN_OBJECTS = 1000;

/**
 * Whether any page of a listing passes `test`.
 * @param {string} path
 * @param {(page: any) => boolean} test
 */
async function isListed(path, test) {
  let page = await get(path);
  while (!test(page) && page.next !== null) page = await get(path + url`?after=${page.next}`);
  return test(page);
}

/**
 * Whether the name has a token, an object or a suspension. Null if that is not known in time, since a suspension must
 * not wait for a shard that is down.
 * @param {string} name
 */
function isCreator(name) {
  const holds = (/** @type {Holder} */ token) => token.role === "creator" && token.name === name;
  const search = async () =>
    (await isListed("/v1/creators", (page) => page.suspended.includes(name))) ||
    (await isListed("/v1/tokens", (page) => page.tokens.some(holds))) ||
    (await isListed(url`/v1/creators/${name}/objects`, (page) => page.ids.length > 0));
  return Promise.race([search().catch(() => null), sleep(SEARCH_MS).then(() => null)]);
}

/**
 * @param {string} name
 * @param {boolean} suspended
 */
async function setSuspended(name, suspended) {
  const isKnown = await isCreator(name);
  if (isKnown === false) throw new Error(`No creator named ${name} has a token, an object or a suspension.`);
  const doubt = !isKnown && "No token or object of that name was found in time, so check it. ";
  const { isEarlier } = await change("PUT", url`/v1/creators/${name}`, { suspended }, { subject: `creator ${name}` });
  return note(`${name} is ${suspended ? "suspended" : "resumed"}. `, doubt, isEarlier && EARLIER);
}

/** @param {string} name */
async function listObjects(name) {
  /** @type {string[]} */
  const ids = [];
  /** @type {string | null} */
  let after = "";
  while (after !== null && ids.length <= SHOWN_OBJECTS) {
    /** @type {{ ids: string[], next: string | null }} */
    const page = await get(url`/v1/creators/${name}/objects?after=${after}`);
    ids.push(...page.ids);
    after = page.next;
  }
  const rows = ids.slice(0, SHOWN_OBJECTS).map((id) => [objectLink(id)]);
  const rest = ids.length > SHOWN_OBJECTS && note(`For the rest, run lanternfall creator objects ${name}.`);
  return h("div", {}, table(["Object"], rows, `${name} has no objects.`), rest);
}

/**
 * @param {string} verb
 * @param {(name: string) => Promise<HTMLElement>} submit
 */
function nameForm(verb, submit) {
  const name = input(`Creator to ${verb.toLowerCase()}`, "creator", { required: "" });
  return form(() => submit(name.value.trim()), name, h("button", {}, verb));
}

/** @param {AbortSignal} signal */
export function creatorsPage(signal) {
  if (holder().role !== "operator") return card("Creators", null, note("This page needs an operator's token."));
  const list = h("div");

  async function refresh() {
    /** @type {{ suspended: string[], next: string | null }} */
    const { suspended, next } = await get("/v1/creators");
    const rows = suspended.map((name) => [name]);
    const rest = next !== null && note("For the rest, run lanternfall creator suspended.");
    fill(list, table(["Suspended"], rows, "No creator is suspended."), rest);
    return REFRESH_MS;
  }

  void repeat(signal, refresh, (error) => fill(list, problem(error)));
  const orders = [
    nameForm("Suspend", (name) => setSuspended(name, true)),
    nameForm("Resume", (name) => setSuspended(name, false)),
  ];
  const cards = [card("Suspensions", null, ...orders, list), card("Objects", null, nameForm("List", listObjects))];
  return h("div", { class: "columns" }, ...cards);
}
