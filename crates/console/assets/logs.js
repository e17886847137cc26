// A creator's log, from all nodes, kept up to date.

import { get, repeat } from "./api.js";
import { card, clock, fill, h, note, objectLink, problem } from "./dom.js";

/** @typedef {{ handler?: string, stack?: string[] }} Place */
/** @typedef {{ node: number, unix_ms: number, object: string, is_error: boolean, text: string } & Place} LogLine */

/** @param {LogLine} line */
function showLine(line) {
  const frames = (line.stack ?? []).map((frame) => `\n  at ${frame}`);
  const place = line.handler !== undefined && h("span", { class: "note" }, ...frames, `\n  handling ${line.handler}`);
  const text = h("span", { class: line.is_error ? "problem" : "" }, line.text, place);
  return h("li", {}, h("time", {}, clock(line.unix_ms)), objectLink(line.object), text);
}

/**
 * @param {AbortSignal} signal
 * @param {Record<string, string>} filter
 */
export function logCard(signal, filter) {
  const [body, aside] = [h("div"), h("span", { class: "note" })];
  let shown = "";
  async function refresh() {
    /** @type {{ lines: LogLine[], unreachable: number[] }} */
    const log = await get(`/v1/logs?${new URLSearchParams({ ...filter, limit: "100" })}`);
    fill(aside, log.unreachable.length > 0 ? `${log.unreachable.length} of the nodes did not answer` : "newest first");
    // Leaving an unchanged list alone keeps the reader's selection and scroll position.
    if (JSON.stringify(log.lines) !== shown) {
      shown = JSON.stringify(log.lines);
      const lines = log.lines.toReversed().map(showLine);
      fill(body, lines.length > 0 ? h("ol", { class: "feed log" }, ...lines) : note("No prints or errors yet."));
    }
    return 1000;
  }
  void repeat(signal, refresh, (error) => fill(aside, problem(error)));
  return card("Log", aside, body);
}
