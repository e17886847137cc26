// Notices when the node that serves the page stops answering, says so, and offers the others.

import { get, packUnsettled, repeat, session } from "./api.js";
import { clock, fill, h } from "./dom.js";
import { packDrafts } from "./drafts.js";

const PULSE_MS = 1000;
const SILENCE_MS = 2500;
/** A node that is cut off says so to each stream or poll, and those are made more often than this. */
const CUT_OFF_MS = 7000;
const LINKS = 6;
/** The tab keeps them, since a node that is cut off cannot name the others after a reload. */
const OTHERS = "lanternfall-others";

/** Also fires `contact-lost` on the window. */
export const contact = { node: 0, isLost: false };

/** @param {{ id: number, http: string }} node */
function linkTo({ id, http }) {
  const link = h("a", {}, `node ${id}`);
  function aim() {
    const { fragment, left } = session.holder ? packDrafts() : { fragment: location.hash || "#/world", left: [] };
    link.href = `${http}/${fragment}${packUnsettled()}`;
    return left;
  }
  aim();
  // The page and the drafts may change while the node is away.
  for (const kind of ["pointerdown", "focus"]) link.addEventListener(kind, aim);
  link.addEventListener("click", (event) => {
    const left = aim();
    const question = `Your edits to ${left.join(", ")} are too long to take along, and stay with this node. Go on?`;
    if (left.length > 0 && !confirm(question)) event.preventDefault();
  });
  return link;
}

export function linksToOthers() {
  /** @type {{ id: number, http: string }[]} */
  const others = JSON.parse(sessionStorage.getItem(OTHERS) ?? "[]");
  return others.length > 0 ? [h("span", {}, "Go on at"), ...others.map(linkTo)] : [];
}

async function learnOthers() {
  /** @type {{ node: number, nodes: { id: number, http: string }[] }} */
  const { node, nodes } = await get("/v1/nodes");
  contact.node = node;
  const others = nodes.filter(({ id, http }) => id !== node && /^https?:\/\//.test(http));
  sessionStorage.setItem(OTHERS, JSON.stringify(others.filter((_, at) => at % Math.ceil(others.length / LINKS) === 0)));
}

/**
 * @param {HTMLElement} notice
 * @param {AbortSignal} signal
 */
export function keepContact(notice, signal) {
  let knowsOthers = false;
  let [heardAt, cutOffUntil] = [Date.now(), 0];

  /** @param {boolean} isLost */
  function mark(isLost) {
    contact.isLost = document.body.classList.toggle("cut-off", isLost);
    if (!isLost) fill(notice);
  }

  async function pulse() {
    const response = await fetch("./healthz", { signal: AbortSignal.timeout(SILENCE_MS), cache: "no-store" });
    if (!response.ok) throw new Error("the node's core is stuck");
    if (!knowsOthers) await learnOthers();
    knowsOthers = true;
    if (performance.now() < cutOffUntil) throw new Error("the node is cut off");
    heardAt = Date.now();
    mark(false);
    return PULSE_MS;
  }

  function lose() {
    if (contact.isLost) return;
    mark(true);
    const who = contact.node ? `Node ${contact.node}, which serves this page,` : "The node that serves this page";
    const trouble = performance.now() < cutOffUntil ? "is cut off from the others" : "is down or out of reach";
    const cause = navigator.onLine ? `${who} ${trouble}` : "This browser is offline";
    const text = `${cause}. What you see is from ${clock(heardAt)} or earlier.`;
    fill(notice, h("b", {}, text), ...linksToOthers());
    dispatchEvent(new Event("contact-lost"));
  }

  addEventListener("node-cut-off", () => (cutOffUntil = performance.now() + CUT_OFF_MS), { signal });
  signal.addEventListener("abort", () => mark(false));
  void repeat(signal, pulse, lose);
}
