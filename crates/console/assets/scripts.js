// The script editor, beside each script's use of the cluster and its log.

import { ApiError, call, get, repeat, url } from "./api.js";
import { card, count, fill, form, h, input, note, problem, scriptLink } from "./dom.js";
import { logCard } from "./logs.js";

/** @typedef {{ creator: string, script: string, handlers: number, suspensions: number, errors: number, cpu_ns: number }} Usage */

const LISTED_SCRIPTS = 100;
const TEMPLATE = `local script = {}

function script.touch(self, event)
    self.state.touches = (self.state.touches or 0) + 1
    return \`touched {self.state.touches} times\`
end

return script
`;

/** @param {Usage} usage */
function showUsage({ creator, script, handlers, suspensions, errors, cpu_ns }) {
  const link = scriptLink(script, creator);
  const figures = `runs ${count(handlers)} · waits ${count(suspensions)} · CPU ${count(cpu_ns / 1e6)} ms`;
  const failures = errors > 0 && h("span", { class: "tag bad" }, errors, errors === 1 ? " error" : " errors");
  return h("li", {}, h("div", { class: "row" }, link, h("span", { class: "note" }, creator), failures), note(figures));
}

/** @param {AbortSignal} signal */
function usageList(signal) {
  const list = h("ul", { class: "list" });
  async function refresh() {
    /** @type {{ scripts: Usage[] }} */
    const { scripts } = await get("/v1/usage");
    const busiest = scripts.toSorted((a, b) => b.cpu_ns - a.cpu_ns).slice(0, LISTED_SCRIPTS);
    fill(list, ...busiest.map(showUsage), busiest.length === 0 && h("li", { class: "note" }, "None has run yet."));
    return 2000;
  }
  void repeat(signal, refresh, (error) => fill(list, problem(error)));
  return h("div", {}, h("h3", {}, "Busiest scripts"), list);
}

/**
 * @param {string} name
 * @param {Record<string, string>} whose Names the creator, unless it is the token's holder.
 */
function editor(name, whose) {
  const query = `?${new URLSearchParams(whose)}`;
  const text = h("textarea", { "aria-label": "Source", spellcheck: "false", wrap: "off", disabled: true });
  const [gutter, status] = [h("div", { class: "gutter", "aria-hidden": "true" }), h("div", { role: "status" })];
  // Edits outlive a visit to another page, and a reload.
  const draft = `lanternfall-draft/${name}${query}`;

  function numberLines(badLine = 0) {
    const lines = text.value.split("\n");
    text.rows = lines.length + 1;
    fill(gutter, ...lines.map((_, at) => h("div", { class: at + 1 === badLine && "bad" }, String(at + 1))));
  }

  /** @param {() => Promise<string>} step Returns what to say if it worked. */
  async function attempt(step) {
    try {
      fill(status, note(await step()));
      numberLines();
    } catch (error) {
      fill(status, problem(error));
      numberLines(Number(/:(\d+):/.exec(String(error))?.[1]));
    }
  }

  async function load() {
    const deployed = await get(url`/v1/scripts/${name}` + query).catch((error) => {
      if (error instanceof ApiError && error.code === "not_found") return null;
      throw error;
    });
    const edited = sessionStorage.getItem(draft);
    text.value = edited ?? deployed?.source ?? TEMPLATE;
    text.disabled = false;
    if (!deployed) return "A new script. Deploy it, then spawn an object that uses it.";
    return edited === null
      ? "This is the deployed code. Ctrl+S deploys your changes."
      : "You have changes that are not deployed.";
  }

  async function deploy() {
    const { hash } = await call("PUT", url`/v1/scripts/${name}` + query, text.value);
    sessionStorage.removeItem(draft);
    return `Deployed ${hash.slice(0, 12)}. Objects keep their state, and running handlers finish on the old code.`;
  }

  async function rollBack() {
    const { hash } = await call("POST", url`/v1/scripts/${name}/rollback` + query);
    await load();
    return `Rolled back to ${hash.slice(0, 12)}.`;
  }

  async function discard() {
    sessionStorage.removeItem(draft);
    return load();
  }

  function edited() {
    sessionStorage.setItem(draft, text.value);
    numberLines();
  }
  text.addEventListener("input", edited);
  text.addEventListener("keydown", (event) => {
    if (event.key === "s" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      void attempt(deploy);
    } else if (event.key === "Tab" && !event.shiftKey) {
      event.preventDefault();
      text.setRangeText("    ", text.selectionStart, text.selectionStart, "end");
      edited();
    }
  });
  void attempt(load);
  const buttons = h(
    "div",
    { class: "row" },
    h("button", { class: "quiet", click: () => attempt(discard) }, "Discard changes"),
    h("button", { class: "quiet", click: () => attempt(rollBack) }, "Roll back"),
    h("button", { click: () => attempt(deploy) }, "Deploy"),
  );
  return card(name, buttons, h("div", { class: "editor" }, gutter, text), status);
}

/**
 * @param {AbortSignal} signal
 * @param {string} subject `name` or `creator/name`
 */
export function scriptsPage(signal, subject) {
  const [name, creator] = subject.split("/").toReversed();
  /** @type {Record<string, string>} */
  const whose = creator ? { creator } : {};
  const field = input("Script name", "script name", { value: subject, required: true });
  function open() {
    location.hash = `#/scripts/${encodeURIComponent(field.value.trim())}`;
    return null;
  }
  const finder = card("Open or create", null, form(open, field, h("button", {}, "Open")), usageList(signal));
  const content = name
    ? [editor(name, whose), logCard(signal, { script: name, ...whose })]
    : [card("Editor", null, note("Choose a script, or type a new name.")), logCard(signal, {})];
  return h("div", { class: "columns wide-right" }, finder, h("div", { class: "stack" }, ...content));
}
