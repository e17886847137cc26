// One HTTP request, by whatever the platform has.

export interface Outgoing {
  method: string;
  headers: Record<string, string>;
  body?: string;
  signal: AbortSignal;
}

export interface Incoming {
  status: number;
  /** The header `Lanternfall-World`. */
  world?: string;
  text: AsyncIterable<string>;
}

export type Exchange = (url: string, request: Outgoing) => Promise<Incoming>;

/** No byte of the request has left. A browser never says so, and there every failure leaves a change in doubt. */
export class NotSent extends Error {}

export const byFetch: Exchange = async (url, request) => {
  // A browser makes a request wait for an equal one that it might cache, and a stream never ends.
  const { status, headers, body } = await fetch(url, { ...request, redirect: "error", cache: "no-store" });
  return { status, world: headers.get("lanternfall-world") ?? undefined, text: textOf(body) };
};

async function* textOf(body: Response["body"]): AsyncGenerator<string> {
  if (!body) return;
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) yield chunk.value;
}
