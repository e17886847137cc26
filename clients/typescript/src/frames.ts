// How a frame's events that have no outcome are sent again.

import { LanternfallError, mayPass } from "./errors.js";
import type { FrameEvent, Reply } from "./values.js";

export type Outcome = Reply | LanternfallError;

const isOpen = (outcome: Outcome): boolean => outcome instanceof LanternfallError && mayPass(outcome);
const wasTurnedAway = (outcome: Outcome): boolean => isOpen(outcome) && "code" in outcome && outcome.code !== "timeout";
const placeOf = ({ object, avatar }: FrameEvent): string => `${object} ${avatar ?? ""}`;

/**
 * Resends each open event once those before it at its object, and those of its avatar, have their outcomes. One that was
 * turned away stays so if it could land behind a later event of its avatar at its object.
 */
export function settle<Event extends FrameEvent>(
  events: readonly Event[],
  firsts: readonly Outcome[],
  resend: (event: Event) => Promise<Outcome | undefined>,
): Promise<Outcome[]> {
  const lastTaken = new Map(events.flatMap((event, at) => (wasTurnedAway(firsts[at]) ? [] : [[placeOf(event), at]])));
  const lastResends = new Map<string, Promise<Outcome>>();
  const outcomes = events.map((event, at) => {
    const first = firsts[at];
    if (!isOpen(first) || (wasTurnedAway(first) && (lastTaken.get(placeOf(event)) ?? at) > at)) return first;
    const lines = event.avatar ? [event.object, event.avatar] : [event.object];
    const earlier = Promise.all(lines.flatMap((line) => lastResends.get(line) ?? []));
    const outcome = earlier.then(async (ends) => (ends.some(isOpen) ? first : ((await resend(event)) ?? first)));
    for (const line of lines) lastResends.set(line, outcome);
    return outcome;
  });
  return Promise.all(outcomes);
}
