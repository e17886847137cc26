//! A boot at another *site* than its seat's last one takes part only once three other voters know of it.
//!
//! A site is a machine and a folder. A lock lets one process at a time run at each, so a boot that has stayed has no twin. One that
//! has *moved* may have left the first process running. Among four, that process and one voter that has missed the `roll` would be
//! enough witnesses. So the moved boot saves nothing, and its vote makes no quorum beside only two proofs, until no voter is left
//! that could be the second witness. It has then *settled*.
//!
//! The roll holds each boot's site, so a return to the first machine is a move too.
//!
//! Two members may move at once, and their two first processes would be witnesses beside any voter that has restarted. So no member
//! calls or answers a roll before its disk has the sites on it. Whoever is asked to join those two then knows that they were replaced.

use super::Group;
use crate::{
    Site,
    context::Context,
    disk::Record,
    membership::{Member, Replica, Seat},
    message::{Body, Roll, Whereabouts},
};
use lanternfall_model::QUORUM;
use std::mem::discriminant;

/// Where each seat's boot ran in the roll that was last given to the disk, and the frame that holds that roll.
pub struct SavedSites {
    whereabouts: Vec<(Seat, Whereabouts)>,
    frame: u64,
}

impl SavedSites {
    pub fn of(roll: &Roll, frame: u64) -> SavedSites {
        SavedSites { whereabouts: whereabouts_in(roll).collect(), frame }
    }
}

fn whereabouts_in(roll: &Roll) -> impl Iterator<Item = (Seat, Whereabouts)> {
    roll.iter().map(|(seat, holder)| (*seat, holder.whereabouts))
}

impl Group {
    /// A restart at the same site changes nothing here, so it waits for no disk.
    pub(super) fn save_sites(&mut self, cx: &mut Context) {
        if whereabouts_in(&self.roll).ne(self.saved_sites.whereabouts.iter().copied()) {
            self.last_frame = cx.wal.push(Record::Roll(self.shard, self.me.seat, self.roll.clone()));
            self.saved_sites = SavedSites::of(&self.roll, self.last_frame);
        }
    }

    /// For a checkpoint, if the disk has had a roll.
    pub fn roll_record(&self) -> Option<Record> {
        (!self.saved_sites.whereabouts.is_empty()).then(|| Record::Roll(self.shard, self.me.seat, self.roll.clone()))
    }

    /// For a roll call or its answer. Only the latest of each to a member waits.
    pub(super) fn send_once_sites_are_saved(&mut self, cx: &mut Context, to: Replica, body: Body) {
        if self.saved_sites.frame <= cx.wal.durable() {
            return self.send(cx, to, body);
        }
        self.held.retain(|(_, other, earlier)| *other != to || discriminant(earlier) != discriminant(&body));
        self.hold(to, body);
    }

    /// Whether an earlier process may still run in this seat, unknown to some voter.
    pub(super) fn has_moved(&self, seat: Seat, boot: u64, site: Option<Site>) -> bool {
        let Some(holder) = self.roll.get(&seat) else { return false };
        match holder.whereabouts {
            Whereabouts::Moved(_) => true,
            _ if holder.enrolment.boot == boot => false,
            Whereabouts::Unknown => true,
            Whereabouts::Settled(last) => site != Some(last),
        }
    }

    pub fn is_settled_voter(&self, cx: &Context) -> bool {
        self.membership.voters.iter().any(|voter| voter.replica == self.me) && !self.has_own_boot_moved(cx)
    }

    pub fn has_own_boot_moved(&self, cx: &Context) -> bool {
        self.has_moved(self.me.seat, cx.links.own_boot(), Some(cx.site))
    }

    /// The seats whose enrolled boots have moved, and have not yet settled.
    pub(super) fn moved_seats(&self) -> impl Iterator<Item = Seat> {
        self.roll.iter().filter(|(_, it)| matches!(it.whereabouts, Whereabouts::Moved(_))).map(|(seat, _)| *seat)
    }

    /// Settles each moved boot that a quorum of others has noted, or all others that have a copy.
    pub(super) fn settle_moved_seats(&mut self, cx: &mut Context) {
        let Some(owner) = &self.owner else { return };
        let has_noted = |voter: &Member| {
            voter.replica == self.me || owner.peer(voter.replica).is_some_and(|peer| peer.noted >= owner.edition)
        };
        let is_known = |seat: Seat, voters: &[Member]| {
            let others = || voters.iter().filter(move |voter| voter.replica.seat != seat);
            others().filter(|it| has_noted(it)).count() >= QUORUM
                || others().all(|it| has_noted(it) || self.lost_for(cx, it).is_some())
        };
        let known = self.moved_seats().filter(|seat| self.membership.voter_sets().all(|it| is_known(*seat, it)));
        let known = Vec::from_iter(known);
        if known.is_empty() {
            return;
        }
        for (_, holder) in self.roll.iter_mut().filter(|(seat, _)| known.contains(seat)) {
            if let Whereabouts::Moved(site) = holder.whereabouts {
                holder.whereabouts = Whereabouts::Settled(site);
            }
        }
        self.owner.as_mut().expect("checked above").edition += 1;
        self.call_roll(cx);
    }
}
