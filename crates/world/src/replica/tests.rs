//! What an owner's streams say, as their last subscriber reads them. No simulated cluster has enough nodes for a long rest.

use super::Pace;
use super::feeds::{Feeds, Sources};
use crate::context::Link;
use crate::{Feed, Leases, Output, PeerMessage, Subscribe, Terms, View};
use lanternfall_model::limits::Capacities;
use lanternfall_model::{MS, Name, NodeId, NodeInfo, Reign, Routes, ShardId, ShardMap, wire};

/// One shard, whose objects are all at this revision.
struct Saved(u64);

impl Sources for Saved {
    fn owned_shard_of(&self, _: &Name) -> Option<ShardId> {
        Some(0)
    }

    fn reign(&self, _: ShardId) -> Option<(Reign, bool)> {
        Some((1, true))
    }

    fn leases(&self) -> Leases {
        vec![(0, 1)]
    }

    fn saved_view(&self, _: ShardId, id: &Name) -> View {
        View { id: id.clone(), revision: self.0, object: None }
    }
}

pub fn owners_link() -> Link {
    let node = |id: NodeId| {
        let (address, http, machine, zone) = (format!("m{id}:1"), String::new(), format!("m{id}"), String::new());
        NodeInfo { id, address, http, machine, zone, cell: 0 }
    };
    let map = ShardMap::founding((1..=4).map(node).collect(), 1);
    Link::new(1, 1, Routes::new(map.into()), Capacities::default(), 0)
}

fn sent_to(node: NodeId, link: &mut Link) -> Vec<PeerMessage> {
    link.close_frames();
    let frames = link.outputs.drain(..).filter_map(|output| match output {
        Output::Peer { to, frame, .. } => (to == node).then_some(frame),
        Output::Peers { to, frame, .. } | Output::Beacon { to, frame, .. } => to.contains(&node).then_some(frame),
        _ => None,
    });
    let stream: Vec<u8> = frames.flatten().collect();
    let mut rest = &stream[..];
    std::iter::from_fn(|| (!rest.is_empty()).then(|| wire::take(&mut rest).unwrap())).collect()
}

#[test]
fn a_watermark_follows_every_saved_change_however_many_subscribe_and_while_their_topic_rests() {
    for (subscribers, eager) in [1, 9, 2_000].into_iter().flat_map(|count| [(count, false), (count, true)]) {
        let (mut feeds, mut link, stage) = (Feeds::default(), owners_link(), Name::from("stage"));
        let (terms, last) = (Terms { pace: Pace::for_bound(250, eager), held: None }, subscribers + 1);
        for node in 2..=last {
            let changes = vec![(stage.clone(), Some(terms))];
            feeds.handle_subscribe(node, Subscribe { epoch: 1, changes }, &Saved(0), &mut link);
        }
        let (mut streamed, mut watermarks) = (None, 0);
        for saved in 1..400 {
            (link.now, link.unix_ms) = (saved * 3 * MS, saved * 3);
            feeds.mark_all(std::slice::from_ref(&stage));
            feeds.flush(&Saved(saved), &mut link);
            for message in sent_to(last, &mut link) {
                match (message, streamed) {
                    (PeerMessage::Feed(Feed::First { view, .. }), _)
                    | (PeerMessage::Feed(Feed::Update { view, .. }), Some(_)) => streamed = Some(view.revision),
                    (PeerMessage::Feed(Feed::Watermark(..)), Some(streamed)) => {
                        assert_eq!(streamed, saved, "{subscribers} subscribers, eager: {eager}");
                        watermarks += 1;
                    }
                    _ => {}
                }
            }
        }
        assert!(watermarks >= 3, "{subscribers} subscribers got {watermarks} watermarks");
    }
}

#[test]
fn a_stream_may_name_a_shard_that_is_not_yet_in_this_nodes_map() {
    let (mut replicas, mut link, id) = (super::Replicas::default(), owners_link(), Name::from("stage"));
    let owner = link.routes.route(link.routes.shard_of(&id)).node;
    (link.me, link.now) = (owner % 4 + 1, MS);
    replicas.pin(&id, Pace::UNBOUNDED, &link);
    replicas.flush(&mut link);
    let [PeerMessage::Subscribe(Subscribe { epoch, .. })] = sent_to(owner, &mut link)[..] else { panic!("it asks") };
    let view = Saved(1).saved_view(9, &id);
    replicas.handle_feed(
        owner,
        Feed::First { epoch, shard: 9, reign: 1, leased: None, is_held: false, view },
        0,
        &mut link,
    );
    assert!(matches!(sent_to(owner, &mut link)[..], [PeerMessage::WantReading { shard: 9, .. }]));
}

#[test]
fn a_first_view_that_a_partial_replica_has_passed_is_asked_for_again() {
    let (mut replicas, mut link, id) = (super::Replicas::default(), owners_link(), Name::from("stage"));
    let owner = link.routes.route(link.routes.shard_of(&id)).node;
    (link.me, link.now) = (owner % 4 + 1, MS);
    replicas.pin(&id, Pace::UNBOUNDED, &link);
    replicas.accept(Saved(2).saved_view(0, &id), crate::Parts::Items, Default::default(), &mut link);
    for (revision, is_covered) in [(1, false), (2, true)] {
        replicas.flush(&mut link);
        let epoch_of = |message| if let PeerMessage::Subscribe(it) = message { Some(it.epoch) } else { None };
        let epoch = sent_to(owner, &mut link).into_iter().find_map(epoch_of).expect("it asks for the whole");
        let view = Saved(revision).saved_view(0, &id);
        let first = Feed::First { epoch, shard: 0, reign: 1, leased: None, is_held: false, view };
        replicas.handle_feed(owner, first, 0, &mut link);
        assert_eq!(replicas.vouching(&id, 0).0.is_some(), is_covered);
    }
}

/// The true milliseconds at which a node sends watermarks in two seconds, and their numbers.
fn ticks(own_clock: impl Fn(u64) -> u64, wall_clock: impl Fn(u64) -> u64) -> Vec<(u64, u64)> {
    let (mut feeds, mut link, mut ticks) = (Feeds::default(), owners_link(), Vec::new());
    (link.now, link.unix_ms) = (own_clock(0), wall_clock(0));
    let changes = vec![("stage".into(), Some(Terms { pace: Pace::for_bound(250, false), held: None }))];
    feeds.handle_subscribe(2, Subscribe { epoch: 1, changes }, &Saved(0), &mut link);
    for ms in 0..2_000 {
        (link.now, link.unix_ms) = (own_clock(ms), wall_clock(ms));
        feeds.flush(&Saved(0), &mut link);
        link.close_frames();
        let tick = |output| if let Output::Beacon { number, .. } = output { Some((ms, number)) } else { None };
        ticks.extend(link.outputs.drain(..).filter_map(tick));
    }
    ticks
}

#[test]
fn nodes_tick_together_by_their_wall_clocks_and_no_less_often_if_those_are_wrong() {
    let [slow, fast] = [(7, 990), (31_000, 1_010)].map(|(start, rate)| ticks(|ms| start + ms * rate, |ms| 55 + ms));
    assert_eq!((slow.len(), fast.len()), (25, 25));
    assert!(slow.iter().zip(&fast).all(|(slow, fast)| slow.0.abs_diff(fast.0) <= 1 && slow.1 == fast.1));
    assert!(fast.is_sorted_by(|one, next| one.1 + 1 == next.1));
    let set_back = ticks(|ms| ms * MS, |ms| 1_000_000 + ms - ms / 300 * 60_003);
    assert!(set_back.len() >= 23 && set_back.is_sorted_by(|one, next| next.0 - one.0 <= 85), "{set_back:?}");
}

#[test]
fn a_tie_is_renewed_by_a_beacon_and_by_a_frame_if_that_is_lost() {
    let (mut ties, mut link) = (super::ties::Ties::default(), owners_link());
    let mut ask_at = |ms, is_answered| {
        link.now = ms * MS;
        ties.renew(2, 0, 1, 500 * MS, &mut link);
        let [PeerMessage::WantReading { stamp, is_beacon, .. }] = sent_to(2, &mut link)[..] else { panic!("it asks") };
        if is_answered {
            ties.handle_reading(stamp, crate::Reading { shard: 0, reign: 1, clock: link.now }, link.now);
        }
        is_beacon
    };
    let asks =
        [(1, true), (1_000, false), (1_200, true), (2_000, true)].map(|(ms, is_answered)| ask_at(ms, is_answered));
    assert_eq!(asks, [false, true, false, true]);
}
