//! A node's last traces, in memory. Room is made at the cost of the creator who has most, so a flood pushes out only its own.
//!
//! Failures and slow events count apart, since most events are slow in a cluster that is far-flung or overloaded.

use lanternfall_model::diagnosis::{Omission, TRACES_PER_NODE, Trace, TraceQuery};
use lanternfall_model::{Map, Name, Packed};
use lanternfall_world::Traced;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

const ARGS_BYTES: usize = 2 << 10;

/// A creator, and whether these are its failures.
type Key = (Name, bool);
/// Oldest first, each with its number among the node's.
type Ring = VecDeque<(u64, Arc<Traced>)>;

#[derive(Default)]
struct Rings {
    by_key: Map<Key, Ring>,
    /// The last has most traces, and the oldest among those that have as many.
    by_size: BTreeMap<(usize, Reverse<u64>), Key>,
    pushed: u64,
}

impl Rings {
    fn change(&mut self, key: Key, change: impl FnOnce(&mut Ring)) {
        let rank = |ring: &Ring| ring.front().map(|(oldest, _)| (ring.len(), Reverse(*oldest)));
        let mut ring = self.by_key.remove(&key).unwrap_or_default();
        if let Some(rank) = rank(&ring) {
            self.by_size.remove(&rank);
        }
        change(&mut ring);
        if ring.capacity() > 4 * ring.len() {
            ring.shrink_to(2 * ring.len());
        }
        if let Some(rank) = rank(&ring) {
            self.by_size.insert(rank, key.clone());
            self.by_key.insert(key, ring);
        }
    }
}

#[derive(Default)]
pub struct TraceRing(Mutex<Rings>);

impl TraceRing {
    pub fn push(&self, mut traced: Traced) {
        if traced.args.bytes().len() > ARGS_BYTES {
            (traced.args, traced.trace.args_omitted) = (Packed::NIL, Some(Omission::Large));
        }
        let rings = &mut *self.0.lock().expect("no holder of the lock panics");
        rings.pushed += 1;
        let (number, key) = (rings.pushed, (traced.trace.creator.clone(), traced.trace.error.is_some()));
        rings.change(key, |ring| ring.push_back((number, Arc::new(traced))));
        if number > TRACES_PER_NODE as u64 {
            let largest = rings.by_size.values().next_back().expect("one has just been added").clone();
            rings.change(largest, |ring| drop(ring.pop_front()));
        }
    }

    /// Those that match, newest first. Only an operator sees the arguments that one creator has sent another.
    pub(crate) fn select(&self, query: &TraceQuery, is_operator: bool) -> Vec<Trace> {
        let mut found = {
            let rings = self.0.lock().expect("no holder of the lock panics");
            Vec::from_iter(rings.by_key.values().flatten().filter(|(_, it)| query.matches(&it.trace)).cloned())
        };
        found.sort_unstable_by_key(|(number, _)| Reverse(*number));
        let show = |Traced { trace, args, are_args_foreign }: &Traced| match *are_args_foreign && !is_operator {
            true => Trace { args_omitted: Some(Omission::Private), ..trace.clone() },
            false => Trace { args: args.to_json(), ..trace.clone() },
        };
        found.iter().take(query.limit as usize).map(|(_, traced)| show(traced)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(ring: &TraceRing, creator: &str, unix_ms: u64) {
        let trace = Trace { creator: creator.into(), unix_ms, ..Trace::default() };
        ring.push(Traced { trace, args: Packed::NIL, are_args_foreign: false });
    }

    fn times(ring: &TraceRing, creator: Option<&str>) -> Vec<u64> {
        let query = TraceQuery { creator: creator.map(Name::from), limit: u32::MAX, ..TraceQuery::default() };
        ring.select(&query, true).iter().map(|trace| trace.unix_ms).collect()
    }

    #[test]
    fn floods_share_the_room_and_spare_a_quiet_creator() {
        let ring = TraceRing::default();
        (0..10).for_each(|time| push(&ring, "quiet", time));
        (10..20_000).for_each(|time| push(&ring, if time < 10_000 { "loud" } else { "louder" }, time));
        let counts = [None, Some("quiet"), Some("loud"), Some("louder")].map(|creator| times(&ring, creator).len());
        assert_eq!(counts, [1_000, 10, 495, 495]);
        assert_eq!(times(&ring, Some("loud"))[0], 9_999);
    }

    #[test]
    fn slow_events_do_not_push_out_their_creators_failure() {
        let (ring, error) = (TraceRing::default(), Some(lanternfall_model::Code::ScriptError.because("jammed")));
        let trace = Trace { creator: "wren".into(), error, ..Trace::default() };
        ring.push(Traced { trace, args: Packed::NIL, are_args_foreign: false });
        (1..5_000).for_each(|time| push(&ring, "wren", time));
        assert_eq!(times(&ring, None).last(), Some(&0));
    }

    #[test]
    fn among_more_creators_than_places_the_newest_are_kept() {
        let ring = TraceRing::default();
        (0..5_000).for_each(|time| push(&ring, &format!("creator{time}"), time));
        assert_eq!(times(&ring, None), Vec::from_iter((4_000..5_000).rev()));
        assert_eq!(ring.0.lock().unwrap().by_key.len(), 1_000);
    }
}
