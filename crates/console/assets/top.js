// The costliest creators and objects of the last minute.

import { get, holder, repeat } from "./api.js";
import { card, count, h, note, objectLink, problem, refill, table } from "./dom.js";
import { checkCreator } from "./names.js";
import { silence, tracesLink } from "./traces.js";

/**
 * @typedef {{ creator: string, object: string | null, cpu_ms: number, script_ms: number }} Cost
 * @typedef {Cost & { turns: number, messages: number, logged_bytes: number }} Row
 * @typedef {{ rows: Row[], seconds: number, total_cpu_ms: number, unreachable: number[] }} Top
 */

const FIGURES = ["Cores", "Share", "In Luau", "Turns/s", "Messages/s", "Logged KB/s"];

/** @param {Row} row @param {Top} top */
function cells(row, { seconds, total_cpu_ms }) {
  const creator = h("a", { href: `#/top/${encodeURIComponent(row.creator)}` }, row.creator);
  const figures = [
    (row.cpu_ms / 1000 / seconds).toFixed(4),
    `${count((100 * row.cpu_ms) / total_cpu_ms)}%`,
    `${Math.round((100 * row.script_ms) / row.cpu_ms)}%`,
    ...[row.turns, row.messages, row.logged_bytes / 1000].map((total) => total / seconds),
  ];
  return row.object === null
    ? [creator, ...figures]
    : [objectLink(row.object), creator, ...figures, tracesLink(row.object, "traces")];
}

/**
 * @param {AbortSignal} signal
 * @param {string} title
 * @param {string[]} headings
 * @param {Record<string, string>} query
 */
function rankingCard(signal, title, headings, query) {
  const [body, aside] = [h("div"), h("span", { class: "note" })];
  async function refresh() {
    /** @type {Top} */
    const top = await get(`/v1/top?${new URLSearchParams(query)}`);
    const rows = top.rows.map((row) => cells(row, top));
    if (rows.length === 0 && query.creator) await checkCreator(query.creator);
    refill(aside, "over the last minute");
    refill(body, silence(top.unreachable), table(headings, rows, "Nothing has run."));
    return 3000;
  }
  void repeat(signal, refresh, (error) => refill(aside, problem(error)));
  return card(title, aside, body);
}

/**
 * @param {AbortSignal} signal
 * @param {string} creator Whose objects to rank, or empty for all that the token may see.
 */
export function topPage(signal, creator) {
  if (!["operator", "creator"].includes(holder().role)) {
    return card("Top", null, note("Costs need a creator's or an operator's token."));
  }
  const title = creator ? `Costliest objects of ${creator}` : "Costliest objects";
  return h(
    "div",
    { class: "stack" },
    rankingCard(signal, "Costliest creators", ["Creator", ...FIGURES], { by: "creator", limit: "10" }),
    rankingCard(signal, title, ["Object", "Creator", ...FIGURES, ""], { by: "object", ...(creator && { creator }) }),
  );
}
