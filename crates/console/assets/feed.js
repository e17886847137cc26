// The newest of a creator's kept emits. The card stays hidden until there is one.

import { get, repeat } from "./api.js";
import { card, clock, h, objectLink, problem, refill } from "./dom.js";

/** @typedef {{ number: number, id: string, name: string, data: unknown, unix_ms: number }} Entry */
/** @typedef {{ entries: Entry[], last: number }} Page */

const SHOWN = 7;

/** @param {Entry} entry */
function showEntry({ number, id, name, data, unix_ms }) {
  const text = h("span", {}, `#${number} ${name} ${JSON.stringify(data)}`);
  return h("li", { "data-key": number }, h("time", {}, clock(unix_ms)), objectLink(id), text);
}

/**
 * Numbers leap at a restore, and the feed refuses those between, so this tries later ones.
 * @param {number} last
 * @param {number} after
 * @returns {Promise<Page>}
 */
function pageUpTo(last, after) {
  return get(`/v1/feed?limit=${SHOWN}&after=${after}`).catch((error) => {
    if (error.code !== "conflict" || after >= last) throw error;
    return pageUpTo(last, after + 1);
  });
}

/** @param {AbortSignal} signal */
export function feedCard(signal) {
  const [list, aside] = [h("ol", { class: "feed log" }), h("span", { class: "note" })];
  const place = h("div", { hidden: true }, card("Your feed", aside, list));
  let shownLast = 0;
  async function refresh() {
    /** @type {Page} */
    const { entries, last } = await get("/v1/feed?limit=1");
    if (entries[0] && last !== shownLast) {
      const newest = await pageUpTo(last, Math.max(entries[0].number - 1, last - SHOWN));
      refill(list, ...newest.entries.toReversed().map(showEntry));
      [shownLast, place.hidden] = [last, false];
    }
    refill(aside, "newest first");
    return 1000;
  }
  void repeat(signal, refresh, (error) => refill(aside, problem(error)));
  return place;
}
