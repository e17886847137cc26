//! A gate must list just the handlers whose claims and drafts say so, and each waiter must be filed under something that
//! is still there.

use super::line::{Line, Shelf, Who};
use super::ranks::{Indexes, Ranks};
use super::{Gate, Gates, Key, key};
use crate::invariants::{Findings, invariant};
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::{Handler, Handlers};
use crate::owner::schedule::invariants::Resumes;
use crate::request::Job;

impl Gates {
    /// The plain writes and deletes in all lines.
    pub fn writes(&self) -> impl Iterator<Item = &Job> {
        let waiters = self.by_object.values().flat_map(|gate| gate.line.iter());
        waiters.filter_map(|(_, waiter)| if let Who::Write(job) = &waiter.who { Some(job) } else { None })
    }

    /// Compares who holds, who has a declared letter out and who waits with what the handlers say.
    fn check_members(&self, handlers: &Handlers, now_ms: u64, findings: &mut Findings) {
        let (gates, all) = (|| self.by_object.iter(), || handlers.by_id.values());
        let subject = |(id, Key(object, _), _): &(u64, Key, u64)| format!("{}, at {object}", handlers.name_of(*id));

        let kept = gates().flat_map(|(key, gate)| gate.holders.iter().map(|holder| (holder.handler, key.clone(), 0)));
        let derived = all().filter(|it| it.has_gate()).map(|it| (it.id, key(&it.start), 0));
        findings.compare("a gate lists its holders", kept, derived, subject);

        let kept = gates().flat_map(|(key, gate)| gate.ranks.all.iter().map(|it| (it.handler, key.clone(), it.rank)));
        let rank_of = |handler: &Handler| handler.progress.claim.as_ref()?.rank();
        let derived = all().filter_map(|it| Some((it.id, key(&it.start), rank_of(it)?)));
        findings.compare("a gate lists its ranks", kept, derived, subject);

        let kept = gates().flat_map(|(key, gate)| gate.intents.handlers().map(|id| (id, key.clone(), 0)));
        let kept = kept.filter(|(id, ..)| handlers.by_id.get(id).is_none_or(|it| it.reach_rank().is_none()));
        let derived = all().filter(|it| it.has_intent()).map(|it| (it.id, key(&it.start), 0));
        findings.compare("an intent is that of a draft or a reach", kept, derived, subject);

        let kept = gates().flat_map(|(key, gate)| gate.line.reserved.keys().map(|place| (key.clone(), *place)));
        let reservers = all().filter(|it| it.draft.as_ref().is_some_and(|draft| draft.seat.has_reserved_targets));
        let derived = reservers.map(|it| (key(&it.start), it.place()));
        findings.compare("a line lists its reservations", kept, derived, |(key, place)| {
            format!("place {place} at {}", key.0)
        });

        let kept = gates().flat_map(|(key, gate)| {
            gate.line.iter().filter_map(|(place, waiter)| match waiter.who {
                Who::Handler(id) => Some((id, key.clone(), place)),
                Who::Write(_) => None,
            })
        });
        let waiters = all().filter(|it| it.obstacle() == Some(Obstacle::Gate));
        findings.compare(
            "a line lists its waiters",
            kept,
            waiters.map(|it| (it.id, key(&it.start), it.place())),
            subject,
        );

        let derived = gates().flat_map(|(key, gate)| {
            gate.line.iter().filter_map(move |(place, waiter)| Some((waiter.alarm_ms?, place, key)))
        });
        let kept = self.alarms.iter().map(|(due_ms, (place, key))| (*due_ms, *place, key));
        let subject = |(_, place, key): &(u64, u64, &Key)| format!("place {place} at {}", key.0);
        // A waiter keeps the time of an alarm that has rung, until it is tested.
        let is_ahead = |(due_ms, ..): &(u64, u64, &Key)| *due_ms > now_ms;
        findings.compare(
            "the gates' alarms are the waiters'",
            kept.filter(is_ahead),
            derived.filter(is_ahead),
            subject,
        );
    }
}

impl Ranks {
    fn has_right_indexes(&self) -> bool {
        let mut recount = Indexes::default();
        self.all.iter().for_each(|ranked| recount.add(ranked.rank, &ranked.claim));
        let is_open = |rank: &u64| self.all.iter().any(|it| it.claim.reach_rank() == Some(*rank));
        self.all.iter().is_sorted_by(|older, newer| older.rank < newer.rank)
            && self.all.back().is_none_or(|last| last.rank < self.next_rank)
            && self.by == recount
            && self.passing.pasts.keys().all(is_open)
    }
}

impl Line {
    fn has_right_counts(&self) -> bool {
        let waiters = || self.iter().map(|(_, waiter)| waiter);
        let mut shelved = self.iter().filter_map(|(place, waiter)| Some((waiter.shelf?, place)));
        self.writes == waiters().filter(|it| matches!(it.who, Who::Write(_))).count()
            && self.askers == waiters().filter(|it| it.need.is_of_asker()).count()
            && self.stranded == waiters().filter(|it| it.is_stranded).count()
            && self.shelves.len() == waiters().filter(|it| it.shelf.is_some()).count()
            && shelved.all(|row| self.shelves.contains(&row))
    }

    fn is_barred_only_by_waiters(&self) -> bool {
        let leads = self.leads.values().flat_map(|leads| [&leads.with_avatars, &leads.others]);
        let indexes = [&self.used, &self.kept, &self.reaching].into_iter().chain(leads);
        let indexed = indexes.flat_map(|index| index.users.values().flatten());
        let mut clients = self.clients.iter().chain(&self.firm_clients);
        indexed
            .chain(&self.takers)
            .chain(&self.callers)
            .chain(&self.unshown)
            .all(|place| self.get(*place).is_some_and(|it| it.bars))
            && clients.all(|(_, place)| self.get(*place).is_some())
    }
}

impl Gate {
    fn check_invariants(&self, Key(object, _): &Key, handlers: &Handlers, resumes: &Resumes, findings: &mut Findings) {
        let Gate { holders, ranks, line, .. } = self;
        invariant!(findings, "an idle gate is forgotten", !self.is_idle(), "{object}");
        invariant!(
            findings,
            "a held gate has no sharers and no reaches",
            holders.is_empty() || ranks.first_keeper().is_none(),
            "{object}"
        );
        invariant!(findings, "the indexes of ranks equal a recount", ranks.has_right_indexes(), "{object}");
        invariant!(findings, "a line's counts equal a recount", line.has_right_counts(), "{object}");
        invariant!(findings, "only waiters bar a line", line.is_barred_only_by_waiters(), "{object}");
        let claim_of = |id: u64| handlers.by_id.get(&id)?.progress.claim.as_ref();
        for holder in holders.iter() {
            let claimed = claim_of(holder.handler).filter(|claim| claim.has_gate());
            let mut all = holder.footprint.clone();
            claimed.inspect(|claim| all.join(&claim.footprint));
            let is_held = all == holder.footprint;
            invariant!(findings, "a holder keeps all that it claims", is_held, "{}", handlers.name_of(holder.handler));
        }
        for letter in &ranks.all {
            let is_same = claim_of(letter.handler) == Some(&letter.claim);
            invariant!(findings, "a sharer keeps what it claims", is_same, "{}", handlers.name_of(letter.handler));
        }
        for (place, waiter) in line.iter() {
            let has_cause = match (waiter.shelf, &waiter.who) {
                (Some(Shelf::Handler(id)), _) => {
                    holders.get(id).is_some() || ranks.all.iter().any(|letter| letter.handler == id)
                }
                (Some(Shelf::Waiter(ahead)), _) => line.get(ahead).is_some() || line.reserved.contains_key(&ahead),
                (Some(Shelf::First | Shelf::Ready | Shelf::Gate | Shelf::Answer), _) => true,
                (None, Who::Handler(id)) => {
                    line.woken == Some(place) && handlers.by_id.get(id).is_some_and(|it| it.is_woken(resumes))
                }
                (None, Who::Write(_)) => false,
            };
            invariant!(
                findings,
                "a waiter is woken, or filed under what it waits for",
                has_cause,
                "place {place} at {object}"
            );
        }
    }
}

impl Owner {
    pub(in crate::owner::running) fn check_gates(&self, resumes: &Resumes, findings: &mut Findings) {
        let (handlers, gates) = (&self.running.handlers, self.gates());
        gates.check_members(handlers, self.books.now_ms, findings);
        for (key, gate) in &gates.by_object {
            gate.check_invariants(key, handlers, resumes, findings);
            let may_move = gate.line.next_to_test(!gate.holders.is_empty()).is_some();
            let will_move = !may_move || gates.stirred.contains(key) || self.is_mid_turn(&key.0);
            invariant!(findings, "a line that may move is stirred", will_move, "{}", key.0);
        }
    }

    /// Whether a call back runs inside the handler, or an earlier sharer will wake it.
    pub(in crate::owner::running) fn is_out_of_turn(&self, handler: &Handler) -> bool {
        self.gates().of(&handler.start).is_some_and(|gate| {
            gate.holders.above(handler.id).is_some() || gate.ranks.followers().any(|id| id == handler.id)
        })
    }
}
