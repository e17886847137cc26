// How a frame's events that have no outcome are sent again.

import { encode } from "./encode.js";
import { FinalError, LanternfallError, mayPass } from "./errors.js";
import type { FrameEvent, Reply } from "./values.js";

export type Outcome = Reply | LanternfallError;

const isOpen = (outcome: Outcome): boolean => outcome instanceof LanternfallError && mayPass(outcome);
const lineOf = ({ object, avatar }: FrameEvent): string => (avatar ? `avatar ${avatar}` : `object ${object}`);
const placeOf = ({ object, avatar }: FrameEvent): string => `${object} ${avatar ?? ""}`;

export const isEvent = (it: FrameEvent | LanternfallError): it is FrameEvent => !(it instanceof LanternfallError);

/** An event that has no JSON form gives its outcome instead. The rest of its frame goes without it. */
export function copyOf(event: FrameEvent): FrameEvent | LanternfallError {
  try {
    return JSON.parse(encode(event)) as FrameEvent;
  } catch (cause) {
    if (cause instanceof LanternfallError) return cause;
    return new FinalError({ code: "invalid", message: String(cause), cause });
  }
}

/**
 * Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none. A line
 * goes in order, until one stays open. None may land behind a later event of its avatar at its object, so `closePassed`
 * first has the owner refuse such events for good. It says false if the time is up.
 */
export async function settle<Event extends FrameEvent>(
  events: readonly Event[],
  firsts: readonly Outcome[],
  resend: (event: Event) => Promise<Outcome | undefined>,
  closePassed: (events: Event[]) => Promise<boolean>,
): Promise<Outcome[]> {
  const places = new Map(events.map((event) => [placeOf(event), [] as Event[]]));
  const lines = new Map(events.map((event) => [lineOf(event), [] as number[]]));
  for (const [at, event] of events.entries()) {
    places.get(placeOf(event))?.push(event);
    if (isOpen(firsts[at])) lines.get(lineOf(event))?.push(at);
  }
  const outcomes = [...firsts];
  async function resendLine(line: number[]): Promise<void> {
    for (const at of line) {
      const fellows = places.get(placeOf(events[at]));
      places.delete(placeOf(events[at]));
      if (fellows && fellows.at(-1) !== events[at] && !(await closePassed(fellows))) return;
      outcomes[at] = (await resend(events[at])) ?? firsts[at];
      if (isOpen(outcomes[at])) return;
    }
  }
  await Promise.all([...lines.values()].map(resendLine));
  return outcomes;
}
