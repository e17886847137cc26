//! Copies of objects that other shards own, each with a true upper bound on its age.
//!
//! A replica is *vouched for* at a time on this node's clock: it holds every change that was saved before then. A
//! fetch vouches as of the moment it was sent. A subscription puts the replica under a [`upstream::Cover`], whose
//! watermarks vouch for all of one shard's replicas at once. A node has one replica of an object for all its scripts,
//! and it only moves forward, which keeps versions rising with no state for each reader.

mod feeds;
mod fetch;
mod raises;
mod upstream;

pub use feeds::{Feeds, Sources};
pub use fetch::Waiter;

use crate::context::Link;
use crate::table::{PARTS, Table};
use crate::{Pace, Source, View};
use fetch::Fetches;
use lanternfall_model::{MS, Map, Micros, Name, SECOND, ShardId};
use raises::Raises;
use upstream::Upstream;

/// A replica that nothing has read for this long is dropped, with its subscription.
const IDLE: Micros = 10 * SECOND;
const SWEEP_INTERVAL: Micros = 100 * MS;
/// Once this much has arrived within one round of sweeps, replicas lapse after a second.
const CHURN_BYTES: usize = 256 << 20;
const SUBSCRIBE_AGAIN: Micros = 300 * MS;
/// What a hop may add to an age besides its period. Over slower hops, more reads have to fetch.
const HOP_MS: u32 = 45;

/// The most that a span measured on one clock can last on another. Each is within 1% of true time.
pub fn longest(span: Micros) -> Micros {
    span + span.div_ceil(48)
}

pub fn shortest(span: Micros) -> Micros {
    span - span.div_ceil(48)
}

/// An age to report, never below the true one.
pub fn age_ms(now: Micros, vouched: Micros) -> u32 {
    longest(now.saturating_sub(vouched)).div_ceil(MS).min(u32::MAX.into()) as u32
}

impl Pace {
    /// For what has no age bound. The watermarks only show that the stream is alive.
    pub const UNBOUNDED: Pace = Pace { period_ms: 1_000, eager: true };

    /// Leaves room in the bound for two hops, each with a period and a round trip. Watermarks are most of a large
    /// cluster's packets, so the period is as long as that allows.
    pub fn for_bound(max_age_ms: u32, eager: bool) -> Pace {
        let period_ms = (max_age_ms.saturating_sub(2 * HOP_MS) / 2).max(max_age_ms / 5) / 10 * 10;
        Pace { period_ms: period_ms.clamp(5, 80) as u16, eager }
    }

    fn with(self, other: Pace) -> Pace {
        Pace { period_ms: self.period_ms.min(other.period_ms), eager: self.eager || other.eager }
    }
}

/// Which part of an object a reader needs.
#[derive(Clone, Copy)]
pub enum Part<'a> {
    State,
    Item(&'a str),
    Items,
}

impl Part<'_> {
    /// Whether `items` names any of this part.
    pub fn is_in(self, items: &lanternfall_model::Items) -> bool {
        match self {
            Part::State => false,
            Part::Item(item) => items.count(item.as_bytes()) > 0,
            Part::Items => !items.is_empty(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Need<'a> {
    /// The object that reads, which must see its own changes, and when it asked.
    pub reader: Option<(&'a Name, Micros)>,
    pub part: Part<'a>,
    pub max_age_ms: Option<u32>,
    /// The replica must have been vouched for at this time or later.
    pub since: Micros,
    /// False when a read looks again after waiting, so that one read does not count as two.
    pub is_new: bool,
}

/// What a fetch must be to satisfy a read that missed.
#[derive(Clone, Copy)]
pub struct Miss {
    pub since: Micros,
    pub settle: bool,
    /// The replica is young enough, but lacks a change that the reader has made since.
    pub lacks_own: bool,
}

impl Miss {
    pub fn since(since: Micros) -> Miss {
        Miss { since, settle: false, lacks_own: false }
    }
}

#[derive(Clone)]
struct Replica {
    view: Option<View>,
    vouched: Micros,
    /// Held items are known only as of this time.
    settled: Micros,
    /// An earlier copy on this node may have shown more, so nothing vouched for before this is served.
    not_before: Micros,
    /// When a script here last finished a write, call or trade with the object, and the newest revision of those.
    raised: Micros,
    floor: u64,
    /// When one last ended with an error, which names no revision but may have changed something.
    failed: Micros,
    /// The cover that the replica arrived under.
    source: Option<Source>,
    /// What the subscription asks for, and when it last asked.
    pace: Option<Pace>,
    subscribed: Micros,
    /// 0 if it was never read.
    last_read: Micros,
    is_prefetched: bool,
    is_pinned: bool,
}

impl Replica {
    fn new(now: Micros) -> Replica {
        Replica {
            view: None,
            vouched: 0,
            settled: 0,
            not_before: now,
            raised: 0,
            floor: 0,
            failed: 0,
            source: None,
            pace: None,
            subscribed: 0,
            last_read: 0,
            is_prefetched: false,
            is_pinned: false,
        }
    }

    fn vouched(&self, upstream: &Upstream) -> Micros {
        self.vouched.max(upstream.vouched(self.source).unwrap_or(0))
    }

    /// Subscribes, unless a subscription that is good enough stands or was asked for a moment ago.
    fn subscribe(&mut self, id: &Name, pace: Pace, upstream: &mut Upstream, link: &mut Link) {
        let pace = self.pace.map_or(pace, |old| old.with(pace));
        if self.pace == Some(pace)
            && (upstream.vouched(self.source).is_some() || link.now < self.subscribed + SUBSCRIBE_AGAIN)
        {
            return;
        }
        (self.pace, self.subscribed) = (Some(pace), link.now);
        upstream.subscribe(id, pace, link);
    }
}

#[derive(Default)]
pub struct Replicas {
    table: Table<Name, Replica>,
    /// How many watches, scripts and relayed subscriptions keep each of these subscribed.
    pins: Map<Name, u32>,
    upstream: Upstream,
    fetches: Fetches,
    raises: Raises,
    next_sweep: Micros,
    next_repin: Option<Micros>,
    sweeps: usize,
    churn_bytes: usize,
    /// Readers whose fetches have come back.
    pub woken: Vec<Waiter>,
    /// Pinned replicas that have a newer view.
    pub changed: Vec<Name>,
    /// Pinned replicas that a stream has carried (true) or dropped (false). A relay passes that on.
    pub streamed: Vec<(Name, bool)>,
}

impl Replicas {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// The replica and its age, if it meets the need. An object that is read twice gets subscribed.
    pub fn look(&mut self, id: &Name, need: Need, link: &mut Link) -> Result<(&View, u32), Miss> {
        self.look_past_holds(id, need, 0, link)
    }

    /// The same for a reader who knows that the items were under no hold at `settled`, so later ones add only age.
    pub fn look_past_holds(
        &mut self,
        id: &Name,
        need: Need,
        settled: Micros,
        link: &mut Link,
    ) -> Result<(&View, u32), Miss> {
        let now = link.now;
        let replica = self.table.get_or_insert_with(id, || Replica::new(now));
        if let (true, Some(bound)) = (need.is_new && replica.last_read != 0, need.max_age_ms) {
            replica.subscribe(id, Pace::for_bound(bound, false), &mut self.upstream, link);
        }
        replica.last_read = now.max(1);

        let since = need.since.max(replica.not_before);
        let contents = replica.view.as_ref().and_then(|view| view.object.as_ref());
        let settle = contents.is_some_and(|contents| need.part.is_in(&contents.held));
        let vouched = if settle { replica.settled.max(settled) } else { replica.vouched(&self.upstream) };
        let age_ms = age_ms(now, vouched);
        let is_young = vouched >= since && need.max_age_ms.is_none_or(|bound| age_ms <= bound);
        let own_since = match need.reader {
            Some((reader, asked)) if vouched < replica.raised => {
                let is_shown = !settle && replica.view.as_ref().is_some_and(|view| view.revision >= replica.floor);
                // An error tells the script no version, so only one from before the read can matter to it.
                let all_since = if is_shown { replica.failed.min(asked) } else { replica.raised };
                all_since.min(self.raises.latest(reader, id))
            }
            _ => 0,
        };
        match &replica.view {
            Some(view) if is_young && vouched >= own_since => Ok((view, age_ms)),
            _ => {
                // A fetch that is already out will do, if half the bound is left for its answer to arrive.
                let young = need.max_age_ms.map_or(0, |bound| now.saturating_sub(u64::from(bound) * MS / 2));
                Err(Miss { since: since.max(young).max(own_since), settle, lacks_own: is_young })
            }
        }
    }

    /// Starts loading replicas that are about to be read into the processor's cache.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a Name>) {
        self.table.warm(ids, |replica| {
            let contents = replica.view.as_ref().and_then(|view| view.object.as_ref());
            replica.vouched
                ^ replica.last_read
                ^ contents.map_or(0, |it| it.version ^ it.state.touch() ^ it.items.0.touch())
        });
    }

    /// The newest view, however old.
    pub fn newest(&self, id: &Name) -> Option<&View> {
        self.table.get(id)?.view.as_ref()
    }

    /// Fetches an object that will probably be read soon. `pace` also subscribes to it.
    pub fn prefetch(&mut self, id: &Name, pace: Option<Pace>, link: &mut Link) {
        let now = link.now;
        let replica = self.table.get_or_insert_with(id, || Replica { is_prefetched: true, ..Replica::new(now) });
        if let Some(pace) = pace {
            replica.subscribe(id, pace, &mut self.upstream, link);
        }
        let since = now.saturating_sub(100 * MS).max(replica.not_before);
        if replica.vouched(&self.upstream) < since {
            link.counters.prefetches += 1;
            self.fetch(id, Miss::since(since), None, now);
        }
    }

    /// Fetches an object again if a script here has changed it since `asked`.
    pub fn refresh_if_raised(&mut self, id: &Name, asked: Micros, now: Micros) {
        if self.table.get(id).is_some_and(|replica| replica.raised >= asked) {
            self.fetch(id, Miss::since(now), None, now);
        }
    }

    /// `reader` has finished a write, call or trade, and must see it.
    pub fn raise(&mut self, reader: &Name, id: &Name, revision: Option<u64>, now: Micros) {
        let Some(replica) = (if self.table.is_empty() { None } else { self.table.get_mut(id) }) else { return };
        replica.raised = now;
        match revision {
            Some(revision) => replica.floor = replica.floor.max(revision),
            None => replica.failed = now,
        }
        self.raises.note(reader, id, now);
    }

    /// Keeps the object subscribed, and reports its changes, until `unpin`.
    pub fn pin(&mut self, id: &Name, pace: Pace, link: &mut Link) {
        *self.pins.entry(id.clone()).or_default() += 1;
        self.hasten(id, pace, link);
        self.next_repin.get_or_insert(link.now + SUBSCRIBE_AGAIN);
    }

    /// Makes a pinned object's subscription at least this fast.
    fn hasten(&mut self, id: &Name, pace: Pace, link: &mut Link) {
        let replica = self.table.get_or_insert_with(id, || Replica::new(link.now));
        replica.is_pinned = true;
        replica.subscribe(id, pace, &mut self.upstream, link);
    }

    pub fn unpin(&mut self, id: &Name) {
        let count = self.pins.get_mut(id).expect("every unpin follows a pin");
        *count -= 1;
        if *count == 0 {
            self.pins.remove(id);
            self.table.get_mut(id).expect("a pinned replica never lapses").is_pinned = false;
        }
    }

    /// Takes a view that was vouched for at `vouched`. One that is older than the replica still vouches for it.
    fn accept(&mut self, view: View, vouched: Micros) -> Option<&mut Replica> {
        let replica = self.table.get_mut(&view.id)?;
        replica.vouched = replica.vouched.max(vouched);
        if replica.view.as_ref().is_none_or(|old| view.revision > old.revision) {
            self.churn_bytes += 256 + view.object.as_ref().map_or(0, |contents| contents.state.bytes().len());
            if replica.is_pinned {
                self.changed.push(view.id.clone());
            }
            replica.view = Some(view);
        }
        Some(replica)
    }

    /// The shard has a new owner.
    pub fn reroute(&mut self, shard: ShardId, link: &mut Link) {
        self.fetches.hurry(shard, link);
        self.upstream.reroute(shard, link);
    }

    /// The order of relays rests on the map. A node that kept its old relay could become that relay's own, and the two
    /// would feed each other and never hear the owner.
    pub fn handle_map_changed(&mut self, link: &Link) {
        link.routes.map().shards.iter().for_each(|shard| self.upstream.reroute(shard.id, link));
    }

    /// Runs timers, and sends the fetches and subscriptions that this step has asked for.
    pub fn flush(&mut self, link: &mut Link) {
        self.upstream.check_streams(link);
        if self.upstream.take_broken() {
            self.next_repin = Some(link.now);
        }
        if self.next_repin.is_some_and(|due| link.now >= due) {
            self.repin(link);
        }
        if link.now >= self.next_sweep && self.table.len() > self.pins.len() {
            self.sweep(link);
        }
        self.fetches.flush(link);
        self.upstream.flush(link);
    }

    /// Subscribes again to pinned objects whose streams have broken. Other replicas do so when they are next read.
    fn repin(&mut self, link: &mut Link) {
        self.next_repin = None;
        for id in self.pins.keys() {
            let replica = self.table.get_mut(id).expect("a pinned replica never lapses");
            if self.upstream.vouched(replica.source).is_none() {
                // A relay looks for the owner on behalf of its cell.
                let shard = link.routes.shard_of(id);
                let is_unanswered = link.now >= replica.subscribed + SUBSCRIBE_AGAIN && replica.source.take().is_none();
                if is_unanswered && !self.upstream.is_relayed(shard, link) {
                    link.probe(shard);
                }
                replica.subscribe(id, replica.pace.unwrap_or(Pace::UNBOUNDED), &mut self.upstream, link);
                self.next_repin = Some(link.now + SUBSCRIBE_AGAIN / 3);
            }
        }
    }

    fn sweep(&mut self, link: &mut Link) {
        let pressed = self.churn_bytes > CHURN_BYTES;
        let (idle, interval) = if pressed { (SECOND, SWEEP_INTERVAL / 10) } else { (IDLE, SWEEP_INTERVAL) };
        self.next_sweep = link.now + interval;
        self.sweeps += 1;
        if self.sweeps.is_multiple_of(PARTS) {
            self.churn_bytes = 0;
        }
        self.table.retain_part(self.sweeps, |id, replica| {
            let in_use = replica.is_pinned || link.now < replica.last_read.max(replica.not_before) + idle;
            if !in_use {
                link.counters.prefetches_wasted += u64::from(replica.is_prefetched && replica.last_read == 0);
                self.upstream.unsubscribe(id, replica.source);
            }
            in_use
        });
    }

    pub fn deadline(&self) -> Micros {
        if !(self.changed.is_empty() && self.streamed.is_empty()) {
            return 0;
        }
        let sweep = (self.table.len() > self.pins.len()).then_some(self.next_sweep);
        [sweep, self.next_repin, self.fetches.deadline(), self.upstream.deadline()]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(Micros::MAX)
    }
}
