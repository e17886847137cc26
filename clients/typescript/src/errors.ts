export type Code =
  | "invalid"
  | "denied"
  | "not_found"
  | "expired"
  | "exists"
  | "insufficient"
  | "conflict"
  | "limit"
  | "script_error"
  | "partial"
  | "overloaded"
  | "refused"
  | "stale"
  | "timeout";

/** An error as a node sends it. */
export interface Failure {
  code: Code;
  message: string;
  had_effect?: boolean;
  cause?: unknown;
}

/** A node's answer with an error. Unless that is `final`, it speaks only for its own try. */
export interface Refusal {
  error: Failure;
  final?: boolean;
}

/**
 * A request failed. After a `timeout` that is no `FinalError`, a change may still apply, once: send it again soon
 * with `key` to learn.
 */
export class LanternfallError extends Error {
  override readonly name = "LanternfallError";
  readonly code: Code;
  /** A handler failed after an effect. That effect stands, so a new request would repeat it. */
  readonly had_effect: boolean;

  constructor(
    { code, message, had_effect = false, cause }: Failure,
    readonly key?: string,
  ) {
    super(`${code}: ${message}`, { cause });
    this.code = code;
    this.had_effect = had_effect;
  }

  /** @internal The same error, as that of the change with this key. */
  under(key: string): LanternfallError {
    return Object.assign(new LanternfallError(this, key), { message: this.message });
  }
}

/** The request's outcome, even if its code is `timeout`: a resend under the same key gets the same error. */
export class FinalError extends LanternfallError {}

/** Whether the same request, under the same key, could still end otherwise. */
export function mayPass({ code, had_effect, cause }: Failure): boolean {
  return ["overloaded", "refused", "stale", "timeout"].includes(code) && !had_effect && cause !== "kept";
}

export function inDoubt(key: string | undefined, cause: Error): LanternfallError {
  const message = `no answer came in time; the request may have applied, or may yet, once (the last try got ${cause.message})`;
  return new LanternfallError({ code: "timeout", message, cause }, key);
}

export const invalid = (message: string): LanternfallError => new LanternfallError({ code: "invalid", message });
