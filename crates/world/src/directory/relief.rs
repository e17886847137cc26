//! A slow machine *lends* its shards to their other members, and gets them back when it has long been calm.
//!
//! Machines are compared by how long work waits on them, each against the middle one, so a cluster that is evenly busy
//! moves nothing. Lending only changes which member is first in a shard's list. It copies no data, so it takes about a
//! second, and the slow machine stays a follower, which no commit waits for. Its three partners would each have a third more
//! to do, so they pass some of their own shards on to theirs.
//!
//! A loan must not swamp its borrower. A machine that waits because it does more than others shows what is too much for them
//! too, so it lends only what leaves the borrower with less than it had. One that is slow in itself may load a borrower further.
//!
//! A machine that has lent its shards is calm whether or not it is still slow, and only its work can tell. So it gets them
//! back a few at a time, and waits twice as long after each relapse.

use super::{Director, report_interval};
use crate::Strain;
use crate::intake::LATE;
use lanternfall_model::{Incidents, MS, Map, Micros, NodeId, SECOND, Set, ShardId, ShardMap};
use std::collections::BTreeMap;

/// It takes this many machines to tell which is the odd one.
const MACHINES_MIN: usize = 3;
/// A delay below this harms no one, however it compares.
const DELAY_MIN: Micros = 5 * MS;
/// When load overtakes the whole cluster, the others' reports of it come within this time.
const SUSPICION: Micros = 500 * MS;
/// A handover costs each of its shard's requests far more than a mild delay does, so that must have lasted this long.
const MILD_SUSPICION: Micros = 10 * SECOND;
/// Long enough for the last step's handovers, and for their effect to be reported.
const STEP_INTERVAL: Micros = 2 * SECOND;
/// Machines recover from an overload at different speeds.
const SWAMPED_WAKE: Micros = 5 * SECOND;
const RETURN_INTERVAL: Micros = 5 * SECOND;
const FIRST_HOLD: Micros = 60 * SECOND;
const HOLD_MAX: Micros = 32 * FIRST_HOLD;
/// A machine gets this part of its shards back at a time, and borrows no more than this part for long.
const PART: usize = 8;
/// With fewer requests a second than this, moving a machine's shards would help no one.
const LOAD_MIN: u64 = 100;
/// A machine that does this much of the usual work, in percent, is busy and not slow.
const BUSY_PERCENT: u64 = 115;
/// No loan takes a borrower past this much of the usual load.
const BORROWER_PERCENT: u64 = 150;

#[derive(Default)]
pub struct Reliefs {
    /// The shards that are lent, with their homes.
    pub lent: Map<ShardId, NodeId>,
    lenders: Map<String, Lender>,
    /// Since when each of these machines has looked slow.
    suspects: Map<String, Micros>,
    /// Until then, too many machines have been refusing work for any to borrow.
    swamped_until: Micros,
}

struct Lender {
    stepped_at: Micros,
    slow_at: Micros,
    /// How long it must be calm.
    hold: Micros,
    is_returning: bool,
    /// It lent under an earlier director, so it may have been calm for long. Giving shards back can itself change the director.
    is_recalled: bool,
}

impl Lender {
    fn new(now: Micros) -> Lender {
        Lender { stepped_at: now, slow_at: now, hold: FIRST_HOLD, is_returning: false, is_recalled: false }
    }
}

/// A machine whose nodes have reported lately.
struct Machine {
    /// That of its middle node, in each respect.
    strain: Strain,
    /// At least a quarter of its nodes are refusing work.
    is_pressed: bool,
    /// Requests a second, to the shards that it owns or is home to.
    load: u64,
    /// Those that it serves or is about to, with the shards of a partner that is away.
    carried: u64,
    /// Positions in the map of the shards that it should own now, and of those that it is home to.
    owned: Vec<usize>,
    homed: Vec<usize>,
}

impl Machine {
    /// Of its usual share, in thousandths, if it had `more` shards.
    fn share(&self, more: usize) -> u64 {
        (1_000 * (self.owned.len() + more) / self.homed.len().max(1)) as u64
    }

    fn is_short(&self) -> bool {
        self.owned.len() < self.homed.len()
    }
}

/// The machines, by their switches' addresses, and what the middle one is like.
struct Survey<'a> {
    map: &'a ShardMap,
    machines: BTreeMap<&'a str, Machine>,
    usual: Strain,
    /// The mean of what they carry.
    usual_load: u64,
}

impl Survey<'_> {
    fn calm_delay(&self) -> Micros {
        DELAY_MIN.max(5 * self.usual.delay / 4 + 2 * MS)
    }

    fn slow_delay(&self) -> Micros {
        self.calm_delay() * 5 / 4
    }

    /// One that has lent, or that refuses work, needs less to count as slow.
    fn is_slow(&self, machine: &Machine) -> bool {
        let limit = if machine.is_short() || machine.is_pressed { self.calm_delay() } else { self.slow_delay() };
        machine.strain.delay > limit && machine.load >= LOAD_MIN
    }

    /// The most that one who borrows from `lender` may then carry.
    fn most_for_borrower(&self, lender: &Machine) -> u64 {
        let most = self.usual_load * BORROWER_PERCENT / 100 + LOAD_MIN;
        let is_busy = 100 * lender.strain.work_per_s > BUSY_PERCENT * self.usual.work_per_s;
        if is_busy { most.min(lender.carried - lender.carried / 32) } else { most }
    }

    /// How many shards a slow machine should lend.
    fn excess(&self, Machine { strain, is_pressed, owned, homed, .. }: &Machine) -> usize {
        // A hot shard would be as hot elsewhere. Swaps spread those.
        let is_hot = 2 * strain.work_per_s > 3 * self.usual.work_per_s;
        match owned.len().saturating_sub(homed.len()) {
            borrowed if is_hot => borrowed,
            _ if strain.delay > 4 * self.slow_delay() => owned.len(),
            _ if strain.delay > 2 * self.slow_delay() => (3 * owned.len()).div_ceil(4),
            0 if strain.is_full => (3 * owned.len()).div_ceil(4),
            0 => owned.len().div_ceil(3),
            borrowed if *is_pressed => borrowed.max(homed.len() / PART),
            borrowed => borrowed,
        }
    }
}

fn middle(strains: &[Strain]) -> Strain {
    let of = |value: fn(&Strain) -> u64| {
        let mut values = Vec::from_iter(strains.iter().map(value));
        *values.select_nth_unstable((strains.len() - 1) / 2).1
    };
    Strain { delay: of(|it| it.delay), work_per_s: of(|it| it.work_per_s), is_full: of(|it| it.is_full.into()) == 1 }
}

fn machine_of(map: &ShardMap, node: NodeId) -> &str {
    map.node(node).map_or("", |node| &node.address)
}

impl Director {
    /// `old` is the map that `map` was made from.
    pub(super) fn relieve(&mut self, old: &ShardMap, map: &mut ShardMap, now: Micros, incidents: &mut Incidents) {
        let Some(mut survey) = self.survey(old, now) else {
            let addresses = Set::from_iter(old.nodes.iter().map(|node| &node.address));
            return self.reliefs.lent.retain(|_, _| addresses.len() >= MACHINES_MIN);
        };
        // Then the load is the trouble, and each move would only cost some of what can still be served.
        let full = survey.machines.values().filter(|machine| machine.strain.is_full).count();
        if full > 1 && 3 * full > survey.machines.len() {
            self.reliefs.swamped_until = now + SWAMPED_WAKE;
        }
        self.reliefs.suspects.retain(|name, _| survey.machines.get(&**name).is_some_and(|it| survey.is_slow(it)));
        if now < self.reliefs.swamped_until {
            return self.reliefs.lenders.values_mut().for_each(|lender| lender.slow_at = now);
        }
        let is_any_short = survey.machines.values().any(Machine::is_short);
        for name in Vec::from_iter(survey.machines.keys().copied()) {
            let machine = &survey.machines[name];
            if survey.is_slow(machine) {
                self.shed(name, &mut survey, map, now, incidents);
            } else if machine.owned.len() > machine.homed.len() + machine.homed.len() / PART && machine.load >= LOAD_MIN
            {
                let count = machine.owned.len() - machine.homed.len() - machine.homed.len() / PART;
                if self.lend(name, count, &mut survey, map) > 0 {
                    self.reliefs.lenders.entry(name.into()).or_insert(Lender::new(now));
                }
            } else if machine.is_short() || !is_any_short {
                self.reliefs.give_back(name, machine, old, now, incidents);
            }
        }
    }

    fn shed(&mut self, name: &str, survey: &mut Survey, map: &mut ShardMap, now: Micros, incidents: &mut Incidents) {
        let (machine, Reliefs { lenders, suspects, .. }) = (&survey.machines[name], &mut self.reliefs);
        let is_resting = lenders.get_mut(name).is_some_and(|lender| {
            lender.slow_at = now;
            now < lender.stepped_at + STEP_INTERVAL
        });
        // The wait shrinks over the last third of the way to `LATE`, so that a millisecond does not decide between the two.
        let margin =
            if machine.is_pressed { 0 } else { (survey.usual.delay + LATE).saturating_sub(machine.strain.delay) };
        let suspicion = (MILD_SUSPICION * 3 * margin / LATE).clamp(SUSPICION, MILD_SUSPICION);
        let suspected_at = *suspects.entry(name.into()).or_insert(now);
        if now < suspected_at + suspicion || is_resting {
            return;
        }
        let [delay, usual] = [machine.strain.delay, survey.usual.delay].map(|span| span as f64 / MS as f64);
        let lent = self.lend(name, survey.excess(machine), survey, map);
        if lent > 0 {
            let lender = self.reliefs.lenders.entry(name.into()).or_insert(Lender::new(now));
            *lender = Lender { hold: (lender.hold << u8::from(lender.is_returning)).min(HOLD_MAX), ..Lender::new(now) };
            incidents.note(now, "slow machine", || {
                format!("{name} lends {lent} shards, because work waits {delay:.1} ms there and {usual:.1} ms on most")
            });
        }
    }

    fn survey<'a>(&self, map: &'a ShardMap, now: Micros) -> Option<Survey<'a>> {
        let mut strains = Map::<&str, Vec<Strain>>::default();
        for node in &map.nodes {
            if let Some(heard) = self.heard.get(&node.id).filter(|heard| now < heard.at + 2 * report_interval(map)) {
                strains.entry(&node.address).or_default().push(heard.strain);
            }
        }
        let machine = |strains: &[Strain]| Machine {
            strain: middle(strains),
            is_pressed: 4 * strains.iter().filter(|strain| strain.is_full).count() >= strains.len(),
            load: 0,
            carried: 0,
            owned: Vec::new(),
            homed: Vec::new(),
        };
        let mut machines: BTreeMap<_, _> = strains.iter().map(|(name, strains)| (*name, machine(strains))).collect();
        for (at, shard) in map.shards.iter().enumerate() {
            let home = map.plan.homes[shard.id as usize];
            let owner = if self.reliefs.lent.contains_key(&shard.id) { shard.members[0] } else { home };
            machines.get_mut(machine_of(map, owner)).into_iter().for_each(|it| it.owned.push(at));
            machines.get_mut(machine_of(map, home)).into_iter().for_each(|it| it.homed.push(at));
            let observed = self.shards.get(&shard.id).filter(|_| owner == home);
            if let Some(carrier) = machines.get_mut(machine_of(map, observed.map_or(owner, |it| it.by))) {
                carrier.carried += self.load_of(shard.id);
            }
        }
        for Machine { load, owned, homed, .. } in machines.values_mut() {
            let observed = |at: &usize| self.shards.get(&map.shards[*at].id);
            let of = |shards: &[usize]| {
                shards.iter().filter_map(observed).map(|it| u64::from(it.report.requests_per_s)).sum()
            };
            *load = u64::max(of(owned), of(homed));
        }
        let strains = Vec::from_iter(machines.values().map(|machine| machine.strain));
        let usual_load = machines.values().map(|machine| machine.carried).sum::<u64>() / machines.len().max(1) as u64;
        (machines.len() >= MACHINES_MIN).then(|| Survey { map, machines, usual: middle(&strains), usual_load })
    }

    /// Requests a second. A new owner's first report has none, so the smoothed figure stands in.
    fn load_of(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |it| u64::from(it.report.requests_per_s).max(it.load as u64))
    }

    /// Says how many of `count` shards found a borrower.
    fn lend(&mut self, name: &str, count: usize, survey: &mut Survey, map: &mut ShardMap) -> usize {
        for lent in 0..count {
            let Some((at, heir)) = self.best_loan(name, survey, map) else { return lent };
            let shard = &mut map.shards[at];
            shard.members.rotate_left(1);
            shard.members.sort_by_key(|member| *member != heir);
            let home = map.plan.homes[shard.id as usize];
            _ = if heir == home {
                self.reliefs.lent.remove(&shard.id)
            } else {
                self.reliefs.lent.insert(shard.id, home)
            };
            let (lender, load) = (survey.machines.get_mut(name).expect("it lends"), self.load_of(shard.id));
            lender.owned.retain(|owned| *owned != at);
            lender.carried = lender.carried.saturating_sub(load);
            let borrower = survey.machines.get_mut(machine_of(survey.map, heir)).expect("it has room");
            borrower.owned.push(at);
            borrower.carried += load;
        }
        count
    }

    /// A shard's position, and the member to own it: the one whose machine, and then whose node, has the most room.
    fn best_loan(&self, name: &str, survey: &Survey, map: &ShardMap) -> Option<(usize, NodeId)> {
        let (old, lender) = (survey.map, &survey.machines[name]);
        let with_room = |node: NodeId| {
            let is_leaving = old.plan.draining.contains(&node) || old.plan.down.contains(&node);
            let machine = survey.machines.get(machine_of(old, node)).filter(|it| !it.is_short() && !is_leaving)?;
            let is_better = survey.is_slow(lender) || machine.share(1) < lender.share(0);
            (machine.strain.delay <= survey.calm_delay() && !machine.is_pressed && is_better).then_some(machine)
        };
        let owned_by =
            |node: NodeId, of: &Machine| of.owned.iter().filter(|at| map.shards[**at].members[0] == node).count();
        let is_movable = |at: &&usize| {
            let shard = &old.shards[**at];
            map.shards[**at] == *shard && machine_of(old, shard.members[0]) == name && self.is_settled(old, **at)
        };
        let movable = lender.owned.iter().filter(is_movable);
        let loans = movable.flat_map(|at| old.shards[*at].members[1..].iter().map(move |heir| (*at, *heir)));
        let ranked = loans.filter_map(|(at, heir)| {
            let load = self.load_of(old.shards[at].id);
            let borrower = with_room(heir).filter(|it| it.carried + load <= survey.most_for_borrower(lender))?;
            let burden = borrower.share(1) * (borrower.strain.delay + survey.calm_delay());
            let kept = owned_by(old.shards[at].members[0], lender);
            Some(((burden, std::cmp::Reverse(kept), owned_by(heir, borrower)), at, heir))
        });
        ranked.min().map(|(_, at, heir)| (at, heir))
    }
}

impl Reliefs {
    /// The planner puts the home first again, once a shard is no longer marked as lent.
    fn give_back(&mut self, name: &str, machine: &Machine, map: &ShardMap, now: Micros, incidents: &mut Incidents) {
        let has_waited = |it: &Lender| now >= it.slow_at + it.hold || (it.is_recalled && machine.load < LOAD_MIN);
        let is_due = |it: &&mut Lender| has_waited(it) && now >= it.stepped_at + RETURN_INTERVAL;
        let Some(lender) = self.lenders.get_mut(name).filter(is_due) else { return };
        let lent = machine.homed.iter().filter(|at| self.lent.remove(&map.shards[**at].id).is_some());
        let count = lent.take(machine.homed.len().div_ceil(PART)).count();
        if count > 0 {
            (lender.stepped_at, lender.is_returning) = (now, true);
            incidents.note(now, "slow machine", || format!("{name} has been calm, and gets {count} shards back"));
        } else if now >= lender.stepped_at + lender.hold {
            self.lenders.remove(name);
        }
    }

    /// For a new director. The map does not mark lent shards, but only those have all their members and another first.
    pub fn recall(&mut self, map: &ShardMap, voters: &Map<NodeId, Vec<NodeId>>, now: Micros) {
        for shard in &map.shards {
            let home = map.plan.homes[shard.id as usize];
            let has_all = voters.get(&home).is_some_and(|all| all.iter().all(|node| shard.members.contains(node)));
            if has_all && shard.members[0] != home {
                self.lent.insert(shard.id, home);
                let lender = Lender { is_recalled: true, ..Lender::new(now) };
                self.lenders.entry(machine_of(map, home).into()).or_insert(lender);
            }
        }
    }
}
