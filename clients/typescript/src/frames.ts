// How a frame's events that have no outcome are sent again.

import { LanternfallError, mayPass } from "./errors.js";
import type { FrameEvent, Reply } from "./values.js";

export type Outcome = Reply | LanternfallError;

const isOpen = (outcome: Outcome): boolean => outcome instanceof LanternfallError && mayPass(outcome);
const wasTurnedAway = (outcome: Outcome): boolean => isOpen(outcome) && "code" in outcome && outcome.code !== "timeout";
const lineOf = ({ object, avatar }: FrameEvent): string => (avatar ? `avatar ${avatar}` : `object ${object}`);
const placeOf = ({ object, avatar }: FrameEvent): string => `${object} ${avatar ?? ""}`;

const PASSED = "its answer was lost, and it is not sent again, since it would land behind a later event that was taken";

/**
 * Resends the open events in lines, side by side: one for each avatar, and one for each object's events with none. A line
 * goes in order, until one stays open. One that was turned away stays so if it could land behind a later event of its
 * avatar at its object. Where answers were lost, `areTaken` tells which those are, unless the time is up.
 */
export async function settle<Event extends FrameEvent>(
  events: readonly Event[],
  firsts: readonly Outcome[],
  resend: (event: Event) => Promise<Outcome | undefined>,
  areTaken: (events: Event[]) => Promise<boolean[] | undefined>,
): Promise<Outcome[]> {
  const maybeTaken = new Map(events.map((event) => [placeOf(event), [] as number[]]));
  const lines = new Map(events.map((event) => [lineOf(event), [] as number[]]));
  for (const [at, event] of events.entries()) {
    if (!wasTurnedAway(firsts[at])) maybeTaken.get(placeOf(event))?.push(at);
    if (isOpen(firsts[at])) lines.get(lineOf(event))?.push(at);
  }
  const outcomes = [...firsts];
  async function resendLine(line: number[]): Promise<void> {
    const known = new Map<string, boolean[]>();
    for (const at of line) {
      const place = placeOf(events[at]);
      const fellows = maybeTaken.get(place) ?? [];
      if (at < (fellows.at(-1) ?? at)) {
        if (wasTurnedAway(firsts[at])) continue;
        const taken = known.get(place) ?? (await areTaken(fellows.map((fellow) => events[fellow])));
        if (!taken) return;
        known.set(place, taken);
        const own = fellows.indexOf(at);
        if (!taken[own] && taken.includes(true, own)) {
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
