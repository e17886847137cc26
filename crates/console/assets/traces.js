// The newest events that failed or were slow, each with its stack and its waits.

import { get, holder, repeat } from "./api.js";
import { card, clock, count, fill, form, h, input, note, objectLink, problem, scriptLink, svg, table } from "./dom.js";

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
  return h("li", {}, h("details", {}, h("summary", {}, heading, outcome), h("div", { class: "stack" }, ...parts)));
}

/**
 * @param {AbortSignal} signal
 * @param {string} object Whose events to show, or empty for all that the token may see.
 */
export function tracesPage(signal, object) {
  if (!["operator", "creator"].includes(holder().role)) {
    return card("Traces", null, note("Traces need a creator's or an operator's token."));
  }
  const [list, warning, aside] = [h("ol", { class: "list" }), h("div"), h("span", { class: "note" })];
  const field = input("Object", "all objects", { value: object });
  function choose() {
    location.hash = `#/traces/${encodeURIComponent(field.value.trim())}`;
    return null;
  }
  let shown = "";
  async function refresh() {
    /** @type {{ traces: Trace[], unreachable: number[] }} */
    const found = await get(`/v1/traces?${new URLSearchParams({ limit: "50", ...(object && { object }) })}`);
    // New traces would push out the one that is being read.
    const isHeld = list.querySelector("details[open]") !== null;
    fill(aside, isHeld ? "paused while a trace is open" : "newest first");
    fill(warning, silence(found.unreachable));
    if (!isHeld && JSON.stringify(found.traces) !== shown) {
      shown = JSON.stringify(found.traces);
      fill(list, ...found.traces.map(showTrace), found.traces.length === 0 && h("li", {}, note("None.")));
    }
    return 2000;
  }
  void repeat(signal, refresh, (error) => fill(warning, problem(error)));
  return card("Failed and slow events", aside, form(choose, field, h("button", {}, "Show")), warning, list);
}
