// An object's saved failures: the sends, timers and watches whose errors no caller has heard.

import { change, EARLIER, get, hasCode, repeat, url } from "./api.js";
import { card, clock, count, fill, h, note, problem, refill, whileBusy } from "./dom.js";

/**
 * @typedef {object} Delivery
 * @property {number} number
 * @property {"failed" | "retrying"} stage
 * @property {keyof typeof CAUSES} kind
 * @property {string} source
 * @property {string} handler
 * @property {unknown} args
 * @property {number} tries
 * @property {{ code: string, message: string }} error
 * @property {number} unix_ms
 * @property {boolean} had_effect
 */

const ROWS = 20;
const ARGS_LETTERS = 200;
const NONE = { failed: [], earlier: 0, retrying: [], waiting: 0 };
const CAUSES = {
  send: "a send from",
  refused_send: "a send that was refused by",
  timer: "the timer",
  watch: "a watch of",
  event: "an event of",
  call: "a call from",
};

/**
 * Shows the newest first. The card is hidden while there is nothing in it, unless it `stays`.
 * @param {AbortSignal} signal
 * @param {string} id
 * @param {boolean} stays
 */
export function failuresCard(signal, id, stays) {
  const [list, footer, outcome] = [h("ol", { class: "failures" }), h("div", { class: "row" }), h("output")];
  const [all, controls] = [h("span", { class: "row" }), h("fieldset", { class: "stack" }, list, footer)];
  const whole = card("Saved failures", all, controls, outcome);
  whole.hidden = !stays;
  /** The list has only those before this number, unless it is 0. */
  let before = 0;
  let [newest, oldest, latestRead] = [0, 0, 0];

  /**
   * @param {string} caption
   * @param {() => Promise<string>} act Says what it has done.
   * @param {string | false} [question]
   */
  function button(caption, act, question) {
    async function run() {
      try {
        fill(outcome, await act());
        await refresh();
      } catch (error) {
        fill(outcome, problem(error));
      }
    }
    const click = () => (!question || confirm(question)) && whileBusy([controls], run);
    return h("button", { class: "quiet", "data-key": `${caption} ${question}`, click }, caption);
  }

  /**
   * @param {"Retried" | "Cleared"} verb
   * @param {string} which The rest of the path, after `failed`
   * @param {string} [query]
   */
  function ask(verb, which, query = "") {
    const path = url`/v1/objects/${id}/failed` + which;
    return verb === "Retried" ? change("POST", `${path}/retry${query}`, "") : change("DELETE", path + query, "");
  }

  /** @param {"Retried" | "Cleared"} verb @param {number} number */
  async function changeOne(verb, number) {
    const { isEarlier } = await ask(verb, url`/${number}`);
    return `${verb} #${number}. ${isEarlier ? EARLIER : ""}`;
  }

  /**
   * It spares those that have failed since the list was read.
   * @param {"Retried" | "Cleared"} verb
   */
  async function changeAll(verb) {
    for (let [query, total] = [url`?through=${newest}`, 0]; ;) {
      // One request does only so many. A destroyed object's id is known only while it has a list.
      const done = await ask(verb, "", query).then(
        ({ answer }) => answer.count,
        (error) => (total > 0 && hasCode(error, "not_found", "denied") ? 0 : Promise.reject(error)),
      );
      if (done === 0) return `${verb} ${count(total)}.`;
      total += done;
    }
  }

  /** @param {Delivery} delivery */
  function show({ number, stage, kind, source, handler, args, tries, error, unix_ms, had_effect }) {
    const tag = h("span", { class: stage === "failed" ? "tag bad" : "tag warn" }, stage);
    const repeats = had_effect && "What this handler did before it failed stands, and it would do that again. Go on?";
    const buttons = [
      button("Retry", () => changeOne("Retried", number), repeats),
      button("Clear", () => changeOne("Cleared", number)),
    ];
    const facts = [
      `#${number} came from ${CAUSES[kind]} ${source.split("#")[0] || "a client"}, and was tried ${tries === 1 ? "once" : `${tries} times`}.`,
      args !== null && ` Its arguments are ${JSON.stringify(args).slice(0, ARGS_LETTERS)}.`,
      had_effect && " What it did before it failed stands.",
    ];
    const heading = h("span", { class: "row wide" }, h("time", {}, clock(unix_ms)), tag, h("b", {}, handler));
    const cause = h("p", { class: "problem" }, `${error.code}: ${error.message}`);
    return h("li", { "data-key": number }, h("div", { class: "row" }, heading, ...buttons), cause, note(...facts));
  }

  /** @param {() => number} bound */
  const turn = (bound) => async () => ((before = bound()), "");

  async function refresh() {
    const read = (latestRead += 1);
    /** @type {{ failed: Delivery[], earlier: number, retrying: Delivery[], waiting: number }} */
    const page = await get(url`/v1/objects/${id}/failed` + (before ? url`?before=${before}` : "")).catch((error) =>
      hasCode(error, "not_found", "denied") ? NONE : Promise.reject(error),
    );
    if (read !== latestRead) return 2000;
    const [failed, retrying] = [page.failed.slice(-ROWS).toReversed(), page.retrying.slice(0, ROWS)];
    const [older, behind] = [page.earlier + page.failed.length - failed.length, page.waiting];
    const rows = [...retrying, ...failed].map(show);
    if (!before) newest = failed[0]?.number ?? 0;
    oldest = failed.at(-1)?.number ?? 0;
    refill(list, ...rows, rows.length === 0 && h("li", {}, note("No send, timer or watch has a saved failure.")));
    refill(
      all,
      newest > 0 && button("Retry all", () => changeAll("Retried")),
      newest > 0 && button("Clear all", () => changeAll("Cleared"), `Forget all the failures of ${id}?`),
    );
    refill(
      footer,
      before > 0 &&
        button(
          "Newest",
          turn(() => 0),
        ),
      older > 0 &&
        button(
          "Older",
          turn(() => oldest),
        ),
      older > 0 && note(`${count(older)} failed before these.`),
      behind > 0 && note(`${count(behind)} are being tried again, or wait for those that are.`),
      failed.some((it) => it.had_effect) && note("Retry all leaves out those that had an effect."),
    );
    if (rows.length > 0) whole.hidden = false;
    return 2000;
  }

  void repeat(signal, refresh, (error) => refill(list, h("li", {}, problem(error))));
  return whole;
}
