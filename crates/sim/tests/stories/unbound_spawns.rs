//! Spawns in a shard that does not have their script yet.

use crate::restore::restored;
use crate::strangers::made_by;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Name, Principal, Role, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::Fate;
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

fn as_cleo(cluster: &mut Cluster, script: &str, op: Op) {
    let cleo = cluster.add_client(Principal::new(Role::Creator, "cleo".into()), false);
    let request = cluster.submit(cleo, Call::new(script_object_id("cleo", script), op));
    cluster.wait(request).unwrap();
    cluster.run_for(SECOND);
}

fn make(cluster: &mut Cluster, id: &str, script: &str) {
    cluster.call(id, Op::Create(Box::new(made_by("cleo", script, json!({}))))).unwrap();
}

fn ask(cluster: &mut Cluster, id: &str) -> Result<Json, Code> {
    cluster.event(id, "ask", Json::Null).map_err(|error| error.code)
}

/// No shard hears of a script that it does not have.
fn hide_scripts(cluster: &mut Cluster) {
    cluster.steer(|message| match message {
        PeerMessage::Fetched { .. } | PeerMessage::Feed(_) | PeerMessage::EnrolledCopyAnswer { .. } => Fate::Drop,
        _ => Fate::Pass,
    });
}

/// The operator has a `door`, and Cleo has deleted hers. Returns her makers, in shards that know of neither.
fn town_with_a_deleted_door() -> (Cluster, Vec<Name>) {
    const MAKER: &str = "return { make = function(_, event)
        for _ = 1, 30000 do end
        return world.spawn({ name = `door{event.args}`, script = 'door' }) end }";
    let mut cluster = world();
    cluster.deploy("maker", MAKER).unwrap();
    cluster.deploy("door", "return { ask = function() return 'common' end }").unwrap();
    as_cleo(&mut cluster, "door", Op::Deploy { source: "return {}".into() });
    as_cleo(&mut cluster, "door", Op::Delete);
    let home = cluster.owner_of(&script_object_id("cleo", "door")).unwrap();
    let away = (1..=5).filter(|node| *node != home).flat_map(|node| [(node, "a"), (node, "b"), (node, "c")]);
    let makers = Vec::from_iter(away.map(|(node, name)| format!("{}:maker", cluster.id_on(node, name)).into()));
    makers.iter().for_each(|maker: &Name| make(&mut cluster, maker, "maker"));
    (cluster, makers)
}

fn assert_all_run_the_operators(cluster: &mut Cluster, doors: &[Json]) {
    cluster.run_for(5 * SECOND);
    for door in doors {
        assert_eq!(ask(cluster, door.as_str().unwrap()), Ok(json!("common")), "{door}");
    }
}

#[test]
fn every_spawn_of_a_burst_passes_its_creators_deleted_script() {
    let (cluster, makers) = &mut town_with_a_deleted_door();
    let burst = makers.iter().flat_map(|maker| (0..40).map(move |number| (maker, number)));
    let requests = Vec::from_iter(burst.map(|(maker, number)| cluster.begin_event(maker, "make", json!(number))));
    let doors = Vec::from_iter(requests.into_iter().map(|request| cluster.wait_for_result(request).unwrap()));
    assert_all_run_the_operators(cluster, &doors);
}

fn spawn_and(interrupt: impl Fn(&mut Cluster, &Name)) {
    let (cluster, makers) = &mut town_with_a_deleted_door();
    hide_scripts(cluster);
    let doors = Vec::from_iter(makers.iter().map(|maker| cluster.event(maker, "make", json!(1)).unwrap()));
    interrupt(cluster, &makers[0]);
    cluster.stop_intercepting();
    assert_all_run_the_operators(cluster, &doors);
}

#[test]
fn so_does_one_whose_owner_fails_before_the_script_is_found() {
    spawn_and(|cluster, maker| cluster.fail_over(maker));
}

#[test]
fn so_does_one_whose_shard_splits() {
    spawn_and(|cluster, _| {
        cluster.join_five();
        cluster.run_for(20 * SECOND);
        assert!(cluster.map().shards.len() > 5);
    });
}

#[test]
fn so_does_one_that_is_backed_up() {
    spawn_and(|cluster, _| *cluster = restored(cluster));
}

#[test]
fn an_object_that_was_made_before_the_deletion_does_not_though_it_has_never_started() {
    let mut cluster = world();
    cluster.deploy("door", "return { ask = function() return 'common' end }").unwrap();
    as_cleo(&mut cluster, "door", Op::Deploy { source: "return { _init = function() error('typo') end }".into() });
    make(&mut cluster, "r:door", "door");
    as_cleo(&mut cluster, "door", Op::Delete);
    for cluster in [&mut restored(&mut cluster), &mut cluster] {
        cluster.run_for(5 * SECOND);
        assert_eq!(ask(cluster, "r:door"), Err(Code::NotFound));
    }
}

const OLD_TILL: &str = "return { open = function(self, event)
    self.state.is_opening = true
    if event.args then world.destroy() end
    world.sleep(9000, { hold = event.args })
    world.spawn({ name = 'branch', script = 'till', state = { amount = 5 } })
end }";
const NEW_TILL: &str = "return { state_version = 2, _upgrade = function(self) self.state.amount *= 100 end,
    ask = function(self) return self.state.amount end }";

/// No object in the restored shard has the handler's script, so nothing has looked that up.
#[test]
fn a_restored_handler_spawns_its_own_script_in_the_shape_that_it_knows() {
    for (is_destroyed, is_deleted) in [(false, false), (true, false), (false, true)] {
        let mut cluster = world();
        as_cleo(&mut cluster, "till", Op::Deploy { source: OLD_TILL.into() });
        make(&mut cluster, "town:bank", "till");
        let client = cluster.add_client(Principal::operator(), false);
        cluster.submit(client, Call::new("town:bank", crate::strangers::event("open", json!(is_destroyed))));
        cluster.run_for(100 * MS);
        if !is_destroyed {
            cluster.call("town:bank", Op::SetScript { script: "kit".into(), init: false }).unwrap();
        }
        as_cleo(&mut cluster, "till", if is_deleted { Op::Delete } else { Op::Deploy { source: NEW_TILL.into() } });
        for cluster in [&mut restored(&mut cluster), &mut cluster] {
            cluster.run_for(12 * SECOND);
            as_cleo(cluster, "till", Op::Deploy { source: NEW_TILL.into() });
            assert_eq!(ask(cluster, "town:branch"), Ok(json!(500)), "{is_destroyed}, {is_deleted}");
        }
    }
}

#[test]
fn a_second_backup_during_that_spawns_lookup_keeps_its_shape_too() {
    let mut cluster = world();
    as_cleo(&mut cluster, "till", Op::Deploy { source: OLD_TILL.into() });
    let home = cluster.owner_of(&script_object_id("cleo", "till")).unwrap();
    let regions = Vec::from_iter((1..=5).filter(|node| *node != home).map(|node| cluster.id_on(node, "town")));
    let client = cluster.add_client(Principal::operator(), false);
    for bank in regions.iter().map(|region| format!("{region}:bank")) {
        make(&mut cluster, &bank, "till");
        cluster.submit(client, Call::new(&*bank, crate::strangers::event("open", json!(false))));
        cluster.run_for(100 * MS);
        cluster.call(&bank, Op::SetScript { script: "kit".into(), init: false }).unwrap();
    }
    as_cleo(&mut cluster, "till", Op::Deploy { source: NEW_TILL.into() });
    let mut second = restored(&mut cluster);
    hide_scripts(&mut second);
    second.run_for(10 * SECOND);
    let mut third = restored(&mut second);
    third.run_for(5 * SECOND);
    for region in regions {
        assert_eq!(ask(&mut third, &format!("{region}:branch")), Ok(json!(500)), "{region}");
    }
}
