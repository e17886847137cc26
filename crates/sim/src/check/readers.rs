//! Promise 2: an object sees its own finished writes, calls and trades, and no version goes back for it, across all
//! its handlers, its watches and its failovers.

use super::Verdict;
use crate::history::{Attempt, History, Party};
use crate::workload::{Action, Tag};
use lanternfall_model::{Map, Micros, Name};

/// Something that a reader has come to know of one object.
struct Knowledge {
    step: Tag,
    at: Micros,
    order: usize,
    version: u64,
    steps: Vec<Tag>,
}

/// The object that a finished step changed, and the steps that it is known to hold from then on.
fn own_change<'a>(history: &'a History, attempt: &Attempt) -> Option<(&'a Name, Vec<Tag>)> {
    let plan = history.plan;
    match plan.action(attempt.tag) {
        Action::Write { id, .. } | Action::Trade { with: id, .. } => Some((id, vec![attempt.tag])),
        Action::Call { handler } => {
            let done = |tag: &Tag| plan.handler_of(*tag) == Some(*handler) && history.success(*tag).is_some();
            let inside =
                (*handler..plan.steps.len()).take_while(|tag| plan.ancestors(*tag).any(|above| above == attempt.tag));
            Some((&plan.steps[*handler].host, inside.filter(done).collect()))
        }
        _ => None,
    }
}

pub fn check(history: &History) -> Verdict {
    let mut known: Map<(&Name, &Name), Vec<Knowledge>> = Map::default();
    for attempt in history.all_attempts().filter(|attempt| attempt.error.is_none()) {
        if let (Party::Object(reader), Some((object, steps))) = (&attempt.by, own_change(history, attempt)) {
            let version = attempt.versions.first().map_or(0, |(_, version)| *version);
            let knowledge = Knowledge { step: attempt.tag, at: attempt.ended, order: attempt.order, version, steps };
            known.entry((reader, object)).or_default().push(knowledge);
        }
    }
    let mut sights: Vec<_> = history.sights.iter().collect();
    sights.sort_by_key(|sight| (sight.got_at, sight.order));
    for sight in sights {
        let Party::Object(reader) = &sight.by else { continue };
        let known = known.entry((reader, &sight.object)).or_default();
        let handler = history.plan.handler_of(sight.tag);
        let came_first = |it: &&Knowledge| {
            // Only its client has seen such a write end, which says nothing of a read that was already under way.
            if history.plan.steps[it.step].parent.and_then(|it| history.plan.handler(it)).is_some_and(|it| it.passes) {
                return it.at < history.first_asked_at(sight.tag, sight.began);
            }
            let in_one_handler = || handler.is_some() && history.plan.handler_of(it.step) == handler;
            it.at < sight.got_at || (it.at == sight.got_at && it.order < sight.order && in_one_handler())
        };
        for Knowledge { step, at, version, steps, .. } in known.iter().filter(came_first) {
            let source = || format!("{} at {} ms", history.name(*step), at / 1000);
            require!(sight.version >= *version, "{sight} goes back from version {version}, got by {}", source());
            if let Some(tag) = steps.iter().find(|tag| sight.lacks.binary_search(tag).is_ok()) {
                return Err(format!("{sight} lacks {}, known from {}", history.name(*tag), source()));
            }
        }
        let (step, version, steps) = (sight.tag, sight.version, sight.shows.clone());
        known.push(Knowledge { step, at: sight.got_at, order: sight.order, version, steps });
    }
    Ok(())
}
