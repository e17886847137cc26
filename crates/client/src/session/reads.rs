//! Keeps a session's reads from going back.
//!
//! A read can go back in two ways. A peek may meet a replica that lacks what the session saw before the call, which
//! `Marks` prevents. Or an answer may be overtaken on its way by a newer view, which `Overlaps` then shows instead.

use lanternfall_model::protocol::{ObjectView, Outcome, Reply};
use lanternfall_model::{Code, MS, Map, Micros, Name, Seeded};
use std::hash::BuildHasher;

const MARKS: usize = 1 << 15;

/// What a read's answer must meet.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub max_age_ms: u32,
    pub min_version: u64,
}

impl Wanted {
    pub const ANY: Wanted = Wanted { max_age_ms: u32::MAX, min_version: 0 };
}

#[derive(Clone, Copy, Default)]
struct Mark {
    hash: u64,
    version: u64,
    seen_at: Micros,
    /// When the latest version that this slot no longer knows was seen. 0 if there is none.
    forgotten_at: Micros,
}

/// The versions seen lately, in fixed memory.
///
/// A replica holds all that was seen longer ago than its age. So a mark may be overwritten, as long as the slot
/// remembers when: a peek whose bound reaches back to that moment asks the owner instead.
#[derive(Default)]
pub struct Marks {
    slots: Vec<Mark>,
    hasher: Seeded,
    /// When a change to unknown objects was last seen. 0 if never.
    any_changed_at: Micros,
}

impl Marks {
    fn slot(&mut self, id: &str) -> (&mut Mark, u64) {
        if self.slots.is_empty() {
            self.slots.resize(MARKS, Mark::default());
        }
        let hash = self.hasher.hash_one(id);
        (&mut self.slots[hash as usize % MARKS], hash)
    }

    pub fn note(&mut self, now: Micros, id: &str, version: u64) {
        let (mark, hash) = self.slot(id);
        if mark.hash != hash {
            *mark = Mark { hash, forgotten_at: mark.forgotten_at.max(mark.seen_at), ..Mark::default() };
        }
        (mark.version, mark.seen_at) = (mark.version.max(version), now.max(1));
    }

    /// Notes a change whose version is not known.
    pub fn note_unknown(&mut self, now: Micros, id: &str) {
        self.slot(id).0.forgotten_at = now.max(1);
    }

    /// Notes a change whose objects are not known.
    pub fn note_any(&mut self, now: Micros) {
        self.any_changed_at = now.max(1);
    }

    /// The least version that a replica of this age must have, or `None` if no replica can be trusted.
    pub fn floor(&mut self, now: Micros, id: &str, max_age_ms: u32) -> Option<u64> {
        let any_changed_at = self.any_changed_at;
        let (mark, hash) = self.slot(id);
        let unknown_at = mark.forgotten_at.max(any_changed_at);
        // The margin covers the drift between this clock and the nodes'.
        let reach = u64::from(max_age_ms) * (MS + MS / 10) + MS;
        let is_known = unknown_at == 0 || now > unknown_at + reach;
        is_known.then_some(if mark.hash == hash { mark.version } else { 0 })
    }
}

#[derive(Default)]
struct Overlap {
    reads: usize,
    version: u64,
    newest: Option<Box<ObjectView>>,
    /// When a read last found nothing. Such an answer has no version to compare.
    absent_at: Option<Micros>,
}

/// The newest view shown of each object that has a read under way.
#[derive(Default)]
pub struct Overlaps(Map<Name, Overlap>);

impl Overlaps {
    pub fn begin(&mut self, id: &Name) {
        self.0.entry(id.clone()).or_default().reads += 1;
    }

    pub fn show(&mut self, id: &str, version: u64, object: Option<&ObjectView>) {
        if let Some(overlap) = self.0.get_mut(id).filter(|overlap| version > overlap.version) {
            (overlap.version, overlap.newest) = (version, object.cloned().map(Box::new));
        }
    }

    pub fn was_absent_since(&self, id: &str, since: Micros) -> bool {
        self.0.get(id).is_some_and(|overlap| overlap.absent_at >= Some(since))
    }

    /// Ends a read that shows nothing, since another takes its place.
    pub fn give_up(&mut self, id: &str) {
        let overlap = self.0.get_mut(id).expect("every read begins");
        overlap.reads -= 1;
        if overlap.reads == 0 {
            self.0.remove(id);
        }
    }

    /// The outcome to show for a read that has ended.
    pub fn end(&mut self, now: Micros, id: &str, wanted: Wanted, outcome: Outcome) -> Outcome {
        let overlap = self.0.get_mut(id).expect("every read begins");
        let outcome = match outcome {
            Ok(Reply::Object(view)) if view.age_ms > wanted.max_age_ms || view.version < wanted.min_version => {
                Err(Code::Stale.because(format!("{id} could not be read within the bound")))
            }
            Ok(Reply::Object(view)) if view.version < overlap.version => match &overlap.newest {
                Some(newest) => Ok(Reply::Object(Box::new(ObjectView { age_ms: view.age_ms, ..(**newest).clone() }))),
                None => Err(Code::NotFound.because(format!("object {id} has been deleted"))),
            },
            other => other,
        };
        if outcome.as_ref().is_err_and(|error| error.code == Code::NotFound) {
            overlap.absent_at = Some(now);
        }
        self.give_up(id);
        if let Ok(Reply::Object(view)) = &outcome {
            self.show(id, view.version, Some(view));
        }
        outcome
    }
}
