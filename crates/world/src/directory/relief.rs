//! A slow machine *lends* its shards to their other members, and gets them back when it has long been calm.
//!
//! Machines are compared by how long work waits on them, each against the middle one, so a cluster that is evenly busy
//! moves nothing. Lending only changes which member is first in a shard's list. It copies no data, so it takes about a
//! second, and the slow machine stays a follower, which no commit waits for.
//!
//! A machine that has lent its shards is calm whether or not it is still slow, and only its work can tell. So it gets them
//! back a few at a time, and waits twice as long after each relapse.

use super::{Director, report_interval};
use crate::Strain;
use lanternfall_model::{Incidents, MS, Map, Micros, NodeId, SECOND, ShardMap};
use std::collections::BTreeMap;

/// Long enough for the last step's handovers, and for their effect to be reported.
const STEP_INTERVAL: Micros = 2_500 * MS;
const RETURN_INTERVAL: Micros = 5 * SECOND;
const FIRST_HOLD: Micros = 60 * SECOND;
const HOLD_MAX: Micros = 32 * FIRST_HOLD;
/// A machine gets this part of its shards back at a time.
const RETURNED_PART: usize = 8;
/// With fewer requests a second than this, moving a machine's shards would help no one.
const LOAD_MIN: f64 = 100.0;

/// What the director remembers of a machine that has been slow.
pub struct Relief {
    /// Its own work was too much for it. Otherwise it only passed on the load of what it had borrowed.
    is_weak: bool,
    stepped_at: Micros,
    slow_at: Micros,
    /// How long it must be calm.
    hold: Micros,
    is_returning: bool,
}

impl Relief {
    pub fn new(now: Micros) -> Relief {
        Relief { is_weak: true, stepped_at: now, slow_at: now, hold: FIRST_HOLD, is_returning: false }
    }
}

/// A machine whose nodes have reported lately.
struct Machine {
    /// That of its middle node, in each respect.
    strain: Strain,
    /// Positions in the map of the shards that it is first in line for, and of those that it is home to.
    owned: Vec<usize>,
    homed: Vec<usize>,
}

impl Machine {
    /// Of its usual share, in thousandths.
    fn share(&self) -> usize {
        1_000 * self.owned.len() / self.homed.len().max(1)
    }
}

fn middle(strains: &[Strain]) -> Strain {
    let of = |value: fn(&Strain) -> u64| {
        let mut values = Vec::from_iter(strains.iter().map(value));
        *values.select_nth_unstable((strains.len() - 1) / 2).1
    };
    Strain { delay: of(|it| it.delay), work_per_s: of(|it| it.work_per_s), is_full: of(|it| it.is_full.into()) == 1 }
}

/// Machines are known by their switches' addresses.
fn machine_of(map: &ShardMap, node: NodeId) -> &str {
    map.node(node).map_or("", |node| &node.address)
}

impl Director {
    /// `old` is the map that `map` was made from.
    pub(super) fn relieve(&mut self, old: &ShardMap, map: &mut ShardMap, now: Micros, incidents: &mut Incidents) {
        let mut machines = self.survey(old, now);
        if machines.len() < 3 {
            return;
        }
        let usual = middle(&Vec::from_iter(machines.values().map(|machine| machine.strain)));
        let (slow, calm) = (2 * usual.delay + 4 * MS, 3 * usual.delay / 2 + 2 * MS);
        for name in Vec::from_iter(machines.keys().copied()) {
            let Machine { strain, owned, homed } = &machines[name];
            let (delay, relief) = (strain.delay, self.reliefs.get_mut(name));
            let is_slow = delay > if relief.is_some() { calm } else { slow };
            if let Some(relief) = relief {
                if is_slow || usual.is_full {
                    relief.slow_at = now;
                }
                if now >= relief.slow_at + relief.hold && now >= relief.stepped_at + RETURN_INTERVAL {
                    self.give_back(name, homed, old, now, incidents);
                    continue;
                } else if now < relief.stepped_at + STEP_INTERVAL {
                    continue;
                }
            }
            let observed = owned.iter().filter_map(|at| self.shards.get(&old.shards[*at].id));
            if !is_slow || usual.is_full || observed.map(|it| it.load).sum::<f64>() < LOAD_MIN {
                continue;
            }
            let borrowed = owned.len().saturating_sub(homed.len());
            let count = match borrowed {
                1.. => borrowed.div_ceil(2),
                // A hot shard would be as hot elsewhere. Swaps spread those.
                0 if 2 * strain.work_per_s > 3 * usual.work_per_s => continue,
                0 if delay > 2 * slow || strain.is_full => (2 * owned.len()).div_ceil(3),
                0 => owned.len().div_ceil(3),
            };
            let lent = (0..count).take_while(|_| self.lend_one(name, &mut machines, calm, old, map)).count();
            if lent > 0 {
                let relief = self.reliefs.entry(name.into()).or_insert(Relief { is_weak: false, ..Relief::new(now) });
                let hold = (relief.hold << u8::from(relief.is_returning)).min(HOLD_MAX);
                *relief = Relief { is_weak: relief.is_weak || borrowed == 0, hold, ..Relief::new(now) };
                let [delay, usual] = [delay, usual.delay].map(|span| span as f64 / MS as f64);
                incidents.note(now, "slow machine", || {
                    format!(
                        "{name} lends {lent} shards, because work waits {delay:.1} ms there and {usual:.1} ms on most"
                    )
                });
            }
        }
    }

    fn survey<'a>(&self, map: &'a ShardMap, now: Micros) -> BTreeMap<&'a str, Machine> {
        let mut strains = Map::<&str, Vec<Strain>>::default();
        for node in &map.nodes {
            if let Some(heard) = self.heard.get(&node.id).filter(|heard| now < heard.at + 2 * report_interval(map)) {
                strains.entry(&node.address).or_default().push(heard.strain);
            }
        }
        let machine = |strains: &[Strain]| Machine { strain: middle(strains), owned: Vec::new(), homed: Vec::new() };
        let mut machines: BTreeMap<_, _> = strains.iter().map(|(name, strains)| (*name, machine(strains))).collect();
        for (at, shard) in map.shards.iter().enumerate() {
            let home = map.plan.homes[shard.id as usize];
            machines.get_mut(machine_of(map, shard.members[0])).into_iter().for_each(|it| it.owned.push(at));
            machines.get_mut(machine_of(map, home)).into_iter().for_each(|it| it.homed.push(at));
        }
        machines
    }

    /// Moves a shard to the calm member whose machine, and then whose node, has the least. Says whether there was one.
    fn lend_one(
        &mut self,
        name: &str,
        machines: &mut BTreeMap<&str, Machine>,
        calm: Micros,
        old: &ShardMap,
        map: &mut ShardMap,
    ) -> bool {
        let lender = &machines[name];
        let has_room = |node: NodeId| {
            let name = machine_of(old, node);
            let is_weak = self.reliefs.get(name).is_some_and(|relief| relief.is_weak);
            let is_leaving = old.plan.draining.contains(&node) || old.plan.down.contains(&node);
            let machine = machines.get(name).filter(|_| !is_weak && !is_leaving)?;
            // A borrower passes load on only to one that has less.
            let has_less = lender.share() <= 1_000 || machine.share() < lender.share();
            (machine.strain.delay <= calm && !machine.strain.is_full && has_less).then_some(machine)
        };
        let owned_by =
            |node: NodeId, of: &Machine| of.owned.iter().filter(|at| map.shards[**at].members[0] == node).count();
        let movable =
            lender.owned.iter().filter(|at| map.shards[**at] == old.shards[**at] && self.is_settled(old, **at));
        let moves = movable.flat_map(|at| old.shards[*at].members[1..].iter().map(move |heir| (*at, *heir)));
        let best = moves.filter_map(|(at, heir)| {
            let borrower = has_room(heir)?;
            let kept = owned_by(old.shards[at].members[0], lender);
            Some(((borrower.share(), std::cmp::Reverse(kept), owned_by(heir, borrower)), at, heir))
        });
        let Some((_, at, heir)) = best.min() else { return false };
        let shard = &mut map.shards[at];
        shard.members.rotate_left(1);
        shard.members.sort_by_key(|member| *member != heir);
        self.lent.insert(shard.id, map.plan.homes[shard.id as usize]);
        machines.get_mut(name).expect("it lends").owned.retain(|owned| *owned != at);
        machines.get_mut(machine_of(old, heir)).expect("it has room").owned.push(at);
        true
    }

    /// The planner puts the home first again, once a shard is no longer marked as lent.
    fn give_back(&mut self, name: &str, homed: &[usize], map: &ShardMap, now: Micros, incidents: &mut Incidents) {
        let lent = homed.iter().filter(|at| self.lent.remove(&map.shards[**at].id).is_some());
        let count = lent.take(homed.len().div_ceil(RETURNED_PART)).count();
        let relief = self.reliefs.get_mut(name).expect("only a lender is given shards back");
        if count > 0 {
            (relief.stepped_at, relief.is_returning) = (now, true);
            incidents.note(now, "slow machine", || format!("{name} has been calm, and gets {count} shards back"));
        } else if now >= relief.stepped_at + relief.hold {
            self.reliefs.remove(name);
        }
    }

    /// The map does not mark lent shards, but only those have all their members and another one first.
    pub(super) fn recall_loans(&mut self, map: &ShardMap, voters: &Map<NodeId, Vec<NodeId>>, now: Micros) {
        for shard in &map.shards {
            let home = map.plan.homes[shard.id as usize];
            let has_all = voters.get(&home).is_some_and(|all| all.iter().all(|node| shard.members.contains(node)));
            if has_all && shard.members[0] != home {
                self.lent.insert(shard.id, home);
                self.reliefs.entry(machine_of(map, home).into()).or_insert(Relief::new(now));
            }
        }
    }
}
