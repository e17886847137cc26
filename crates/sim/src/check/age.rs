//! Promise 3: a view holds every change that was acknowledged or seen anywhere more than its `age_ms` before the
//! reader got it, and that age is within the bound. A fresh read holds every change from before the call,
//! which in a turn that has run again is the first run's call.
//!
//! A trade seen on either side counts as seen, so this also finds transfers seen in half.

use super::Verdict;
use crate::history::{History, Party, Sight};
use crate::workload::Bound;
use lanternfall_model::{MS, Map, Micros, Name};

/// The view must hold all that was known before this moment.
fn complete_as_of(history: &History, sight: &Sight, bound: Bound) -> Micros {
    // A client's view was made at some moment after it asked, and aged on the way back.
    let aged_from = if matches!(sight.by, Party::Client(_)) { sight.began } else { sight.got_at };
    let by_age = aged_from.saturating_sub(u64::from(sight.age_ms) * MS);
    if bound == Bound::Fresh { by_age.max(history.first_asked_at(sight.tag, sight.began)) } else { by_age }
}

pub fn check(history: &History) -> Verdict {
    let steps = 0..history.plan.steps.len();
    let mut step_known_at: Vec<Micros> = steps.map(|tag| history.acknowledged_at(tag).unwrap_or(Micros::MAX)).collect();
    let mut versions: Map<&Name, Vec<(Micros, u64)>> = Map::default();
    for attempt in history.all_attempts() {
        for (object, version) in &attempt.versions {
            versions.entry(object).or_default().push((attempt.ended + attempt.by.tick(), *version));
        }
    }
    for sight in &history.sights {
        versions.entry(&sight.object).or_default().push((sight.seen_by(), sight.version));
        sight.shows.iter().for_each(|tag| step_known_at[*tag] = step_known_at[*tag].min(sight.seen_by()));
    }
    for (_, at, tag) in &history.emits {
        step_known_at[*tag] = step_known_at[*tag].min(*at);
    }
    for sight in &history.sights {
        let Some(bound) = sight.bound else { continue };
        require!(bound.ms().is_none_or(|bound| sight.age_ms <= bound), "{sight} is older than its bound");
        let as_of = complete_as_of(history, sight, bound);
        if let Some((at, version)) =
            versions[&sight.object].iter().find(|(at, version)| *at < as_of && *version > sight.version)
        {
            return Err(format!("{sight} lacks version {version}, known at {} ms", at / MS));
        }
        if let Some(tag) = sight.lacks.iter().find(|tag| step_known_at[**tag] < as_of) {
            return Err(format!("{sight} lacks {}, known at {} ms", history.name(*tag), step_known_at[*tag] / MS));
        }
    }
    Ok(())
}
