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

/** A retry that fails is listed under a new number, and only these are the same. @param {Delivery} delivery */
const workOf = ({ kind, source, handler, args }) => JSON.stringify([kind, source.split("#")[0], handler, args]);

/**
 * Shows the newest first. The card is hidden while there is nothing in it, unless it `stays`.
 * @param {AbortSignal} signal
 * @param {string} id
 * @param {boolean} stays
 */
export function failuresCard(signal, id, stays) {
  const [list, footer, outcome] = [
    h("ol", { class: "failures", tabindex: -1 }),
    h("div", { class: "row" }),
    h("output"),
  ];
  const pause = h("div", { class: "note" });
  const [all, controls] = [h("span", { class: "row" }), h("fieldset", { class: "stack" }, list, footer, pause)];
  const whole = card("Saved failures", all, controls, outcome);
  whole.hidden = !stays;
  /** The list has only those before this number, unless it is 0. */
  let before = 0;
  let [newest, oldest, latestRead] = [0, 0, 0];
  /** @type {Delivery[]} */
  let shown = [];
  /** What was last retried, and the highest number that had been seen by then. */
  let retried = { work: new Set(), after: 0 };
  let highest = 0;

  /**
   * @param {string} caption
   * @param {() => Promise<string>} act Says what it has done.
   * @param {string | false} [question]
   */
  function button(caption, act, question) {
    async function run() {
      try {
        fill(outcome, await act());
        await refresh(true);
      } catch (error) {
        fill(outcome, problem(error));
      }
    }
    async function click() {
      if (question && !confirm(question)) return;
      await whileBusy([controls], run);
      if (document.activeElement === document.body) list.focus({ preventScroll: true });
    }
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

  /** @param {"Retried" | "Cleared"} verb @param {(delivery: Delivery) => boolean} isMeant */
  function noteRetry(verb, isMeant) {
    retried = { work: new Set(verb === "Retried" ? shown.filter(isMeant).map(workOf) : []), after: highest };
  }

  /** @param {Delivery[]} newestOnes */
  function tellOfRetry(newestOnes) {
    const again = newestOnes.find((it) => it.number > retried.after && retried.work.has(workOf(it)));
    if (again) outcome.append(problem(`${again.handler} has failed again, and is now #${again.number}.`));
    if (again) retried.work.clear();
    highest = Math.max(highest, ...newestOnes.map((it) => it.number));
  }

  /** @param {"Retried" | "Cleared"} verb @param {number} number */
  async function changeOne(verb, number) {
    noteRetry(verb, (it) => it.number === number);
    const { isEarlier } = await ask(verb, url`/${number}`);
    return `${verb} #${number}. ${isEarlier ? EARLIER : ""}`;
  }

  /**
   * It spares those that have failed since the list was read.
   * @param {"Retried" | "Cleared"} verb
   */
  async function changeAll(verb) {
    noteRetry(verb, () => true);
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
      !["event", "call"].includes(kind) && button("Retry", () => changeOne("Retried", number), repeats),
      button("Clear", () => changeOne("Cleared", number)),
    ];
    const argsText = JSON.stringify(args);
    const isLong = argsText.length > ARGS_LETTERS;
    const facts = [
      `#${number} came from ${CAUSES[kind]} ${source.split("#")[0] || "a client"}, and was tried ${tries === 1 ? "once" : `${tries} times`}.`,
      args !== null && !isLong && ` Its arguments are ${argsText}.`,
      had_effect && " What it did before it failed stands.",
    ];
    const heading = h("span", { class: "row wide" }, h("time", {}, clock(unix_ms)), tag, h("b", {}, handler));
    const cause = h("p", { class: "problem" }, `${error.code}: ${error.message}`);
    const parts = [cause, note(...facts), isLong && h("pre", { "aria-label": "Arguments" }, argsText)];
    return h("li", { "data-key": number }, h("div", { class: "row" }, heading, ...buttons), ...parts);
  }

  /** @param {() => number} bound */
  const turn = (bound) => async () => (([before, shown] = [bound(), []]), "");

  /**
   * @param {number} bound
   * @returns {Promise<{ failed: Delivery[], earlier: number, retrying: Delivery[], waiting: number }>}
   */
  const read = (bound) =>
    get(url`/v1/objects/${id}/failed` + (bound ? url`?before=${bound}` : "")).catch((error) =>
      hasCode(error, "not_found", "denied") ? NONE : Promise.reject(error),
    );

  /** @param {boolean} [hasActed] The user has just changed the list, or turned a page. */
  async function refresh(hasActed = false) {
    const number = (latestRead += 1);
    const [newestPage, olderPage] = await Promise.all([read(0), before ? read(before) : undefined]);
    if (number !== latestRead) return 2000;
    tellOfRetry([...newestPage.retrying, ...newestPage.failed]);
    // A row that moved would put another entry's buttons under the pointer.
    const isHeld = shown.length > 0 && (list.matches(":hover") || list.scrollTop > 0);
    if (isHeld && !hasActed) {
      refill(pause, "The list is paused while you point at it, or have scrolled it.");
      return 2000;
    }
    refill(pause);
    if (olderPage?.failed.length === 0) before = 0;
    const page = (before && olderPage) || newestPage;
    const [failed, retrying] = [page.failed.slice(-ROWS).toReversed(), page.retrying.slice(0, ROWS)];
    const [older, behind] = [page.earlier + page.failed.length - failed.length, page.waiting];
    const listed = new Set([...page.failed, ...page.retrying].map((it) => it.number));
    const kept = isHeld ? shown.filter((it) => listed.has(it.number)) : [];
    shown = kept.length > 0 ? kept : [...retrying, ...failed];
    const rows = shown.map(show);
    const numbers = shown.filter((it) => it.stage === "failed").map((it) => it.number);
    if (!before) newest = numbers[0] ?? 0;
    oldest = numbers.at(-1) ?? 0;
    const none = `No send, timer or watch has a saved failure. This card lists only what has failed at ${id}, and a send from here is listed at its target.`;
    refill(list, ...rows, rows.length === 0 && h("li", {}, note(none)));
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

  void repeat(
    signal,
    () => refresh(),
    (error) => refill(pause, problem(error)),
  );
  return whole;
}
