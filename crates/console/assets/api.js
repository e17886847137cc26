// The HTTP API of the node that served this page.

/**
 * @typedef {object} WorldObject
 * @property {string} id
 * @property {string | null} script
 * @property {string} creator
 * @property {string} [owner]
 * @property {Record<string, any>} state
 * @property {Record<string, number>} items
 * @property {Record<string, object>} [properties]
 * @property {number} version
 * @property {number} age_ms
 */
/** @typedef {{ role: string, name: string, id: string }} Holder */

const TOKEN = "lanternfall-token";
const UNSETTLED = "lanternfall-unsettled/";
const CARRIED_KEYS = "?unsettled=";
/** A little longer than the node's own deadline, so that its error arrives. */
const ANSWER_MS = 7000;
const RETRY_MS = 2000;
/** After this long, the same change is a new wish, and must not be answered with the old one's outcome. */
const RESEND_MINUTES = 2;
const TRIES = 3;
const HIDDEN_MS = 250;
/** What a node takes in one request. */
const BODY_BYTES = 1 << 20;
/** More than any name, id or key has. */
const NAME_LETTERS = 1000;
/** Goes beside the answer to a resend, since the change may be long past. */
export const EARLIER = "This answers the earlier try, whose outcome was not known. To make a new request, do it again.";

/** Who is signed in, once the node has said so. */
export const session = { holder: /** @type {Holder | null} */ (null) };

export const holder = () => /** @type {Holder} */ (session.holder);
export const token = () => sessionStorage.getItem(TOKEN);

/** @param {string | null} value */
export function setToken(value) {
  if (value !== token()) session.holder = null;
  if (value) sessionStorage.setItem(TOKEN, value);
  else sessionStorage.removeItem(TOKEN);
}

export class ApiError extends Error {
  /** @param {{ code: string, message: string, had_effect?: boolean, cause?: unknown }} error */
  constructor({ code, message, had_effect = false, cause }) {
    super(`${code}: ${message}${had_effect ? ". The handler had an effect before it failed, and that stands." : ""}`);
    this.code = code;
    this.cause = cause;
    this.reason = message;
    this.isFinal = false;
  }
}

/** A change that may have applied. For a while the same change will go under the same key, unless `forget` is called. */
export class Unsettled extends ApiError {
  /**
   * @param {string} cause
   * @param {() => void} forget
   */
  constructor(cause, forget) {
    const advice = `Doing it again within ${RESEND_MINUTES} minutes is safe, in this tab or by its links to other nodes: it applies only once.`;
    super({ code: "timeout", message: `${cause}. It may still apply. ${advice}` });
    this.forget = forget;
  }
}

/**
 * @param {unknown} error
 * @param {string[]} codes
 */
export const hasCode = (error, ...codes) => error instanceof ApiError && codes.includes(error.code);

/**
 * A browser takes `.` and `..` for steps of the path, so it cannot ask for those.
 * @param {string} id
 */
export const isId = (id) => id.length <= 128 && /^(?!\.\.?$)[\w.-]+(:[\w.-]+(~[\w.-]+)?)?$/.test(id);

/** @param {string} code @param {string} why */
const unsent = (code, why) => new ApiError({ code, message: `${why}, so nothing was sent` });

/**
 * A template tag that keeps each value inside its own part of the URL.
 * @param {TemplateStringsArray} parts
 * @param {(string | number)[]} values
 */
export function url(parts, ...values) {
  if (values.some((value) => typeof value !== "string" && typeof value !== "number")) {
    throw new ApiError({ code: "invalid", message: "an id or name is missing" });
  }
  values.map(String).forEach((value, at) => {
    const isStep = parts[0].startsWith("/") && !parts.slice(0, at + 1).some((part) => part.includes("?"));
    // A browser would take these for steps of the path, and ask for something else.
    if (isStep && /^\.{0,2}$/.test(value)) throw unsent("invalid", `"${value}" cannot be a name or an id`);
    if (value.length > NAME_LETTERS) throw unsent("limit", `no name or id has ${value.length} letters`);
  });
  return String.raw(parts, ...values.map(encodeURIComponent));
}

/** A browser has `crypto.randomUUID` only on pages that come by HTTPS or from its own machine. */
export const randomId = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * @param {string} path
 * @param {RequestInit & { headers?: Record<string, string> }} options
 */
export async function request(path, options) {
  const shown = token();
  // A browser makes a request wait for an equal one that it might cache.
  const init = { signal: AbortSignal.timeout(ANSWER_MS), cache: /** @type {const} */ ("no-store"), ...options };
  // The path is taken from the page's own folder, since a proxy may serve another world at its root.
  const response = await fetch(`.${path}`, {
    ...init,
    headers: { ...options.headers, Authorization: `Bearer ${shown}` },
  }).catch((cause) => Promise.reject(new Error("The node did not answer", { cause })));
  if (response.ok) return response;
  const refusal = await response.json().catch(() => null);
  if (!refusal?.error) throw new Error(`Something that is not a node answered with HTTP ${response.status}`);
  const error = new ApiError(refusal.error);
  if (response.status === 401 && shown === token()) dispatchEvent(new CustomEvent("token-refused", { detail: error }));
  error.isFinal = refusal.final === true;
  if (error.cause === "cut_off") dispatchEvent(new Event("node-cut-off"));
  throw error;
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function get(path) {
  try {
    return await (await request(path, {})).json();
  } catch (error) {
    throw hasCode(error, "timeout") ? new ApiError({ code: "timeout", message: "Could not be read in time" }) : error;
  }
}

/** @param {object | string} [body] */
function textOf(body) {
  const text = typeof body === "object" ? JSON.stringify(body) : body;
  const { size } = new Blob([text ?? ""]);
  if (size > BODY_BYTES) throw unsent("limit", `that is ${Math.ceil(size / 1024)} KiB, and a request can have 1 MiB`);
  return text;
}

/**
 * @param {string} method
 * @param {string} path
 * @param {string | undefined} body
 * @param {string} key
 * @returns {Promise<{ answer: any } | { doubt: string }>} `doubt` says why the outcome is not known.
 */
async function send(method, path, body, key) {
  try {
    return { answer: await (await request(path, { method, body, headers: { "Idempotency-Key": key } })).json() };
  } catch (error) {
    if (!(error instanceof ApiError)) return { doubt: "The answer was lost" };
    // A refusal may come before the key is looked up, and then says nothing of an earlier try, or a balancer's copy.
    if (!error.isFinal) return { doubt: error.reason };
    throw error;
  }
}

/**
 * Asks again for a lost answer, as long as the same holder is signed in.
 * @param {number} tries
 * @param {() => ReturnType<typeof send>} attempt
 */
async function insist(tries, attempt) {
  const shown = token();
  let outcome = await attempt();
  for (let made = 1; made < tries && "doubt" in outcome; made += 1) {
    await sleep(RETRY_MS / 4);
    if (shown !== token()) break;
    outcome = await attempt();
  }
  return outcome;
}

const lastResendAt = () => Date.now() + ANSWER_MS + RESEND_MINUTES * 60_000;

/** @param {string} subject */
const slotOf = (subject) => `${UNSETTLED}${holder().role}/${holder().name}/${subject}`;

/**
 * The change to this subject whose outcome is not known, while it may still be sent again.
 * @param {string} subject
 * @returns {{ wanted: string, key: string, basis?: number } | null}
 */
export function unsettled(subject) {
  const kept = JSON.parse(sessionStorage.getItem(slotOf(subject)) ?? "null");
  return Date.now() < kept?.until ? kept : null;
}

/**
 * Makes a change that applies once, even if its answer is lost and the user soon makes it again, after a reload too.
 * @param {string} method
 * @param {string} path
 * @param {object | string} body
 * @param {object} [options]
 * @param {string} [options.subject] What the change replaces whole. A later one makes it a thing of the past.
 * @param {number} [options.basis] What the page showed that the request was made from. A resend must use it again.
 * @param {boolean} [options.insists] It asks again for a lost answer by itself.
 * @returns {Promise<{ answer: any, isEarlier: boolean }>} `isEarlier` says to show `EARLIER`.
 */
export async function change(method, path, body, { subject, basis, insists } = {}) {
  const wanted = JSON.stringify([method, path, textOf(body)]);
  const [slot, earlier] = [slotOf(subject ?? wanted), unsettled(subject ?? wanted)];
  const isEarlier = earlier?.wanted === wanted;
  const key = isEarlier ? earlier.key : randomId();
  const forget = () => sessionStorage.removeItem(slot);
  const attempt = () => {
    try {
      sessionStorage.setItem(slot, JSON.stringify({ wanted, key, basis, until: lastResendAt() }));
    } catch {
      throw unsent("limit", "this tab has no room to remember the request's key");
    }
    return send(method, path, textOf(body), key);
  };
  const outcome = await insist(insists ? TRIES : 1, attempt).catch((error) => {
    forget();
    throw isEarlier ? new ApiError({ code: error.code, message: `${error.reason}. ${EARLIER}` }) : error;
  });
  if ("doubt" in outcome) throw new Unsettled(outcome.doubt, forget);
  forget();
  return { answer: outcome.answer, isEarlier };
}

/** Each node's page has its own storage, so a link to another takes the unsettled changes along in its fragment. */
export function packUnsettled() {
  const open = Object.entries(sessionStorage).filter(
    ([slot, kept]) => slot.startsWith(UNSETTLED) && Date.now() < JSON.parse(kept).until,
  );
  return open.length > 0 ? CARRIED_KEYS + encodeURIComponent(JSON.stringify(open)) : "";
}

/** Takes them out of the address bar. */
export function receiveUnsettled() {
  const [rest, packed] = location.hash.split(CARRIED_KEYS);
  if (packed === undefined) return;
  history.replaceState(null, "", rest);
  try {
    for (const [slot, kept] of JSON.parse(decodeURIComponent(packed))) {
      // Anyone can write a link, so `wanted` is only ever compared with a request, and never sent.
      const { wanted, key, basis, until } = JSON.parse(kept);
      const carried = { wanted, key, basis: Number(basis), until: Math.min(until, lastResendAt()) };
      if (slot.startsWith(UNSETTLED)) sessionStorage.setItem(slot, JSON.stringify(carried));
    }
  } catch {
    alert("That link was cut short. A change whose outcome is not known may apply twice if you make it again here.");
  }
}

/**
 * Makes a change that names the version that it replaces, and so is safe to make again under a new key.
 * @param {string} method
 * @param {string} path
 * @param {string} [body]
 * @returns {Promise<any>}
 */
export async function act(method, path, body) {
  const key = randomId();
  const outcome = await insist(TRIES, () => send(method, path, textOf(body), key));
  if ("doubt" in outcome) throw new ApiError({ code: "timeout", message: `${outcome.doubt}. It may still apply.` });
  return outcome.answer;
}

/**
 * Runs `step` until the page changes, resting for as many milliseconds as it returns. A hidden tab asks for nothing.
 * @param {AbortSignal} signal
 * @param {() => Promise<number>} step
 * @param {(error: unknown) => void} onError
 */
export async function repeat(signal, step, onError) {
  while (!signal.aborted) {
    let restMs = RETRY_MS;
    try {
      restMs = document.hidden ? HIDDEN_MS : await step();
    } catch (error) {
      if (!signal.aborted) onError(error);
    }
    await sleep(restMs);
  }
}
