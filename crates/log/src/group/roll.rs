//! Guard 8: a group keeps a *roll* of the boot that holds each seat, and only that boot's proof counts.
//!
//! A process that was stalled or cut off may have been taken for dead, and a *twin* started on a copy of its folder. If that twin
//! has saved entries, the first process has an old log without having restarted.
//!
//! An owner calls the roll in each reign, enrols the boots that answer, and believes no other. A new boot takes part only once
//! witnesses have noted its place (`rejoining`). Every vote carries its voter's roll. So of any three proven members, one knows if
//! another has been replaced. Two need not, and `sites` covers that.
//!
//! A member that restarts is given the roll again before it may catch up. Its disk has only the roll as of the last move (`sites`).

use super::Group;
use crate::{
    Site,
    context::Context,
    membership::{Replica, Seat},
    message::{Appended, Body, Enrolment, Holder, Roll, Whereabouts},
    timing::MEMBER_MISSED,
};
use lanternfall_model::Micros;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// An answer to a roll call.
pub struct Noted {
    pub term: u64,
    pub edition: u64,
    pub clock: Micros,
    pub is_witness: bool,
    pub site: Option<Site>,
}

/// One member's roll, for a protocol outside the log that counts witnesses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attendance {
    seat: Seat,
    enrolments: BTreeMap<Seat, Enrolment>,
}

impl Attendance {
    /// Whether the other member knows of a later boot in this member's seat.
    pub fn is_outdated_by(&self, other: &Attendance) -> bool {
        other.enrolments.get(&self.seat) > self.enrolments.get(&self.seat)
    }
}

impl Group {
    pub fn attendance(&self) -> Attendance {
        let enrolments = self.roll.iter().map(|(seat, holder)| (*seat, holder.enrolment)).collect();
        Attendance { seat: self.me.seat, enrolments }
    }

    pub(super) fn enrolment(&self, seat: Seat) -> Option<Enrolment> {
        self.roll.get(&seat).map(|holder| holder.enrolment)
    }

    /// Whether a proof that the boot got while its seat had that enrolment still holds.
    pub(super) fn is_on_roll(&self, seat: Seat, boot: Option<u64>, known: Option<Enrolment>) -> bool {
        self.enrolment(seat).is_none_or(|it| Some(it.boot) == boot && (it.is_first || Some(it) == known))
    }

    /// Takes the later word on each seat.
    pub(super) fn extend_roll(&mut self, cx: &mut Context, theirs: &Roll) {
        for (seat, theirs) in theirs {
            let ours = self.roll.entry(*seat).or_insert(*theirs);
            *ours = (*ours).max(*theirs);
        }
        self.save_sites(cx);
    }

    pub(super) fn merge_roll(&mut self, cx: &mut Context, theirs: &Roll) {
        let known = self.enrolment(self.me.seat);
        self.extend_roll(cx, theirs);
        let is_news = self.enrolment(self.me.seat) != known;
        if is_news && !self.is_on_roll(self.me.seat, Some(cx.links.own_boot()), known) {
            cx.has_heard_of_twin |= self.has_had_proof();
            self.drop_proof(cx);
        }
    }

    pub(super) fn strike_leavers_off_roll(&mut self) {
        let is_held = |seat: Seat| self.membership.members().any(|member| member.replica.seat == seat);
        self.roll.retain(|seat, _| *seat >= self.membership.next_seat || is_held(*seat));
    }

    /// Says whether that has changed the roll.
    fn enrol(&mut self, seat: Seat, boot: u64, site: Option<Site>) -> bool {
        let whereabouts = match site {
            None => Whereabouts::Unknown,
            Some(site) if self.has_moved(seat, boot, Some(site)) => Whereabouts::Moved(site),
            Some(site) => Whereabouts::Settled(site),
        };
        let earlier = self.roll.get(&seat).copied();
        let own = earlier.filter(|it| it.enrolment.boot == boot);
        let is_news = own.is_none_or(|it| it.whereabouts < whereabouts);
        let Some(owner) = self.owner.as_mut().filter(|_| is_news) else { return false };
        owner.edition += 1;
        let new = Enrolment { since: (self.shard, owner.term, owner.edition), boot, is_first: earlier.is_none() };
        self.roll.insert(seat, Holder { enrolment: own.map_or(new, |it| it.enrolment), whereabouts });
        true
    }

    /// Asks those that have yet to note its latest edition, and those that are up and silent, as members with no proof are.
    pub(super) fn call_roll(&mut self, cx: &mut Context) {
        if let Some(owner) = &mut self.owner {
            owner.edition = owner.edition.max(1);
            self.enrol(self.me.seat, cx.links.own_boot(), Some(cx.site));
            self.save_sites(cx);
        }
        let Some(owner) = &self.owner else { return };
        let (term, edition, mut called) = (owner.term, owner.edition, Vec::new());
        for peer in &owner.peers {
            let is_up = cx.links.heard_at(peer.replica.node).is_some_and(|at| cx.since(at) < MEMBER_MISSED);
            let is_silent = owner.edition > 0 && cx.since(peer.in_touch_at) >= MEMBER_MISSED;
            if peer.noted < owner.edition || (is_up && is_silent) {
                called.push(peer.replica);
            }
        }
        for peer in called {
            self.send_once_sites_are_saved(cx, peer, Body::SitedRollCall { term, edition, roll: self.roll.clone() });
        }
    }

    /// So that a failover does not wait for a roll call that is lost or overtaken.
    pub(super) fn believe_voters(&mut self, cx: &Context) {
        for voter in self.membership.all_voters().map(|voter| voter.replica) {
            if self.has_voted_as_enrolled(cx, voter)
                && let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(voter))
            {
                peer.believed_from = Some(0);
            }
        }
    }

    /// A member that has voted in a later term may have given that vote without this roll, so it is no witness. It ends
    /// the reign instead, which could never let it in.
    pub(super) fn on_roll_call(&mut self, cx: &mut Context, from: Replica, term: u64, edition: u64, roll: &Roll) {
        if term >= self.raft.term {
            self.merge_roll(cx, roll);
            let is_later = |(seat, theirs): (&Seat, &Holder)| self.enrolment(*seat) > Some(theirs.enrolment);
            if roll.iter().any(is_later) {
                self.send(cx, from, Body::LaterRoll(self.roll.clone()));
            }
            let is_witness = self.is_proven(cx);
            let noted = Body::SitedNoted { term, edition, clock: cx.now, is_witness, site: cx.site };
            self.send_once_sites_are_saved(cx, from, noted);
        } else {
            let later = Appended { term: self.raft.term, stamp: 0, clock: cx.now, index: 0, refusal: None };
            self.send(cx, from, Body::Appended(later));
        }
    }

    /// A twin that an earlier reign began to enrol would otherwise come to light only in the next election, which it could hold up.
    ///
    /// A later reign's word is left out. This reign's enrolments could never outrank it, so each would draw it again without end.
    pub(super) fn on_later_roll(&mut self, cx: &mut Context, theirs: &Roll) {
        let Some(reign) = self.owner.as_ref().map(|owner| (self.shard, owner.term, 0)) else { return };
        let (before, mut earlier) = (self.roll.clone(), theirs.clone());
        earlier.retain(|_, holder| holder.enrolment.since < reign);
        self.merge_roll(cx, &earlier);
        self.strike_leavers_off_roll();
        if let Some(owner) = self.owner.as_mut().filter(|_| self.roll != before && !cx.has_heard_of_twin) {
            owner.edition += 1;
            self.call_roll(cx);
        }
    }

    pub(super) fn on_noted(&mut self, cx: &mut Context, from: Replica, noted: Noted) {
        let Noted { term, edition, clock, is_witness, site } = noted;
        let Some(boot) = cx.links.boot_of(from.node) else { return };
        if self.owner.as_ref().is_none_or(|owner| owner.term != term || owner.peer(from).is_none()) {
            return;
        }
        self.keep_in_touch(cx, from, cx.links.echo_from(from.node), is_witness);
        if self.enrol(from.seat, boot, site) {
            self.call_roll(cx);
        }
        let owner = self.owner.as_mut().expect("checked above");
        let knows_its_place = edition == owner.edition || self.roll[&from.seat].enrolment.is_first;
        let peer = owner.peer_mut(from).expect("checked above");
        if edition > peer.noted {
            (peer.noted, peer.expected_since) = (edition, cx.now);
        }
        let was_ignored = knows_its_place && peer.believed_from.is_none();
        if was_ignored {
            peer.believed_from = Some(clock);
        }
        self.end_doubts(cx);
        // The echo makes up for any answers that were passed over.
        self.beat_if(cx, |peer| was_ignored && peer.replica == from);
    }

    /// Whether an answer that left at `clock` may be from a process that had yet to hear that it was replaced.
    pub(super) fn is_before_roll_call(&self, from: Replica, term: u64, clock: Micros) -> bool {
        let peer = self.owner.as_ref().filter(|owner| owner.term == term).and_then(|owner| owner.peer(from));
        peer.is_some_and(|peer| peer.believed_from.is_none_or(|first| clock < first))
    }
}
