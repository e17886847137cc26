//! A slow machine lends its shards to their other members, and gets them back when it has long been calm.
//!
//! Machines are compared by how long work waits on them, each against the middle one, so a cluster that is evenly busy
//! moves nothing. The slow machine stays a follower, which no commit waits for. Its three partners would each have a third more
//! to do, so those that lack the time pass some of their own shards on to theirs, who pass none further.
//!
//! A loan must not swamp its borrower. A machine that waits because it does more than others shows what is too much for them
//! too, so it lends only what leaves the borrower with less than it had. One that is slow in itself may load a borrower further,
//! as far as the borrowing node's thread has time for it and `heat` would not pass it on.
//!
//! A machine that has lent its shards is calm whether or not it is still slow, and only its work can tell. So it gets them
//! back a few at a time, and waits twice as long after each relapse. Most slowness passes in seconds, so it does not stand idle
//! while others suffer: after a short calm it takes shards from any node that is late or refuses work.

use super::Loan;
use super::draft::Draft;
use super::survey::{Machine, Survey};
use crate::intake::LATE;
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND};
use std::cmp::Reverse;

/// It takes this many machines to tell which is the odd one.
const MACHINES_MIN: usize = 3;
/// A delay below this harms no one, however it compares.
const DELAY_MIN: Micros = 5 * MS;
/// A machine that refuses nothing lends no shard for less than this above the usual delay, since a handover costs more.
const EXCESS_DELAY_MIN: Micros = 10 * MS;
/// When load overtakes the whole cluster, the others' reports of it come within this time.
const SUSPICION: Micros = 500 * MS;
/// A handover costs each of its shard's requests far more than a mild delay does, so that must have lasted this long.
const MILD_SUSPICION: Micros = 10 * SECOND;
/// Long enough for the last step's handovers, and for their effect to be reported.
const STEP_INTERVAL: Micros = 2 * SECOND;
/// Machines recover from an overload at different speeds.
const WAKE: Micros = 5 * SECOND;
const RETURN_INTERVAL: Micros = 5 * SECOND;
const FIRST_HOLD: Micros = 60 * SECOND;
/// A second of lateness makes a machine sick, which says less of how long it will be slow.
const FIRST_HOLD_OF_SICK: Micros = 15 * SECOND;
const HOLD_MAX: Micros = 32 * FIRST_HOLD;
/// After this part of its hold, a calm machine helps those that suffer.
const PROBATION_PART: u64 = 30;
/// A machine gets this part of its shards back at a time, and borrows no more than this part for long.
const PART: usize = 8;
/// With less CPU than about a hundred requests a second take, moving a machine's shards would help no one.
const CPU_MIN: u64 = 400;
/// A machine that does this much of the usual work, in percent, is busy and not slow.
const BUSY_PERCENT: u64 = 115;
/// One that does this much is hot, and `heat` relieves it. No loan takes a borrower past it.
const HOT_PERCENT: u64 = 150;

#[derive(Default)]
pub struct Slowness {
    lenders: Map<String, Lender>,
    /// Since when each of these machines has looked slow.
    suspects: Map<String, Micros>,
    /// When each machine has lately borrowed for a slow one.
    borrowed_at: Map<String, Micros>,
    /// Until then, so many machines have been refusing work that the load is the trouble.
    swamped_until: Micros,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Lending,
    /// It lent under an earlier director, for a reason that is not known, and may have been calm for long.
    Recalled,
    Returning,
}

struct Lender {
    stepped_at: Micros,
    slow_at: Micros,
    /// How long it must be calm.
    hold: Micros,
    stage: Stage,
}

impl Lender {
    fn may_help(&self, now: Micros) -> bool {
        self.stage == Stage::Recalled || now >= self.slow_at + self.hold / PROBATION_PART
    }
}

impl Slowness {
    /// The machine is given a shard. If it is slow again after that, it has relapsed.
    pub fn note_gain(&mut self, address: &str) {
        if let Some(lender) = self.lenders.get_mut(address).filter(|it| it.stage == Stage::Lending) {
            lender.stage = Stage::Returning;
        }
    }

    /// The machine has lent a shard.
    fn note_loan(&mut self, address: &str, first_hold: Micros, now: Micros) {
        let doubled = |it: &Lender| (it.hold << u8::from(it.stage == Stage::Returning)).min(HOLD_MAX);
        let hold = self.lenders.get(address).map_or(first_hold, doubled);
        self.lenders.insert(address.into(), Lender { stepped_at: now, slow_at: now, hold, stage: Stage::Lending });
    }

    /// For a new director.
    pub fn recall(&mut self, address: &str, now: Micros) {
        let lender = Lender { stepped_at: now, slow_at: now, hold: FIRST_HOLD, stage: Stage::Recalled };
        self.lenders.insert(address.into(), lender);
    }
}

impl Survey<'_> {
    pub fn calm_delay(&self) -> Micros {
        DELAY_MIN.max(5 * self.usual.delay / 4 + 2 * MS)
    }

    fn slow_delay(&self) -> Micros {
        self.calm_delay() * 5 / 4
    }

    fn does_more_than(&self, machine: &Machine, percent: u64) -> bool {
        100 * machine.strain.work_per_s > percent * self.usual.work_per_s
    }

    fn shards_of(&self, machine: usize) -> impl Iterator<Item = usize> {
        self.machines[machine].nodes.iter().flat_map(|node| self.nodes[*node].shards.iter().copied())
    }

    /// What each of a machine's nodes would carry on average, with `more`.
    fn cpu_per_node(&self, machine: usize, more: u64) -> u64 {
        (self.machines[machine].cpu + more) / self.machines[machine].nodes.len().max(1) as u64
    }
}

impl Draft<'_> {
    pub fn is_swamped(&self) -> bool {
        self.survey.now < self.planner.slowness.swamped_until
    }

    /// Whether a machine must get no shard but from `restore`. An urgent need does not wait for the whole of its hold.
    pub fn is_shunned(&self, machine: usize, is_urgent: bool) -> bool {
        let lender = self.planner.slowness.lenders.get(self.survey.machines[machine].address);
        lender.is_some_and(|lender| !(is_urgent && lender.may_help(self.survey.now)))
    }

    /// Whether this director has had the machine lend for its own slowness.
    fn has_lent(&self, machine: usize) -> bool {
        let lender = self.planner.slowness.lenders.get(self.survey.machines[machine].address);
        lender.is_some_and(|lender| lender.stage != Stage::Recalled)
    }

    /// What a machine has passed on for a slow one stays away while it has its share, since the slow one may relapse.
    pub fn is_kept_away(&self, at: usize) -> bool {
        let (machine, mean) = (self.survey.nodes[self.home_of(at)].machine, self.survey.mean_cpu);
        self.loan_of(at) == Some(Loan::ForSlowness)
            && !self.planner.slowness.lenders.is_empty()
            && !self.has_lent(machine)
            && self.survey.cpu_per_node(machine, 0) >= (mean - mean / 32).max(CPU_MIN)
    }

    /// What a machine carries, with these shards that it has lent.
    fn cpu_with(&self, machine: usize, lent: &[usize]) -> u64 {
        self.survey.machines[machine].cpu + lent.iter().map(|at| self.survey.shards[*at].cpu).sum::<u64>()
    }

    /// One that has lent, or that refuses work, needs less to count as slow.
    fn is_slow(&self, machine: usize, lent: &[usize]) -> bool {
        let (survey, it) = (&self.survey, &self.survey.machines[machine]);
        let is_known = it.is_pressed || self.has_lent(machine);
        // The machine's delay is that of its middle node, so only what most of its nodes share can explain it.
        let have_most_lately = |times: &Map<NodeId, Micros>| {
            let is_recent =
                |node: &&usize| times.get(&survey.nodes[**node].id).is_some_and(|at| survey.now < *at + WAKE);
            2 * it.nodes.iter().filter(is_recent).count() > it.nodes.len()
        };
        // `heat` has the first try at a machine that is only busy.
        let is_busy = survey.cpu_per_node(machine, 0) > survey.mean_cpu * BUSY_PERCENT / 100;
        it.strain.delay > if is_known { survey.calm_delay() } else { survey.slow_delay() }
            && self.cpu_with(machine, lent) >= CPU_MIN
            && !survey.does_more_than(it, HOT_PERCENT)
            && !(is_busy && have_most_lately(&self.planner.heat.over_since))
            && !have_most_lately(&self.planner.heat.stirred_at)
    }

    /// A sick node has handed its shards over, and would take them all back once that has made it well. So they become loans.
    pub fn lend_what_the_sick_have_left(&mut self) {
        let (now, survey) = (self.survey.now, &self.survey);
        let sick = Map::from_iter(
            survey.nodes.iter().filter(|it| it.is_sick).map(|it| (it.id, survey.machines[it.machine].address)),
        );
        for at in 0..if sick.is_empty() { 0 } else { self.map.shards.len() } {
            let (shard, members) = (self.map.shards[at].id, &self.map.shards[at].members);
            let Some(&address) = sick.get(&members[0]).filter(|_| self.is_untouched(at)) else { continue };
            let owner = self.planner.shards[&shard].by;
            if members[1..].contains(&owner) && !sick.contains_key(&owner) {
                let cause = format!("machine {address} is slow: it has been sick, and has handed the shard over");
                self.lend_to_partner(at, self.survey.position(owner), &cause);
                self.planner.slowness.note_loan(address, FIRST_HOLD_OF_SICK, now);
            }
        }
    }

    pub fn relieve_slow_machines(&mut self) {
        let (now, survey) = (self.survey.now, &self.survey);
        let present = Vec::from_iter((0..survey.machines.len()).filter(|at| !survey.machines[*at].nodes.is_empty()));
        let full = survey.machines.iter().filter(|machine| machine.strain.is_full).count();
        if full > 1 && 3 * full > present.len() {
            self.planner.slowness.swamped_until = now + WAKE;
        }
        self.planner.heat.stirred_at.retain(|_, at| now < *at + WAKE);
        self.planner.slowness.borrowed_at.retain(|_, at| now < *at + WAKE);
        let (suspects, can_compare) =
            (std::mem::take(&mut self.planner.slowness.suspects), present.len() >= MACHINES_MIN);
        let lent = self.loans_by_machine();
        for machine in present {
            let lent = lent.get(&machine).map_or(&[][..], Vec::as_slice);
            let address = self.survey.machines[machine].address;
            let suspected_at =
                (can_compare && self.is_slow(machine, lent)).then(|| suspects.get(address).map_or(now, |at| *at));
            self.planner.slowness.suspects.extend(suspected_at.map(|at| (address.into(), at)));
            if let Some(lender) = self.planner.slowness.lenders.get_mut(address).filter(|_| suspected_at.is_some()) {
                lender.slow_at = now;
            }
            match suspected_at {
                Some(_) if self.is_swamped() => {}
                Some(at) => self.shed(machine, now - at),
                None if self.has_borrowed_much(machine) && !self.is_swamped() => self.pass_on(machine),
                None => self.restore(machine, lent),
            }
        }
    }

    /// The lent shards, by the machines of their homes.
    fn loans_by_machine(&self) -> Map<usize, Vec<usize>> {
        let mut loans = Map::<usize, Vec<usize>>::default();
        for at in (0..self.map.shards.len()).filter(|at| self.loan_of(*at).is_some()) {
            loans.entry(self.survey.nodes[self.home_of(at)].machine).or_default().push(at);
        }
        loans
    }

    /// How many shards a slow machine should lend.
    fn excess(&self, machine: usize) -> usize {
        let (survey, Machine { strain, is_pressed, .. }) = (&self.survey, &self.survey.machines[machine]);
        let is_borrowed = |at: &usize| survey.nodes[self.home_of(*at)].machine != machine;
        let owned = survey.shards_of(machine).count();
        match survey.shards_of(machine).filter(is_borrowed).count() {
            _ if strain.is_full && strain.delay > 4 * survey.slow_delay() => owned,
            _ if strain.delay > 2 * survey.slow_delay() => owned.div_ceil(2),
            0 if strain.is_full => owned.div_ceil(2),
            0 => owned.div_ceil(3),
            borrowed if *is_pressed => borrowed.max(owned / PART),
            borrowed => borrowed,
        }
    }

    fn shed(&mut self, machine: usize, suspected_for: Micros) {
        let (now, usual) = (self.survey.now, self.survey.usual.delay);
        let Machine { address, strain, is_pressed, .. } = self.survey.machines[machine];
        let lender = self.planner.slowness.lenders.get(address);
        // The wait shrinks over the last third of the way to `LATE`, so that a millisecond does not decide between the two.
        let margin = if is_pressed { 0 } else { (usual + LATE).saturating_sub(strain.delay) };
        let suspicion = (MILD_SUSPICION * 3 * margin / LATE).clamp(SUSPICION, MILD_SUSPICION);
        let is_slight = !is_pressed && strain.delay < usual + EXCESS_DELAY_MIN;
        if is_slight
            || suspected_for < suspicion
            || lender.is_some_and(|lender| now < lender.stepped_at + STEP_INTERVAL)
        {
            return;
        }
        let [delay, usual] = [strain.delay, usual].map(|span| span as f64 / MS as f64);
        let cause = format!("machine {address} is slow: work waits {delay:.1} ms there and {usual:.1} ms on most");
        let is_busy = self.survey.does_more_than(&self.survey.machines[machine], BUSY_PERCENT);
        for _ in 0..self.excess(machine) {
            let (own, most) =
                (self.survey.cpu_per_node(machine, 0), self.survey.mean_cpu * HOT_PERCENT / 100 + CPU_MIN);
            let most = if is_busy { most.min(own - own / 32) } else { most };
            let Some((at, borrower)) = self.best_loan(machine, most) else { return };
            self.lend_to_partner(at, borrower, &cause);
            self.planner.slowness.note_loan(address, FIRST_HOLD, now);
        }
    }

    fn lend_to_partner(&mut self, at: usize, borrower: usize, cause: &str) {
        let address = self.survey.machines[self.survey.nodes[borrower].machine].address;
        self.planner.slowness.borrowed_at.insert(address.into(), self.survey.now);
        self.lend(at, borrower, Loan::ForSlowness, cause);
    }

    fn has_borrowed_much(&self, machine: usize) -> bool {
        let mean = self.survey.mean_cpu;
        self.survey.cpu_per_node(machine, 0) > (mean + mean / PART as u64).max(CPU_MIN)
            && !self.survey.machines[machine].strain.effort.has_time_to_spare()
            && self.planner.slowness.borrowed_at.contains_key(self.survey.machines[machine].address)
    }

    fn pass_on(&mut self, machine: usize) {
        let cause = format!("machine {} has borrowed for a slow one", self.survey.machines[machine].address);
        while self.has_borrowed_much(machine)
            && let own = self.survey.cpu_per_node(machine, 0)
            && let Some((at, borrower)) = self.best_loan(machine, own - own / 32)
        {
            self.lend(at, borrower, Loan::ForSlowness, &cause);
        }
    }

    /// A shard's position, and the member to own it: the one whose machine, and then whose node, has the most room. The nodes
    /// of that machine may then carry `most` on average.
    fn best_loan(&self, machine: usize, most: u64) -> Option<(usize, usize)> {
        let survey = &self.survey;
        // A handover's backlog makes the borrower look slow for a moment, and must not send the same shard on or back.
        let is_newly_lent = |at: usize| self.loan_of(at).is_some() && !self.has_rested(at, WAKE);
        let movable = survey.shards_of(machine).filter(|at| self.is_untouched(*at) && !is_newly_lent(*at));
        let loans = movable.flat_map(|at| survey.others(at).map(move |borrower| (at, borrower)));
        let ranked = loans.filter_map(|(at, borrower)| {
            let (shard, node) = (survey.shards[at], &survey.nodes[borrower]);
            let (other, cpu) = (&survey.machines[node.machine], survey.cpu_per_node(node.machine, shard.cpu));
            let is_able = other.strain.delay <= survey.calm_delay()
                && !other.is_pressed
                && !self.is_shunned(node.machine, survey.machines[machine].is_pressed)
                && cpu <= most
                && node.cpu + shard.cpu <= survey.cpu_limit()
                && node.busy + survey.time_for(shard.cpu) <= SECOND
                && survey.has_room(borrower, shard.bytes);
            let burden = (survey.cpu_per_node(node.machine, 0) + CPU_MIN) * (other.strain.delay + survey.calm_delay());
            is_able.then_some(((burden, Reverse(survey.nodes[shard.carrier].cpu), node.cpu), at, borrower))
        });
        ranked.min().map(|(_, at, borrower)| (at, borrower))
    }

    /// `lent` are the shards that a calm machine is home to, and does not own.
    fn restore(&mut self, machine: usize, lent: &[usize]) {
        let (now, address, cpu) =
            (self.survey.now, self.survey.machines[machine].address, self.cpu_with(machine, lent));
        let Some(lender) = self.planner.slowness.lenders.get(address) else { return };
        let has_waited = now >= lender.slow_at + lender.hold || (lender.stage == Stage::Recalled && cpu < CPU_MIN);
        let is_due = has_waited && now >= lender.stepped_at + RETURN_INTERVAL;
        let may_help = lender.may_help(now) && now >= lender.stepped_at + STEP_INTERVAL;
        let is_over = is_due && now >= lender.stepped_at + lender.hold;
        let (mut count, most) = (0, (self.survey.shards_of(machine).count() + lent.len()).div_ceil(PART));
        for &at in lent {
            let carrier = &self.survey.nodes[self.survey.shards[at].carrier];
            let is_wanted = (is_due && !self.is_kept_away(at)) || (may_help && carrier.is_strained());
            // A borrower that refuses work for what it carries cannot wait for a later step.
            let is_in_step = count < most || (carrier.strain.is_full && carrier.cpu > self.survey.cpu_limit());
            if is_wanted && is_in_step && self.loan_of(at).is_some() && self.fits_home(at) {
                self.give_back(at, &format!("machine {address} has been calm"));
                count += 1;
            }
        }
        let lenders = &mut self.planner.slowness.lenders;
        if let Some(lender) = lenders.get_mut(address).filter(|_| count > 0) {
            lender.stepped_at = now;
        } else if is_over {
            lenders.remove(address);
        }
    }
}
