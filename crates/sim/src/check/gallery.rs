//! Many watches or listens of different objects go through a few faults, at the end of a seed.
//!
//! Virtual time has no CPU, so a storm of questions would stop nothing here. The questions are counted in its place.
//!
//! - While a source is merely late, what a node asks does not grow with the number of its watches.
//! - A failover, a restart or a cut costs a few questions for each watch, and no more however long it lasts.
//! - Watches of a late source are told so. On the healed world each has its object's last version, or `not_found`.
//! - No view is past its bound or goes back. On the healed world each listener hears the next emit.

use super::{Verdict, progress};
use crate::cluster::{Address, Cluster, Crash, Fate, Packet, create_op, event_op};
use fastrand::Rng;
use lanternfall_grid::Class;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, SECOND, format_name};
use lanternfall_world::{Listening, PeerMessage};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

const FANS: usize = 24;
const IDOLS_PER_FAN: usize = 60;
const WATCHES: usize = FANS * IDOLS_PER_FAN;
/// One idol in this many exists.
const SPARSENESS: usize = 10;
const STAGES: usize = 3;
/// What one node may ask in a second while a source is late, and for each watch through a whole fault.
const QUESTIONS_PER_SECOND: usize = 300;
const QUESTIONS_PER_WATCH: usize = 6;
/// Longer than two renewals of a listen, and than the longest pause between two questions to a late source.
const SETTLING: Micros = 6 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    LateStreams,
    Pause,
    Kill,
    Cut,
    RestartOfAll,
}

struct Gallery {
    fans: Vec<Name>,
    idols: Vec<Name>,
    /// `None` if the fans listen.
    max_age_ms: Option<u32>,
    song: u64,
    /// How many objects and topics each node has asked others about.
    questions: Rc<RefCell<Map<Address, usize>>>,
}

pub fn run(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    let mut gallery = Gallery::open(cluster, [Some(250), Some(250), Some(1_000), Some(1), None, None][rng.usize(..6)])?;
    let others = [Mishap::Pause, Mishap::Kill, Mishap::Cut, Mishap::RestartOfAll];
    for mishap in [Mishap::LateStreams, others[rng.usize(..others.len())]] {
        gallery.suffer(cluster, mishap, rng).map_err(|message| format!("{message}, with {mishap:?}"))?;
    }
    cluster.observe(|_| {});
    ask_all(cluster, gallery.fans.iter().map(|id| (id, Op::Delete)))
}

fn questions_in(packet: &Packet) -> usize {
    let count = |message: PeerMessage| match message {
        PeerMessage::Fetch(_) | PeerMessage::WantReading { is_beacon: false, .. } => 1,
        PeerMessage::Subscribe(subscribe) => {
            subscribe.changes.iter().filter(|(_, terms)| terms.is_some()).count().max(1)
        }
        PeerMessage::Listening(message) => match *message {
            Listening::Ask { topics, .. } | Listening::Renew { topics, .. } => topics.len(),
            _ => 0,
        },
        _ => 0,
    };
    if packet.is_between_nodes() { packet.messages().into_iter().map(count).sum() } else { 0 }
}

fn ask_all<'a>(cluster: &mut Cluster, requests: impl Iterator<Item = (&'a Name, Op)>) -> Verdict {
    let begun = Vec::from_iter(requests.map(|(id, op)| (id, cluster.begin(id, op))));
    begun.into_iter().try_for_each(|(id, it)| cluster.wait(it).map(drop).map_err(|error| format!("{id}: {error}")))
}

impl Gallery {
    fn open(cluster: &mut Cluster, max_age_ms: Option<u32>) -> Result<Gallery, String> {
        cluster.tell(format!("the gallery opens, with a bound of {max_age_ms:?} ms"));
        let shards = Vec::from_iter(cluster.map().shards.iter().map(|shard| shard.id));
        let regions = Vec::from_iter(shards.iter().cycle().take(1 + STAGES).map(|it| cluster.id_in(*it, "gallery")));
        let gallery = Gallery {
            fans: (0..FANS).map(|number| format_name!("{}:fan-{number}", regions[0])).collect(),
            idols: (0..WATCHES).map(|number| format_name!("{}:idol-{number}", regions[1 + number % STAGES])).collect(),
            max_age_ms,
            song: 0,
            questions: Rc::default(),
        };
        cluster.deploy("gallery", include_str!("gallery.luau")).map_err(|error| error.to_string())?;
        // Every other object is large, so its replicas are edited in place.
        let creation = |at: usize| {
            let state = json!({ "song": 0, "songs": {}, "words": {}, "lyrics": "la".repeat(at % 2 * 600) });
            create_op(Some("gallery"), state, &[])
        };
        ask_all(cluster, gallery.fans.iter().chain(gallery.real_idols()).zip((0..).map(creation)))?;
        let adore = |ids| event_op("adore", json!({ "ids": ids, "max_age_ms": max_age_ms }), None, None);
        ask_all(cluster, gallery.fans.iter().zip(gallery.idols.chunks(IDOLS_PER_FAN).map(adore)))?;
        cluster.run_for(SETTLING);
        let questions = gallery.questions.clone();
        cluster.observe(move |packet| *questions.borrow_mut().entry(packet.from).or_default() += questions_in(packet));
        Ok(gallery)
    }

    fn real_idols(&self) -> impl Iterator<Item = &Name> {
        self.idols.iter().step_by(SPARSENESS)
    }

    fn sing(&mut self, cluster: &mut Cluster) -> Verdict {
        self.song += 1;
        ask_all(cluster, self.real_idols().map(|id| (id, event_op("sing", json!(self.song), None, None))))
    }

    fn suffer(&mut self, cluster: &mut Cluster, mishap: Mishap, rng: &mut Rng) -> Verdict {
        let owner_of = |id: &Name| cluster.owner_of(id).ok_or(format!("{id} has no owner"));
        let (source, watcher) = (owner_of(&self.idols[0])?, owner_of(&self.fans[0])?);
        let (victim, span) = (if rng.bool() { source } else { watcher }, rng.u64(1_500 * MS..3 * SECOND));
        let (nodes, began) = (Vec::from_iter(cluster.map().nodes.iter().map(|node| node.id)), cluster.now());
        let others = Vec::from_iter(nodes.iter().copied().filter(|node| *node != victim));
        cluster.tell(format!("the gallery suffers {mishap:?} for {} ms", span / MS));
        self.questions.borrow_mut().clear();
        match mishap {
            Mishap::LateStreams => stall_streams(cluster, source, watcher),
            Mishap::Pause => cluster.pause(victim, span),
            Mishap::Kill => cluster.crash(victim, Crash::Kill),
            Mishap::Cut => cluster.network.cut(&[victim], &others),
            Mishap::RestartOfAll => nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss)),
        }
        cluster.run_for(span);
        if mishap == Mishap::LateStreams {
            self.check_questions(cluster.now() - began, 0)?;
            if source != watcher && self.max_age_ms.is_some() {
                let late = Vec::from_iter((0..WATCHES).step_by(SPARSENESS * STAGES));
                self.check_words(cluster, &late, |_| json!("stale"))?;
            }
            self.sing(cluster)?;
        }
        cluster.stop_intercepting();
        cluster.release_held();
        cluster.network.heal();
        nodes.iter().for_each(|node| cluster.start(*node));
        progress::await_ready(cluster)?;
        progress::await_preferred_owners(cluster)?;
        cluster.run_for(SETTLING);
        self.check_questions(cluster.now() - began, QUESTIONS_PER_WATCH * WATCHES)?;
        self.check_last_words(cluster)
    }

    fn check_questions(&self, span: Micros, extra: usize) -> Verdict {
        let most = QUESTIONS_PER_SECOND * (span / MS) as usize / 1_000 + extra;
        for (node, count) in self.questions.borrow().iter() {
            require!(*count <= most, "{node:?} asked {count} questions in {} ms, for {WATCHES} watches", span / MS);
        }
        Ok(())
    }

    fn check_last_words(&mut self, cluster: &mut Cluster) -> Verdict {
        let real = Vec::from_iter((0..WATCHES).step_by(SPARSENESS));
        match self.max_age_ms {
            // No network is quick enough for this bound.
            Some(1) => return self.check_words(cluster, &[], |_| json!(null)),
            Some(_) => {
                let word = |idol| if idol % SPARSENESS == 0 { json!(self.song) } else { json!("not_found") };
                self.check_words(cluster, &Vec::from_iter(0..WATCHES), word)?;
            }
            None => {}
        }
        self.sing(cluster)?;
        cluster.run_for(SECOND);
        self.check_words(cluster, &real, |_| json!(self.song))
    }

    fn check_words(
        &self,
        cluster: &mut Cluster,
        idols: &[usize],
        word: impl Fn(usize) -> serde_json::Value,
    ) -> Verdict {
        for (number, fan) in self.fans.iter().enumerate() {
            let state = cluster.get(fan).map_err(|error| format!("{fan}: {error}"))?.state.to_json();
            require!(state["wrong"].is_null(), "{fan} had too old a view of {}", state["wrong"]);
            for &idol in idols.iter().filter(|idol| *idol / IDOLS_PER_FAN == number) {
                let (id, owed) = (&self.idols[idol], word(idol));
                let had = &state["words"][id.as_str()];
                require!(*had == owed, "the last word that {fan} has of {id} is {had}, and not {owed}");
            }
        }
        Ok(())
    }
}

/// Nothing is lost and no owner changes. The watermarks, updates and emits only wait.
fn stall_streams(cluster: &mut Cluster, from: NodeId, to: NodeId) {
    cluster.intercept(move |packet| {
        let is_late = (packet.from, packet.to, packet.class) == (from.into(), to.into(), Class::Streams);
        if is_late { Fate::Stall } else { Fate::Pass }
    });
}
