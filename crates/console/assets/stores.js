// The inspector's card of an object's stores. It is hidden while there are none.

import { get, repeat, url } from "./api.js";
import { card, count, fill, form, h, input, note, problem, refill, table } from "./dom.js";

/** @typedef {{ key: string, value: unknown }} Entry */

const ROWS = 10;

/**
 * @param {AbortSignal} signal
 * @param {string} id
 */
export function storesCard(signal, id) {
  const [names, rows] = [h("select", { "aria-label": "Store" }), h("div")];
  const order = h("select", { "aria-label": "Order" }, h("option", {}, "by key"), h("option", {}, "highest first"));
  const after = input("After key", "after this key");
  const skip = input("Skip", "skip this many");
  const button = h("button", { class: "quiet" }, "Show");
  const controls = form(() => show().then(() => null), names, order, after, skip, button);
  const [score, key] = [input("Score", "a score", { required: true }), input("Key of the score", "its key, for ties")];
  const ranking = form(rank, score, key, h("button", { class: "quiet" }, "Rank"));
  const size = h("span", { class: "note" });
  const whole = card("Stores", size, controls, rows, ranking);
  whole.style.display = "none";
  let latest = 0;

  async function show() {
    const [mine, isTop] = [++latest, order.selectedIndex === 1];
    after.disabled = isTop;
    skip.disabled = !isTop;
    const path = url`/v1/objects/${id}/stores/${names.value}`;
    const top = url`?top=${String(ROWS)}&skip=${skip.value.trim() || "0"}`;
    /** @type {{ entries: Entry[], count: number }} */
    const page = await get(path + (isTop ? top : url`?limit=${String(ROWS)}&after=${after.value}`));
    if (mine !== latest) return;
    const cells = page.entries.map(({ key, value }) => [key, JSON.stringify(value)]);
    refill(size, `${count(page.count)} ${page.count === 1 ? "key" : "keys"}`);
    refill(rows, table(["Key", "Value"], cells, "No such entries."));
  }

  async function rank() {
    const path = url`/v1/objects/${id}/stores/${names.value}?ahead=${score.value.trim()}`;
    /** @type {{ ahead: number }} */
    const { ahead } = await get(key.value ? path + url`&key=${key.value}` : path);
    return note(`${ahead} ahead, so the rank is ${ahead + 1}.`);
  }

  async function refresh() {
    /** @type {{ stores: { name: string }[] }} */
    const { stores } = await get(url`/v1/objects/${id}/stores`);
    const chosen = names.value;
    if (stores.map(({ name }) => name).join() !== [...names.options].map(({ value }) => value).join())
      fill(names, ...stores.map(({ name }) => new Option(name, name, false, name === chosen)));
    whole.style.display = stores.length > 0 ? "" : "none";
    if (stores.length > 0) await show();
    return 2000;
  }
  void repeat(signal, refresh, (error) => refill(rows, problem(error)));
  return whole;
}
