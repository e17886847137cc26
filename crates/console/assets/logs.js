// A creator's log, from all nodes, kept up to date.

import { get, repeat } from "./api.js";
import { card, clock, h, note, objectLink, problem, refill } from "./dom.js";

/** @typedef {{ handler?: string, stack?: string[] }} Place */
/** @typedef {{ node: number, seq: number, unix_ms: number, object: string, is_error: boolean, text: string } & Place} LogLine */

/** @param {LogLine} line */
function showLine(line) {
  const frames = (line.stack ?? []).map((frame) => `\n  at ${frame}`);
  const place = line.handler !== undefined && h("span", { class: "note" }, ...frames, `\n  handling ${line.handler}`);
  const text = h("span", { class: line.is_error ? "problem" : "" }, line.text, place);
  return h(
    "li",
    { "data-key": `${line.node} ${line.seq}` },
    h("time", {}, clock(line.unix_ms)),
    objectLink(line.object),
    text,
  );
}

/**
 * @param {AbortSignal} signal
 * @param {Record<string, string>} filter
 */
export function logCard(signal, filter) {
  const [body, aside] = [h("div"), h("span", { class: "note" })];
  async function refresh() {
    /** @type {{ lines: LogLine[], unreachable: number[] }} */
    const log = await get(`/v1/logs?${new URLSearchParams({ ...filter, limit: "100" })}`);
    // New lines would push out those that are being read.
    const isHeld = (body.firstElementChild?.scrollTop ?? 0) > 0;
    const order = isHeld ? "paused until you scroll to the top" : "newest first";
    refill(aside, log.unreachable.length > 0 ? `${log.unreachable.length} of the nodes did not answer` : order);
    if (!isHeld) {
      const lines = log.lines.toReversed().map(showLine);
      refill(body, lines.length > 0 ? h("ol", { class: "feed log" }, ...lines) : note("No prints or errors yet."));
    }
    return 1000;
  }
  void repeat(signal, refresh, (error) => refill(aside, problem(error)));
  return card("Log", aside, body);
}
