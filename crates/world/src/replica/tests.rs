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

fn owners_link() -> Link {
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
            link.now = saved * 3 * MS;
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
    replicas.pin(&id, Pace::UNBOUNDED, &mut link);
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
