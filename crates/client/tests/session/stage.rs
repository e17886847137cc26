//! A session, a network and owners that do nothing but number the requests that they apply.

use lanternfall_client::session::{Event, Options};
use lanternfall_client::{Call, Session};
use lanternfall_model::directory::MapNews;
use lanternfall_model::protocol::*;
use lanternfall_model::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Shard {
    pub owner: NodeId,
    pub reign: Reign,
    pub heard: u64,
    pub outcomes: BTreeMap<u64, Outcome>,
    /// The latest request seen in this reign.
    seen: u64,
}

pub struct Stage {
    pub now: Micros,
    pub session: Session,
    pub map: Arc<ShardMap>,
    pub shards: BTreeMap<ShardId, Shard>,
    /// Nodes that hear nothing, with their connections still open.
    pub paused: BTreeSet<NodeId>,
    /// The chance in a hundred that a frame is lost, that it is repeated, and that it is late. Each comes with a reset.
    pub chaos: u64,
    /// Every request that was run, in order.
    pub applied: Vec<(Name, u64)>,
    /// Everything that the session sent.
    pub sent: Vec<(NodeId, ToNode)>,
    pub outcomes: BTreeMap<u64, Outcome>,
    pub events: Vec<Event>,
    next_tag: u64,
    random: u64,
    in_transit: Vec<(Micros, NodeId, bool, Vec<u8>)>,
    resets: Vec<(Micros, NodeId)>,
}

/// Owners never answer an event of this name.
pub const ENDLESS: &str = "endless";

pub fn event(object: &str, name: &str) -> Call {
    Call::new(object, Op::Event { name: name.into(), args: Packed::NIL, avatar: None, offer: None })
}

impl Stage {
    pub fn new(seed: u64, options: Options) -> Stage {
        let text = String::new;
        let node = |id| NodeInfo { id, address: text(), http: text(), machine: text(), zone: text(), cell: 0 };
        let map = Arc::new(ShardMap::founding((1..=5).map(node).collect(), 1));
        let shard =
            |info: &ShardInfo| Shard { owner: info.members[0], reign: 1, heard: 0, outcomes: BTreeMap::new(), seen: 0 };
        Stage {
            now: 0,
            session: Session::new(seed, map.clone(), options),
            shards: map.shards.iter().map(|info| (info.id, shard(info))).collect(),
            map,
            paused: BTreeSet::new(),
            chaos: 0,
            applied: Vec::new(),
            sent: Vec::new(),
            outcomes: BTreeMap::new(),
            events: Vec::new(),
            next_tag: 0,
            random: seed,
            in_transit: Vec::new(),
            resets: Vec::new(),
        }
    }

    pub fn random(&mut self, below: u64) -> u64 {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 33) % below
    }

    pub fn tag(&mut self) -> u64 {
        self.next_tag += 1;
        self.next_tag
    }

    pub fn submit(&mut self, call: Call) -> u64 {
        let tag = self.tag();
        self.session.submit(self.now, tag, call);
        tag
    }

    pub fn code(&self, tag: u64) -> Option<Code> {
        self.outcomes[&tag].as_ref().err().map(|error| error.code)
    }

    pub fn shard(&mut self, object: &str) -> &mut Shard {
        self.shards.get_mut(&self.map.shard_of(object).id).unwrap()
    }

    /// How many requests have been sent, resends included.
    pub fn requests_sent(&self) -> usize {
        self.sent.iter().map(|(_, sent)| if let ToNode::Batch(batch) = sent { batch.requests.len() } else { 0 }).sum()
    }

    pub fn fail_over(&mut self, object: &str) {
        let members = self.map.shard_of(object).members.clone();
        let shard = self.shard(object);
        (shard.reign, shard.seen) = (shard.reign + 1, 0);
        shard.owner = members[(shard.reign as usize - 1) % members.len()];
    }

    /// Gives the upper half of the object's shard to a new one, which inherits its outcomes.
    pub fn split(&mut self, object: &str) {
        let (old, mut map) = (self.map.shard_of(object).clone(), (*self.map).clone());
        let (id, last_slot) = (map.shards.len() as ShardId, map.last_slot(old.first_slot));
        map.shards.push(ShardInfo { id, first_slot: old.first_slot.midpoint(last_slot), ..old.clone() });
        map.shards.sort_by_key(|shard| shard.first_slot);
        map.version += 1;
        self.fail_over(object);
        let parent = &self.shards[&old.id];
        self.shards.insert(id, Shard { outcomes: parent.outcomes.clone(), ..*parent });
        self.map = Arc::new(map);
    }

    /// Hands the session a message at once.
    pub fn tell(&mut self, from: NodeId, message: ToClient) {
        self.session.handle_frame(self.now, from, &wire::encode(&message)).unwrap();
        self.step();
    }

    pub fn run(&mut self, span: Micros) {
        for _ in 0..span / MS {
            self.now += MS;
            let now = self.now;
            for (_, reset) in self.resets.extract_if(.., |(at, _)| *at <= now) {
                self.session.handle_reset(now, |node| node == reset);
            }
            let due: Vec<_> = self.in_transit.extract_if(.., |(at, ..)| *at <= now).collect();
            for (_, node, is_to_node, frame) in due {
                match is_to_node {
                    _ if self.paused.contains(&node) => {}
                    true => self.serve(node, &frame),
                    false => self.session.handle_frame(now, node, &frame).unwrap(),
                }
            }
            self.step();
        }
    }

    fn step(&mut self) {
        if self.session.deadline() <= self.now {
            self.session.step(self.now);
        }
        let mut frames = Vec::new();
        self.session.drain_frames(|node, frame| frames.push((node, frame.to_vec())));
        for (node, frame) in frames {
            assert!(frame.len() <= limits::CLIENT_FRAME_BYTES);
            self.sent.extend(messages(&frame).map(|message| (node, message)));
            self.transmit(node, true, frame);
        }
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Done { tag, outcome } => assert!(self.outcomes.insert(tag, outcome).is_none()),
                other => self.events.push(other),
            }
        }
    }

    fn transmit(&mut self, node: NodeId, is_to_node: bool, frame: Vec<u8>) {
        let copies = u64::from(self.random(100) >= self.chaos) + u64::from(self.random(100) < self.chaos);
        let is_late = self.random(100) < self.chaos;
        if copies != 1 || is_late {
            let at = self.now + self.random(3 * self.chaos + 1) * MS;
            self.resets.push((at, node));
        }
        for copy in 0..copies {
            let at = self.now + MS + if is_late || copy > 0 { self.random(3 * self.chaos + 1) * MS } else { 0 };
            self.in_transit.push((at, node, is_to_node, frame.clone()));
        }
    }

    fn serve(&mut self, node: NodeId, frame: &[u8]) {
        for message in messages(frame) {
            let answer = match message {
                ToNode::Locate { shard } => self.locate(node, shard),
                ToNode::WantMap { .. } => ToClient::Map(MapNews::Whole(self.map.clone())),
                ToNode::Batch(batch) => self.take_batch(node, batch),
                ToNode::FollowChanges { shard, number, .. } => ToClient::Following { shard, number },
                _ => continue,
            };
            self.transmit(node, false, wire::encode(&answer));
        }
    }

    fn locate(&self, node: NodeId, shard: ShardId) -> ToClient {
        let (Shard { owner, reign, .. }, map_version) = (&self.shards[&shard], self.map.version);
        match *owner == node {
            true => ToClient::Owner { shard, reign: *reign, clock_ms: self.now / MS, map_version },
            false => ToClient::NotOwner { shard, hint: None, map_version },
        }
    }

    fn take_batch(&mut self, node: NodeId, batch: Batch) -> ToClient {
        let Batch { shard: id, reign, heard, after, round, requests, .. } = batch;
        let (shard, clock_ms) = (self.shards.get_mut(&id).unwrap(), self.now / MS);
        assert_ne!(reign, 0);
        if (shard.owner, shard.reign) != (node, reign) {
            return self.locate(node, id);
        }
        if requests.iter().any(|request| self.map.shard_of(&request.object).id != id) {
            return ToClient::NotOwner { shard: id, hint: None, map_version: self.map.version };
        }
        shard.heard = shard.heard.max(heard);
        shard.outcomes = shard.outcomes.split_off(&shard.heard);
        if after > shard.seen {
            return ToClient::Gap { shard: id, reign, round };
        }
        let mut answers = Vec::new();
        for Request { seq, born_ms, object, op, .. } in requests {
            shard.seen = shard.seen.max(seq);
            assert!(born_ms <= clock_ms);
            if seq < shard.heard || born_ms + limits::RESEND_WINDOW_MS < clock_ms {
                answers.push((seq, Err(Code::Expired.because("too old"))));
            } else if !matches!(op, Op::Get { .. }) && !matches!(op, Op::Event { name, .. } if name == ENDLESS) {
                let outcome = shard.outcomes.entry(seq).or_insert_with(|| {
                    self.applied.push((object, seq));
                    Ok(Reply::Version(seq))
                });
                answers.push((seq, outcome.clone()));
            }
        }
        ToClient::Answers { shard: id, reign, clock_ms, answers }
    }
}

fn messages(mut frame: &[u8]) -> impl Iterator<Item = ToNode> {
    std::iter::from_fn(move || (!frame.is_empty()).then(|| wire::take(&mut frame).unwrap()))
}
