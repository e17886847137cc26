//! A stream shows all that happens, in its order, and only states that an object has had.

use crate::foresight::{market, set};
use crate::world::{World, buy, world};
use lanternfall_client::Call;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{ObjectView, Op, Supply, Transfer};
use lanternfall_model::{Items, MS, Name, Offer, Principal, Role, SECOND, limits, region_of};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Address, ClientIndex, Fate, Setup, create_op, event_op};
use lanternfall_world::PeerMessage;
use serde_json::json;

const TABLE: &str = "return {
    play = function(_, event)
        world.emit('your_turn', nil, { to = event.avatar })
        world.emit('game_over')
    end,
    count = function(_, event)
        for n, to in event.args do
            world.emit(`e{n}`, nil, if to == 'all' then nil else { to = to })
        end
    end,
    whisper = function(_, event) world.emit(`e{event.args}`, nil, { to = event.avatar }) end,
    shout = function(_, event) world.emit(`e{event.args}`) end,
    fold = function(_, event)
        world.emit('e1', nil, { to = event.args })
        world.destroy()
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
    assert_eq!(heard, ["your_turn", "game_over"], "out of order");
}

/// The names of the emits, and what else has come but views, past the first `skipped` updates.
fn story(cluster: &Cluster, client: ClientIndex, skipped: usize) -> String {
    let words = updates(cluster, client).skip(skipped).filter_map(|update| match update {
        RegionUpdate::Emit(emit) => Some(emit.name.as_str()),
        RegionUpdate::Missed { .. } => Some("missed"),
        RegionUpdate::Synced { .. } => Some("synced"),
        RegionUpdate::Delete { .. } => Some("delete"),
        _ => None,
    });
    Vec::from_iter(words).join(" ")
}

fn count_shown(cluster: &Cluster, client: ClientIndex) -> i32 {
    let changes = updates(cluster, client).map(|update| match update {
        RegionUpdate::Spawn(_) => 1,
        RegionUpdate::Delete { .. } => -1,
        _ => 0,
    });
    changes.sum()
}

/// A streamed region of node 1 with a table. Nodes 2 and 3 each own an avatar who is there, and node 4 one who is not.
struct Party {
    cluster: Cluster,
    client: ClientIndex,
    skipped: usize,
    table: String,
    avatars: [Name; 3],
}

fn party() -> Party {
    party_in(world())
}

fn party_in(mut cluster: Cluster) -> Party {
    cluster.deploy("table", TABLE).unwrap();
    let inn = cluster.id_on(1, "inn");
    let avatars = [(2, "ada"), (3, "bo"), (4, "cy")].map(|(node, name)| cluster.object_on(node, name, &[]));
    for (avatar, region) in avatars.iter().zip([&inn, &inn, "hall"]) {
        cluster.call(avatar, place(Some(region))).unwrap();
    }
    let table = format!("{inn}:table");
    for id in [&table, &format!("{}:worn.hud", avatars[0])] {
        cluster.create(id, Some("table"), json!({}), &[]).unwrap();
    }
    let client = watcher(&mut cluster, |cluster, client| cluster.follow_region(client, 1, &inn));
    Party { skipped: updates(&cluster, client).count(), cluster, client, table, avatars }
}

#[test]
fn emits_for_avatars_of_several_shards_keep_their_order() {
    let Party { mut cluster, client, skipped, table, avatars: [ada, bo, cy] } = party();
    cluster.event(&table, "count", json!(["all", bo, ada, cy, "all", bo, "nobody", ada, "all"])).unwrap();
    cluster.run_for(500 * MS);
    assert_eq!(story(&cluster, client, skipped), "e1 e2 e3 e5 e6 e8 e9");
}

#[test]
fn an_attachments_emits_for_avatars_keep_their_places_among_its_public_ones() {
    let [for_wearer, for_another] = [0, 1].map(|at| {
        let Party { mut cluster, client, skipped, avatars, .. } = party();
        cluster.event(&format!("{}:worn.hud", avatars[0]), "count", json!(["all", avatars[at], "all"])).unwrap();
        cluster.run_for(500 * MS);
        story(&cluster, client, skipped)
    });
    assert_eq!([for_wearer, for_another], ["e1 e2 e3"; 2]);
}

#[test]
fn an_attachments_emits_wait_only_briefly_for_those_that_the_stream_does_not_get() {
    let Party { mut cluster, client, skipped, avatars: [ada, bo, cy], .. } = party();
    let (hud, neighbour) = (format!("{ada}:worn.hud"), cluster.object_on(2, "di", &[]));
    cluster.event(&hud, "count", json!([cy, bo, ada, "nobody", "all", neighbour, bo, "all"])).unwrap();
    cluster.event(&hud, "fold", json!(bo)).unwrap();
    cluster.run_for(200 * MS);
    assert_eq!(story(&cluster, client, skipped), "e2 e3 e5 e7 e8 e1 delete");
}

#[test]
fn an_attachments_emit_that_is_over_a_second_late_is_passed_with_a_word_and_not_lost() {
    let Party { mut cluster, client, skipped, avatars: [ada, bo, _], .. } = party();
    cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    cluster.event(&format!("{ada}:worn.hud"), "count", json!([bo, "all"])).unwrap();
    cluster.run_for(1_100 * MS);
    assert_eq!(story(&cluster, client, skipped), "missed synced e2");
    cluster.let_go();
    cluster.run_for(2 * SECOND);
    assert_eq!(story(&cluster, client, skipped), "missed synced e2 missed synced e1");
}

#[test]
fn an_emit_that_is_passed_just_after_its_wearer_has_come_is_told_as_such() {
    let Party { mut cluster, client, skipped, table, avatars: [_, bo, cy] } = party();
    let hud = format!("{cy}:worn.hud");
    cluster.create(&hud, Some("table"), json!({}), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    cluster.call(&cy, place(Some(region_of(&table)))).unwrap();
    cluster.event(&hud, "count", json!([bo, cy])).unwrap();
    cluster.let_go();
    let told = story(&cluster, client, skipped).replace("synced", "");
    assert_eq!(Vec::from_iter(told.split_whitespace()), ["e2", "missed", "e1"]);
}

#[test]
fn an_emit_of_an_object_that_the_stream_does_not_show_is_passed_only_with_a_word() {
    let Party { mut cluster, client, skipped, avatars: [ada, bo, _], .. } = party();
    let mailer = cluster.id_on(4, "mailer");
    cluster.create(&mailer, Some("table"), json!({}), &[]).unwrap();
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::Letters(_)) if packet.from == Address::Node(2) => Fate::Hold,
        _ => Fate::Pass,
    });
    cluster.event(&mailer, "count", json!([ada, bo])).unwrap();
    cluster.run_for(100 * MS);
    cluster.let_go();
    cluster.event(&mailer, "count", json!([ada, ada])).unwrap();
    cluster.run_for(100 * MS);
    assert_eq!(story(&cluster, client, skipped), "e2 missed synced e1 e1 e2");
}

/// One client has the wearer, and another takes it on while the emit is being saved.
#[test]
fn a_stream_that_takes_a_wearer_on_waits_for_no_emit_that_it_has_had() {
    let Party { mut cluster, table, avatars: [ada, bo, _], .. } = party();
    for step in 0..60 {
        let client = cluster.add_client(Principal::operator(), false);
        cluster.run_for(100 * MS);
        cluster.follow_region(client, 1, region_of(&table));
        cluster.run_for(step * MS / 10);
        cluster.event(&format!("{ada}:worn.hud"), "count", json!([bo])).unwrap();
        cluster.run_for(1_100 * MS);
        let told = story(&cluster, client, 0);
        assert!(!told.contains("missed"), "step {step}: {told}");
    }
}

/// Each way is stalled in turn, for less than the second after which a stream says `missed`.
#[test]
fn an_attachments_emits_keep_one_order_through_random_stalls() {
    for seed in 0..20 {
        let Party { mut cluster, client, skipped, avatars: [ada, bo, cy], .. } = party();
        let (mut rng, hud, mut owed) = (fastrand::Rng::with_seed(seed), format!("{ada}:worn.hud"), Vec::new());
        for n in 0..40 {
            if n % 4 == 0 {
                let owner = rng.u32(1..=4);
                cluster.intercept(
                    move |packet| if packet.from == Address::Node(owner) { Fate::Stall } else { Fate::Pass },
                );
            }
            let to = [None, Some(&*ada), Some(&*bo), Some(&*cy)][rng.usize(..4)];
            cluster.begin(&hud, event_op(if to.is_some() { "whisper" } else { "shout" }, json!(n), to, None));
            owed.extend((to != Some(&cy)).then(|| format!("e{n}")));
            cluster.run_for(rng.u64(..20) * MS);
            if n % 4 == 3 {
                cluster.let_go();
            }
        }
        assert_eq!(story(&cluster, client, skipped), owed.join(" "), "seed {seed}");
    }
}

#[test]
fn an_attachment_that_is_deleted_while_its_wearer_is_briefly_away_leaves_the_stream() {
    let Party { mut cluster, client, table, avatars: [ada, bo, _], .. } = party();
    let hat = format!("{ada}:worn.hat");
    cluster.create(&hat, None, json!({}), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    cluster.event(&format!("{ada}:worn.hud"), "count", json!([bo])).unwrap();
    cluster.call(&ada, place(None)).unwrap();
    cluster.call(&hat, Op::Delete).unwrap();
    cluster.call(&ada, place(Some(region_of(&table)))).unwrap();
    cluster.let_go();
    assert_eq!(count_shown(&cluster, client), 4, "there are a table, two avatars and a hud");
}

#[test]
fn an_attachments_emit_that_was_slow_to_reach_the_region_does_not_come_behind_a_later_one() {
    let mut cluster = hall();
    let (inn, ada) = (cluster.id_on(1, "inn"), cluster.object_on(2, "ada", &[]));
    let hud = format!("{ada}:worn.hud");
    cluster.create(&hud, Some("table"), json!({}), &[]).unwrap();
    cluster.call(&ada, place(Some(&inn))).unwrap();
    cluster.run_for(SECOND);
    cluster.hold(|message| {
        matches!(message, PeerMessage::Letters(batch) if batch.letters.iter().any(|(_, it)| it.to.contains(':')))
    });
    cluster.event(&hud, "count", json!([ada])).unwrap();
    let client = watcher(&mut cluster, |cluster, client| cluster.follow_region(client, 1, &inn));
    cluster.fail_over(&ada);
    cluster.run_for(SECOND);
    let skipped = updates(&cluster, client).count();
    cluster.event(&hud, "count", json!(["nobody", ada])).unwrap();
    cluster.run_for(100 * MS);
    cluster.let_go();
    let told = story(&cluster, client, skipped);
    assert!(told.starts_with("e2 missed") && told.ends_with("synced") && !told.contains("e1"), "{told}");
}

#[test]
fn an_attachments_emit_for_another_avatar_arrives_though_its_wearer_leaves() {
    let Party { mut cluster, client, skipped, avatars: [ada, bo, _], .. } = party();
    cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    cluster.event(&format!("{ada}:worn.hud"), "count", json!([bo])).unwrap();
    cluster.call(&ada, place(None)).unwrap();
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert!(story(&cluster, client, skipped).contains("e1"));
}

#[test]
fn an_attachments_emits_for_its_wearer_keep_their_order_while_the_stream_takes_that_avatar_on() {
    let Party { mut cluster, client, skipped, table, avatars: [.., cy] } = party();
    let hud = format!("{cy}:worn.hud");
    cluster.create(&hud, Some("table"), json!({}), &[]).unwrap();
    cluster.call(&cy, place(Some(region_of(&table)))).unwrap();
    for n in 0..200 {
        cluster.begin(&hud, event_op("whisper", json!(n), Some(&cy), None));
        cluster.run_for(MS / 5);
    }
    cluster.run_for(500 * MS);
    let heard = story(&cluster, client, skipped);
    assert_eq!(
        Vec::from_iter(heard.split(' ').filter_map(|word| word[1..].parse::<u32>().ok())),
        Vec::from_iter(0..200)
    );
}

#[test]
fn an_attachments_emits_for_each_avatar_keep_their_order_through_random_moves_stalls_and_failovers() {
    for seed in 0..40 {
        let Party { mut cluster, client, table, avatars: [ada, bo, _], .. } = party();
        let (mut rng, hud, mut is_there) = (fastrand::Rng::with_seed(seed), format!("{ada}:worn.hud"), true);
        let mut addressees = Vec::new();
        for n in 0..80 {
            match rng.u8(..40) {
                0..4 => {
                    is_there = !is_there;
                    cluster.call(&ada, place(is_there.then(|| region_of(&table)))).unwrap();
                }
                4 => cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. })),
                5 => cluster.hold(|message| matches!(message, PeerMessage::Letters(_))),
                6..9 => cluster.let_go(),
                _ if n == 40 && seed % 2 == 1 => cluster.fail_over([&*ada, &*bo, &*table][rng.usize(..3)]),
                _ => {}
            }
            let to = [None, Some(&*ada), Some(&*bo)][rng.usize(..3)];
            cluster.call(&hud, event_op(if to.is_some() { "whisper" } else { "shout" }, json!(n), to, None)).unwrap();
            addressees.push(to);
        }
        cluster.let_go();
        cluster.run_for(5 * SECOND);
        let told = story(&cluster, client, 0);
        for to in [None, Some(&*ada), Some(&*bo)] {
            let numbers = told.split(' ').filter_map(|word| word[1..].parse::<usize>().ok());
            let heard = Vec::from_iter(numbers.filter(|n| addressees[*n] == to));
            assert!(heard.is_sorted_by(|a, b| a < b), "seed {seed}, for {to:?}: {heard:?} in {told}");
            let is_whole = heard.len() == addressees.iter().filter(|it| **it == to).count();
            assert!(to != Some(&bo) || is_whole || told.contains("missed"), "seed {seed}: {told}");
        }
        assert_eq!(count_shown(&cluster, client), if is_there { 4 } else { 2 }, "seed {seed}: {told}");
    }
}

#[test]
fn an_emit_for_one_avatar_comes_before_its_objects_delete() {
    let Party { mut cluster, client, skipped, table, avatars: [ada, ..] } = party();
    cluster.event(&table, "fold", json!(ada)).unwrap();
    cluster.run_for(500 * MS);
    assert_eq!(story(&cluster, client, skipped), "e1 delete");
}

#[test]
fn an_avatars_silent_shard_holds_up_later_emits_once_and_the_stream_says_what_it_drops() {
    let Party { mut cluster, client, skipped, table, avatars: [ada, ..] } = party();
    cluster.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    cluster.event(&table, "count", json!([ada, "all"])).unwrap();
    cluster.run_for(1_200 * MS);
    cluster.event(&table, "count", json!([ada, ada, "all"])).unwrap();
    cluster.run_for(100 * MS);
    assert_eq!(story(&cluster, client, skipped), "missed e2 synced missed e3 synced");

    // One that holds up no other is worth waiting for.
    let skipped = updates(&cluster, client).count();
    cluster.event(&table, "count", json!([ada])).unwrap();
    cluster.run_for(2 * SECOND);
    cluster.let_go();
    cluster.run_for(3 * SECOND);
    assert_eq!(story(&cluster, client, skipped), "e1");
}

#[test]
fn a_view_whose_verdict_is_overdue_is_kept_from_old_and_new_readers_and_they_are_told() {
    let (mut cluster, stall, buyer) = market();
    cluster.call(&buyer, place(Some("hall"))).unwrap();
    let readers = |cluster: &mut Cluster| {
        let follower = watcher(cluster, |cluster, client| cluster.follow(client, &buyer));
        (follower, watcher(cluster, |cluster, client| cluster.follow_region(client, 1, "hall")))
    };
    let early = readers(&mut cluster);
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.set_n(&buyer, 1);
    let late = readers(&mut cluster);
    cluster.run_for(500 * MS);
    cluster.let_go();
    cluster.run_for(3 * SECOND);
    for (follower, streamer) in [early, late] {
        let streamed = updates(&cluster, streamer).filter_map(|update| match update {
            RegionUpdate::Spawn(view) | RegionUpdate::View(view) => Some(&**view),
            _ => None,
        });
        for shown in [views(&cluster, follower), streamed.collect()] {
            let written = shown.iter().find(|view| view.state.to_json()["n"] == 1).unwrap();
            assert_eq!(written.items.count(b"apple"), 1);
        }
        assert!(cluster.followed(follower).iter().any(|(_, event)| matches!(event, Event::Interrupted { .. })));
        assert!(story(&cluster, streamer, 0).ends_with("missed synced"));
    }
}

#[test]
fn views_keep_coming_while_purchases_and_writes_overlap_without_a_break() {
    let (mut cluster, stall, buyer) = market();
    for (id, item) in [(&stall, "apple"), (&buyer, "coins")] {
        let supply = Supply { mint: Items::of([(item, 100_000)]), ..Supply::default() };
        cluster.call(id, Op::Supply(Box::new(supply))).unwrap();
    }
    let client = watcher(&mut cluster, |cluster, client| cluster.follow(client, &buyer));
    let tills = Vec::from_iter((0..20).map(|_| cluster.add_client(Principal::operator(), true)));
    for (n, till) in (1..=3_000).zip(tills.iter().cycle()) {
        cluster.submit(*till, Call::new(stall.clone(), buy(&buyer, json!(null))));
        cluster.begin(&buyer, set(json!({ "n": n })));
        cluster.run_for(MS / 2);
        let shown = views(&cluster, client).last().unwrap().state.to_json()["n"].as_u64().unwrap();
        assert!(n - shown < 1_500, "write {n} is made, and {shown} shown");
    }
    assert!(cluster.count(&buyer, "apple") > 100);
}

#[test]
fn a_view_with_a_write_has_the_purchase_that_was_answered_before_it() {
    let (mut cluster, stall, buyer) = market();
    let client = watcher(&mut cluster, |cluster, client| cluster.follow(client, &buyer));
    outrun_verdict(&mut cluster, (&stall, buy(&buyer, json!(null))), (&buyer, set(json!({ "n": 1 }))));
    let written = views(&cluster, client).into_iter().find(|view| view.state.to_json()["n"] == 1).unwrap();
    assert_eq!(written.items.count(b"apple"), 1, "no purchase");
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
    assert_eq!(most, 1, "{most} cups");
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
    assert_eq!(spawns(&cluster), all.len(), "one is left out");
}

#[test]
fn a_creators_quiet_streams_do_not_give_way_to_one_too_many() {
    let mut cluster = hall();
    let client = cluster.add_client(Principal::new(Role::Creator, "mia".into()), true);
    (0..limits::STREAMS_PER_CREATOR).for_each(|tag| cluster.follow_region(client, tag as u64, "hall"));
    cluster.run_for(20 * SECOND);
    cluster.follow_region(client, 99, "hall");
    cluster.run_for(SECOND);
    let ended = cluster.followed(client).iter().filter_map(|(_, event)| match event {
        Event::Region { tag, update: Err(_) } => Some(*tag),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ended), [99]);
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
    assert!(updates(&cluster, next).next().is_some());

    cluster.run_for(30 * SECOND);
    let late = cluster.add_client(mia, true);
    cluster.follow_region(late, 0, &hall);
    cluster.run_for(SECOND);
    assert!(updates(&cluster, late).next().is_some());
}

/// Bug 11417.
#[test]
fn a_stream_stays_full_while_its_region_has_more_avatars_than_it_can_show() {
    let mut cluster = world();
    let all = Vec::from_iter((0..limits::AVATARS_PER_STREAM + 30).map(|number| format!("guest{number:05}")));
    call_all(&mut cluster, &all, &create_op(None, json!({}), &[]));
    // Ten of those that do not fit come after the stream has begun, and sort before all others.
    call_all(&mut cluster, &all[10..], &place(Some("hall")));
    let client = watcher(&mut cluster, |cluster, client| cluster.follow_region(client, 1, "hall"));
    call_all(&mut cluster, &all[..10], &place(Some("hall")));
    call_all(&mut cluster, &all[100..125], &place(None));
    cluster.run_for(10 * SECOND);
    let change = |update: &RegionUpdate| match update {
        RegionUpdate::Spawn(_) => 1,
        RegionUpdate::Delete { .. } => -1,
        _ => 0,
    };
    assert_eq!(updates(&cluster, client).map(change).sum::<i64>(), limits::AVATARS_PER_STREAM as i64);
}
