//! The memory of the replicas that a shard's watches pin. Their targets may grow at any time, so each change updates a
//! running total. Creators get equal parts of what there is. A watch that its creator has no room for is lost until it has.

use super::freshness::Watched;
use lanternfall_model::{MS, Map, Micros, fair_part};
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

const SHARING_INTERVAL: Micros = 100 * MS;

/// What a target takes, or took when it was last weighed, and from which creator's queue. The operator pays nothing.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Charge {
    pub payer: Option<usize>,
    pub bytes: usize,
    pub is_crowded_out: bool,
}

/// One creator's targets, in order of size.
#[derive(Default)]
struct Account {
    followed: BTreeSet<(usize, Watched)>,
    crowded_out: BTreeSet<(usize, Watched)>,
    followed_bytes: usize,
    wanted_bytes: usize,
    /// The last of `crowded_out` that was weighed again, and when.
    weighed: (usize, Watched),
    weighed_at: Micros,
}

#[derive(Default)]
pub struct Room {
    accounts: Map<usize, Account>,
    followed_bytes: usize,
    crowded_out: usize,
    /// The size of the room, and `followed_bytes`, when the room was last shared out. `None` if a charge has changed since.
    shared_size: Option<usize>,
    shared_bytes: usize,
    next_sharing: Micros,
}

impl Room {
    pub fn bytes(&self) -> usize {
        self.followed_bytes
    }

    fn add(&mut self, watched: &Watched, Charge { payer, bytes, is_crowded_out }: Charge) {
        let Some(account) = payer.map(|payer| self.accounts.entry(payer).or_default()) else { return };
        account.wanted_bytes += bytes;
        if is_crowded_out {
            account.crowded_out.insert((bytes, watched.clone()));
            self.crowded_out += 1;
        } else {
            account.followed.insert((bytes, watched.clone()));
            account.followed_bytes += bytes;
            self.followed_bytes += bytes;
        }
        self.shared_size = None;
    }

    pub fn remove(&mut self, watched: &Watched, Charge { payer, bytes, is_crowded_out }: Charge) {
        let Some(payer) = payer else { return };
        let account = self.accounts.get_mut(&payer).expect("the charge was added");
        account.wanted_bytes -= bytes;
        if is_crowded_out {
            account.crowded_out.remove(&(bytes, watched.clone()));
            self.crowded_out -= 1;
        } else {
            account.followed.remove(&(bytes, watched.clone()));
            account.followed_bytes -= bytes;
            self.followed_bytes -= bytes;
        }
        if account.followed.is_empty() && account.crowded_out.is_empty() {
            self.accounts.remove(&payer);
        }
        self.shared_size = None;
    }

    #[inline]
    pub fn change(&mut self, watched: &Watched, charge: &mut Charge, next: Charge) {
        if *charge != next {
            self.remove(watched, std::mem::replace(charge, next));
            self.add(watched, next);
        }
    }

    pub fn has_crowded_out(&self) -> bool {
        self.crowded_out > 0
    }

    /// The one of these who wants least beside `charge`. Its payer wins a tie, so a charge never goes round in a circle.
    pub fn least_burdened(&self, payers: impl Iterator<Item = usize>, charge: Charge) -> Option<usize> {
        payers.min_by_key(|payer| {
            let (wanted, pays) =
                (self.accounts.get(payer).map_or(0, |it| it.wanted_bytes), charge.payer == Some(*payer));
            (wanted - if pays { charge.bytes } else { 0 }, !pays)
        })
    }

    /// At most `count` targets that are crowded out. The creators take turns, and so do each one's targets.
    pub fn next_to_weigh(&mut self, count: usize, now: Micros) -> Vec<Watched> {
        let mut accounts = Vec::from_iter(self.accounts.values_mut().filter(|it| !it.crowded_out.is_empty()));
        accounts.sort_by_key(|account| account.weighed_at);
        accounts.truncate(count);
        let (each, mut next) = (count / accounts.len().max(1), Vec::new());
        for Account { crowded_out, weighed, weighed_at, .. } in accounts {
            let in_turn = crowded_out.range((Excluded(weighed.clone()), Unbounded)).chain(&*crowded_out);
            for target in in_turn.take(each.min(crowded_out.len())) {
                (*weighed, *weighed_at) = (target.clone(), now);
                next.push(target.1.clone());
            }
        }
        next
    }

    /// When to call `share_out`. That is never while all fit, nor while nothing changes.
    #[inline]
    pub fn deadline(&self, size: usize) -> Option<Micros> {
        let is_short = self.followed_bytes > size || self.crowded_out > 0;
        let has_swollen = self.followed_bytes > self.shared_bytes + size;
        (is_short && self.shared_size != Some(size)).then_some(if has_swollen { 0 } else { self.next_sharing })
    }

    /// Returns the targets that must be crowded out, and those that may come back. A creator's largest go first, and one
    /// that is followed never gives way to one that is not.
    pub fn share_out(&mut self, size: usize, now: Micros) -> Vec<Watched> {
        let part = fair_part(self.accounts.values().map(|account| account.wanted_bytes), size);
        let mut moved = Vec::new();
        self.shared_bytes = 0;
        for account in self.accounts.values() {
            let mut used = account.followed_bytes;
            for (bytes, watched) in account.followed.iter().rev() {
                if used <= part {
                    break;
                }
                used -= bytes;
                moved.push(watched.clone());
            }
            for (bytes, watched) in &account.crowded_out {
                if used + bytes > part {
                    break;
                }
                used += bytes;
                moved.push(watched.clone());
            }
            self.shared_bytes += used;
        }
        (self.shared_size, self.next_sharing) = (Some(size), now + SHARING_INTERVAL);
        moved
    }
}
