// Builds elements. Text only ever becomes text nodes, so markup in a user's state or log is shown and never run.

import { Unsettled } from "./api.js";

/** @typedef {Node | string | number | null | false} Child */
/** @typedef {Record<string, string | number | boolean | EventListener>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes A function listens for the event of that name.
 * @param {Child[]} children
 */
function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  return fill(element, ...children);
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} [attributes]
 * @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  return build(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes} [attributes]
 * @param {Child[]} children
 */
export function svg(tag, attributes = {}, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @template {Element} E
 * @param {E} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren(...nodesOf(children));
  return element;
}

/** @param {Child[]} children */
function nodesOf(children) {
  const shown = children.filter((child) => child !== null && child !== false);
  return shown.map((it) => (it instanceof Node ? it : new Text(typeof it === "number" ? count(it) : it)));
}

/**
 * Fills a live panel. It changes only what differs, so scroll positions, the focus, a selection and a click under way
 * all last. An element stays if it has the same tag and `data-key`, and it keeps its first listeners.
 * @param {Element} element
 * @param {Child[]} children
 */
export function refill(element, ...children) {
  /** @param {Node} node */
  const keyOf = (node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
  /** @type {Map<string, Node[]>} */
  const spare = new Map();
  for (const old of element.childNodes) (spare.get(keyOf(old)) ?? spare.set(keyOf(old), []).get(keyOf(old)))?.push(old);
  const nodes = nodesOf(children).map((wanted) => update(spare.get(keyOf(wanted))?.shift() ?? wanted, wanted));
  for (const old of [...spare.values()].flat()) element.removeChild(old);
  let next = element.firstChild;
  for (const node of nodes) {
    // A node that moves loses the focus, so those that are in its way move instead.
    while (next && next !== node && node.contains(document.activeElement)) {
      next = next.nextSibling;
      next?.previousSibling?.remove();
    }
    if (node === next) next = node.nextSibling;
    else element.insertBefore(node, next);
  }
}

/**
 * @param {Node} old
 * @param {Node} wanted
 */
function update(old, wanted) {
  if (old.isEqualNode(wanted)) return old;
  if (old instanceof Element && wanted instanceof Element) {
    for (const name of old.getAttributeNames()) if (!wanted.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of wanted.attributes) old.setAttribute(name, value);
    refill(old, ...wanted.childNodes);
  } else {
    old.nodeValue = wanted.nodeValue;
  }
  return old;
}

/**
 * @param {Child} title
 * @param {Child} aside
 * @param {Child[]} children
 */
export function card(title, aside, ...children) {
  return h("section", { class: "card" }, h("div", { class: "card-head" }, h("h2", {}, title), aside), ...children);
}

/**
 * @param {Child[]} headings
 * @param {Child[][]} rows
 * @param {string} ifEmpty
 */
export function table(headings, rows, ifEmpty) {
  if (rows.length === 0) return note(ifEmpty);
  const head = h("tr", {}, ...headings.map((heading) => h("th", {}, heading)));
  const body = rows.map((row) => h("tr", {}, ...row.map((cell) => h("td", {}, cell))));
  for (const row of body) row.dataset.key = row.cells[0].textContent ?? "";
  return h("div", { class: "scroll" }, h("table", {}, h("thead", {}, head), h("tbody", {}, ...body)));
}

/** @param {Child[]} children */
export const note = (...children) => h("p", { class: "note" }, ...children);

/** @param {unknown} error */
export function problem(error) {
  const text = h("p", { class: "problem", role: "alert" }, error instanceof Error ? error.message : String(error));
  if (error instanceof Unsettled) {
    const click = () => (error.forget(), fill(text, "The next try will be a new request, and may apply as well."));
    text.append(" ", h("button", { type: "button", class: "quiet", click }, "Start afresh"));
  }
  return text;
}

/**
 * Runs `step` with the controls disabled, unless an earlier one still has them.
 * @param {(HTMLButtonElement | HTMLFieldSetElement)[]} controls
 * @param {() => Promise<unknown>} step
 */
export async function whileBusy(controls, step) {
  if (controls.some((control) => control.disabled)) return;
  const focused = document.activeElement;
  controls.forEach((control) => (control.disabled = true));
  try {
    await step();
  } finally {
    controls.forEach((control) => (control.disabled = false));
    if (focused instanceof HTMLElement && document.activeElement === document.body) focused.focus();
  }
}

/**
 * A form that shows what `submit` returns, or what it throws.
 * @param {() => Promise<Child> | Child} submit
 * @param {Child[]} children
 */
export function form(submit, ...children) {
  const outcome = h("output");
  /** @param {Event} event */
  function run(event) {
    event.preventDefault();
    const buttons = children.filter((child) => child instanceof HTMLButtonElement);
    return whileBusy(buttons, async () => {
      fill(outcome, note("Waiting for the answer…"));
      try {
        const blank = children.find((it) => it instanceof HTMLInputElement && it.required && !it.value.trim());
        if (blank instanceof Element) throw new Error(`${blank.ariaLabel} is only spaces.`);
        fill(outcome, await submit());
      } catch (error) {
        fill(outcome, problem(error));
      }
    });
  }
  return h("form", { submit: run }, ...children, outcome);
}

/**
 * @param {string} label
 * @param {string} placeholder
 * @param {Attributes} [attributes]
 */
export const input = (label, placeholder, attributes = {}) =>
  h("input", { "aria-label": label, placeholder, spellcheck: "false", autocomplete: "off", ...attributes });

/** @param {string} id */
export const objectLink = (id) => h("a", { href: `#/objects/${encodeURIComponent(id)}` }, id);

export const IN_USE = "?in-use";

/**
 * @param {string} name
 * @param {string} creator
 * @param {boolean} [isInUse] The creator's objects name it, so it may be the operator's.
 */
export const scriptLink = (name, creator, isInUse = false) =>
  h("a", { href: `#/scripts/${encodeURIComponent(`${creator}/${name}`)}${isInUse ? IN_USE : ""}` }, name);

/** @param {number} value */
export const count = (value) =>
  value.toLocaleString("en", { maximumFractionDigits: value < 1 ? 2 : value < 100 ? 1 : 0 });

/** @param {number} unixMs */
export const dateAndTime = (unixMs) =>
  new Date(unixMs).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });

/**
 * The time, with the date unless that is today's.
 * @param {number} unixMs
 */
export function clock(unixMs) {
  const date = new Date(unixMs);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString("en-GB") : dateAndTime(unixMs);
}

/**
 * @param {Record<string, number>} items
 * @param {Record<string, object>} [properties] Those of the unique ones.
 */
export function itemChips(items, properties = {}) {
  const chips = Object.entries(items).map(([item, n]) => {
    const label = Object.hasOwn(properties, item) ? ` ${item} ${JSON.stringify(properties[item])}` : ` ${item}`;
    return h("span", { class: "chip" }, h("b", {}, n), label);
  });
  return h("span", { class: "chips" }, ...chips, chips.length === 0 && h("span", { class: "note" }, "nothing"));
}
