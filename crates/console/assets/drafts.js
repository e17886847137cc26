// Edits that are not deployed. They outlive the tab, are shared between tabs, and belong to one token holder.

import { holder } from "./api.js";

/** @typedef {{ text: string, base: string | null }} Draft `base` is the deployed source that it began from. */

const prefix = () => `lanternfall-draft/${holder().role}/${holder().name}/`;

/** @param {string} script `creator/name` */
export function draftOf(script) {
  const key = prefix() + script;
  return {
    key,
    /** @returns {Draft | null} */
    read: () => JSON.parse(localStorage.getItem(key) ?? "null"),
    /** @param {Draft | null} draft */
    write: (draft) => (draft ? localStorage.setItem(key, JSON.stringify(draft)) : localStorage.removeItem(key)),
  };
}

/** The scripts that the holder has drafts of, as `creator/name`. */
export const drafted = () =>
  Object.keys(localStorage)
    .filter((key) => key.startsWith(prefix()))
    .map((key) => key.slice(prefix().length));
