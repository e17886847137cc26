// One script's editor. It always says how its text stands to the deployed code, and drops no edit without asking.

import { act, get, hasCode, holder, repeat, url } from "./api.js";
import { card, fill, h, note, problem, scriptLink, whileBusy } from "./dom.js";
import { draftOf } from "./drafts.js";

/** @import { Draft } from "./drafts.js" */
/** @typedef {{ source: string, hash: string, versions: string[], fallback: string | null, state_versions: number[] }} Script */

const POLL_MS = 2000;
const TEMPLATE = `local script = {}

function script.touch(self, event)
    self.state.touches = (self.state.touches or 0) + 1
    return \`touched {self.state.touches} times\`
end

return script
`;

/**
 * @param {AbortSignal} signal
 * @param {string} name
 * @param {string} creator
 * @param {boolean} isInUse The creator's objects are known to name this script.
 * @param {() => void} onChange Called when the script has been deployed or deleted, or its draft discarded.
 */
export function editor(signal, name, creator, isInUse, onChange) {
  const [path, query] = [url`/v1/scripts/${name}`, url`?creator=${creator}`];
  const text = h("textarea", { "aria-label": "Source", spellcheck: "false", wrap: "off", disabled: true });
  const gutter = h("div", { class: "gutter", "aria-hidden": "true" });
  const [standing, outcome] = [h("div"), h("div")];
  const theirs = h("pre");
  const comparison = h("details", { hidden: true }, h("summary", {}, "The code that is deployed now"), theirs);
  const stored = draftOf(`${creator}/${name}`);
  let draft = stored.read();
  /** @type {string | null} */
  let deployed = null;
  /** The deployed code's hash. Each change names it, so none replaces code that this tab has not shown. */
  let current = "none";
  const choice = h("select", { "aria-label": "Version to roll back to" });
  let choices = "";
  /** Counts this tab's changes, so that a read which began before one is not believed. */
  let changes = 0;
  /** Each kept version's `state_version`. @type {Map<string, number>} */
  let stateVersions = new Map();
  /** This tab's last change, while its answer is lost. @type {((found: Script | null) => boolean) | null} */
  let isOwnChange = null;

  function numberLines(badLine = 0) {
    const lines = text.value.split("\n");
    text.rows = lines.length + 1;
    fill(gutter, ...lines.map((_, at) => h("div", { class: at + 1 === badLine && "bad" }, String(at + 1))));
  }

  const isOutdated = () => draft !== null && draft.base !== deployed;

  const isBorrowed = () => isInUse && deployed === null && creator !== "operator";

  /**
   * @param {string[]} versions Last deployed first.
   * @param {string | null} fallback The only one that is chosen unasked: of the older ones, the one that ran last.
   */
  function offer(versions, fallback) {
    const wanted = [current, fallback, ...versions].join();
    if (choices === wanted) return;
    choices = wanted;
    const at = versions.indexOf(current);
    const options = versions.map((hash, index) => {
      const age = index < at ? "newer" : index > at ? `${index - at} back` : "current";
      return h("option", { value: hash, disabled: index === at }, `${hash.slice(0, 12)} (${age})`);
    });
    fill(choice, h("option", { value: "" }, "Choose a version"), ...options);
    choice.value = fallback ?? "";
    choice.hidden = versions.length < 2;
  }

  function show() {
    const source = draft?.text ?? deployed ?? TEMPLATE;
    if (text.value !== source) {
      text.value = source;
      numberLines();
    }
    comparison.hidden = !isOutdated() || deployed === null;
    if (theirs.textContent !== deployed) theirs.textContent = deployed;
    const [tone, tag, meaning] = isOutdated()
      ? ["bad", "outdated", "The deployed code has changed since you began these edits."]
      : draft?.isCarried
        ? ["warn", "unsaved", "These changes came with the link that you followed, and are not deployed."]
        : draft
          ? ["warn", "unsaved", "You have changes that are not deployed. Ctrl+S deploys them."]
          : deployed === null
            ? ["", "new", "A new script. Deploy it, then spawn an object that uses it."]
            : ["good", "live", "This is the deployed code."];
    const borrowed = `${creator} has no script of this name, so its objects run the operator's, unless ${creator} deleted one. `;
    const warning =
      isBorrowed() && note(h("b", {}, borrowed), holder().role === "operator" && scriptLink(name, "operator"));
    fill(standing, warning, note(h("span", { class: `tag ${tone}` }, tag), ` ${meaning}`));
  }

  /** @param {Draft | null} next */
  function keep(next) {
    draft = next?.text === deployed ? null : next;
    show();
    try {
      stored.write(draft);
    } catch {
      fill(outcome, problem("This browser has no room to keep your edits. Deploy them before you close this tab."));
    }
  }

  async function refresh(isOwnDoing = false) {
    const before = changes;
    /** @type {Script | null} */
    const found = await get(path + query).catch((error) =>
      hasCode(error, "not_found") ? null : Promise.reject(error),
    );
    if (signal.aborted || (!isOwnDoing && (before !== changes || buttons.disabled))) return POLL_MS;
    const source = found?.source.replace(/\r\n?/g, "\n") ?? null;
    const isChanged = !isOwnDoing && !text.disabled && (found?.hash ?? "none") !== current;
    const hasApplied = isChanged && isOwnChange?.(found);
    if (isChanged) {
      isOwnChange = null;
      fill(outcome, note(hasApplied ? "Your last change has applied." : "It was changed from somewhere else."));
      onChange();
    }
    stateVersions = new Map(found?.versions.map((hash, at) => [hash, found.state_versions[at]]));
    [deployed, current, text.disabled, buttons.hidden] = [source, found?.hash ?? "none", false, false];
    offer(found?.versions ?? [], found?.fallback ?? null);
    // The user may be about to press again for that same change.
    if (hasApplied) choice.value = "";
    // A deploy whose answer was lost, or that another tab made, has saved the draft.
    if (draft?.text === deployed) keep(null);
    show();
    return POLL_MS;
  }

  /**
   * @param {string} doing
   * @param {() => Promise<string | null>} step Returns what to say if it worked.
   */
  const attempt = (doing, step) =>
    whileBusy([buttons], async () => {
      fill(outcome, note(doing));
      try {
        fill(outcome, note(await step()));
        numberLines();
      } catch (error) {
        fill(outcome, problem(error));
        // A line of a module is not a line of this text.
        const place = [...String(error).matchAll(/([\w./-]+):(\d+):/g)].find(([, chunk]) => chunk === name);
        numberLines(Number(place?.[2]));
        gutter.querySelector(".bad")?.scrollIntoView({ block: "nearest" });
      }
      changes += 1;
      onChange();
    });

  /**
   * @param {string} method
   * @param {string} target
   * @param {(found: Script | null) => boolean} isDone
   * @param {string} [body]
   * @returns {Promise<string>} The new hash.
   */
  async function revise(method, target, isDone, body) {
    const replaced = current;
    isOwnChange = null;
    try {
      return (await act(method, target + url`&replaces=${replaced}`, body)).hash;
    } catch (error) {
      if (hasCode(error, "timeout")) isOwnChange = isDone;
      if (!hasCode(error, "conflict")) throw error;
      await refresh(true);
      if (current === replaced) throw error;
      throw new Error("This script was just changed from somewhere else, so yours was not applied.", { cause: error });
    }
  }

  async function deploy() {
    if (isOutdated() && !confirm("Someone has changed this script since you began. Replace their code?")) return null;
    if (isBorrowed() && !confirm(`This hides the operator's ${name} from ${creator}'s objects for good. Deploy it?`))
      return null;
    const source = text.value;
    // Unchanged code is deployed only to get new modules.
    const target = path + query + url`&modules=${source === deployed ? "replace" : "keep"}`;
    const hash = await revise("PUT", target, (found) => found?.source === source, source);
    [deployed, current] = [source, hash];
    // The user may have left the page, and gone on editing in another.
    const newest = signal.aborted ? stored.read() : draft;
    keep(newest && { text: newest.text, base: source });
    // For the list of versions, which the next poll would also bring.
    await refresh(true).catch(() => {});
    return `Deployed ${hash.slice(0, 12)}. Objects keep their state, and running handlers finish on the old code.`;
  }

  async function rollBack() {
    if (choice.hidden) throw new Error("This script has no earlier version.");
    const to = choice.value;
    if (!to && [...stateVersions.keys()].at(-1) !== current) throw new Error("Choose the version to go back to.");
    if (!to) throw new Error("This is the oldest version that is kept. To go to a newer one, choose it.");
    const [now, then] = [stateVersions.get(current) ?? 1, stateVersions.get(to) ?? 1];
    const question = `That version's state_version is ${then}. Every object that has reached ${now} will refuse its events. Roll back?`;
    if (then < now && !confirm(question)) return null;
    const [before, force] = [deployed, then < now ? "&force=true" : ""];
    const hash = await revise(
      "POST",
      `${path}/rollback${query}` + url`&to=${to}` + force,
      (found) => found?.hash === to,
    );
    await refresh(true);
    if (draft?.base === before && current === hash && !signal.aborted) keep({ ...draft, base: deployed });
    return `Rolled back to ${hash.slice(0, 12)}.`;
  }

  async function remove() {
    if (!confirm(`Delete ${name} for good? Its objects keep their state and items, and stop answering events.`))
      return null;
    await revise("DELETE", path + query, (found) => found === null);
    await refresh(true);
    keep(draft && { ...draft, base: null });
    return "Deleted.";
  }

  function discard() {
    if (!draft || !confirm("Discard your changes? They cannot be brought back.")) return;
    keep(null);
    fill(outcome);
    onChange();
  }

  function edited() {
    if (!buttons.disabled && !outcome.querySelector(".problem")) fill(outcome);
    keep({ text: text.value, base: draft ? draft.base : deployed });
    numberLines();
  }

  const buttons = h(
    "fieldset",
    { class: "row", hidden: true },
    h("button", { class: "quiet", click: () => attempt("Deleting…", remove) }, "Delete"),
    h("button", { class: "quiet", click: discard }, "Discard changes"),
    choice,
    h("button", { class: "quiet", click: () => attempt("Rolling back…", rollBack) }, "Roll back"),
    h("button", { click: () => attempt("Deploying…", deploy) }, "Deploy"),
  );
  text.addEventListener("input", edited);
  text.addEventListener("keydown", (event) => {
    if (event.key === "s" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      void attempt("Deploying…", deploy);
    } else if (event.key === "Tab" && !event.shiftKey) {
      event.preventDefault();
      text.selectionEnd = text.selectionStart;
      // No newer call leaves the browser's history of edits whole.
      document.execCommand("insertText", false, "    ");
    }
  });
  /** @param {StorageEvent} event */
  function followOtherTab({ key }) {
    if (key !== stored.key) return;
    draft = stored.read();
    if (!text.disabled) show();
  }
  addEventListener("storage", followOtherTab, { signal });
  void repeat(signal, refresh, (error) => fill(standing, problem(error)));
  return card(
    name,
    buttons,
    h("div", { class: "editor" }, gutter, text),
    h("div", { role: "status" }, standing, outcome),
    comparison,
  );
}
