// Edits that are not deployed. They outlive the tab, are shared between tabs, and belong to one token holder.

import { holder } from "./api.js";

/**
 * @typedef {object} Draft
 * @property {string} text
 * @property {string | null} base The deployed source that it began from.
 * @property {boolean} [isCarried] It came in a link, which anyone can write.
 */

const CARRIED = "lanternfall-carried";
const MARK = "?drafts=";
/** Browsers refuse addresses of a megabyte or two. */
const LINK_CHARS = 900_000;

/** Drafts that the browser had no room for. They last until the tab is closed. @type {Map<string, Draft>} */
const unstored = new Map();
addEventListener("beforeunload", (event) => unstored.size > 0 && event.preventDefault());

const prefix = () => `lanternfall-draft/${holder().role}/${holder().name}/`;

/** @param {string} script `creator/name` */
export function draftOf(script) {
  const key = prefix() + script;
  return {
    key,
    /** @returns {Draft | null} */
    read: () => unstored.get(key) ?? JSON.parse(localStorage.getItem(key) ?? "null"),
    /**
     * Throws if the draft is kept only in this tab.
     * @param {Draft | null} draft
     */
    write(draft) {
      if (draft) {
        unstored.set(key, draft);
        localStorage.setItem(key, JSON.stringify(draft));
      } else {
        localStorage.removeItem(key);
      }
      unstored.delete(key);
    },
  };
}

/** The scripts that the holder has drafts of, as `creator/name`. */
export const drafted = () =>
  [...new Set([...Object.keys(localStorage), ...unstored.keys()])]
    .filter((key) => key.startsWith(prefix()))
    .map((key) => key.slice(prefix().length));

/**
 * Each node's page has its own storage, so a link to another takes the drafts along in its fragment.
 * @returns {{ fragment: string, left: string[] }} `left` names those that did not fit.
 */
export function packDrafts() {
  /** @type {Record<string, Draft | null>} */
  const drafts = {};
  const left = [];
  let packed = "";
  for (const script of drafted()) {
    const draft = draftOf(script).read();
    const more = encodeURIComponent(JSON.stringify({ owner: prefix(), drafts: { ...drafts, [script]: draft } }));
    if (more.length > LINK_CHARS) left.push(script);
    else [packed, drafts[script]] = [more, draft];
  }
  return { fragment: (location.hash || "#/world") + (packed && MARK + packed), left };
}

/** Takes a link's drafts out of the address bar, and keeps them until their holder signs in. */
export function receiveDrafts() {
  const [route, packed] = location.hash.split(MARK);
  if (packed === undefined) return;
  sessionStorage.setItem(CARRIED, packed);
  history.replaceState(null, "", route);
}

export function unpackDrafts() {
  let carried;
  try {
    carried = JSON.parse(decodeURIComponent(sessionStorage.getItem(CARRIED) ?? "null"));
  } catch {
    sessionStorage.removeItem(CARRIED);
    alert("The edits in that link were cut short. They are still kept at the node that you came from.");
  }
  if (carried?.owner !== prefix()) return;
  sessionStorage.removeItem(CARRIED);
  for (const [script, draft] of Object.entries(carried.drafts ?? {})) {
    const [stored, text, base] = [draftOf(script), draft?.text, draft?.base];
    const own = stored.read();
    if (typeof text !== "string" || own?.text === text) continue;
    if (own && !confirm(`This node has other edits to ${script}. Replace them with those from the link?`)) continue;
    try {
      stored.write({ text, base: typeof base === "string" ? base : null, isCarried: true });
    } catch {
      alert(`There is no room here for your edits to ${script}. They are still kept at the node that you came from.`);
    }
  }
}
