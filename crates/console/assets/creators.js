// An operator's page for suspending and resuming creators, and for finding and evicting their objects.

import { change, EARLIER, get, holder, repeat, url } from "./api.js";
import { card, form, h, input, note, objectLink, problem, refill, table } from "./dom.js";
import { checkCreator } from "./names.js";

const REFRESH_MS = 2000;
const SHOWN_OBJECTS = 1000;
/** An eviction gives up after so many pages that have left something, or have not been full. */
const EVICTION_ROUNDS = 10;
const FULL_PAGE = 1000;

/**
 * @param {string} name
 * @param {boolean} suspended
 */
async function setSuspended(name, suspended) {
  const isKnown = await checkCreator(name);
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
  if (ids.length === 0) await checkCreator(name);
  const rows = ids.slice(0, SHOWN_OBJECTS).map((id) => [objectLink(id)]);
  const rest = ids.length > SHOWN_OBJECTS && note(`For the rest, run lanternfall creator objects ${name}.`);
  return h("div", {}, table(["Object"], rows, `${name} has no objects.`), rest);
}

/**
 * @param {string} region
 * @param {string} creator
 * @param {string} to
 */
async function evict(region, creator, to) {
  let [total, rounds, why] = [0, 0, ""];
  while (rounds <= EVICTION_ROUNDS) {
    /** @type {{ answer: { found: number, evicted: number, reason: string | null } }} */
    const { answer } = await change("POST", url`/v1/regions/${region}/evict`, { creator, to });
    if (answer.found === 0) {
      if (total === 0) await checkCreator(creator);
      return note(`Evicted ${total} objects of ${creator} from ${region}.`);
    }
    total += answer.evicted;
    why = answer.reason ?? "new ones keep coming";
    if (answer.evicted < FULL_PAGE) rounds += 1;
  }
  throw new Error(
    `Evicted ${total} objects, but ${creator} still has some there: ${why}. Suspend the creator, and try again.`,
  );
}

function evictForm() {
  const fields = [
    input("Region to clear", "region", { required: true }),
    input("Tenant", "creator", { required: true }),
    input("Holder of the items", "who gets their items", { required: true }),
  ];
  function submit() {
    const [region, creator, to] = fields.map((field) => field.value.trim());
    const question = `Delete all of ${creator}'s objects in ${region} for good, and give their items to ${to}?`;
    return confirm(question) && evict(region, creator, to);
  }
  return form(submit, ...fields, h("button", {}, "Evict"), note("This deletes the objects. Players' things stay."));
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
    refill(list, table(["Suspended"], rows, "No creator is suspended."), rest);
    return REFRESH_MS;
  }

  void repeat(signal, refresh, (error) => refill(list, problem(error)));
  const orders = [
    nameForm("Suspend", (name) => setSuspended(name, true)),
    nameForm("Resume", (name) => setSuspended(name, false)),
  ];
  const cards = [card("Suspensions", null, ...orders, list), card("Objects", null, nameForm("List", listObjects))];
  return h("div", { class: "columns" }, ...cards, card("Eviction", null, evictForm()));
}
