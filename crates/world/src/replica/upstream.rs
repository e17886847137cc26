//! The subscriber's end of streams: who feeds each shard to this node, and how far its watermarks have come.
//!
//! A shard's changes come from its owner if that is in this node's cell, and otherwise through one member of the
//! cell, its relay for that owner. So a node has about 2√N streams, not N.

use super::{Replicas, longest};
use crate::context::Link;
use crate::{Feed, News, Pace, PeerMessage, Source, Subscribe};
use lanternfall_model::{MS, Map, Micros, Name, NodeId, SECOND, ShardId};

/// A relay that fell silent is passed over for this long.
const SHUN: Micros = 10 * SECOND;
/// Two watermarks and this much more without a word make a stream suspect.
const SILENCE: Micros = 200 * MS;
const DEAD: Micros = 4 * SECOND;
const CHECK_INTERVAL: Micros = 50 * MS;

/// One shard's supply. Any break in it starts a new generation, which covers no replica until that arrives again.
#[derive(Clone, Default)]
pub struct Cover {
    via: Option<NodeId>,
    /// The sender's generation, and this node's own.
    theirs: Option<u64>,
    generation: u64,
    vouched: Micros,
}

struct Stream {
    outgoing: Subscribe,
    incarnation: Option<u32>,
    next_seq: u64,
    heard: Micros,
    period: Micros,
    next_keepalive: Micros,
    is_relay: bool,
}

#[derive(Default)]
pub struct Upstream {
    covers: Vec<Cover>,
    streams: Map<NodeId, Stream>,
    /// Streams with something to send.
    dirty: Vec<NodeId>,
    shunned: Map<NodeId, Micros>,
    /// This node's cell, as of this map version.
    cell: (u64, Vec<NodeId>),
    /// Each node's place among the members of its cell.
    ranks: Map<NodeId, usize>,
    next_check: Micros,
    is_broken: bool,
}

impl Cover {
    fn void(&mut self) {
        (self.theirs, self.generation, self.vouched) = (None, self.generation + 1, 0);
    }
}

impl Upstream {
    /// The latest watermark for replicas that arrived under `source`, or `None` if that supply has ended.
    #[inline]
    pub fn vouched(&self, source: Option<Source>) -> Option<Micros> {
        let source = source?;
        let cover = &self.covers[source.shard as usize];
        (cover.generation == source.generation).then_some(cover.vouched)
    }

    /// What a relay can say of a shard.
    pub fn supply(&self, shard: ShardId) -> Option<(Source, Micros)> {
        let cover = self.covers.get(shard as usize).filter(|cover| cover.vouched > 0)?;
        Some((Source { shard, generation: cover.generation }, cover.vouched))
    }

    /// Who should feed a shard to this node, and whether as a relay.
    fn choose(&mut self, shard: ShardId, link: &Link) -> (NodeId, bool) {
        let (map, owner) = (link.routes.map(), link.routes.route(shard).node);
        if self.cell.0 != map.version {
            let cell = map.node(link.me).map(|node| node.cell);
            let members = map.nodes.iter().filter(|node| Some(node.cell) == cell).map(|node| node.id);
            self.cell = (map.version, members.collect());
            let mut sizes = Map::<u32, usize>::default();
            for node in &map.nodes {
                let size = sizes.entry(node.cell).or_default();
                self.ranks.insert(node.id, *size);
                *size += 1;
            }
        }
        let members = &self.cell.1;
        if members.is_empty() || members.binary_search(&owner).is_ok() {
            return (owner, false);
        }
        // Every member tries relays in the same order, and goes to the owner when its own turn comes, so none loop.
        // The order rests on the map, because members may disagree on who the owner is.
        // An owner's relays have its own rank in their cells, so it is their relay too, and one connection feeds both.
        let rank = self.ranks.get(&link.routes.route(shard).members[0]).copied().unwrap_or(0);
        let mut order = members.iter().cycle().skip(rank % members.len());
        match order.find(|node| **node == link.me || self.shunned.get(node).is_none_or(|until| link.now >= *until)) {
            Some(&relay) if relay != link.me => (relay, true),
            _ => (owner, false),
        }
    }

    pub fn is_relayed(&mut self, shard: ShardId, link: &Link) -> bool {
        self.choose(shard, link).1
    }

    pub fn subscribe(&mut self, id: &Name, pace: Pace, link: &mut Link) {
        let shard = link.routes.shard_of(id);
        let (via, is_relay) = self.choose(shard, link);
        if self.covers.len() <= shard as usize {
            self.covers.resize(shard as usize + 1, Cover::default());
        }
        let cover = &mut self.covers[shard as usize];
        if cover.via.replace(via).is_some_and(|old| old != via) {
            cover.void();
            self.is_broken = true;
        }
        let stream = self.streams.entry(via).or_insert_with(|| Stream {
            outgoing: Subscribe { stream: link.random.u64(..), ..Subscribe::default() },
            incarnation: None,
            next_seq: 0,
            heard: link.now,
            period: CHECK_INTERVAL,
            next_keepalive: 0,
            is_relay,
        });
        stream.is_relay |= is_relay;
        self.next_check = self.next_check.min(link.now + CHECK_INTERVAL);
        self.outgoing(via).expect("just made").add.push((id.clone(), pace, is_relay));
    }

    pub fn unsubscribe(&mut self, id: &Name, source: Option<Source>) {
        let via = source.and_then(|source| self.covers[source.shard as usize].via);
        if let Some(outgoing) = via.and_then(|via| self.outgoing(via)) {
            outgoing.remove.push(id.clone());
        }
    }

    fn outgoing(&mut self, via: NodeId) -> Option<&mut Subscribe> {
        let outgoing = &mut self.streams.get_mut(&via)?.outgoing;
        if outgoing.add.is_empty() && outgoing.remove.is_empty() && outgoing.remove_shards.is_empty() {
            self.dirty.push(via);
        }
        Some(outgoing)
    }

    pub fn reroute(&mut self, shard: ShardId, link: &Link) {
        let Some(via) = self.covers.get(shard as usize).and_then(|cover| cover.via) else { return };
        if self.choose(shard, link).0 != via {
            self.end_cover(shard);
        }
    }

    fn end_cover(&mut self, shard: ShardId) {
        let cover = &mut self.covers[shard as usize];
        cover.via = None;
        cover.void();
        self.is_broken = true;
    }

    fn shards_via(&self, via: NodeId) -> Vec<ShardId> {
        (0..).zip(&self.covers).filter(|(_, cover)| cover.via == Some(via)).map(|(shard, _)| shard).collect()
    }

    fn end_stream(&mut self, via: NodeId) {
        self.streams.remove(&via);
        self.shards_via(via).into_iter().for_each(|shard| self.end_cover(shard));
    }

    /// The cover that news from `from` continues, if `from` is the shard's supplier.
    fn continued(&mut self, from: NodeId, source: Source) -> Option<&mut Cover> {
        let cover = self.covers.get_mut(source.shard as usize).filter(|cover| cover.via == Some(from))?;
        if cover.theirs.is_some_and(|theirs| theirs != source.generation) {
            cover.void();
            self.is_broken = true;
        }
        cover.theirs = Some(source.generation);
        Some(cover)
    }

    pub fn take_broken(&mut self) -> bool {
        std::mem::take(&mut self.is_broken)
    }

    pub fn check_streams(&mut self, link: &mut Link) {
        let now = link.now;
        if now < self.next_check {
            return;
        }
        self.next_check = now + SECOND;
        let mut silent = Vec::new();
        for (&via, stream) in &mut self.streams {
            self.next_check = self.next_check.min(now + stream.period.max(CHECK_INTERVAL));
            if now >= stream.heard + 2 * stream.period + SILENCE {
                silent.push((via, stream.is_relay, now >= stream.heard + DEAD));
            }
            if now >= stream.next_keepalive {
                self.dirty.push(via);
            }
        }
        for (via, is_relay, is_dead) in silent {
            if is_relay {
                self.shunned.retain(|_, until| now < *until);
                self.shunned.insert(via, now + SHUN);
            } else {
                self.shards_via(via).into_iter().for_each(|shard| link.probe(shard));
            }
            if is_relay || is_dead {
                self.end_stream(via);
            }
        }
    }

    pub fn flush(&mut self, link: &mut Link) {
        for via in self.dirty.drain(..) {
            let Some(stream) = self.streams.get_mut(&via) else { continue };
            // Each stamp also renews the sender's estimate of this node's clock, which drift loosens.
            stream.next_keepalive = link.now + (10 * stream.period).clamp(250 * MS, 3 * SECOND);
            let empty = Subscribe { stream: stream.outgoing.stream, ..Subscribe::default() };
            let mut outgoing = std::mem::replace(&mut stream.outgoing, empty.clone());
            outgoing.stamp = link.now;
            let rest = outgoing.add.split_off(outgoing.add.len().min(1_000));
            link.send(via, PeerMessage::Subscribe(outgoing));
            for add in rest.chunks(1_000) {
                link.send(
                    via,
                    PeerMessage::Subscribe(Subscribe { stamp: link.now, add: add.to_vec(), ..empty.clone() }),
                );
            }
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        if self.is_broken || !self.dirty.is_empty() {
            return Some(0);
        }
        (!self.streams.is_empty()).then_some(self.next_check)
    }
}

impl Replicas {
    pub fn handle_feed(&mut self, from: NodeId, feed: Feed, now: Micros) {
        let Some(stream) = self.upstream.streams.get_mut(&from) else { return };
        if stream.outgoing.stream != feed.stream {
            return;
        }
        let is_same = *stream.incarnation.get_or_insert(feed.incarnation) == feed.incarnation;
        if is_same && feed.seq < stream.next_seq {
            return;
        }
        if !is_same || feed.seq > stream.next_seq {
            return self.upstream.end_stream(from);
        }
        (stream.next_seq, stream.heard, stream.period) = (feed.seq + 1, now, u64::from(feed.period_ms) * MS);
        self.upstream.next_check = self.upstream.next_check.min(now + stream.period.max(CHECK_INTERVAL));
        self.handle_news(from, feed.news, feed.sent);
        if feed.period_ms == 0 {
            return self.upstream.end_stream(from);
        }
        for mark in feed.marks {
            match self.upstream.continued(from, mark.source) {
                Some(cover) => cover.vouched = cover.vouched.max(feed.sent.saturating_sub(longest(mark.age))),
                None => self.upstream.outgoing(from).expect("checked above").remove_shards.push(mark.source.shard),
            }
        }
    }

    fn handle_news(&mut self, from: NodeId, news: Vec<News>, sent: Micros) {
        self.warm(news.iter().filter_map(|news| match news {
            News::View { view, .. } => Some(&view.id),
            _ => None,
        }));
        for news in news {
            match news {
                News::View { source, view, age } => {
                    let id = view.id.clone();
                    let ours = self.upstream.continued(from, source).map(|cover| cover.generation);
                    let vouched = age.map_or(0, |age| sent.saturating_sub(longest(age)));
                    match (self.accept(view, vouched), ours) {
                        (Some(replica), Some(generation)) => {
                            replica.source = Some(Source { shard: source.shard, generation });
                            if replica.is_pinned {
                                self.streamed.push((id, true));
                            }
                        }
                        _ => self.upstream.outgoing(from).expect("the stream is open").remove.push(id),
                    }
                }
                News::Ended(id) => {
                    let Some(replica) = self.table.get_mut(&id) else { continue };
                    let covers = &self.upstream.covers;
                    let ended = replica.source.take_if(|source| covers[source.shard as usize].via == Some(from));
                    if ended.is_some() && replica.is_pinned {
                        self.upstream.is_broken = true;
                        self.streamed.push((id, false));
                    }
                }
                News::EndedShard(shard) => {
                    if self.upstream.covers.get(shard as usize).is_some_and(|cover| cover.via == Some(from)) {
                        self.upstream.end_cover(shard);
                    }
                }
            }
        }
    }
}
