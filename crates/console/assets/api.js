// The HTTP API of the node that served this page.

/**
 * @typedef {object} WorldObject
 * @property {string} id
 * @property {string | null} script
 * @property {string} creator
 * @property {Record<string, any>} state
 * @property {Record<string, number>} items
 * @property {number} version
 * @property {number} age_ms
 */
/** @typedef {{ role: string, name: string, id: string }} Holder */

const TOKEN = "lanternfall-token";
const UNSETTLED = "lanternfall-unsettled/";
/** A little longer than the node's own deadline, so that its error arrives. */
const ANSWER_MS = 7000;
const RETRY_MS = 2000;
const HIDDEN_MS = 250;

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
  /** @param {{ code: string, message: string }} error */
  constructor({ code, message }) {
    super(`${code}: ${message}`);
    this.code = code;
    this.reason = message;
  }
}

/** A change that may have applied. The same change will go under the same key, until `forget` is called. */
export class Unsettled extends ApiError {
  /**
   * @param {string} cause
   * @param {() => void} forget
   */
  constructor(cause, forget) {
    super({ code: "timeout", message: `${cause}. It may still apply. Doing it again is safe: it applies only once.` });
    this.forget = forget;
  }
}

/**
 * @param {unknown} error
 * @param {string[]} codes
 */
export const hasCode = (error, ...codes) => error instanceof ApiError && codes.includes(error.code);

/** @param {string} id */
export const isId = (id) => id.length <= 128 && /^[\w.-]+(:[\w.-]+)?$/.test(id);

/**
 * A template tag that keeps each value inside its own part of the URL.
 * @param {TemplateStringsArray} parts
 * @param {(string | number)[]} values
 */
export const url = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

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
  const response = await fetch(path, {
    ...init,
    headers: { ...options.headers, Authorization: `Bearer ${shown}` },
  }).catch((cause) => Promise.reject(new Error("The node did not answer", { cause })));
  if (response.ok) return response;
  if (response.status === 401 && shown === token()) dispatchEvent(new Event("token-refused"));
  throw new ApiError((await response.json()).error);
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export const get = async (path) => (await request(path, {})).json();

/**
 * Makes a change that applies once, even if its answer is lost and the user makes it again, after a reload too.
 * @param {string} method
 * @param {string} path
 * @param {object | string} [body]
 * @param {string} [subject] Any other change to the same subject makes this one a thing of the past.
 * @returns {Promise<any>}
 */
export async function change(method, path, body, subject) {
  const text = typeof body === "object" ? JSON.stringify(body) : body;
  const wanted = JSON.stringify([method, path, text]);
  const slot = `${UNSETTLED}${holder().id}/${subject ?? wanted}`;
  const earlier = JSON.parse(sessionStorage.getItem(slot) ?? "null");
  const isResend = earlier?.wanted === wanted;
  const key = isResend ? earlier.key : crypto.randomUUID();
  const forget = () => sessionStorage.removeItem(slot);
  sessionStorage.setItem(slot, JSON.stringify({ wanted, key }));
  try {
    const answer = await (await request(path, { method, body: text, headers: { "Idempotency-Key": key } })).json();
    forget();
    return answer;
  } catch (error) {
    // A refusal may come before the key is looked up, and then says nothing of the earlier try.
    if (!(error instanceof ApiError) || hasCode(error, "timeout", ...(isResend ? ["refused", "overloaded"] : []))) {
      throw new Unsettled(error instanceof ApiError ? error.reason : "The answer was lost", forget);
    }
    forget();
    throw error;
  }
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
