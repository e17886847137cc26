// The console's `api.js` as a performer, with what it needs of a browser.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as api from "../../../crates/console/assets/api.js";

const [file, token] = process.argv.slice(2);
const [{ http: origin }] = JSON.parse(readFileSync(file, "utf8")).nodes;
const [stored, fetchWholeUrl] = [new Map(), fetch];
Object.assign(globalThis, {
  fetch: (path, options) => fetchWholeUrl(new URL(path, `${origin}/`), options),
  dispatchEvent: () => true,
  sessionStorage: {
    getItem: (name) => stored.get(name) ?? null,
    setItem: (name, value) => stored.set(name, value),
    removeItem: (name) => stored.delete(name),
  },
});
api.setToken(token);
api.session.holder = { role: "operator", name: "console", id: "0" };

const CALLS = {
  get: ([id]) => api.get(api.url`/v1/objects/${id}`),
  // The console keeps the key of a change that is in doubt itself.
  write: ([id], { add }) => api.change("PATCH", api.url`/v1/objects/${id}`, { add }),
};

for await (const line of createInterface(process.stdin)) {
  const [call, args, options] = JSON.parse(line);
  // The console shows a read that got no answer as a sentence with no code.
  const failed = ({ code = "timeout", message }) => ({ error: { code, message } });
  console.log(JSON.stringify(await CALLS[call](args, options).then((answer) => ({ answer }), failed)));
}
