//! An avatar and a region may have one name, and neither's game server reaches what is the other's.

use crate::strangers::code;
use lanternfall_client::Call;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::presence::{Placing, Regions};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Name, Principal, Role, SECOND};
use lanternfall_sim::cluster::event_op;
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};

const IDS: [&str; 3] = ["south", "south:worn.hud", "south:well"];

/// The avatar `south` is in `region`, on the stay that this returns.
fn namesakes(region: &str) -> (Cluster, u64) {
    let mut cluster = Cluster::ready(Setup::new(5, 4));
    cluster.deploy("thing", "return { touch = function() end, beep = function() world.emit('beep') end }").unwrap();
    for id in IDS {
        cluster.create(id, Some("thing"), json!({}), &[]).unwrap();
    }
    let Ok(Reply::Stay(Some(stay))) = cluster.call("south", Op::Place(Box::new(Placing::to(region)))) else { panic!() };
    (cluster, stay.number)
}

fn server_of(pattern: &str) -> Principal {
    Principal { regions: Regions::of([pattern]).unwrap(), ..Principal::new(Role::Game, "server".into()) }
}

fn streamed(cluster: &mut Cluster, region: &str) -> Vec<Name> {
    let server = cluster.add_client(server_of(region), false);
    cluster.follow_region(server, 1, region);
    cluster.run_for(SECOND);
    let spawned = |event: &Event| match event {
        Event::Region { update: Ok(RegionUpdate::Spawn(view)), .. } => Some(view.id.clone()),
        _ => None,
    };
    cluster.followed(server).iter().filter_map(|it| spawned(&it.1)).collect()
}

#[test]
fn each_server_reaches_only_its_own_side_of_a_shared_name() {
    let (mut cluster, stay) = namesakes("north");
    let denied = Some(Code::Denied);
    for (pattern, expected) in [("nor*", [None, None, denied]), ("sou*", [denied, denied, None])] {
        let server = cluster.add_client(server_of(pattern), false);
        for op in [event_op("touch", Json::Null, None, None), Op::Get { items: true }] {
            let refusals = IDS.map(|id| {
                let request = cluster.submit(server, Call::new(id, op.clone()).stay(Some(stay)));
                code(cluster.wait(request))
            });
            assert_eq!(refusals, expected, "{pattern}");
        }
    }
    assert_eq!(IDS.map(|id| server_of("sou*").check_follow(id).is_ok()), [false, false, true]);
}

#[test]
fn each_stream_shows_only_its_own_side_of_a_shared_name() {
    let (mut cluster, _) = namesakes("north");
    assert_eq!(streamed(&mut cluster, "south"), ["south:well"]);
    assert_eq!(streamed(&mut cluster, "north"), ["south", "south:worn.hud"]);
}

#[test]
fn a_stream_shows_an_avatar_who_is_in_the_region_of_its_own_name() {
    let (mut cluster, _) = namesakes("south");
    assert_eq!(streamed(&mut cluster, "south"), ["south", "south:well", "south:worn.hud"]);
}

#[test]
fn a_stream_follows_an_avatar_into_and_out_of_the_region_of_its_own_name() {
    let (mut cluster, _) = namesakes("north");
    let server = cluster.add_client(server_of("south"), false);
    cluster.follow_region(server, 1, "south");
    for region in ["north", "south", "north"] {
        cluster.call("south", Op::Place(Box::new(Placing::to(region)))).unwrap();
        cluster.event("south:worn.hud", "beep", Json::Null).unwrap();
        cluster.run_for(SECOND);
    }
    let told = cluster.followed(server).iter().filter_map(|(_, event)| match event {
        Event::Region { update: Ok(RegionUpdate::Spawn(view)), .. } => Some(format!("+{}", view.id)),
        Event::Region { update: Ok(RegionUpdate::Delete { id }), .. } => Some(format!("-{id}")),
        Event::Region { update: Ok(RegionUpdate::Emit(emit)), .. } => Some(emit.name.to_string()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), ["+south:well", "+south", "+south:worn.hud", "beep", "-south", "-south:worn.hud"]);
}

#[test]
fn a_regions_listing_names_nothing_of_an_avatar_who_is_elsewhere() {
    let (mut cluster, _) = namesakes("north");
    let server = cluster.add_client(server_of("south"), false);
    let request = cluster.submit(server, Call::new("south", Op::List { after: Name::default(), limit: 10 }));
    let Ok(Reply::Ids(ids)) = cluster.wait(request) else { panic!() };
    assert_eq!(ids, ["south:well"]);
}
