//! Holds the grid to its contract, frame by frame, before any meddling.
//!
//! Every frame gets a tag as it leaves its end: a serial number and the true time of its stamp. Resets take their
//! numbers from the same count, so numbers say what came before what.

use super::packet::Flow;
use super::{Address, Cluster};
use lanternfall_grid::Class;
use lanternfall_model::{MS, Map, Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Past the time after which a channel gives up, and that between a client's heartbeats.
const SETTLING: Micros = 16 * SECOND;

#[derive(Clone, Copy)]
pub(super) struct Tag {
    serial: u64,
    stamped_at: Micros,
    /// A delivery does not say.
    pub class: Class,
    pub is_beacon: bool,
}

impl Tag {
    pub const BYTES: usize = 17;

    pub fn of_beacon(self, is_beacon: bool) -> Tag {
        Tag { is_beacon, ..self }
    }

    pub fn put(self, frame: &mut Vec<u8>) {
        frame.extend([self.serial, self.stamped_at].map(u64::to_le_bytes).as_flattened());
        frame.push((self.class as u8) << 1 | u8::from(self.is_beacon));
    }

    pub fn split(frame: &[u8]) -> (&[u8], Tag) {
        let (frame, tag) = frame.split_at(frame.len() - Tag::BYTES);
        let [serial, stamped_at] = [0, 1].map(|at| u64::from_le_bytes(tag.as_chunks().0[at]));
        (frame, Tag { serial, stamped_at, class: Class::ALL[usize::from(tag[16] >> 1)], is_beacon: tag[16] & 1 == 1 })
    }
}

#[derive(Default)]
struct Record {
    on_the_way: VecDeque<u64>,
    newest_arrived: u64,
    /// When the receiver last got a frame that was not late, and when it last got a reset.
    arrived_at: u64,
    reset_at: u64,
    /// From a client, when its node was last told that it is open.
    opened_at: u64,
    /// Those that later ones have passed. A restarted switch may yet be sent them again.
    passed: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct Contract {
    count: u64,
    flows: Map<Flow, Record>,
    /// When each end last started, or was told that everything is reset.
    all_reset_at: Map<Address, u64>,
    breach: Option<String>,
}

impl Contract {
    fn next(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn tag(&mut self, stamped_at: Micros, class: Class) -> Tag {
        Tag { serial: self.next(), stamped_at, class, is_beacon: false }
    }

    pub fn note_sent(&mut self, flow: Flow, tag: Tag) {
        // A node that has been told that a client is closed is owed no more.
        let is_open = || self.flows.get(&flow.back()).is_some_and(|it| it.opened_at > self.reset_at(flow.back()));
        if !tag.is_beacon && (!matches!(flow.to, Address::Client(_)) || is_open()) {
            self.flows.entry(flow).or_default().on_the_way.push_back(tag.serial);
        }
    }

    pub fn note_opened(&mut self, from_client: Flow) {
        self.flows.entry(from_client).or_default().opened_at = self.next();
    }

    /// The flow's receiver has been told of a reset. That covers the flow back, too.
    pub fn note_reset(&mut self, flow: Flow) {
        self.flows.entry(flow).or_default().reset_at = self.next();
    }

    pub fn note_all_reset(&mut self, end: Address) {
        let at = self.next();
        self.all_reset_at.insert(end, at);
    }

    fn reset_at(&self, flow: Flow) -> u64 {
        let of_flow = self.flows.get(&flow).map_or(0, |record| record.reset_at);
        of_flow.max(self.all_reset_at.get(&flow.to).copied().unwrap_or(0))
    }

    /// Says whether the frame follows a gap.
    fn judge_arrival(&mut self, flow: Flow, serial: u64) -> Result<bool, &'static str> {
        let at = self.next();
        let record = self.flows.entry(flow).or_default();
        if serial <= record.newest_arrived {
            record.passed.remove(&serial);
            return (self.reset_at(flow) > serial).then_some(false).ok_or("came late or twice with no reset since");
        }
        let has_gap = record.on_the_way.front().is_some_and(|earliest| *earliest < serial);
        record.passed.extend(std::iter::from_fn(|| record.on_the_way.pop_front_if(|earlier| *earlier < serial)));
        record.on_the_way.pop_front_if(|next| *next == serial);
        record.newest_arrived = serial;
        let arrived_at = std::mem::replace(&mut record.arrived_at, at);
        (!has_gap || self.reset_at(flow) > arrived_at).then_some(has_gap).ok_or("followed a gap with no reset")
    }

    /// A beacon may be lost, late or doubled, but like any frame it may follow a gap only behind a reset.
    fn judge_beacon(&self, flow: Flow, serial: u64) -> Result<bool, &'static str> {
        let gap = self.flows.get(&flow).filter(|it| it.on_the_way.front().is_some_and(|earliest| *earliest < serial));
        gap.is_none_or(|it| self.reset_at(flow) > it.arrived_at).then_some(false).ok_or("passed a frame with no reset")
    }

    /// An end that has yet to be told of the loss of a frame up to `serial`.
    fn untold(&self, flow: Flow, serial: u64) -> Option<Address> {
        let record = &self.flows[&flow];
        let missing = record.on_the_way.iter().rfind(|sent| **sent <= serial).copied();
        let newest_lost = missing.or(record.passed.range(..=serial).next_back().copied()).unwrap_or(0);
        if newest_lost > self.reset_at(flow.back()) {
            return Some(flow.from);
        }
        (missing.is_some() && self.reset_at(flow) < record.arrived_at).then_some(flow.to)
    }
}

impl Cluster {
    /// `sent_after` is by the receiver's clock.
    pub(super) fn judge_arrival(&mut self, flow: Flow, tag: Tag, sent_after: Micros) {
        let mut verdict = match tag.is_beacon {
            true => self.contract.judge_beacon(flow, tag.serial),
            false => self.contract.judge_arrival(flow, tag.serial),
        };
        self.mishaps.gaps += u64::from(verdict == Ok(true));
        for freeze in self.freezes.iter_mut().filter(|freeze| freeze.until <= self.now) {
            if matches!(flow.to, Address::Node(node) if freeze.nodes.contains(&node)) {
                freeze.woke_at.get_or_insert(self.now);
            }
        }
        if let Address::Node(node) = flow.to
            && sent_after > self.machine(self.host(node).machine).clock.monotonic(tag.stamped_at) + self.hidden_age(tag)
        {
            verdict = Err("was given out as younger than it is");
        }
        if let (Err(fault), None) = (verdict, &self.contract.breach) {
            let (now, stamped) = (self.now / MS, tag.stamped_at / MS);
            self.contract.breach = Some(format!("at {now} ms a frame of {flow} from {stamped} ms {fault}"));
        }
    }

    /// How much of a frame's age stopped clocks can hide, at either end or a hop. Links take a second to notice them.
    fn hidden_age(&self, tag: Tag) -> Micros {
        let recent =
            self.freezes.iter().filter(|freeze| tag.stamped_at < freeze.woke_at.unwrap_or(freeze.until) + SECOND);
        recent.map(|freeze| (freeze.until - freeze.from) * 102 / 100).sum()
    }

    /// The first frame that the grid has delivered against its contract.
    pub fn breach(&self) -> Option<&str> {
        self.contract.breach.as_deref()
    }

    /// On a healed cluster, runs until each frame sent so far has arrived, or both its ends have been told of a reset.
    pub fn await_deliveries(&mut self) -> Result<(), String> {
        let serial = self.contract.count;
        let untold = |cluster: &Cluster| -> BTreeMap<Flow, Address> {
            let is_there = |end| !matches!(end, Address::Node(node) if !cluster.is_member(node));
            let flows = cluster.contract.flows.keys().filter(|flow| is_there(flow.from) && is_there(flow.to));
            flows.filter_map(|flow| Some((*flow, cluster.contract.untold(*flow, serial)?))).collect()
        };
        // What a switch lost by restarting is told only at the next contact, which may be in another class.
        for Flow { from, to, class } in untold(self).into_keys() {
            if let (Address::Node(from), Address::Node(to)) = (from, to)
                && [from, to].iter().any(|node| self.machine(self.host(*node).machine).has_restarted())
            {
                self.make_contact(from, to, if class == Class::Log { Class::Bulk } else { Class::Log });
            }
        }
        self.poll_until(SETTLING, |cluster| untold(cluster).is_empty());
        untold(self)
            .pop_first()
            .map_or(Ok(()), |(flow, end)| Err(format!("a frame of {flow} was lost, and {end} never told")))
    }
}
