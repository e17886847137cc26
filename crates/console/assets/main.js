// Chooses the page from the URL's fragment. A page stops its streams and polling when its signal aborts.

import { setToken, token } from "./api.js";
import { clusterPage } from "./cluster.js";
import { card, fill, form, h, input, note, problem } from "./dom.js";
import { objectsPage } from "./objects.js";
import { scriptsPage } from "./scripts.js";
import { worldPage } from "./world.js";

/** @type {Map<string, (signal: AbortSignal, subject: string) => Element>} */
const PAGES = new Map([
  ["world", worldPage],
  ["objects", objectsPage],
  ["scripts", scriptsPage],
  ["cluster", clusterPage],
]);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const signOut = /** @type {HTMLElement} */ (document.querySelector("#sign-out"));
let shown = new AbortController();

/** @param {boolean} refused */
function signInPage(refused) {
  const field = input("Token", "Token", { type: "password", required: true });
  function signIn() {
    setToken(field.value.trim());
    show();
    return null;
  }
  const hint = note(
    "The operator's token is in cluster.json. For a creator, make one with ",
    h("code", {}, "lanternfall token"),
    ".",
  );
  const content = [
    hint,
    form(signIn, field, h("button", {}, "Sign in")),
    refused && problem("That token was refused."),
  ];
  return h("div", { class: "narrow" }, card("Sign in", null, ...content));
}

function show(refused = false) {
  // A fragment never reaches a server or its logs. It is taken out of the address bar so that links can be shared.
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    setToken(given);
    history.replaceState(null, "", "#/world");
  }
  shown.abort();
  shown = new AbortController();
  const [, asked = "", subject = ""] = location.hash.split("/");
  const name = PAGES.has(asked) ? asked : "world";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${name}` ? "page" : null;
  }
  signOut.hidden = !token();
  const page = PAGES.get(name) ?? worldPage;
  fill(main, token() ? page(shown.signal, decodeURIComponent(subject)) : signInPage(refused));
}

/** @param {boolean} refused */
function forgetToken(refused) {
  setToken(null);
  show(refused);
}

addEventListener("hashchange", () => show());
addEventListener("token-refused", () => forgetToken(true));
signOut.addEventListener("click", () => forgetToken(false));
show();
