// The newest events that failed or were slow, each with its stack and its waits.

import { get, holder, isId, repeat, url } from "./api.js";
import {
  card,
  clock,
  count,
  form,
  h,
  input,
  note,
  objectLink,
  problem,
  refill,
  scriptLink,
  svg,
  table,
} from "./dom.js";
import { failuresCard } from "./failures.js";
import { checkObject } from "./names.js";

/**
 * @typedef {object} Wait
 * @property {string} kind
 * @property {string | null} target
 * @property {string | null} handler
 * @property {number} other_targets
 * @property {number} start_ms
 * @property {number} took_ms
 *
 * @typedef {object} Trace
 * @property {number} node
 * @property {number} unix_ms
 * @property {string} creator
 * @property {string} script
 * @property {string} object
 * @property {string} handler
 * @property {string | null} avatar
 * @property {string | null} sender
 * @property {unknown} args
 * @property {"large" | "private" | null} args_omitted
 * @property {{ code: string, message: string, had_effect?: boolean } | null} error
 * @property {number} took_ms
 * @property {number} script_ms
 * @property {string[]} stack
 * @property {Wait[]} waits
 * @property {number} waits_omitted
 * @property {boolean} inherited
 * @property {number} skipped
 */

const OMISSIONS = { large: "The arguments were too large to keep.", private: "The arguments are another creator's." };
const BAR_WIDTH = 240;
const PAGE = 50;
const OUTCOMES = [
  ["failed or slow", ""],
  ["only failed", "true"],
  ["only slow", "false"],
];

/** @param {Trace} trace */
const keyOf = ({ node, unix_ms, object, took_ms }) => `${node} ${unix_ms} ${object} ${took_ms}`;

/** @param {number[]} nodes */
export const silence = (nodes) =>
  nodes.length > 0 && problem(`This leaves out the nodes that did not answer: ${nodes.join(", ")}.`);

/** @param {string} id @param {string} text */
export const tracesLink = (id, text) => h("a", { href: `#/traces/${encodeURIComponent(id)}` }, text);

/** @param {Wait} wait @param {number} wholeMs */
function waitCells({ kind, target, handler, other_targets, start_ms, took_ms }, wholeMs) {
  const scale = BAR_WIDTH / Math.max(wholeMs, 0.001);
  const span = { x: start_ms * scale, width: Math.max(1, took_ms * scale), height: 10, fill: "currentColor" };
  const whom = target !== null && kind !== "lock" ? tracesLink(target, target) : target;
  return [
    kind,
    h("span", {}, whom, handler !== null && ` ${handler}`, other_targets > 0 && ` and ${other_targets} more`),
    `${count(start_ms)} ms`,
    `${count(took_ms)} ms`,
    svg("svg", { width: BAR_WIDTH, height: 10, "aria-hidden": "true" }, svg("rect", span)),
  ];
}

/** @param {Trace} trace */
function showTrace(trace) {
  const { error, avatar, sender, args, args_omitted, stack } = trace;
  const outcome = h("span", { class: error ? "tag bad" : "tag warn" }, error?.code ?? "slow");
  const heading = `${clock(trace.unix_ms)} ${trace.object} ${trace.handler}, ${count(trace.took_ms)} ms `;
  const waits = trace.waits.map((wait) => waitCells(wait, trace.took_ms));
  const parts = [
    error && h("p", { class: "problem" }, error.message),
    note(
      objectLink(trace.object),
      ` ran ${trace.creator}'s `,
      scriptLink(trace.script, trace.creator, true),
      ` for ${count(trace.script_ms)} ms on node ${trace.node}.`,
      avatar !== null && ` The avatar was ${avatar}.`,
      sender !== null && ` The sender was ${sender}.`,
      args_omitted !== null && ` ${OMISSIONS[args_omitted]}`,
      error?.had_effect === true && " What it did before it failed stands.",
      trace.inherited && " It began under an earlier owner, and the times count from the takeover.",
      trace.skipped > 0 && ` ${count(trace.skipped)} of this handler's events before it came too fast to be traced.`,
    ),
    args !== null && h("pre", { "aria-label": "Arguments" }, JSON.stringify(args)),
    stack.length > 0 && h("pre", { "aria-label": "Stack" }, stack.join("\n")),
    table(["Wait", "For", "From", "Took", ""], waits, "It did not wait."),
    trace.waits_omitted > 0 && note(`${count(trace.waits_omitted)} more waits are left out.`),
  ];
  return h(
    "li",
    { "data-key": keyOf(trace) },
    h("details", {}, h("summary", {}, heading, outcome), h("div", { class: "stack" }, ...parts)),
  );
}

/** @param {Record<string, string>} filter */
function filterForm(filter) {
  const fields = {
    object: input("Object", "all objects", { value: filter.object ?? "" }),
    avatar: input("Avatar", "all avatars", { value: filter.avatar ?? "" }),
    handler: input("Handler", "all handlers", { value: filter.handler ?? "" }),
    failed: h("select", { "aria-label": "Outcome" }, ...OUTCOMES.map(([text, value]) => new Option(text, value))),
  };
  fields.failed.value = filter.failed ?? "";
  function choose() {
    const given = Object.entries(fields).map(([name, field]) => [name, field.value.trim()]);
    const query = new URLSearchParams(given.filter(([name, value]) => value && name !== "object"));
    location.hash = url`#/traces/${fields.object.value.trim()}` + (query.size > 0 ? `?${query}` : "");
    return null;
  }
  return form(choose, ...Object.values(fields), h("button", {}, "Show"));
}

/**
 * @param {AbortSignal} signal
 * @param {string} subject Whose events to show, or empty for all that the token may see. More filters follow a `?`.
 */
export function tracesPage(signal, subject) {
  if (!["operator", "creator"].includes(holder().role)) {
    return card("Traces", null, note("Traces need a creator's or an operator's token."));
  }
  const [object, query] = subject.split("?");
  /** @type {Record<string, string>} */
  const filter = { ...Object.fromEntries(new URLSearchParams(query)), ...(object && { object }) };
  const [list, warning, aside] = [h("ol", { class: "list" }), h("div"), h("span", { class: "note" })];
  const older = form(showOlder, h("button", { class: "quiet" }, "Older"));
  older.hidden = true;
  /** @type {Trace[]} */
  let shown = [];
  let hasOlder = false;

  /** @param {Record<string, string>} bounds */
  async function read(bounds) {
    /** @type {{ traces: Trace[], unreachable: number[] }} */
    const found = await get(`/v1/traces?${new URLSearchParams({ ...filter, limit: String(PAGE), ...bounds })}`);
    // Traces outlast what they name, so only an empty answer raises the question.
    if (found.traces.length === 0) await Promise.all([object, filter.avatar].filter(Boolean).map(checkObject));
    refill(warning, silence(found.unreachable));
    return found.traces;
  }

  async function showOlder() {
    hasOlder = true;
    const [known, lastMs] = [new Set(shown.map(keyOf)), shown[shown.length - 1].unix_ms];
    let found = await read({ until_ms: String(lastMs) });
    // A whole page can have ended in that one millisecond.
    if (found.every((trace) => known.has(keyOf(trace)))) found = await read({ until_ms: String(lastMs - 1) });
    const fresh = found.filter((trace) => !known.has(keyOf(trace)));
    shown.push(...fresh);
    list.append(...fresh.map(showTrace));
    older.hidden = found.length < PAGE;
    return null;
  }

  async function refresh() {
    const found = await read({});
    // New traces would push out those that are being read.
    const hold = hasOlder ? "older ones are shown" : list.querySelector("details[open]") && "a trace is open";
    refill(aside, hold ? `paused while ${hold}` : "newest first");
    if (!hold) {
      shown = found;
      refill(list, ...found.map(showTrace), found.length === 0 && h("li", {}, note("None.")));
      older.hidden = found.length < PAGE;
    }
    return 2000;
  }

  void repeat(signal, refresh, (error) => refill(warning, problem(error)));
  const traces = card("Failed and slow events", aside, filterForm(filter), warning, list, older);
  // A node forgets its traces when it restarts, and these are saved.
  return h("div", { class: "stack" }, isId(object) && failuresCard(signal, object, false), traces);
}
