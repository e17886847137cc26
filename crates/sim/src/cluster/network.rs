//! The state of the network: its delays, its cuts and its weather.
//!
//! A cut or a delay between two stations acts on their links, and the grid must cope. One between two ends acts on
//! their frames alone, whatever way those took: see `meddling`.

use super::Address;
use fastrand::Rng;
use lanternfall_model::{MS, Map, Micros, NodeId};

/// Trouble everywhere at once. Shares are from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f32,
    pub duplication: f32,
    /// Frames that come up to `lateness` late, so that others pass them. So do all duplicates.
    pub reordering: f32,
    pub lateness: Micros,
    /// Packets that hold their link up for as much as `lateness`, as when TCP must send them again.
    pub stalls: f32,
    /// Packets that break their link.
    pub breaks: f32,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Condition {
    /// A count, so that overlapping faults each undo only themselves.
    cuts: u32,
    pub extra_delay: Micros,
}

impl Condition {
    pub fn is_cut(&self) -> bool {
        self.cuts > 0
    }
}

pub struct Network {
    /// One way, on a link between machines and on a client's.
    pub delay: Micros,
    pub client_delay: Micros,
    pub jitter: Micros,
    /// How long after a frame is lost between two ends its sender is told.
    pub reset_delay: Micros,
    pub weather: Weather,
    /// Every beacon is lost, with no reset, as behind a paused hop.
    pub loses_beacons: bool,
    conditions: Map<(Address, Address), Condition>,
}

impl Default for Network {
    fn default() -> Network {
        let (weather, conditions) = Default::default();
        Network {
            delay: 200,
            client_delay: 200,
            jitter: 100,
            reset_delay: 100 * MS,
            weather,
            loses_beacons: false,
            conditions,
        }
    }
}

impl Network {
    fn change(&mut self, from: impl Into<Address>, to: impl Into<Address>) -> &mut Condition {
        self.conditions.entry((from.into(), to.into())).or_default()
    }

    pub fn cut_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>) {
        self.change(from, to).cuts += 1;
    }

    pub fn mend_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>) {
        let condition = self.change(from, to);
        condition.cuts = condition.cuts.saturating_sub(1);
    }

    pub fn slow_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>, extra_delay: Micros) {
        self.change(from, to).extra_delay = extra_delay;
    }

    /// Loses every frame between the two sets, both ways. Clients still reach them all.
    pub fn cut(&mut self, these: &[NodeId], those: &[NodeId]) {
        both_ways(these, those).for_each(|(from, to)| self.cut_one_way(from, to));
    }

    /// Adds a delay to every frame between the two sets, each way.
    pub fn slow(&mut self, these: &[NodeId], those: &[NodeId], extra_delay: Micros) {
        both_ways(these, those).for_each(|(from, to)| self.slow_one_way(from, to, extra_delay));
    }

    pub fn heal(&mut self) {
        self.weather = Weather::default();
        self.loses_beacons = false;
        self.conditions.clear();
    }

    pub(super) fn condition(&self, from: Address, to: Address) -> Condition {
        if self.conditions.is_empty() { None } else { self.conditions.get(&(from, to)).copied() }.unwrap_or_default()
    }

    /// How long something takes over a link between two stations.
    pub(super) fn link_delay(&self, from: Address, to: Address, rng: &mut Rng) -> Micros {
        let is_between_machines = matches!((from, to), (Address::Machine(_), Address::Machine(_)));
        let usual = if is_between_machines { self.delay } else { self.client_delay };
        usual + rng.u64(..=self.jitter) + self.condition(from, to).extra_delay
    }
}

fn both_ways(these: &[NodeId], those: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    let pairs = these.iter().flat_map(move |this| those.iter().map(move |that| (*this, *that)));
    pairs.filter(|(this, that)| this != that).flat_map(|(this, that)| [(this, that), (that, this)])
}
