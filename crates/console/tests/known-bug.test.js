import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "./known-bug.js";

/** @param {() => void} body */
const marked = (body) => knownBug(0, "a coin is lost", async () => body());

test("a marked test passes while its own assertion fails", () => marked(() => assert.fail("a coin is lost")));

test("it fails once the bug is gone", async () => {
  const gone = marked(() => {});
  await assert.rejects(gone, /bug 0 no longer shows/);
});

test("it fails for any other reason", async () => {
  const broken = marked(() => assert.fail("the set-up broke"));
  await assert.rejects(broken, /the set-up broke/);
});
