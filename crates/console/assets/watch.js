// Live views and emits. A browser allows six connections to a host, so the tabs that hold one token share one stream.
//
// Each tab that is showing says now and then which objects it wants. The one that holds the lock streams them all and
// passes on what it hears. A newcomer makes it connect again, which brings everyone a fresh view.

import { ApiError, holder, randomId, repeat, request } from "./api.js";
import { fill, h, problem } from "./dom.js";

/** @import { WorldObject } from "./api.js" */
/** @typedef {{ id: string, name: string, data: any }} Emit */
/** @typedef {{ kind: string, data?: any }} Message */

const ASK_MS = 1000;
const FORGET_MS = 5000;
/** The node sends a comment each second on a quiet stream. */
const SILENCE_MS = 4000;
const RECONNECT_MS = 500;
/** The node repeats `missed` every 3 s while a view may be old. */
const DOUBT_MS = 4000;
/** Why a stream ends, if another is about to replace it. */
const PLANNED = "planned";

/**
 * @param {string} path
 * @param {{ method?: string, body?: string }} options
 * @param {AbortController} stop
 * @param {(message: Message) => void} tell
 */
export async function stream(path, options, stop, tell) {
  let silence = setTimeout(() => stop.abort(), SILENCE_MS);
  try {
    const { body } = await request(path, { ...options, signal: stop.signal });
    tell({ kind: "opened" });
    const reader = /** @type {ReadableStream} */ (body).pipeThrough(new TextDecoderStream()).getReader();
    let [rest, kind] = ["", ""];
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(silence);
      silence = setTimeout(() => stop.abort(), SILENCE_MS);
      const lines = (rest + chunk.value).split("\n");
      rest = lines.pop() ?? "";
      for (const line of lines) {
        if (line.startsWith("event:")) kind = line.slice("event:".length).trim();
        if (line.startsWith("data:")) tell({ kind, data: JSON.parse(line.slice("data:".length)) });
      }
    }
  } finally {
    clearTimeout(silence);
  }
}

/**
 * Streams for all tabs, until `signal` aborts.
 * @param {string} name
 * @param {AbortSignal} signal
 */
async function lead(name, signal) {
  const channel = new BroadcastChannel(name);
  /** @type {Map<string, { ids: string[], at: number }>} */
  const wishes = new Map();
  let stop = new AbortController();
  channel.onmessage = (/** @type {MessageEvent<Message>} */ { data: { kind, data } }) => {
    if (kind !== "wish") return;
    const isNew = !wishes.has(data.tab);
    wishes.set(data.tab, { ids: data.ids, at: performance.now() });
    const gone = [...wishes].filter(([, { at }]) => performance.now() - at > FORGET_MS);
    gone.forEach(([tab]) => wishes.delete(tab));
    if (isNew) stop.abort(PLANNED);
  };
  signal.addEventListener("abort", () => stop.abort(PLANNED));
  channel.postMessage({ kind: "roll-call" });
  while (!signal.aborted) {
    const ids = [...new Set([...wishes.values()].flatMap((wish) => wish.ids))];
    const ended = (stop = new AbortController());
    // A node that is gone is the page's own news, so only its refusals are passed on.
    const report = (/** @type {unknown} */ error) =>
      error instanceof ApiError &&
      channel.postMessage({ kind: "error", data: { error: { code: error.code, message: error.reason } } });
    const options = { method: "POST", body: JSON.stringify({ ids }) };
    if (ids.length > 0)
      await stream("/v1/watch", options, ended, (message) => channel.postMessage(message)).catch(report);
    if (ids.length > 0 && ended.signal.reason !== PLANNED) channel.postMessage({ kind: "closed" });
    await new Promise((resolve) => {
      ended.signal.addEventListener("abort", resolve);
      setTimeout(resolve, ended.signal.aborted ? 0 : RECONNECT_MS);
    });
  }
  channel.close();
}

/**
 * @param {string[]} ids Well-formed ones, since a bad one would end the stream for every tab.
 * @param {AbortSignal} signal
 * @param {object} on
 * @param {(id: string, object: WorldObject | null) => void} on.view
 * @param {(emit: Emit) => void} on.emit
 * @param {() => void} [on.missed]
 * @param {(error: unknown) => void} on.error
 * @returns A banner, which says when the views may be old.
 */
export function watch(ids, signal, on) {
  // A proxy may serve two worlds with the same tokens under two paths.
  // A page that has come by plain HTTP has no locks, and so has a stream to itself.
  const name = `lanternfall-watch${location.pathname}${holder().id}${navigator.locks ? "" : randomId()}`;
  const channel = new BroadcastChannel(name);
  let tab = randomId();
  /** @type {Map<string, number>} */
  const versions = new Map();
  const wish = () => document.hidden || channel.postMessage({ kind: "wish", data: { tab, ids } });
  const banner = h("div", { class: "banner" });
  const warning = problem("The live view is interrupted, so what you see may be old.");
  let [isCut, doubtEndsAt] = [false, 0];

  function showDoubt() {
    const isInDoubt = isCut || performance.now() < doubtEndsAt;
    if (isInDoubt !== banner.hasChildNodes()) fill(banner, isInDoubt && warning);
  }

  channel.onmessage = (/** @type {MessageEvent<Message>} */ { data: { kind, data } }) => {
    if (kind === "roll-call") wish();
    if (kind === "closed" || kind === "view") isCut = kind === "closed";
    if (kind === "error") on.error(new ApiError(data.error));
    if (kind === "opened" && versions.size > 0) on.missed?.();
    if (!ids.includes(data?.id)) return;
    if (kind === "view" && data.version >= (versions.get(data.id) ?? 0)) {
      versions.set(data.id, data.version);
      on.view(data.id, "state" in data ? data : null);
    }
    if (kind === "emit") on.emit(data);
    if (kind === "missed") {
      doubtEndsAt = performance.now() + DOUBT_MS;
      on.missed?.();
    }
  };
  signal.addEventListener("abort", () => channel.close());

  // A browser slows or freezes a hidden tab, so only one that is showing may lead.
  let showing = new AbortController();
  function standForLeader() {
    showing.abort();
    if (document.hidden) return;
    [showing, tab] = [new AbortController(), randomId()];
    const term = AbortSignal.any([signal, showing.signal]);
    const leading = navigator.locks?.request(name, { signal: term }, () => lead(name, term)) ?? lead(name, term);
    leading.catch((error) => term.aborted || on.error(error));
  }
  document.addEventListener("visibilitychange", standForLeader, { signal });
  standForLeader();
  void repeat(signal, async () => (wish(), showDoubt(), ASK_MS), on.error);
  return banner;
}
