// How a frame's events that have no outcome are sent again.

import { LanternfallError, mayPass } from "./errors.js";
import type { FrameEvent, Reply } from "./values.js";

export type Outcome = Reply | LanternfallError;

const isOpen = (outcome: Outcome): boolean => outcome instanceof LanternfallError && mayPass(outcome);
const wasTurnedAway = (outcome: Outcome): boolean => isOpen(outcome) && "code" in outcome && outcome.code !== "timeout";
const lineOf = ({ object, avatar }: FrameEvent): string => (avatar ? `avatar ${avatar}` : `object ${object}`);
const placeOf = ({ object, avatar }: FrameEvent): string => `${object} ${avatar ?? ""}`;

const PASSED = "it was turned away, and is not sent again, since it would land behind a later event that was taken";

/**
 * Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none. A line
 * goes in order, until one stays open. None may land behind a later event of its avatar at its object, so `closePassed`
 * first has the owner refuse such events for good. It says whether the owner could, unless the time is up.
 */
export async function settle<Event extends FrameEvent>(
  events: readonly Event[],
  firsts: readonly Outcome[],
  resend: (event: Event) => Promise<Outcome | undefined>,
  closePassed: (events: Event[]) => Promise<boolean | undefined>,
): Promise<Outcome[]> {
  const lastMaybeTaken = new Map<string, number>();
  const lines = new Map(events.map((event) => [lineOf(event), [] as number[]]));
  for (const [at, event] of events.entries()) {
    if (!wasTurnedAway(firsts[at])) lastMaybeTaken.set(placeOf(event), at);
    if (isOpen(firsts[at])) lines.get(lineOf(event))?.push(at);
  }
  const outcomes = [...firsts];
  async function resendLine(line: number[]): Promise<void> {
    const closed = new Map<string, boolean>();
    for (const at of line) {
      const place = placeOf(events[at]);
      if (at < (lastMaybeTaken.get(place) ?? at)) {
        const isClosed = closed.get(place) ?? (await closePassed(events.filter((it) => placeOf(it) === place)));
        if (isClosed === undefined) return;
        closed.set(place, isClosed);
        if (!isClosed && wasTurnedAway(firsts[at])) {
          outcomes[at] = new LanternfallError({ code: "timeout", message: PASSED }, events[at].key);
          continue;
        }
      }
      outcomes[at] = (await resend(events[at])) ?? firsts[at];
      if (isOpen(outcomes[at])) return;
    }
  }
  await Promise.all([...lines.values()].map(resendLine));
  return outcomes;
}
