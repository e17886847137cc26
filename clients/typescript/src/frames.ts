// How a frame's events that have no outcome are sent again.

import { LanternfallError, mayPass } from "./errors.js";
import type { FrameEvent, Reply } from "./values.js";

export type Outcome = Reply | LanternfallError;

const isOpen = (outcome: Outcome): boolean => outcome instanceof LanternfallError && mayPass(outcome);
const wasTurnedAway = (outcome: Outcome): boolean => isOpen(outcome) && "code" in outcome && outcome.code !== "timeout";
const placeOf = ({ object, avatar }: FrameEvent): string => `${object} ${avatar ?? ""}`;

/**
 * Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none. A line
 * goes in order, until one stays open. One that was turned away stays so if it could land behind a later event of its
 * avatar at its object.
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
    const line = event.avatar ? `avatar ${event.avatar}` : `object ${event.object}`;
    const earlier = Promise.resolve(lastResends.get(line));
    const outcome = earlier.then(async (end) => (end && isOpen(end) ? first : ((await resend(event)) ?? first)));
    lastResends.set(line, outcome);
    return outcome;
  });
  return Promise.all(outcomes);
}
