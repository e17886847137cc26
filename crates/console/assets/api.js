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
/** @typedef {{ id: string, name: string, data: any }} Emit */

const TOKEN = "lanternfall-token";
const RECONNECT_MS = 500;

export const token = () => sessionStorage.getItem(TOKEN);

/** @param {string | null} value */
export function setToken(value) {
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

/**
 * A template tag that keeps each value inside its own part of the URL.
 * @param {TemplateStringsArray} parts
 * @param {(string | number)[]} values
 */
export const url = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function request(path, options) {
  const response = await fetch(path, { ...options, headers: { Authorization: `Bearer ${token()}` } });
  if (response.ok) return response;
  if (response.status === 401) dispatchEvent(new Event("token-refused"));
  throw new ApiError((await response.json()).error);
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object | string} [body]
 * @returns {Promise<any>}
 */
export async function call(method, path, body) {
  return (await request(path, { method, body: typeof body === "object" ? JSON.stringify(body) : body })).json();
}

/** @param {string} path */
export const get = (path) => call("GET", path);

/**
 * Runs `step` until the page changes, resting for as many milliseconds as it returns. A hidden tab asks for nothing.
 * @param {AbortSignal} signal
 * @param {() => Promise<number>} step
 * @param {(error: unknown) => void} onError
 */
export async function repeat(signal, step, onError) {
  while (!signal.aborted) {
    let restMs = RECONNECT_MS;
    try {
      if (!document.hidden) restMs = await step();
    } catch (error) {
      if (!signal.aborted) onError(error);
      restMs *= 4;
    }
    await new Promise((resolve) => setTimeout(resolve, restMs));
  }
}

/**
 * Follows objects on one connection, because a browser allows only six to a host.
 * @param {string[]} ids
 * @param {AbortSignal} signal
 * @param {object} on
 * @param {(id: string, object: WorldObject | null) => void} on.view
 * @param {(emit: Emit) => void} on.emit
 * @param {(error: unknown) => void} on.error
 */
export function watch(ids, signal, on) {
  async function stream() {
    const { body } = await request(url`/v1/watch?ids=${ids.join(",")}`, { signal });
    const reader = /** @type {ReadableStream} */ (body).pipeThrough(new TextDecoderStream()).getReader();
    let [rest, kind] = ["", ""];
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = (rest + chunk.value).split("\n");
      rest = lines.pop() ?? "";
      for (const line of lines) {
        if (line.startsWith("event:")) kind = line.slice("event:".length).trim();
        if (!line.startsWith("data:")) continue;
        const data = JSON.parse(line.slice("data:".length));
        if (kind === "view") on.view(data.id, "state" in data ? data : null);
        if (kind === "emit") on.emit(data);
        if (kind === "error") on.error(new ApiError(data.error));
      }
    }
    return RECONNECT_MS;
  }
  void repeat(signal, stream, on.error);
}
