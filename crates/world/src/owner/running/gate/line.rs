//! Those who wait at an object, oldest first.
//!
//! Each waiter is filed under the one that it waits for, and is tested again only when that one has gone. So a long line
//! costs no more for each waiter than a short one.
//!
//! Declared handlers overlap, and a steady stream of them would keep some waiters out for good. So a waiter *bars* later
//! ones from starting what would keep it out. It stops doing so while it waits for an overdue letter, or one failed
//! callee would stall everyone.
//!
//! A read or a trade waits for the letters to its target. A draft that meets those *reserves* the target, which bars
//! later letters to it until the draft has had its answer and its turn.
//!
//! A reach or a reservation keeps out only some events, where a holder keeps all in their order. So an event that waits for
//! one has a `Lead`, and bars its client's later events that clash with it.

use super::index::{Index, last_before};
use super::ranks::existence;
use super::want::{Keeps, Need};
use crate::ledger::{Footprint, Use};
use crate::load::pace::Pace;
use crate::request::Job;
use lanternfall_model::Micros;
use std::collections::{BTreeMap, BTreeSet};

pub enum Who {
    Handler(u64),
    Write(Job),
}

/// Under what a waiter is filed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shelf {
    /// It is to be tested before older waiters.
    First,
    /// It is to be tested.
    Ready,
    /// It is to be tested once there is no holder.
    Gate,
    /// It is to be tested when this holder or declared handler has left.
    Handler(u64),
    Waiter(u64),
    Answer,
}

#[derive(Clone, Copy)]
pub struct Client {
    pub session: u64,
    /// Events for avatars pass each other while one's wait is overdue. All else of a client's stays in order.
    pub is_for_avatar: bool,
}

/// All that a client's undone event has used, or can reach.
#[derive(Clone)]
pub struct Lead {
    pub client: Client,
    pub used: Footprint,
}

/// One client's leads. Two events with avatars are in no order, or a chance clash would stop a game server's whole crowd.
#[derive(Default)]
pub struct Leads {
    pub(super) with_avatars: Index,
    pub(super) others: Index,
}

pub struct Waiter {
    pub who: Who,
    pub need: Need,
    pub alarm_ms: Option<u64>,
    /// Since when it has waited for another of its object's handlers, and not only for another owner's word.
    pub queued_since_ms: Option<u64>,
    pub(super) shelf: Option<Shelf>,
    pub(super) bars: bool,
    pub(super) is_stranded: bool,
    /// The client whose later requests it bars.
    client: Option<Client>,
    lead: Option<Box<Lead>>,
}

#[derive(Default)]
pub struct Line {
    /// By place.
    waiters: BTreeMap<u64, Waiter>,
    pub(super) shelves: BTreeSet<(Shelf, u64)>,
    /// The place of the handler that has been woken. No other is until it has run.
    pub woken: Option<u64>,
    /// The place of one for whom a holder has let go. It is tested first, and no one bars it.
    pub favoured: Option<u64>,
    /// Of those who bar: what they have used or would keep, what they would keep, and who needs the gate, or needs it to call.
    pub(super) used: Index,
    pub(super) kept: Index,
    /// What the first turns of those who would keep a reach have used.
    pub(super) reaching: Index,
    /// The targets that the draft at each place has reserved. That draft may have left the line to ask them.
    pub(super) reserved: BTreeMap<u64, Footprint>,
    reservers: Index,
    pub(super) takers: BTreeSet<u64>,
    pub(super) callers: BTreeSet<u64>,
    /// Those who bar, and must wait for every reach.
    pub(super) unshown: BTreeSet<u64>,
    /// By session and place: those who keep their client's order, and those of them whom other avatars may not pass either.
    pub(super) clients: BTreeSet<(u64, u64)>,
    pub(super) firm_clients: BTreeSet<(u64, u64)>,
    /// Those of the waiters who bar, by session.
    pub(super) leads: BTreeMap<u64, Leads>,
    /// When the line last served a waiter.
    pub served: Micros,
    pub pace: Pace,
    pub writes: usize,
    /// How many wait for other owners' answers, and so side by side.
    pub(super) askers: usize,
    /// How many other handlers wait for a letter to a shard that is down. A newcomer would pass them.
    pub(super) stranded: usize,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    /// Whether no one waits, and no draft has reserved anything.
    pub fn is_idle(&self) -> bool {
        self.waiters.is_empty() && self.reserved.is_empty()
    }

    pub fn reserve_target(&mut self, place: u64, target: Use) {
        let targets = self.reserved.entry(place).or_default();
        self.reservers.remove(place, targets);
        targets.add_use(target);
        self.reservers.add(place, targets);
    }

    pub fn release_targets(&mut self, place: u64) {
        self.reservers.remove(place, &self.reserved.remove(&place).expect("it has reserved some"));
        self.test_all_on(Shelf::Waiter(place));
    }

    /// The later requests of this waiter's client may pass it from now on.
    pub fn release_client(&mut self, place: u64) {
        if let Some(Client { session, .. }) = self.waiters.get_mut(&place).and_then(|waiter| waiter.client.take()) {
            self.clients.remove(&(session, place));
            self.firm_clients.remove(&(session, place));
            self.test_all_on(Shelf::Waiter(place));
        }
    }

    /// About how long a newcomer would wait.
    pub fn wait_time(&self) -> Micros {
        self.pace.turn_time() * self.queued() as u64
    }

    fn queued(&self) -> usize {
        self.waiters.len() - self.askers - self.writes - self.stranded
    }

    /// Only for a handler that waits for the object itself.
    pub fn set_stranded(&mut self, place: u64, is_stranded: bool) {
        let waiter = self.waiters.get_mut(&place).expect("it is in the line");
        self.stranded -= usize::from(std::mem::replace(&mut waiter.is_stranded, is_stranded));
        self.stranded += usize::from(is_stranded);
    }

    /// Someone is about to join. A line with no queue has been idle, however long others have waited in it.
    pub fn restart_pace_if_idle(&mut self, now: Micros) {
        if self.queued() == 0 {
            (self.served, self.pace) = (now, Pace::default());
        }
    }

    /// Whether no one waits for the object itself.
    pub fn has_only_askers(&self) -> bool {
        self.waiters.len() == self.askers
    }

    /// Whether any later waiter waits for this one.
    pub fn keeps_back_others(&self, place: u64) -> bool {
        self.on(Shelf::Waiter(place)).next().is_some()
    }

    pub fn get(&self, place: u64) -> Option<&Waiter> {
        self.waiters.get(&place)
    }

    pub fn get_mut(&mut self, place: u64) -> Option<&mut Waiter> {
        self.waiters.get_mut(&place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Waiter)> {
        self.waiters.iter().map(|(place, waiter)| (*place, waiter))
    }

    pub fn need_at(&self, place: u64) -> Option<&Need> {
        self.get(place).map(|waiter| &waiter.need)
    }

    pub fn join(&mut self, place: u64, who: Who, need: Need, client: Option<Client>, lead: Option<Box<Lead>>) {
        self.clients.extend(client.map(|it| (it.session, place)));
        self.firm_clients.extend(client.map(|it| (it.session, place)));
        self.writes += usize::from(matches!(who, Who::Write(_)));
        self.askers += usize::from(need.is_of_asker());
        self.waiters.insert(
            place,
            Waiter {
                who,
                need,
                alarm_ms: None,
                queued_since_ms: None,
                shelf: None,
                bars: false,
                is_stranded: false,
                client,
                lead,
            },
        );
    }

    pub fn leave(&mut self, place: u64) -> Option<Waiter> {
        self.waiters.get(&place)?;
        self.file(place, None);
        self.set_bars(place, false);
        self.set_stranded(place, false);
        self.woken.take_if(|woken| *woken == place);
        self.release_client(place);
        let waiter = self.waiters.remove(&place)?;
        self.writes -= usize::from(matches!(waiter.who, Who::Write(_)));
        self.askers -= usize::from(waiter.need.is_of_asker());
        Some(waiter)
    }

    pub fn change_need(&mut self, place: u64, need: Need) {
        let bars = self.waiters[&place].bars;
        self.set_bars(place, false);
        self.set_stranded(place, false);
        self.askers += usize::from(need.is_of_asker());
        let old = std::mem::replace(&mut self.waiters.get_mut(&place).expect("it is in the line").need, need);
        self.askers -= usize::from(old.is_of_asker());
        self.set_bars(place, bars);
    }

    pub fn file(&mut self, place: u64, shelf: Option<Shelf>) {
        let waiter = self.waiters.get_mut(&place).expect("it is in the line");
        if let Some(old) = std::mem::replace(&mut waiter.shelf, shelf) {
            self.shelves.remove(&(old, place));
        }
        self.shelves.extend(shelf.map(|shelf| (shelf, place)));
    }

    fn on(&self, shelf: Shelf) -> impl Iterator<Item = u64> {
        self.shelves.range((shelf, 0)..=(shelf, u64::MAX)).map(|(_, place)| *place)
    }

    fn test_all_on(&mut self, shelf: Shelf) {
        for place in Vec::from_iter(self.on(shelf)) {
            self.file(place, Some(Shelf::Ready));
        }
    }

    /// A holder or a declared handler has left.
    pub fn test_those_behind(&mut self, handler: u64) {
        self.test_all_on(Shelf::Handler(handler));
    }

    /// A draft has had the gate, and may have changed nothing. The writes and the one-turn handlers that it has kept out go
    /// before the next draft, or they would wait for a whole line of readers. Each takes no time.
    pub fn hurry_short_work_behind(&mut self, draft: u64) {
        let is_short = |place: &u64| match &self.waiters[place] {
            Waiter { who: Who::Write(job), .. } => !job.op.is_removal(),
            Waiter { need, .. } => {
                matches!(need, Need::Turn { keeps: Keeps::NothingAndPasses, scope: Some(it), .. } if it.is_short)
            }
        };
        for place in Vec::from_iter(self.on(Shelf::Handler(draft)).filter(is_short)) {
            self.file(place, Some(Shelf::First));
        }
    }

    /// The oldest that may be able to go.
    fn oldest_untested(&self, is_held: bool) -> Option<u64> {
        let at_gate = self.on(Shelf::Gate).next().filter(|_| !is_held);
        self.on(Shelf::Ready).next().into_iter().chain(at_gate).min()
    }

    pub fn next_to_test(&self, is_held: bool) -> Option<u64> {
        let favoured = self.favoured.filter(|place| self.shelves.contains(&(Shelf::Ready, *place)));
        favoured.or(self.on(Shelf::First).next()).or(self.oldest_untested(is_held)).filter(|_| self.woken.is_none())
    }

    /// An earlier waiter whose way may be free, given that there is no holder. The line wakes one at a time, so a handler
    /// that an answer has woken could run between them. A turn that keeps nothing may pass waiters at any time.
    pub fn moving_before(&self, place: u64, need: &Need) -> Option<u64> {
        match need {
            _ if self.favoured == Some(place) => None,
            Need::Turn { keeps: Keeps::NothingAndPasses | Keeps::Nothing | Keeps::Rank, .. } => None,
            Need::Turn { .. } => {
                self.woken.into_iter().chain(self.oldest_untested(false)).find(|earlier| *earlier < place)
            }
            _ => None,
        }
    }

    pub fn set_bars(&mut self, place: u64, bars: bool) {
        let waiter = self.waiters.get_mut(&place).expect("it is in the line");
        if std::mem::replace(&mut waiter.bars, bars) == bars {
            return;
        }
        let index = if bars { Index::add } else { Index::remove };
        let list = |set: &mut BTreeSet<u64>| if bars { set.insert(place) } else { set.remove(&place) };
        if let Some(entry) = waiter.client.filter(|it| it.is_for_avatar).map(|it| (it.session, place)) {
            _ = if bars { self.firm_clients.insert(entry) } else { self.firm_clients.remove(&entry) };
        }
        if let Some(Lead { client, used }) = waiter.lead.as_deref() {
            let leads = self.leads.entry(client.session).or_default();
            index(if client.is_for_avatar { &mut leads.with_avatars } else { &mut leads.others }, place, used);
            if leads.with_avatars.is_empty() && leads.others.is_empty() {
                self.leads.remove(&client.session);
            }
        }
        match &waiter.need {
            Need::Turn { keeps: Keeps::Gate, .. } => _ = list(&mut self.takers),
            Need::Turn { keeps: Keeps::GateAndCalls, .. } => _ = (list(&mut self.takers), list(&mut self.callers)),
            // Its reach keeps later ones out already.
            Need::Turn { keeps: Keeps::Rank, .. } => {}
            Need::Turn { keeps: Keeps::Reach, scope: Some(scope), .. } => {
                index(&mut self.reaching, place, &scope.present());
                index(&mut self.used, place, &scope.to_end);
            }
            Need::Turn { used, keeps, scope } => {
                let kept = if let Keeps::Share { all, .. } = keeps { Some(all) } else { None };
                kept.inspect(|all| index(&mut self.kept, place, all));
                let mut wanted = scope.as_ref().map(|scope| scope.whole()).unwrap_or_default();
                wanted.join(kept.unwrap_or(used));
                index(&mut self.used, place, &wanted);
                if scope.as_ref().is_some_and(|scope| scope.may_use_anything) {
                    list(&mut self.unshown);
                }
            }
            Need::Write(used) => index(&mut self.used, place, used),
            Need::Receipts(..) | Need::Answer | Need::Order => {}
        }
        if !bars {
            self.test_all_on(Shelf::Waiter(place));
        }
    }

    /// The last waiter before this place that a client's request must stay behind.
    pub fn last_of_client(&self, Client { session, is_for_avatar }: Client, place: u64) -> Option<u64> {
        let ahead = if is_for_avatar { &self.firm_clients } else { &self.clients };
        ahead.range((session, 0)..(session, place)).next_back().map(|(_, place)| *place)
    }

    /// The last waiter before this place whose lead clashes with a turn of the same client.
    pub fn lead_before(&self, place: u64, client: Client, need: &Need) -> Option<u64> {
        let Leads { with_avatars, others } = self.leads.get(&client.session)?;
        if client.is_for_avatar && others.is_empty() {
            return None;
        }
        let used = need.all_uses()?;
        let of_avatars = with_avatars.last_clash_before(&used, place).filter(|_| !client.is_for_avatar);
        others.last_clash_before(&used, place).max(of_avatars)
    }

    /// The last waiter before this place that a turn would keep out.
    pub fn bar_before(&self, place: u64, need: &Need) -> Option<u64> {
        let last_of = |set: &BTreeSet<u64>| set.range(..place).next_back().copied();
        let Need::Turn { keeps, scope, .. } = need else { return None };
        let reserver = |used: &Footprint| self.reservers.last_clash_before(used, place);
        let of_targets = || scope.as_ref().and_then(|scope| reserver(&scope.posts).max(reserver(&scope.ahead)));
        match keeps {
            _ if self.favoured == Some(place) => None,
            Keeps::NothingAndPasses | Keeps::Nothing | Keeps::Rank => None,
            Keeps::Letter => last_of(&self.callers).max(of_targets()),
            // A holder may end with a letter to any target.
            Keeps::Gate | Keeps::GateAndCalls => {
                last_of(&self.takers).max(self.reserved.range(..place).next_back().map(|(place, _)| *place))
            }
            Keeps::Share { firm, counts, .. } => last_of(&self.takers)
                .max(self.used.last_clash_before(firm, place))
                .max(self.kept.last_clash_before(counts, place))
                .max(self.reaching.users_of(existence()).and_then(|all| last_before(all, place)))
                .max(of_targets()),
            Keeps::Reach => last_of(&self.takers)
                .max(last_of(&self.unshown))
                .max(scope.as_ref().and_then(|scope| {
                    let read = if self.reaching.is_empty() { Footprint::default() } else { scope.premises.reads() };
                    let of_others =
                        [&scope.ahead, &scope.premises].map(|kept| self.used.last_clash_before(kept, place));
                    let of_reaches = [&scope.ahead, &read].map(|kept| self.reaching.last_clash_before(kept, place));
                    of_others.into_iter().chain(of_reaches).max()?
                }))
                .max(of_targets()),
        }
    }
}
