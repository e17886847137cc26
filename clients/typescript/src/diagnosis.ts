// The questions and answers of `top` and `traces`. The node's /openapi.yaml explains each field.

import type { Failure } from "./errors.js";
import type { Value } from "./values.js";

export interface TopQuery {
  by?: "object" | "creator" | "queue";
  creator?: string;
  seconds?: number;
  limit?: number;
}

export interface TopRow {
  creator: string;
  /** Null in a ranking of creators. */
  object: string | null;
  cpu_ms: number;
  script_ms: number;
  turns: number;
  messages: number;
  logged_bytes: number;
  /** How long all requests together have waited for the object's other handlers. */
  queued_ms: number;
}

export interface Top {
  /** The costliest first. */
  rows: TopRow[];
  seconds: number;
  total_cpu_ms: number;
  unreachable: number[];
}

export interface TraceQuery {
  object?: string;
  creator?: string;
  script?: string;
  handler?: string;
  avatar?: string;
  failed?: boolean;
  until_ms?: number;
  limit?: number;
}

export interface TimedWait {
  kind: string;
  target: string | null;
  handler: string | null;
  other_targets: number;
  start_ms: number;
  took_ms: number;
}

/** An event that failed, or with no `error` one that was slow. */
export interface Trace {
  node: number;
  unix_ms: number;
  creator: string;
  script: string;
  object: string;
  handler: string;
  avatar: string | null;
  sender: string | null;
  args: Value;
  args_omitted: "large" | "private" | null;
  error: Failure | null;
  took_ms: number;
  script_ms: number;
  stack: string[];
  waits: TimedWait[];
  waits_omitted: number;
  inherited: boolean;
  skipped: number;
}

export interface Traces {
  /** The newest first. */
  traces: Trace[];
  unreachable: number[];
}
