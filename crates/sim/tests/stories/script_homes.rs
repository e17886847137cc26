//! Promise 5, for the node that keeps a script.

use crate::world::{World, world, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Op;
use lanternfall_model::{
    Code, Error, MS, Micros, NodeId, OPERATOR, Principal, Role, SECOND, ShardInfo, script_object_id,
};
use lanternfall_sim::cluster::{Address, Crash, Fate, create_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{CodeMessage, PeerMessage};
use serde_json::{Value as Json, json};

const THING: &str = "return {
    blink = function() end,
    plant = function(self, event) world.call(world.spawn({ name = event.args, script = event.args }), 'blink') end,
}";

#[test]
fn a_scripts_first_use_does_not_wait_for_the_node_that_keeps_it() {
    let mut cluster = world();
    let is_kept_on_3 = |name: &String| cluster.owner_of(&script_object_id(OPERATOR, name)) == Some(3);
    let flowers: Vec<String> = (0..).map(|number| format!("flower{number}")).filter(is_kept_on_3).take(2).collect();
    let garden = cluster.id_on(1, "garden");
    for name in flowers.iter().map(String::as_str).chain(["garden"]) {
        cluster.deploy(name, THING).unwrap();
    }
    cluster.create(&garden, Some("garden"), json!({}), &[]).unwrap();
    cluster.run_for(2 * SECOND);
    let mut time_to_plant = |flower: &str, pause| {
        cluster.pause(3, pause);
        let began = cluster.now();
        cluster.event(&garden, "plant", json!(flower)).unwrap();
        cluster.now() - began
    };
    let (usual, paused) = (time_to_plant(&flowers[0], 1), time_to_plant(&flowers[1], 3 * SECOND));
    assert!(paused < usual + 5 * MS, "the spawn waited for the script's home: {paused} µs against {usual}");
}

#[test]
fn first_uses_in_a_row_do_not_add_up_their_waits() {
    let mut cluster = world();
    let (flowers, garden) = (kept_on(&cluster, 3, OPERATOR, 24), cluster.id_on(1, "garden"));
    for name in flowers.iter().map(String::as_str).chain(["garden"]) {
        cluster.deploy(name, THING).unwrap();
    }
    cluster.create(&garden, Some("garden"), json!({}), &[]).unwrap();
    cluster.run_for(2 * SECOND);
    let mut time_to_plant = |flowers: &[String], pause| {
        cluster.pause(3, pause);
        let began = cluster.now();
        flowers.iter().for_each(|flower| _ = cluster.event(&garden, "plant", json!(flower)).unwrap());
        cluster.now() - began
    };
    let (usual, paused) = (time_to_plant(&flowers[..12], 1), time_to_plant(&flowers[12..], 3 * SECOND));
    assert!(paused < usual + 100 * MS, "{paused} µs against {usual}");
}

#[test]
fn a_late_home_does_not_slow_first_uses_from_the_others() {
    let mut cluster = world_of(Setup::new(9, 1));
    let (flowers, garden) = (Vec::from_iter((0..80).map(|n| format!("flower{n}"))), cluster.id_on(1, "garden"));
    for name in flowers.iter().map(String::as_str).chain(["garden"]) {
        cluster.deploy(name, THING).unwrap();
    }
    cluster.create(&garden, Some("garden"), json!({}), &[]).unwrap();
    let mut time_to_plant = |flowers: &[String], pause| {
        cluster.run_for(3 * SECOND);
        cluster.pause(3, pause);
        let began = cluster.now();
        let plantings = Vec::from_iter(flowers.iter().map(|it| cluster.begin_event(&garden, "plant", json!(it))));
        plantings.into_iter().for_each(|planting| _ = cluster.wait(planting).unwrap());
        cluster.now() - began
    };
    let (usual, paused) = (time_to_plant(&flowers[..40], 1), time_to_plant(&flowers[40..], 3 * SECOND));
    assert!(paused < usual + 60 * MS, "{paused} µs against {usual}");
}

/// Well short of a failover.
const PROMPT: Micros = 150 * MS;

pub fn edition(number: u64) -> String {
    format!("return {{ which = function() return {number} end }}")
}

/// Names of the creator's scripts that `node` keeps.
pub fn kept_on(cluster: &Cluster, node: NodeId, creator: &str, count: usize) -> Vec<String> {
    let is_kept = |name: &String| cluster.owner_of(&script_object_id(creator, name)) == Some(node);
    (0..).map(|number| format!("flower{number}")).filter(is_kept).take(count).collect()
}

/// Makes an object of the script on node 1 while `home` is paused. Returns its edition, and whether that was prompt.
fn first_use(cluster: &mut Cluster, home: NodeId, script: &str) -> (Result<Json, Error>, bool) {
    let (id, began) = (cluster.id_on(1, script), cluster.now());
    cluster.pause(home, 3 * SECOND);
    let edition =
        cluster.create(&id, Some(script), json!({}), &[]).and_then(|_| cluster.event(&id, "which", json!(null)));
    (edition, cluster.now() < began + PROMPT)
}

#[test]
fn it_gets_the_last_deploy_that_was_answered() {
    for deploys in 0..3 {
        let mut cluster = world();
        let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
        cluster.run_for(SECOND);
        (1..=deploys).for_each(|number| _ = cluster.deploy(&name, &edition(number)).unwrap());
        let (got, is_prompt) = first_use(&mut cluster, 3, &name);
        let expected = if deploys == 0 { Err(Code::NotFound) } else { Ok(json!(deploys)) };
        assert_eq!((got.map_err(|error| error.code), is_prompt), (expected, true));
    }
}

#[test]
fn a_follower_that_has_missed_a_deploy_holds_up_neither_it_nor_the_new_code() {
    for behind in 1..4 {
        let mut cluster = world();
        let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
        cluster.deploy(&name, &edition(1)).unwrap();
        cluster.run_for(SECOND);
        let behind = Address::Node(cluster.map().shard_of(&script_object_id(OPERATOR, &name)).members[behind]);
        cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::ScriptCopies(_)) if packet.to == behind => Fate::Hold,
            _ => Fate::Pass,
        });
        let began = cluster.now();
        cluster.deploy(&name, &edition(2)).unwrap();
        assert!(cluster.now() < began + 100 * MS + PROMPT);
        assert_eq!(first_use(&mut cluster, 3, &name), (Ok(json!(2)), true));
    }
}

#[test]
fn a_deploy_is_not_answered_while_followers_would_give_the_old_code() {
    let mut cluster = world();
    let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
    cluster.deploy(&name, &edition(1)).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::ScriptCopies(_)));
    let deploy = cluster.begin(&script_object_id(OPERATOR, &name), Op::Deploy { source: edition(2) });
    cluster.run_for(400 * MS);
    assert!(cluster.outcome(deploy).is_none());
    cluster.let_go();
    assert!(cluster.outcome(deploy).is_some_and(Result::is_ok));
}

#[test]
fn a_creator_gets_the_operators_script_only_if_they_have_none() {
    for has_own in [false, true] {
        let mut cluster = world();
        let name = kept_on(&cluster, 3, "cleo", 1).remove(0);
        let cleo = cluster.add_client(Principal::new(Role::Creator, "cleo".into()), false);
        let as_cleo = |cluster: &mut Cluster, id: &str, op| {
            let request = cluster.submit(cleo, Call::new(id, op));
            cluster.wait(request).unwrap();
        };
        cluster.deploy(&name, &edition(1)).unwrap();
        let (first, id) = (cluster.id_on(1, "first"), cluster.id_on(1, "second"));
        as_cleo(&mut cluster, &format!("{first}:thing"), create_op(None, json!({}), &[]));
        cluster.run_for(SECOND);
        if has_own {
            as_cleo(&mut cluster, &script_object_id("cleo", &name), Op::Deploy { source: edition(2) });
        }
        let (id, began) = (format!("{id}:thing"), cluster.now());
        cluster.pause(3, 3 * SECOND);
        as_cleo(&mut cluster, &id, create_op(Some(&name), json!({}), &[]));
        assert!(cluster.now() < began + PROMPT);
        assert_eq!(cluster.event(&id, "which", json!(null)).unwrap(), 1 + u64::from(has_own));
    }
}

#[test]
fn followers_get_their_copies_again_after_a_restart_or_a_failover() {
    for restarted in 0..4 {
        let mut cluster = world();
        let names = kept_on(&cluster, 3, OPERATOR, 40);
        let padding = format!("--{}\n", "x".repeat(30_000));
        names.iter().for_each(|name| _ = cluster.deploy(name, &(padding.clone() + &edition(7))).unwrap());
        let home = script_object_id(OPERATOR, &names[0]);
        let members = cluster.map().shard_of(&home).members.clone();
        for node in [members[restarted], members[(restarted + 1) % 4]] {
            cluster.crash(node, Crash::PowerLoss);
            cluster.run_for(SECOND);
            cluster.start(node);
            cluster.run_for(10 * SECOND);
        }
        assert_eq!(cluster.owner_of(&home), Some(3));
        assert_eq!(first_use(&mut cluster, 3, &names[39]), (Ok(json!(7)), true), "{restarted}");
    }
}

#[test]
fn followers_keep_all_code_that_is_deployed_and_none_that_is_old() {
    let capacities = Capacities { shard_bytes: 480_000, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
    cluster.deploy(&name, &edition(1)).unwrap();
    cluster.deploy(&name, &format!("--{}\n{}", "x".repeat(50_000), edition(2))).unwrap();
    assert_eq!(first_use(&mut cluster, 3, &name), (Ok(json!(2)), true));
}

#[test]
fn a_creator_gets_only_its_share_of_the_followers_room_for_code() {
    let capacities = Capacities { shard_bytes: 2_000_000, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let deploy = |cluster: &mut Cluster, creator: &str, number: usize, padding: usize| {
        let is_in_shard = |name: &String| cluster.map().shard_of(&script_object_id(creator, name)).id == 2;
        let name = (0..).map(|n| format!("flower{n}")).filter(is_in_shard).nth(number).unwrap();
        // Code counts as it is stored, and this takes about `padding` bytes once compressed.
        let mut random = fastrand::Rng::with_seed(0);
        let noise = String::from_iter((0..padding * 5 / 4).map(|_| random.char(' '..='~')));
        let source = format!("-- {noise}\n{}", edition(1));
        let client = cluster.add_client(Principal::new(Role::Creator, creator.into()), false);
        let request = cluster.submit(
            client,
            Call::new(&*script_object_id(creator, &name), Op::Deploy { source: source.as_str().into() }),
        );
        cluster.wait(request).map(drop).map_err(|error| error.code)
    };
    (0..7).for_each(|number| deploy(&mut cluster, "mara", number, 50_000).unwrap());
    assert_eq!(deploy(&mut cluster, "mara", 7, 50_000), Err(Code::Limit));
    cluster.crash(cluster.map().shards.iter().find(|shard| shard.id == 2).unwrap().members[0], Crash::Kill);
    cluster.run_for(2 * SECOND);
    // The large version is kept for a rollback, so this makes no room.
    assert_eq!(deploy(&mut cluster, "mara", 0, 10), Ok(()));
    assert_eq!(deploy(&mut cluster, "mara", 7, 50_000), Err(Code::Limit));
    assert_eq!(deploy(&mut cluster, "ann", 0, 50_000), Ok(()));
}

#[test]
fn an_object_that_is_made_after_a_deploy_has_its_version_though_the_news_is_late() {
    let look = "look = function(self) return self.state.cents end";
    let upgrade = "state_version = 2, _upgrade = function(self) self.state.cents *= 100 end";
    for (fails_over, is_empty) in [(false, false), (true, false), (true, true)] {
        let mut cluster = world();
        let purse = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
        let [old, new] = ["old", "new"].map(|name| cluster.id_on(1, name));
        cluster.deploy(&purse, &format!("return {{ {look} }}")).unwrap();
        cluster.create(&old, Some(&purse), json!({ "cents": 1 }), &[]).unwrap();
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        cluster.deploy(&purse, &format!("return {{ {look}, {upgrade} }}")).unwrap();
        if fails_over {
            cluster.crash(1, Crash::PowerLoss);
        }
        cluster.create(&new, Some(&purse), if is_empty { json!({}) } else { json!({ "cents": 5 }) }, &[]).unwrap();
        if is_empty {
            cluster.call(&new, crate::foresight::set(json!({ "cents": 5 }))).unwrap();
        }
        cluster.let_go();
        cluster.run_for(2 * SECOND);
        assert_eq!([old, new].map(|id| cluster.event(&id, "look", json!(null)).unwrap()), [100, 5]);
    }
}

#[test]
fn a_shard_that_has_a_script_is_not_sent_it_again_for_each_creation() {
    let mut cluster = world();
    let purse = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
    // Code travels compressed.
    let mut random = fastrand::Rng::with_seed(0);
    let noise = String::from_iter((0..20_000).map(|_| random.alphanumeric()));
    cluster.deploy(&purse, &format!("return {{ look = function() return '{noise}' end }}")).unwrap();
    let create = |cluster: &mut Cluster, name: &str| {
        cluster.create(&cluster.id_on(1, name), Some(&purse), json!({ "cents": 1 }), &[]).unwrap();
    };
    create(&mut cluster, "first");
    cluster.run_for(SECOND);
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = sent.clone();
    cluster.steer(move |message| {
        let is_parcel = matches!(message, PeerMessage::Code(it) if matches!(**it, CodeMessage::Parcel(_)));
        if is_parcel || matches!(message, PeerMessage::Fetched { .. } | PeerMessage::EnrolledCopyAnswer { .. }) {
            counted.set(counted.get() + lanternfall_model::wire::size(message));
        }
        Fate::Pass
    });
    create(&mut cluster, "second");
    cluster.pause(3, 100 * MS);
    create(&mut cluster, "third");
    assert!((1..10_000).contains(&sent.get()), "{} bytes", sent.get());
}

#[test]
fn a_spawn_does_not_take_a_creation_that_waits_for_an_object() {
    let mut cluster = world();
    let source = "return { plant = function(_, event) world.spawn({ name = event.args, state = { n = 1 } }) end }";
    cluster.deploy("garden", source).unwrap();
    cluster.create("park:garden", Some("garden"), json!({}), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_) | PeerMessage::WantCopy(_)));
    let creation = cluster.begin("park:rose", create_op(Some("kit"), json!({ "n": 2 }), &[]));
    cluster.run_for(50 * MS);
    cluster.event("park:garden", "plant", json!("rose")).unwrap();
    cluster.let_go();
    assert_eq!(cluster.wait(creation).map_err(|error| error.code), Err(Code::Exists));
    assert_eq!(cluster.field("park:rose", "n"), json!(1));
}

#[test]
fn a_change_of_script_keeps_the_timers_of_a_deploy_whose_news_is_late() {
    let shop =
        "return { owe = function() world.after(3000, '_pay') end, _pay = function(self) self.state.owed = 0 end }";
    let mut cluster = world();
    let (next, id) = (kept_on(&cluster, 3, OPERATOR, 1).remove(0), cluster.id_on(1, "shop"));
    cluster.deploy("shop", shop).unwrap();
    cluster.deploy(&next, "return {}").unwrap();
    cluster.create(&cluster.id_on(1, "trial"), Some(&next), json!({}), &[]).unwrap();
    cluster.create(&id, Some("shop"), json!({ "owed": 1 }), &[]).unwrap();
    cluster.event(&id, "owe", json!(null)).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
    cluster.deploy(&next, shop).unwrap();
    cluster.call(&id, Op::SetScript { script: next.as_str().into(), init: false }).unwrap();
    cluster.let_go();
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.field(&id, "owed"), 0);
}

#[test]
fn a_shard_runs_and_makes_objects_of_a_script_that_it_has_used_while_its_home_has_lost_its_quorum() {
    let mut cluster = world_of(Setup::new(9, 1));
    let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
    cluster.deploy(&name, &edition(1)).unwrap();
    let members = cluster.map().shard_of(&script_object_id(OPERATOR, &name)).members.clone();
    let is_apart = |shard: &&ShardInfo| !shard.members.contains(&members[0]) && !shard.members.contains(&members[1]);
    let shard = cluster.map().shards.iter().find(is_apart).unwrap().id;
    let old = cluster.id_in(shard, "old");
    cluster.create(&old, Some(&name), json!({}), &[]).unwrap();
    members[..2].iter().for_each(|node| cluster.pause(*node, 20 * SECOND));
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.event(&old, "which", json!(null)), Ok(json!(1)));
    let new = cluster.id_in(shard, "new");
    cluster.create(&new, Some(&name), json!({}), &[]).unwrap();
    assert_eq!(cluster.event(&new, "which", json!(null)), Ok(json!(1)));
}

#[test]
fn followers_serve_a_script_while_its_home_has_lost_its_quorum() {
    let mut cluster = world_of(Setup::new(9, 1));
    let name = kept_on(&cluster, 3, OPERATOR, 1).remove(0);
    cluster.deploy(&name, &edition(1)).unwrap();
    let members = cluster.map().shard_of(&script_object_id(OPERATOR, &name)).members.clone();
    let is_apart = |shard: &&ShardInfo| !shard.members.contains(&members[0]) && !shard.members.contains(&members[1]);
    let shard = cluster.map().shards.iter().find(is_apart).unwrap().id;
    members[..2].iter().for_each(|node| cluster.pause(*node, 20 * SECOND));
    for id in ["early", "late"] {
        let made = cluster.create(&cluster.id_in(shard, id), Some(&name), json!({}), &[]);
        assert!(made.is_ok(), "the {id} one waited for the script's home");
        cluster.run_for(15 * SECOND);
    }
}

#[test]
fn any_two_members_of_a_scripts_home_serve_its_first_use() {
    for down in [[0, 1], [1, 2], [2, 3]] {
        let mut cluster = world_of(Setup::new(12, 1));
        let (map, id) = (cluster.map().clone(), cluster.id_on(1, "bed"));
        let home_of = |name: &String| map.shard_of(&script_object_id(OPERATOR, name)).members.clone();
        let is_apart = |name: &String| home_of(name).iter().all(|node| !map.shard_of(&id).members.contains(node));
        let name = (0..).map(|number| format!("flower{number}")).find(is_apart).unwrap();
        cluster.run_for(SECOND);
        (1..=2).for_each(|number| _ = cluster.deploy(&name, &edition(number)).unwrap());
        down.into_iter().for_each(|at| cluster.crash(home_of(&name)[at], Crash::PowerLoss));
        cluster.run_for(2 * SECOND);
        cluster.create(&id, Some(&name), json!({}), &[]).unwrap();
        assert_eq!(cluster.event(&id, "which", json!(null)), Ok(json!(2)), "without members {down:?}");
    }
}
