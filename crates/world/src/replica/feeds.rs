//! The publisher's end of streams, for an owner and for a relay alike.
//!
//! A change only marks its topic. The view is read when it is sent, so each hop passes on the newest version and no
//! other. Watermarks go out only straight after every marked topic has.

use super::{Replicas, shortest};
use crate::context::Link;
use crate::table::Table;
use crate::{Feed, Mark, News, Pace, PeerMessage, Source, Subscribe, View};
use lanternfall_model::{MS, Map, Micros, Name, NodeId, Reign, SECOND, ShardId};
use std::collections::BTreeMap;

/// A subscriber that has said nothing for this long is forgotten.
const EXPIRY: Micros = 10 * SECOND;

/// The shards that this node owns.
pub trait Sources {
    fn owned_shard_of(&self, id: &Name) -> Option<ShardId>;
    /// The reign, and whether its lease holds now.
    fn reign(&self, shard: ShardId) -> Option<(Reign, bool)>;
    fn saved_view(&self, shard: ShardId, id: &Name) -> View;
}

/// Where a topic's views come from: a shard, and whether by way of this node's replica.
type Supply = (ShardId, bool);

#[derive(Clone)]
struct Topic {
    supply: Supply,
    subscribers: Vec<(NodeId, Pace)>,
    is_marked: bool,
    is_eager: bool,
}

struct Stream {
    id: u64,
    incarnation: u32,
    next_seq: u64,
    /// The subscriber's clock read at least the first when this node's read the second.
    echo: (Micros, Micros),
    heard: Micros,
    /// How many subscriptions want each period, and use each supply.
    periods: BTreeMap<u16, u32>,
    supplies: BTreeMap<Supply, u32>,
    /// Each with the time that vouches for it, which becomes an age when it is sent.
    news: Vec<News>,
    is_urgent: bool,
    next_marks: Micros,
}

#[derive(Default)]
pub struct Feeds {
    topics: Table<Name, Topic>,
    streams: Map<NodeId, Stream>,
    marked: Vec<Name>,
    marked_eager: Vec<Name>,
    /// New subscriptions, which get a first view at once.
    joined: Vec<(NodeId, Name)>,
    urgent: Vec<NodeId>,
    next_marks: Micros,
}

fn count<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K, up: bool) {
    let count = counts.entry(key).or_default();
    *count = if up { *count + 1 } else { *count - 1 };
    if *count == 0 {
        counts.retain(|_, count| *count > 0);
    }
}

/// Owners' and relays' generations must never be equal.
fn owned(shard: ShardId, reign: Reign) -> Source {
    Source { shard, generation: 2 * reign }
}

fn relayed(source: Source) -> Source {
    Source { generation: 2 * source.generation + 1, ..source }
}

impl Stream {
    fn their_time(&self, now: Micros) -> Micros {
        self.echo.0 + shortest(now - self.echo.1)
    }

    fn count(&mut self, supply: Supply, pace: Pace, up: bool) {
        count(&mut self.periods, pace.period_ms, up);
        count(&mut self.supplies, supply, up);
    }

    fn push(&mut self, to: NodeId, news: News, urgent: Option<&mut Vec<NodeId>>) {
        self.news.push(news);
        if let Some(urgent) = urgent.filter(|_| !self.is_urgent) {
            self.is_urgent = true;
            urgent.push(to);
        }
    }

    fn send(&mut self, to: NodeId, mut marks: Vec<Mark>, link: &mut Link) {
        self.is_urgent = false;
        let period_ms = self.periods.first_key_value().map_or(0, |(period, _)| *period);
        let mut rest = std::mem::take(&mut self.news).into_iter();
        loop {
            let (mut news, mut bytes) = (Vec::new(), 0);
            while let Some(mut next) = (bytes < link.capacities.frame_bytes).then(|| rest.next()).flatten() {
                bytes += 64;
                if let News::View { view, age, .. } = &mut next {
                    *age = age.map(|vouched| link.now.saturating_sub(vouched));
                    bytes += view.object.as_ref().map_or(0, |it| it.state.bytes().len() + it.items.0.bytes().len());
                    link.counters.updates_sent += 1;
                }
                news.push(next);
            }
            let is_last = rest.len() == 0;
            let marks = if is_last { std::mem::take(&mut marks) } else { Vec::new() };
            let (stream, incarnation, seq, sent) =
                (self.id, self.incarnation, self.next_seq, self.their_time(link.now));
            link.send(to, PeerMessage::Feed(Feed { stream, incarnation, seq, sent, period_ms, news, marks }));
            self.next_seq += 1;
            if is_last {
                return;
            }
        }
    }
}

impl Feeds {
    pub fn subscriptions(&self) -> usize {
        self.topics.iter().map(|(_, topic)| topic.subscribers.len()).sum()
    }

    /// Returns the objects that this node neither owns nor was asked to relay.
    pub fn handle_subscribe(
        &mut self,
        from: NodeId,
        subscribe: Subscribe,
        sources: &impl Sources,
        replicas: &mut Replicas,
        link: &mut Link,
    ) -> Vec<Name> {
        let now = link.now;
        if self.streams.get(&from).is_some_and(|stream| stream.id != subscribe.stream) {
            self.forget(from, replicas);
        }
        let stream = self.streams.entry(from).or_insert_with(|| Stream {
            id: subscribe.stream,
            incarnation: link.random.u32(..),
            next_seq: 0,
            echo: (subscribe.stamp, now),
            heard: now,
            periods: BTreeMap::new(),
            supplies: BTreeMap::new(),
            news: Vec::new(),
            is_urgent: false,
            next_marks: now,
        });
        self.next_marks = self.next_marks.min(stream.next_marks);
        stream.heard = now;
        if subscribe.stamp > stream.their_time(now) {
            stream.echo = (subscribe.stamp, now);
        }
        // Every removal is confirmed in the stream, because it may have overtaken a later request for the same object.
        for id in subscribe.remove {
            self.end(&id, Some(from), replicas);
        }
        for shard in subscribe.remove_shards {
            self.end_shard(shard, Some(from), replicas);
        }
        let mut misdirected = Vec::new();
        for (id, pace, may_relay) in subscribe.add {
            match sources.owned_shard_of(&id) {
                Some(shard) => self.add(from, id, (shard, false), pace, replicas, link),
                None if may_relay => {
                    self.add(from, id.clone(), (link.routes.shard_of(&id), true), pace, replicas, link)
                }
                None => misdirected.push(id),
            }
        }
        misdirected
    }

    fn add(&mut self, to: NodeId, id: Name, supply: Supply, pace: Pace, replicas: &mut Replicas, link: &mut Link) {
        if self.topics.get(&id).is_some_and(|topic| topic.supply != supply) {
            self.end(&id, None, replicas);
        }
        let topic = self.topics.get_or_insert_with(&id, || {
            if supply.1 {
                replicas.pin(&id, pace, link);
            }
            Topic { supply, subscribers: Vec::with_capacity(1), is_marked: false, is_eager: false }
        });
        if supply.1 {
            replicas.hasten(&id, pace, link);
        }
        let stream = self.streams.get_mut(&to).expect("the caller opened it");
        match topic.subscribers.iter_mut().find(|(node, _)| *node == to) {
            Some((_, old)) => {
                stream.count(supply, *old, false);
                *old = old.with(pace);
                stream.count(supply, *old, true);
            }
            None => {
                stream.count(supply, pace, true);
                topic.subscribers.push((to, pace));
            }
        }
        topic.is_eager |= pace.eager;
        stream.next_marks = stream.next_marks.min(link.now + u64::from(pace.period_ms) * MS);
        self.next_marks = self.next_marks.min(stream.next_marks);
        self.joined.push((to, id));
    }

    /// Removes one subscriber from a topic, or all of them, and returns them.
    fn remove(&mut self, id: &Name, only: Option<NodeId>, replicas: &mut Replicas) -> Vec<NodeId> {
        let Some(topic) = self.topics.get_mut(id) else { return Vec::new() };
        let leaving = topic.subscribers.extract_if(.., |(node, _)| only.is_none_or(|only| only == *node));
        let left = leaving.map(|(node, pace)| {
            self.streams.get_mut(&node).expect("a subscriber has a stream").count(topic.supply, pace, false);
            node
        });
        let left = left.collect();
        if topic.subscribers.is_empty() {
            if topic.supply.1 {
                replicas.unpin(id);
            }
            self.topics.remove(id);
        }
        left
    }

    fn end(&mut self, id: &Name, only: Option<NodeId>, replicas: &mut Replicas) {
        for node in self.remove(id, only, replicas) {
            self.streams.get_mut(&node).expect("it was a subscriber").push(node, News::Ended(id.clone()), None);
        }
    }

    /// Ends the subscriptions to a shard, of one node or of all.
    pub fn end_shard(&mut self, shard: ShardId, only: Option<NodeId>, replicas: &mut Replicas) {
        let mut is_used = false;
        for (&node, stream) in self.streams.iter_mut().filter(|(node, _)| only.is_none_or(|only| only == **node)) {
            if stream.supplies.range((shard, false)..=(shard, true)).next().is_some() {
                stream.push(node, News::EndedShard(shard), Some(&mut self.urgent));
                is_used = true;
            }
        }
        if is_used {
            self.remove_where(|topic| topic.supply.0 == shard, only, replicas);
        }
    }

    fn remove_where(&mut self, chosen: impl Fn(&Topic) -> bool, only: Option<NodeId>, replicas: &mut Replicas) {
        let ids: Vec<Name> = self.topics.iter().filter(|(_, topic)| chosen(topic)).map(|(id, _)| id.clone()).collect();
        ids.iter().for_each(|id| drop(self.remove(id, only, replicas)));
    }

    fn forget(&mut self, node: NodeId, replicas: &mut Replicas) {
        if !self.streams[&node].periods.is_empty() {
            self.remove_where(|topic| topic.subscribers.iter().any(|(to, _)| *to == node), Some(node), replicas);
        }
        self.streams.remove(&node);
    }

    /// These objects' views have changed.
    pub fn mark_all(&mut self, ids: &[Name]) {
        if !self.topics.is_empty() {
            self.topics.warm(ids.iter(), |topic| topic.is_marked.into());
            ids.iter().for_each(|id| self.mark(id));
        }
    }

    #[inline]
    fn mark(&mut self, id: &Name) {
        if let Some(topic) = self.topics.get_mut(id).filter(|topic| !topic.is_marked) {
            topic.is_marked = true;
            (if topic.is_eager { &mut self.marked_eager } else { &mut self.marked }).push(id.clone());
        }
    }

    /// Queues the newest view for one subscriber, or for all.
    fn publish(
        &mut self,
        id: &Name,
        only: Option<NodeId>,
        sources: &impl Sources,
        replicas: &mut Replicas,
        now: Micros,
    ) {
        let Some(topic) = self.topics.get_mut(id) else { return };
        topic.is_marked &= only.is_some();
        let (shard, is_relayed) = topic.supply;
        let news = if is_relayed {
            let replica = replicas.table.get(id).expect("a relayed object is pinned");
            match (replica.source.filter(|_| replicas.upstream.vouched(replica.source).is_some()), &replica.view) {
                (Some(source), Some(view)) if source.shard == shard => {
                    let vouched = replica.vouched(&replicas.upstream);
                    News::View { source: relayed(source), view: view.clone(), age: (vouched > 0).then_some(vouched) }
                }
                // The shard has split since the topic began.
                (Some(_), _) => return self.end(id, None, replicas),
                (None, _) => return,
            }
        } else {
            let (reign, has_lease) = sources.reign(shard).expect("a shard's topics end with its reign");
            News::View {
                source: owned(shard, reign),
                view: sources.saved_view(shard, id),
                age: has_lease.then_some(now),
            }
        };
        for &(node, pace) in topic.subscribers.iter().filter(|(node, _)| only.is_none_or(|only| only == *node)) {
            let stream = self.streams.get_mut(&node).expect("a subscriber has a stream");
            stream.push(node, news.clone(), pace.eager.then_some(&mut self.urgent));
        }
    }

    pub fn flush(&mut self, sources: &impl Sources, replicas: &mut Replicas, link: &mut Link) {
        let now = link.now;
        for (id, is_carried) in std::mem::take(&mut replicas.streamed) {
            match self.topics.get(&id) {
                Some(topic) if topic.supply.1 && is_carried => self.mark(&id),
                Some(topic) if topic.supply.1 => self.end(&id, None, replicas),
                _ => {}
            }
        }
        for (node, id) in std::mem::take(&mut self.joined) {
            self.publish(&id, Some(node), sources, replicas, now);
        }
        for id in std::mem::take(&mut self.marked_eager) {
            self.publish(&id, None, sources, replicas, now);
        }
        if now >= self.next_marks {
            for ids in std::mem::take(&mut self.marked).chunks(64) {
                self.topics.warm(ids.iter(), |topic| topic.subscribers[0].0.into());
                ids.iter().for_each(|id| self.publish(id, None, sources, replicas, now));
            }
            self.send_marks(sources, replicas, link);
        }
        for node in self.urgent.drain(..) {
            if let Some(stream) = self.streams.get_mut(&node).filter(|stream| stream.is_urgent) {
                stream.send(node, Vec::new(), link);
            }
        }
    }

    fn send_marks(&mut self, sources: &impl Sources, replicas: &mut Replicas, link: &mut Link) {
        let now = link.now;
        let mark = |&(shard, is_relayed): &Supply| {
            if is_relayed {
                let (source, vouched) = replicas.upstream.supply(shard)?;
                return Some(Mark { source: relayed(source), age: now.saturating_sub(vouched) });
            }
            let (reign, has_lease) = sources.reign(shard)?;
            has_lease.then_some(Mark { source: owned(shard, reign), age: 0 })
        };
        self.next_marks = Micros::MAX;
        let mut over = Vec::new();
        for (&node, stream) in &mut self.streams {
            if now >= stream.next_marks {
                stream.send(node, stream.supplies.keys().filter_map(mark).collect(), link);
                match stream.periods.first_key_value() {
                    Some((&period_ms, _)) if now < stream.heard + EXPIRY => {
                        // Streams with one period tick together, so the node wakes once for them all.
                        stream.next_marks = (now + 1).next_multiple_of(u64::from(period_ms) * MS);
                    }
                    _ => over.push(node),
                }
            }
            self.next_marks = self.next_marks.min(stream.next_marks);
        }
        over.into_iter().for_each(|node| self.forget(node, replicas));
    }

    pub fn deadline(&self) -> Micros {
        if self.joined.is_empty() && self.marked_eager.is_empty() && self.urgent.is_empty() {
            self.next_marks
        } else {
            0
        }
    }
}
