//! A stream shows all that happens, in its order, and only states that an object has had.

use crate::foresight::{market, set};
use crate::world::{World, buy, world};
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_known_bug::known_bug;
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{ObjectView, Op, Transfer};
use lanternfall_model::{Items, MS, Offer, Principal, Role, SECOND, limits};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Address, ClientIndex, Setup, create_op, event_op};
use lanternfall_world::PeerMessage;
use serde_json::json;

const TABLE: &str = "return {
    play = function(_, event)
        world.emit('your_turn', nil, { to = event.avatar })
        world.emit('game_over')
    end,
    award = function(_, event)
        local cup = world.mint('cup', { properties = { year = 7 } })
        world.trade({ with = event.avatar, give = { [cup] = 1 } })
        return cup
    end,
    hand_on = function(_, event)
        local cup = event.offer.give
        world.trade({ { with = event.avatar, take = cup }, { with = event.args, give = cup } })
    end,
}";

fn hall() -> Cluster {
    let mut cluster = world();
    cluster.deploy("table", TABLE).unwrap();
    cluster.create("hall:table", Some("table"), json!({}), &[]).unwrap();
    cluster
}

fn place(region: Option<&str>) -> Op {
    Op::Place(Box::new(Placing { region: region.map(Into::into), from: None }))
}

fn watcher(cluster: &mut Cluster, follow: impl FnOnce(&mut Cluster, ClientIndex)) -> ClientIndex {
    let client = cluster.add_client(Principal::operator(), false);
    follow(cluster, client);
    cluster.run_for(SECOND);
    client
}

fn updates(cluster: &Cluster, client: ClientIndex) -> impl Iterator<Item = &RegionUpdate> {
    cluster.followed(client).iter().map(|(_, event)| match event {
        Event::Region { update: Ok(update), .. } => update,
        other => panic!("{other:?}"),
    })
}

fn views(cluster: &Cluster, client: ClientIndex) -> Vec<&ObjectView> {
    let mut views: Vec<&ObjectView> = Vec::new();
    for (_, event) in cluster.followed(client) {
        if let Event::View { object: Some(view), .. } = event {
            views.push(view);
        }
    }
    views
}

/// Makes a trade, and the next request before the trade's verdict has reached its other parties.
fn outrun_verdict(cluster: &mut Cluster, trade: (&str, Op), next: (&str, Op)) {
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(trade.0, trade.1).unwrap();
    cluster.await_held();
    let request = cluster.begin(next.0, next.1);
    cluster.run_for(100 * MS);
    cluster.let_go();
    cluster.wait(request).unwrap();
}

#[test]
fn an_emit_for_one_avatar_comes_before_its_objects_later_public_one() {
    let mut cluster = hall();
    cluster.create("ada", None, json!({}), &[]).unwrap();
    cluster.call("ada", place(Some("hall"))).unwrap();
    let client = watcher(&mut cluster, |cluster, client| cluster.follow_region(client, 1, "hall"));
    cluster.call("hall:table", event_op("play", json!(null), Some("ada"), None)).unwrap();
    cluster.run_for(SECOND);
    let heard = Vec::from_iter(updates(&cluster, client).filter_map(|update| match update {
        RegionUpdate::Emit(emit) => Some(emit.name.to_string()),
        _ => None,
    }));
    assert_eq!(heard.len(), 2);
    known_bug(1701, "out of order", || assert_eq!(heard, ["your_turn", "game_over"], "out of order"));
}

#[test]
fn a_view_with_a_write_has_the_purchase_that_was_answered_before_it() {
    let (mut cluster, stall, buyer) = market();
    let client = watcher(&mut cluster, |cluster, client| cluster.follow(client, &buyer));
    outrun_verdict(&mut cluster, (&stall, buy(&buyer, json!(null))), (&buyer, set(json!({ "n": 1 }))));
    let written = views(&cluster, client).into_iter().find(|view| view.state.to_json()["n"] == 1).unwrap();
    known_bug(1702, "no purchase", || assert_eq!(written.items.count(b"apple"), 1, "no purchase"));
}

#[test]
fn no_view_has_two_of_a_unique_item_that_leaves_and_comes_back() {
    let mut cluster = hall();
    let table = cluster.id_on(1, "table");
    cluster.create(&table, Some("table"), json!({}), &[]).unwrap();
    let (ada, bo) = (cluster.object_on(2, "ada", &[]), cluster.object_on(1, "bo", &[]));
    let award = cluster.begin(&table, event_op("award", json!(null), Some(&ada), None));
    let cup = cluster.wait_for_result(award).unwrap();
    let cup = cup.as_str().unwrap();
    let client = watcher(&mut cluster, |cluster, client| cluster.follow(client, &ada));
    let away = event_op("hand_on", json!(bo), Some(&ada), Some(Offer::new(Items::of([(cup, 1)]), Items::NONE)));
    let back = Transfer { to: bo, give: Items::NONE, take: Items::of([(cup, 1)]) };
    outrun_verdict(&mut cluster, (&table, away), (&ada, Op::Transfer(Box::new(back))));
    let most = views(&cluster, client).iter().map(|view| view.items.count(cup.as_bytes())).max().unwrap();
    known_bug(1702, "2 cups", || assert_eq!(most, 1, "{most} cups"));
}

fn call_all(cluster: &mut Cluster, ids: &[String], op: &Op) {
    for some in ids.chunks(500) {
        let begun = Vec::from_iter(some.iter().map(|id| cluster.begin(id, op.clone())));
        begun.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    }
    cluster.run_for(2 * SECOND);
}

#[test]
fn an_avatar_that_found_a_stream_full_is_shown_once_there_is_room() {
    let mut cluster = world();
    let all = Vec::from_iter((0..=limits::AVATARS_PER_STREAM).map(|number| format!("guest{number:05}")));
    let (crowd, last) = all.split_at(limits::AVATARS_PER_STREAM);
    call_all(&mut cluster, &all, &create_op(None, json!({}), &[]));
    let client = watcher(&mut cluster, |cluster, client| cluster.follow_region(client, 1, "hall"));
    let spawns = |it: &Cluster| updates(it, client).filter(|update| matches!(update, RegionUpdate::Spawn(_))).count();
    call_all(&mut cluster, crowd, &place(Some("hall")));
    call_all(&mut cluster, last, &place(Some("hall")));
    assert_eq!(spawns(&cluster), crowd.len());
    call_all(&mut cluster, &crowd[..2_000], &place(None));
    cluster.run_for(10 * SECOND);
    known_bug(1706, "one is left out", || assert_eq!(spawns(&cluster), all.len(), "one is left out"));
}

#[test]
fn a_creator_resumes_a_stream_within_ten_seconds_of_losing_its_gateway() {
    let mut cluster = Cluster::ready(Setup::on_machines(9, 9, 1));
    let mia = Principal::new(Role::Creator, "mia".into());
    let lost = cluster.add_client(mia.clone(), true);
    cluster.run_for(SECOND);
    // The owner's switch would notice the end of a link of its own.
    let ways = cluster.ways_of(lost);
    let hall = cluster.id_on((1..=9).find(|node| !ways.contains(node)).unwrap(), "hall");
    (0..limits::STREAMS_PER_CREATOR).for_each(|tag| cluster.follow_region(lost, tag as u64, &hall));
    cluster.run_for(SECOND);
    let synced = updates(&cluster, lost).filter(|update| matches!(update, RegionUpdate::Synced { .. }));
    assert_eq!(synced.count(), limits::STREAMS_PER_CREATOR);
    for machine in cluster.machines() {
        cluster.network.cut_one_way(Address::Client(lost), Address::Machine(machine));
    }
    ways.into_iter().for_each(|machine| cluster.kill_switch(machine));
    cluster.run_for(9 * SECOND);
    let next = cluster.add_client(mia.clone(), true);
    cluster.follow_region(next, 0, &hall);
    cluster.run_for(SECOND);
    known_bug(1707, "a creator may have", || assert!(updates(&cluster, next).next().is_some()));

    cluster.run_for(30 * SECOND);
    let late = cluster.add_client(mia, true);
    cluster.follow_region(late, 0, &hall);
    cluster.run_for(SECOND);
    assert!(updates(&cluster, late).next().is_some());
}
