//! Which rows of a cut go into an increment.

use crate::ledger::{Ledger, Note, Notes, Object};
use crate::table::Table;
use crate::versions::LATER;
use lanternfall_model::Name;

/// The changes of a ledger after one revision.
#[derive(Clone, Copy)]
pub struct Since<'a> {
    pub revision: u64,
    ledger: &'a Ledger,
    notes: &'a Notes,
    have_kinds_changed: bool,
}

impl<'a> Since<'a> {
    /// There is none if the ledger does not know all of those changes.
    pub fn of(ledger: &'a Ledger, revision: u64) -> Option<Since<'a>> {
        let notes = &ledger.archive.kept()?.notes;
        (notes.are_complete_after(revision) && revision <= ledger.revision).then(|| Since {
            revision,
            ledger,
            notes,
            have_kinds_changed: notes.has_after(&Note::Kinds, revision),
        })
    }

    pub fn generation(self, at: usize) -> &'a Table<Note, u64> {
        self.notes.generations()[at]
    }

    /// Whether the object goes into the increment with no note of its own. A hold that has not changed may since have been
    /// committed in another shard, and a repeating timer ticks with no effect of its own.
    #[inline]
    pub fn shows_in_row(self, id: &Name, object: &Object) -> bool {
        let has_beat = || self.ledger.plans.get(id).is_some_and(|plans| plans.repeats());
        let is_later_kind = || self.ledger.kind_of(object).script.as_ref().is_some_and(|name| name.ends_with(LATER));
        object.revision > self.revision
            || object.has_holds
            || has_beat()
            || (self.have_kinds_changed && is_later_kind())
    }

    /// A note that is in both generations counts only where it is latest.
    pub fn is_news(self, note: &Note, at: u64) -> bool {
        at > self.revision && self.notes.latest(note) == Some(at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::bookmarks::{Bookmarks, FIRST_STORE_PAGE};
    use crate::backup::export;
    use crate::ledger::{ArchiveEffect, Delta, Effect, EntryHeader, Kind, SavedKey, Timer, Watch};
    use fastrand::Rng;
    use lanternfall_log::Machine;
    use lanternfall_model::archive::chain::{Shard, Text, merge};
    use lanternfall_model::backup::file::Line;
    use lanternfall_model::backup::{Captured, Settlement, StorePart, Told};
    use lanternfall_model::protocol::Reply;
    use lanternfall_model::{Items, Packed, Slot, format_name, slot_of};

    /// A shard with its records as one backup has them.
    type Link = (Shard, Vec<u8>);

    fn link_of(ledger: &Ledger, since: Option<u64>) -> Link {
        settled_link_of(ledger, since, Vec::new())
    }

    /// `verdicts` are the holds that other shards have committed.
    fn settled_link_of(ledger: &Ledger, since: Option<u64>, verdicts: Vec<(Slot, u64)>) -> Link {
        let (first_slot, last_slot, objects) = (ledger.first_slot, ledger.last_slot, ledger.objects.len() as u64);
        let captured =
            Captured { first_slot, last_slot, verdicts, received: vec![], objects, bytes: 0, directory: None };
        let settlement = Settlement::of(vec![captured.clone()]);
        let (since, mut bookmarks) = (since.and_then(|revision| Since::of(ledger, revision)), Bookmarks::default());
        let (mut texts, mut next) = (Vec::new(), Some(0));
        while let Some(at) = next {
            let is_of_stores = at >= FIRST_STORE_PAGE;
            let page =
                if is_of_stores { bookmarks.page(ledger, at) } else { export::page(ledger, 1, since, at) }.unwrap();
            next = page.1.or((!is_of_stores && since.is_none()).then_some(FIRST_STORE_PAGE));
            texts.push(Text::of(page.0, &settlement));
        }
        (
            Shard::of(&captured, texts.iter().map(|text| &text.shard)),
            texts.iter().flat_map(|it| it.records.clone()).collect(),
        )
    }

    /// The history in its order, and all else sorted.
    fn records_in(chain: &[Link]) -> (Vec<String>, Vec<String>) {
        let (mut history, mut rest) = (Vec::new(), Vec::new());
        let whole = chain.iter().rposition(|(shard, _)| shard.since.is_none()).unwrap();
        let links = chain[whole..].iter().rev().map(|(shard, text)| (shard, &text[..])).collect();
        let take = |line| {
            match line {
                Line::Store { object, part: StorePart { store, entries } } => {
                    rest.extend(entries.iter().map(|entry| format!("{object} {store} {entry:?}")))
                }
                Line::Transfer(transfer) => history.push(format!("{transfer:?}")),
                Line::Object { id, contents, plans } => rest.push(format!("{id} {contents:?} {plans:?}")),
                Line::Key(key) => rest.push(format!("{key:?}")),
                _ => unreachable!("the test makes no others"),
            }
            std::io::Result::Ok(())
        };
        merge(links, take).unwrap();
        rest.sort_unstable();
        (history, rest)
    }

    fn any_effect(ledger: &Ledger, rng: &mut Rng) -> Option<Effect> {
        let id = Some(format_name!("r{}:a", rng.u8(..60))).filter(|id| ledger.has_slot(slot_of(id)))?;
        let (name, value) = (format_name!("n{}", rng.u8(..4)), Packed::number(rng.u8(..).into()));
        let (state, hash) = (Packed::map([("n", value.clone())]), u128::from(slot_of(&id)));
        if ledger.objects.get(&id).is_none() {
            return Some(Effect::Create { id, kind: 0, state, items: Items::NONE });
        }
        let has_timer = ledger.plans.get(&id).is_some_and(|plans| plans.timers.get(&name).is_some());
        Some(match rng.u8(..12) {
            0 => Effect::Delete { id },
            1 => Effect::State { id, change: Delta::Whole(state) },
            2 if has_timer => Effect::Cancel { id, name },
            2 | 3 => {
                let every_ms = rng.bool().then_some(100);
                Effect::Timer { id, timer: Timer::new(name, ledger.clock_ms + rng.u64(..3_000), every_ms, Packed::NIL) }
            }
            4 => Effect::StateVersion { id, version: rng.u32(1..4) },
            5 if ledger.keys.get(&hash).is_some() => Effect::ForgetKeys(vec![hash]),
            5 => {
                let (expires_ms, outcome) = (ledger.clock_ms + rng.u64(..3_000), Ok(Reply::Version(ledger.revision)));
                Effect::Key {
                    hash,
                    key: SavedKey { holder: 1, slot: slot_of(&id), fingerprint: 0, expires_ms, outcome },
                }
            }
            6 if rng.u8(..30) == 0 => Effect::KeepBeats { lost_ms: rng.i64(-50..50) },
            // These rows are large, so that the ring soon turns over.
            6 | 7 => {
                Effect::Supply { id, minted: Items::of([(&*"x".repeat(rng.usize(1..40_000)), 1)]), burned: Items::NONE }
            }
            _ => {
                let value = if rng.u8(..3) == 0 { Packed::NIL } else { value };
                Effect::Stored { id, store: format_name!("s{}", rng.u8(..2)), key: name, value }
            }
        })
    }

    fn for_archive(effect: ArchiveEffect) -> Effect {
        Effect::Archive(Box::new(effect))
    }

    fn archived_ledger() -> Ledger {
        let mut ledger = Ledger::new(1, 0, Slot::MAX);
        let kind = Box::new(Kind { creator: "c".into(), script: None, code: None });
        ledger.apply(Effect::Kind { position: 0, kind });
        ledger.apply(for_archive(ArchiveEffect::Read { revision: 0, bytes_max: 16 << 10 }));
        ledger
    }

    const ID: Name = Name::new_static("town:shop");

    fn ledger_with_an_object() -> Ledger {
        let mut ledger = archived_ledger();
        ledger.apply(Effect::Create { id: ID, kind: 0, state: Packed::EMPTY_MAP, items: Items::NONE });
        ledger
    }

    /// Adds a link, which must be an increment if the chain has any, and must change what the chain holds.
    #[track_caller]
    fn extend(chain: &mut Vec<Link>, ledger: &mut Ledger, verdicts: &[(Slot, u64)]) {
        let since = chain.last().map(|(shard, _)| shard.revision);
        let before = since.map(|_| records_in(chain));
        ledger.apply(Effect::Cut { take: 1, slot: 0 });
        let link = |since| settled_link_of(ledger.cut(1).unwrap(), since, verdicts.into());
        chain.push(link(since));
        assert_eq!(chain.last().unwrap().0.since, since);
        assert_eq!(records_in(chain), records_in(&[link(None)]));
        assert_ne!(Some(records_in(chain)), before);
        ledger.apply(Effect::ForgetCut(1));
    }

    #[test]
    fn an_increment_has_each_change_that_leaves_its_objects_revision_alone() {
        let (mut ledger, mut chain) = (ledger_with_an_object(), Vec::new());
        extend(&mut chain, &mut ledger, &[]);
        let timer =
            |due_ms, every_ms| Effect::Timer { id: ID, timer: Timer::new("_t".into(), due_ms, every_ms, Packed::NIL) };
        let watch = Watch { target: "town:door".into(), handler: "_w".into(), max_age_ms: 100, gap_ms: 100 };
        for effect in [
            timer(5_000, None),
            timer(9_000, None),
            Effect::Cancel { id: ID, name: "_t".into() },
            timer(100, Some(100)),
            Effect::Cancel { id: ID, name: "_t".into() },
            Effect::Watch { id: ID, watch },
            Effect::Told { id: ID, target: "town:door".into(), told: Told { version: 7, lost: None } },
            Effect::Unwatch { id: ID, target: "town:door".into() },
            Effect::StateVersion { id: ID, version: 2 },
        ] {
            ledger.apply(effect);
            extend(&mut chain, &mut ledger, &[]);
        }
    }

    #[test]
    fn an_increment_settles_a_hold_whose_verdict_has_come_in_another_shard_since_the_last_cut() {
        let (mut ledger, mut chain) = (ledger_with_an_object(), Vec::new());
        let trade = crate::TradeId { shard: 2, reign: Default::default(), number: 1 };
        let (debit, credit) = (Items::NONE, Items::of([("coins", 5)]));
        ledger.apply(Effect::Hold { id: ID, trade, coordinator: "ada".into(), debit, credit });
        let hold = ledger.revision;
        extend(&mut chain, &mut ledger, &[]);
        extend(&mut chain, &mut ledger, &[(slot_of(&ID), hold)]);
        ledger.apply(Effect::Release { id: ID, hold, committed: true });
        extend(&mut chain, &mut ledger, &[]);
        assert_eq!(records_in(&chain).0.len(), 1);
    }

    #[test]
    fn a_chain_equals_a_whole_backup_through_splits_snapshots_a_full_ring_and_too_many_notes() {
        let (mut increments, mut wholes) = (0, 0);
        for seed in 0..6 {
            let (mut rng, mut ledger) = (Rng::with_seed(seed), archived_ledger());
            let mut chain = vec![link_of(&ledger, None)];
            for round in 1..=12 {
                let header = EntryHeader { clock_ms: ledger.clock_ms + rng.u64(..1_000), unix_ms: round };
                if round % 5 == 0 {
                    let upper =
                        ledger.apply_entry(&header.split(2, ledger.first_slot.midpoint(ledger.last_slot))).unwrap();
                    ledger = upper.filter(|_| rng.bool()).unwrap_or(ledger);
                } else {
                    ledger.set_time(header);
                }
                for _ in 0..[20, 100, 700][rng.usize(..3)] {
                    any_effect(&ledger, &mut rng).into_iter().for_each(|effect| ledger.apply(effect));
                }
                ledger.apply(Effect::Cut { take: 1, slot: ledger.first_slot });
                let loaded = <Box<Ledger>>::decode(&Box::new(ledger.clone()).encode()).unwrap();
                assert_eq!(loaded.difference_from(&ledger), None);
                let (cut, revision) = (loaded.cut(1).unwrap(), ledger.revision);
                ledger.apply(Effect::ForgetCut(1));
                // A try that fails leaves no link.
                if rng.u8(..5) > 0 {
                    chain.push(link_of(cut, chain.last().map(|(shard, _)| shard.revision)));
                    *if chain.last().unwrap().0.since.is_some() { &mut increments } else { &mut wholes } += 1;
                    assert!(records_in(&chain) == records_in(&[link_of(cut, None)]), "seed {seed}, round {round}");
                    ledger.apply(for_archive(ArchiveEffect::Restorable { revision, unix_ms: round }));
                }
            }
        }
        assert!(increments > 30 && wholes > 3, "{increments} increments, and {wholes} whole shards");
    }
}
