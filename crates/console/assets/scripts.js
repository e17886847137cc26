// The script editor, beside each script's use of the cluster and its log.

import { get, holder, repeat } from "./api.js";
import { IN_USE, card, count, fill, form, h, input, note, problem, refill, scriptLink } from "./dom.js";
import { drafted } from "./drafts.js";
import { editor } from "./editor.js";
import { feedCard } from "./feed.js";
import { logCard } from "./logs.js";

/** @typedef {{ creator: string, script: string, handlers: number, suspensions: number, errors: number, cpu_ns: number }} Usage */

const LISTED_SCRIPTS = 100;

/** @param {Usage} usage */
function showUsage({ creator, script, handlers, suspensions, errors, cpu_ns }) {
  const link = scriptLink(script, creator, true);
  const figures = `runs ${count(handlers)} · waits ${count(suspensions)} · CPU ${count(cpu_ns / 1e6)} ms`;
  const failures = errors > 0 && h("span", { class: "tag bad" }, errors, errors === 1 ? " error" : " errors");
  return h(
    "li",
    { "data-key": `${creator}/${script}` },
    h("div", { class: "row" }, link, h("span", { class: "note" }, creator), failures),
    note(figures),
  );
}

/** @param {AbortSignal} signal */
function usageList(signal) {
  const list = h("ul", { class: "list" });
  async function refresh() {
    /** @type {{ scripts: Usage[] }} */
    const { scripts } = await get("/v1/usage");
    const busiest = scripts.toSorted((a, b) => b.cpu_ns - a.cpu_ns).slice(0, LISTED_SCRIPTS);
    refill(list, ...busiest.map(showUsage), busiest.length === 0 && h("li", { class: "note" }, "None has run yet."));
    return 2000;
  }
  void repeat(signal, refresh, (error) => refill(list, problem(error)));
  return h("div", {}, h("h3", {}, "Busiest scripts"), list);
}

/**
 * The deployed scripts, and those that exist only as drafts.
 * @param {HTMLElement} list
 */
async function listScripts(list) {
  try {
    /** @type {{ scripts: { creator: string, name: string }[], next: string | null, complete: boolean }} */
    const { scripts, next, complete } = await get("/v1/scripts");
    const drafts = drafted();
    const rows = [...new Set([...scripts.map(({ creator, name }) => `${creator}/${name}`), ...drafts])]
      .sort()
      .map((script) => {
        const [creator, name] = script.split("/");
        const whose = holder().role === "operator" && h("span", { class: "note" }, creator);
        const mark = drafts.includes(script) && h("span", { class: "tag warn" }, "unsaved");
        return h("li", { class: "row" }, scriptLink(name, creator), whose, mark);
      });
    const remark = !complete
      ? "Some servers did not answer, so some may be missing."
      : next
        ? "Open others by name."
        : rows.length === 0 && "None yet.";
    fill(list, ...rows, remark && h("li", { class: "note" }, remark));
  } catch (error) {
    fill(list, problem(error));
  }
}

/**
 * @param {AbortSignal} signal
 * @param {string} route `name` or `creator/name`, and perhaps `IN_USE`
 */
export function scriptsPage(signal, route) {
  const subject = route.replace(IN_USE, "");
  const hasScripts = holder().role === "operator" || holder().role === "creator";
  if (!hasScripts) return card("Scripts", null, note("Scripts need a creator's or an operator's token."));
  const [name, creator = holder().role === "operator" ? "operator" : holder().name] = subject.split("/").toReversed();
  const list = h("ul", { class: "list scripts" });
  void listScripts(list);
  const field = input("Script name", "script name", { value: subject, required: true });
  function open() {
    location.hash = `#/scripts/${encodeURIComponent(field.value.trim())}`;
    return null;
  }
  const finder = card(
    "Open or create",
    null,
    form(open, field, h("button", {}, "Open")),
    h("div", {}, h("h3", {}, "Scripts"), list),
    usageList(signal),
  );
  const content = name
    ? [
        editor(signal, name, creator, route !== subject, () => listScripts(list)),
        logCard(signal, { script: name, creator }),
      ]
    : [card("Editor", null, note("Choose a script, or type a new name.")), logCard(signal, {})];
  return h("div", { class: "columns wide-right" }, finder, h("div", { class: "stack" }, ...content, feedCard(signal)));
}
