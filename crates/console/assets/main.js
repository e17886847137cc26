// Chooses the page from the URL's fragment. A page stops its streams and polling when its signal aborts.

import { ApiError, get, receiveUnsettled, session, setToken, sleep, token } from "./api.js";
import { clusterPage } from "./cluster.js";
import { creatorsPage } from "./creators.js";
import { keepContact, linksToOthers } from "./contact.js";
import { card, fill, form, h, input, note, problem } from "./dom.js";
import { receiveDrafts, unpackDrafts } from "./drafts.js";
import { objectsPage } from "./objects.js";
import { regionPage } from "./region.js";
import { scriptsPage } from "./scripts.js";
import { topPage } from "./top.js";
import { tracesPage } from "./traces.js";
import { worldPage } from "./world.js";

/** @type {Map<string, (signal: AbortSignal, subject: string) => Element>} */
const PAGES = new Map([
  ["world", worldPage],
  ["region", regionPage],
  ["objects", objectsPage],
  ["scripts", scriptsPage],
  ["top", topPage],
  ["traces", tracesPage],
  ["cluster", clusterPage],
  ["creators", creatorsPage],
]);
const RETRY_MS = 1000;

/** @param {ApiError} error */
const refusalFor = ({ reason }) => `That token was refused: ${reason}.`;

/** @param {string} selector */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const [main, signOut, who] = [find("main"), find("#sign-out"), find("#holder")];
let [shown, signedIn] = [new AbortController(), new AbortController()];

/** @param {string} refusal */
function signInPage(refusal) {
  const field = input("Token", "Token", { type: "password", required: true });
  function signIn() {
    setToken(field.value.trim());
    void show();
    return null;
  }
  const hint = note(
    "The operator's token is in cluster.json. For a creator, make one with ",
    h("code", {}, "lanternfall token"),
    ". Each node asks for it once, and then shows the page that you came for.",
  );
  const content = [hint, form(signIn, field, h("button", {}, "Sign in")), refusal !== "" && problem(refusal)];
  return h("div", { class: "narrow" }, card("Sign in", null, ...content));
}

/**
 * Asks whose the token is, until the node says or `signal` aborts.
 * @param {AbortSignal} signal
 */
async function identify(signal) {
  if (!/^[\w.~-]+$/.test(token() ?? "")) {
    return forgetToken("That token was refused. A token has only letters, digits and _ . ~ - and no quotes or spaces.");
  }
  fill(main, note("Signing in…"));
  while (!signal.aborted) {
    try {
      const holder = await get("/v1/whoami");
      if (signal.aborted) return;
      session.holder = holder;
      signedIn = new AbortController();
      return keepContact(find("#notice"), signedIn.signal);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof ApiError && error.code !== "refused") return forgetToken(refusalFor(error));
      fill(main, problem(error), h("p", { class: "row" }, ...linksToOthers()));
      await sleep(RETRY_MS);
    }
  }
}

/** @param {string} text */
function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

async function show(refusal = "") {
  receiveUnsettled();
  receiveDrafts();
  // A fragment never reaches a server or its logs. It is taken out of the address bar so that links can be shared.
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    setToken(given);
    history.replaceState(null, "", "#/world");
  }
  shown.abort();
  const { signal } = (shown = new AbortController());
  const [, asked = "", ...subject] = location.hash.split("/");
  const name = PAGES.has(asked) ? asked : "world";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${name}` ? "page" : null;
  }
  signOut.hidden = !token();
  if (!session.holder) {
    signedIn.abort();
    fill(who);
    if (token()) await identify(signal);
    else fill(main, signInPage(refusal));
  }
  if (signal.aborted || !session.holder) return;
  unpackDrafts();
  fill(who, h("b", {}, session.holder.name), " ", h("span", { class: "tag" }, session.holder.role));
  try {
    fill(main, (PAGES.get(name) ?? worldPage)(signal, decoded(subject.join("/"))));
  } catch (error) {
    // The address names something that cannot be asked for.
    if (!(error instanceof ApiError)) throw error;
    shown.abort();
    fill(main, problem(error));
  }
}

/** @param {string} refusal */
function forgetToken(refusal) {
  setToken(null);
  void show(refusal);
}

/**
 * An answer can come between the halves of a double click, or before a held key repeats. Those are one press.
 * @param {Event} event
 */
function ignoreEcho(event) {
  const isSecondClick = event instanceof MouseEvent && event.detail > 1 && event.target instanceof HTMLButtonElement;
  const isHeldEnter = event instanceof KeyboardEvent && event.repeat && event.key === "Enter";
  if (isSecondClick || (isHeldEnter && !(event.target instanceof HTMLTextAreaElement))) {
    event.preventDefault();
    event.stopPropagation();
  }
}

for (const kind of ["click", "keydown"]) addEventListener(kind, ignoreEcho, { capture: true });
addEventListener("hashchange", () => show());
// While signing in, `identify` hears of it too, and gives the reason.
addEventListener(
  "token-refused",
  (event) => session.holder && forgetToken(refusalFor(/** @type {CustomEvent} */ (event).detail)),
);
signOut.addEventListener("click", () => forgetToken(""));
void show();
