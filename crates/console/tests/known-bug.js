// Marks a test as expected to fail.

import assert from "node:assert/strict";

/**
 * Passes only if `body` fails with a message that holds `words`, which should be those of the bug's own assertion.
 * @param {number} number
 * @param {string} words
 * @param {() => Promise<void>} body
 */
export async function knownBug(number, words, body) {
  assert.ok(words, `name the assertion that bug ${number} fails`);
  try {
    await body();
  } catch (failure) {
    if (String(failure).includes(words)) return;
    throw failure;
  }
  assert.fail(`bug ${number} no longer shows: remove its mark, and its line among the known issues`);
}
