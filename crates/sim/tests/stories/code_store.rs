//! A node keeps each script once, and a shard's objects run while their scripts' home is down.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Name, NodeId, OPERATOR, Principal, Role, SECOND, script_object_id};
use lanternfall_sim::cluster::{Crash, Fate};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{CodeMessage, PeerMessage, Urgency};
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// About 3 KB that do not compress, with a mark that is only in the whole and uncompressed code.
fn source(edition: u64) -> String {
    let mut random = fastrand::Rng::with_seed(edition);
    let filler = String::from_iter(std::iter::repeat_with(|| random.alphanumeric()).take(3_000));
    format!(
        "-- {MARK} {filler}
        return {{
            which = function() return {edition} end,
            doze = function(self, event) self.state.dozed = true world.sleep(event.args, {{ hold = true }}) return {edition} end,
        }}"
    )
}

const MARK: &str = "markmarkmarkmarkmarkmarkmarkmarkmarkmarkmarkmarkmarkmarkmarkmark";

fn members(cluster: &Cluster, id: &str) -> Vec<NodeId> {
    cluster.map().shard_of(id).members.clone()
}

/// An object on node 1, whose script's home shares no member with its shard.
struct Lamp {
    cluster: Cluster,
    id: Name,
    script: String,
}

impl Lamp {
    fn new(capacities: Capacities) -> Lamp {
        let mut cluster = world_of(Setup { capacities, ..Setup::new(12, 1) });
        let id = cluster.id_on(1, "lamp");
        let is_apart = |name: &String| {
            let home = members(&cluster, &script_object_id(OPERATOR, name));
            members(&cluster, &id).iter().all(|node| !home.contains(node))
        };
        let script = (0..).map(|number| format!("lamp{number}")).find(is_apart).unwrap();
        cluster.deploy(&script, &source(1)).unwrap();
        cluster.create(&id, Some(&script), json!({}), &[]).unwrap();
        Lamp { cluster, id, script }
    }

    fn stop_home(&mut self) {
        for node in members(&self.cluster, &script_object_id(OPERATOR, &self.script)) {
            self.cluster.crash(node, Crash::PowerLoss);
        }
    }

    fn members(&self) -> Vec<NodeId> {
        members(&self.cluster, &self.id)
    }

    fn edition(&mut self) -> serde_json::Value {
        self.cluster.event(&self.id, "which", json!(null)).unwrap()
    }

    fn restart_members(&mut self) {
        self.members().into_iter().for_each(|node| self.cluster.crash(node, Crash::PowerLoss));
        self.members().into_iter().for_each(|node| self.cluster.start(node));
    }

    fn packs_of(&mut self, node: NodeId) -> Vec<String> {
        use lanternfall_log::Disk;
        let files = self.cluster.host_mut(node).disk.list().unwrap();
        files.into_iter().filter(|name| name.ends_with(".code")).collect()
    }

    fn garble_packs(&mut self, node: NodeId) {
        use lanternfall_log::Disk;
        for pack in self.packs_of(node) {
            let disk = &mut self.cluster.host_mut(node).disk;
            let length = disk.read(&pack).unwrap().len();
            disk.write_at(&pack, 0, &vec![0x5A; length]).unwrap();
            disk.sync(&pack).unwrap();
        }
    }
}

fn forgetful() -> Capacities {
    Capacities { loaded_code_bytes: 1, idle_code_life: SECOND, ..Capacities::default() }
}

#[test]
fn a_shard_logs_no_code_and_still_runs_it_after_a_power_cut_with_the_home_gone() {
    let mut lamp = Lamp::new(Capacities::default());
    assert!(lamp.members().iter().all(|node| !lamp.cluster.host(*node).disk.durably_holds(MARK.as_bytes())));
    lamp.stop_home();
    lamp.restart_members();
    assert_eq!(lamp.edition(), 1);
}

#[test]
fn a_first_use_is_answered_only_once_three_members_have_the_code() {
    let mut lamp = Lamp::new(Capacities::default());
    let (script, id) = (lamp.script.clone(), lamp.cluster.id_on(1, "other"));
    lamp.cluster.call(&lamp.id.clone(), Op::Delete).unwrap();
    // No member can get this edition but through the log.
    let is_kept = |name: &String| {
        lamp.cluster.map().shard_of(&script_object_id(OPERATOR, name))
            == lamp.cluster.map().shard_of(&script_object_id(OPERATOR, &script))
    };
    lamp.script = (0..).map(|number| format!("torch{number}")).find(is_kept).unwrap();
    lamp.cluster.deploy(&lamp.script, &source(2)).unwrap();
    lamp.cluster.intercept(|packet| {
        let is_parcel =
            |it: &PeerMessage| matches!(it, PeerMessage::Code(it) if matches!(**it, CodeMessage::Parcel(_)));
        if packet.from == 1.into() && packet.peer_message().as_ref().is_some_and(is_parcel) {
            Fate::Drop
        } else {
            Fate::Pass
        }
    });
    lamp.cluster.create(&id, Some(&lamp.script), json!({}), &[]).unwrap();
    lamp.id = id;
    lamp.stop_home();
    lamp.cluster.crash(1, Crash::PowerLoss);
    assert_eq!(lamp.edition(), 2);
}

#[test]
fn a_suspended_handler_needs_neither_the_home_nor_any_store() {
    let mut lamp = Lamp::new(forgetful());
    let dozing = lamp.cluster.begin_event(&lamp.id, "doze", json!(9_000));
    lamp.cluster.run_for(6 * SECOND);
    lamp.stop_home();
    lamp.members().into_iter().for_each(|node| lamp.garble_packs(node));
    lamp.cluster.crash(1, Crash::PowerLoss);
    assert_eq!(lamp.cluster.wait_for_result(dozing), Ok(json!(1)));
}

#[test]
fn code_that_a_handler_or_a_redeploy_has_logged_leaves_the_ledger_again() {
    let mut lamp = Lamp::new(forgetful());
    let bytes = |lamp: &Lamp| lamp.cluster.host(1).status().unwrap().gauges.shard_bytes;
    lamp.cluster.run_for(SECOND);
    let before = bytes(&lamp);
    lamp.cluster.deploy(&lamp.script, &source(2)).unwrap();
    assert_eq!(lamp.cluster.event(&lamp.id, "doze", json!(300)), Ok(json!(2)));
    assert!(bytes(&lamp) > before + 3_000);
    lamp.cluster.run_for(8 * SECOND);
    assert!(bytes(&lamp) < before + 1_000, "{} bytes, from {before}", bytes(&lamp));
    lamp.stop_home();
    lamp.restart_members();
    assert_eq!(lamp.edition(), 2);
}

#[test]
fn damaged_code_comes_from_another_member_or_else_from_the_home() {
    for is_home_up in [false, true] {
        let mut lamp = Lamp::new(forgetful());
        lamp.cluster.run_for(3 * SECOND);
        if !is_home_up {
            lamp.stop_home();
        }
        let damaged = if is_home_up { lamp.members() } else { vec![1] };
        damaged.iter().for_each(|node| lamp.garble_packs(*node));
        let began = lamp.cluster.now();
        assert_eq!(lamp.edition(), 1);
        assert!(lamp.cluster.now() < began + 100 * MS);
    }
}

#[test]
fn members_that_come_back_with_empty_disks_one_by_one_have_the_code_once_they_are_ready() {
    let mut lamp = Lamp::new(Capacities::default());
    for node in lamp.members() {
        lamp.cluster.crash(node, Crash::Kill);
        lamp.cluster.host_mut(node).empty_folder();
        lamp.cluster.hold(|it| matches!(it, PeerMessage::Code(it) if matches!(**it, CodeMessage::Parcel(_))));
        lamp.cluster.start(node);
        lamp.cluster.await_held();
        lamp.cluster.run_for(SECOND);
        assert!(!lamp.cluster.host(node).status().unwrap().ready);
        lamp.cluster.let_go();
        assert!(lamp.cluster.poll_until(20 * SECOND, Cluster::is_ready));
    }
    lamp.stop_home();
    lamp.restart_members();
    assert_eq!(lamp.edition(), 1);
}

#[test]
fn a_shard_gives_its_code_to_a_node_before_it_moves_there() {
    let mut lamp = Lamp::new(Capacities::default());
    let (old, shard) = (lamp.members(), lamp.cluster.map().shard_of(&lamp.id).id);
    // A joiner can fetch nothing in the background, so it has only what it was given beforehand.
    lamp.cluster.steer(move |it| match it {
        PeerMessage::Code(it) if matches!(**it, CodeMessage::Want(Urgency::Background, _)) => Fate::Drop,
        PeerMessage::Code(it) if matches!(&**it, CodeMessage::Copies { copies, .. } if copies.shard == shard) => {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    lamp.cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::DrainAll(old.clone())))).unwrap();
    assert!(
        lamp.cluster.poll_until(120 * SECOND, |it| old.iter().all(|node| it
            .map()
            .nodes
            .iter()
            .all(|it| it.id != *node)))
    );
    let sealed = lanternfall_script::compile(&lamp.script, &source(1)).unwrap().keeping_tables(true).seal();
    let home = members(&lamp.cluster, &script_object_id(OPERATOR, &lamp.script));
    assert!(lamp.members().iter().any(|node| !home.contains(node)));
    for node in lamp.members() {
        assert!(lamp.cluster.host(node).disk.durably_holds(sealed.bytes()), "node {node} lacks the code");
    }
    assert_eq!(lamp.edition(), 1);
}

#[test]
fn a_node_drops_the_code_that_no_shard_uses_and_keeps_the_rest() {
    let mut cluster = world_of(Setup { snapshot_after_bytes: 16 << 10, capacities: forgetful(), ..Setup::new(4, 1) });
    let [kept, churned] = ["kept", "churned"].map(|name| {
        let id = cluster.id_on(1, name);
        cluster.deploy(name, &source(1)).unwrap();
        cluster.create(&id, Some(name), json!({}), &[]).unwrap();
        id
    });
    let mut largest = 0;
    for edition in 2..200 {
        cluster.deploy("churned", &source(edition)).unwrap();
        cluster.run_for(400 * MS);
        largest = largest.max(cluster.host(2).status().unwrap().gauges.stored_code_bytes);
    }
    assert!((32 << 10..256 << 10).contains(&largest), "{largest} bytes, of 600,000 that were deployed");
    cluster.run_for(8 * SECOND);
    let asked = count(&mut cluster, |it| matches!(it, PeerMessage::Code(it) if matches!(**it, CodeMessage::Want(..))));
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    assert_eq!([kept, churned].map(|id| cluster.event(&id, "which", json!(null)).unwrap()), [1, 199]);
    cluster.run_for(3 * SECOND);
    assert_eq!(asked.get(), 0, "a sweep has dropped code that was in use");
}

fn count(cluster: &mut Cluster, counts: fn(&PeerMessage) -> bool) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    cluster.steer(move |message| {
        counted.set(counted.get() + usize::from(counts(message)));
        Fate::Pass
    });
    total
}

#[test]
fn idle_scripts_have_no_replicas_and_cause_no_more_messages_than_one_would() {
    let messages = [20, 200].map(|scripts| {
        let mut cluster = world_of(Setup::new(4, 1));
        for number in 0..scripts {
            let (name, id) = (format!("lamp{number}"), cluster.id_on(1, &format!("lamp{number}-")));
            cluster.deploy(&name, &source(number)).unwrap();
            cluster.create(&id, Some(&name), json!({}), &[]).unwrap();
        }
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.host(1).status().unwrap().gauges.replicas, 0);
        let messages = count(&mut cluster, |it| !matches!(it, PeerMessage::Log(_)));
        cluster.run_for(10 * SECOND);
        messages.get()
    });
    assert!(messages[1] <= messages[0] * 11 / 10, "{messages:?}");
}

#[test]
fn a_deploy_whose_news_is_lost_or_whose_home_or_user_fails_over_still_arrives() {
    for mishap in 0..3 {
        let mut lamp = Lamp::new(Capacities::default());
        lamp.cluster.run_for(SECOND);
        lamp.cluster.steer(|it| match it {
            PeerMessage::Code(it) if matches!(**it, CodeMessage::Deploys(_)) => Fate::Drop,
            _ => Fate::Pass,
        });
        lamp.cluster.deploy(&lamp.script, &source(2)).unwrap();
        assert_eq!(lamp.edition(), 1);
        let home = lamp.cluster.owner_of(&script_object_id(OPERATOR, &lamp.script)).unwrap();
        [None, Some(home), Some(1)][mishap].into_iter().for_each(|node| lamp.cluster.crash(node, Crash::Kill));
        lamp.cluster.stop_intercepting();
        lamp.cluster.run_for(SECOND);
        assert_eq!(lamp.edition(), 2, "mishap {mishap}");
    }
}

#[test]
fn events_keep_their_order_while_their_code_is_read() {
    let mut cluster = world_of(Setup { capacities: forgetful(), ..Setup::new(4, 1) });
    let trail =
        source(1).replace("which =", "note = function(self, event) self.state.trail ..= event.args end, which =");
    let ids = ["first", "second"].map(|name| {
        let id = cluster.id_on(1, name);
        cluster.deploy(name, &trail).unwrap();
        cluster.create(&id, Some(name), json!({ "trail": "" }), &[]).unwrap();
        id
    });
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.host(1).status().unwrap().gauges.loaded_code_bytes, 0);
    let notes = Vec::from_iter((0..10).map(|at| cluster.begin_event(&ids[at % 2], "note", json!(at.to_string()))));
    notes.into_iter().for_each(|note| _ = cluster.wait(note).unwrap());
    assert_eq!(ids.map(|id| cluster.field(&id, "trail")), ["02468", "13579"]);
}

fn with_state_version(version: u32, edition: u64) -> String {
    let head = format!(
        "return {{ state_version = {version}, _upgrade = function() end,
            rent = function(self) self.state.is_let = true world.sleep(60000) end,"
    );
    source(edition).replacen("return {", &head, 1)
}

#[test]
fn a_sleepers_script_serves_after_a_change_of_script_though_its_home_is_down() {
    for (capacities, has_mend) in [(Capacities::default(), false), (forgetful(), false), (forgetful(), true)] {
        let mut lamp = Lamp::new(capacities);
        let (id, shard) = (lamp.id.clone(), lamp.cluster.map().shard_of(&lamp.id).id);
        let is_near = |name: &String| lamp.cluster.map().shard_of(&script_object_id(OPERATOR, name)).id == shard;
        let next = (0..).map(|number| format!("torch{number}")).find(is_near).unwrap();
        lamp.cluster.deploy(&next, &with_state_version(2, 9)).unwrap();
        lamp.cluster.deploy(&lamp.script, &with_state_version(1, 2)).unwrap();
        lamp.cluster.run_for(120 * SECOND);
        lamp.cluster.begin_event(&id, "rent", json!(null));
        lamp.cluster.run_for(SECOND);
        if has_mend {
            lamp.cluster.deploy(&lamp.script, &with_state_version(1, 3)).unwrap();
            lamp.cluster.run_for(10 * SECOND);
        }
        lamp.stop_home();
        lamp.cluster.call(&id, Op::SetScript { script: next.as_str().into(), init: false }).unwrap();
        assert_eq!(lamp.edition(), 2 + u64::from(has_mend));
        lamp.cluster.crash(1, Crash::Kill);
        assert_eq!(lamp.edition(), 2 + u64::from(has_mend), "after a failover");
        lamp.cluster.run_for(60 * SECOND);
        assert_eq!(lamp.edition(), 9);
    }
}

#[test]
fn so_does_its_earlier_version_under_a_new_owner() {
    let mut lamp = Lamp::new(Capacities::default());
    let id = lamp.id.clone();
    lamp.cluster.deploy(&lamp.script, &with_state_version(1, 2)).unwrap();
    lamp.cluster.begin_event(&id, "rent", json!(null));
    lamp.cluster.run_for(SECOND);
    lamp.cluster.deploy(&lamp.script, &with_state_version(2, 3)).unwrap();
    lamp.stop_home();
    assert_eq!(lamp.edition(), 2);
    lamp.cluster.crash(1, Crash::Kill);
    let got = lamp.cluster.event(&id, "which", json!(null)).map_err(|error| error.code);
    lanternfall_known_bug::known_bug(8501, "it times out", || {
        assert_ne!(got, Err(Code::Timeout), "it times out");
        assert_eq!(got, Ok(json!(2)));
    });
}

#[test]
fn the_operators_script_serves_a_sleepers_object_after_its_creators_deploy_though_its_home_is_down() {
    let mut lamp = Lamp::new(Capacities::default());
    let (id, shard) = (Name::from(format!("{}:stall", lamp.id)), lamp.cluster.map().shard_of(&lamp.id).id);
    let is_near = |name: &String| lamp.cluster.map().shard_of(&script_object_id(name, &lamp.script)).id == shard;
    let creator = (0..).map(|number| format!("ann{number}")).find(is_near).unwrap();
    lamp.cluster.deploy(&lamp.script, &with_state_version(1, 2)).unwrap();
    let create = crate::strangers::made_by(&creator, &lamp.script, json!({}));
    lamp.cluster.call(&id, Op::Create(Box::new(create))).unwrap();
    lamp.cluster.run_for(120 * SECOND);
    lamp.cluster.begin_event(&id, "rent", json!(null));
    lamp.cluster.run_for(SECOND);
    lamp.stop_home();
    let client = lamp.cluster.add_client(Principal::new(Role::Creator, creator.as_str().into()), false);
    let deploy = Op::Deploy { source: with_state_version(2, 9).as_str().into() };
    let request = lamp.cluster.submit(client, Call::new(&*script_object_id(&creator, &lamp.script), deploy));
    lamp.cluster.wait(request).unwrap();
    lamp.cluster.run_for(SECOND);
    lamp.id = id;
    assert_eq!(lamp.edition(), 2);
    lamp.cluster.run_for(60 * SECOND);
    assert_eq!(lamp.edition(), 9);
}

#[test]
fn deploys_reach_every_object_through_splits_moves_and_bad_disks() {
    for seed in crate::world::seeds(2) {
        let random = &mut fastrand::Rng::with_seed(seed);
        let capacities = if seed % 2 == 0 { forgetful() } else { Capacities::default() };
        let mut cluster = world_of(Setup { snapshot_after_bytes: 16 << 10, capacities, seed, ..Setup::new(5, 2) });
        let ann = cluster.add_client(Principal::new(Role::Creator, "ann".into()), false);
        // The operator's and Ann's edition of each script.
        let mut editions = [[0_u64; 2]; 6];
        let mut last = 0;
        let mut deploy = |cluster: &mut Cluster, editions: &mut [[u64; 2]; 6], script: usize, is_anns: bool| {
            last += 1;
            let (name, text) = (format!("lamp{script}"), source(last));
            if is_anns {
                let op = Op::Deploy { source: text.as_str().into() };
                let request = cluster.submit(ann, Call::new(&*script_object_id("ann", &name), op).timeout_ms(30_000));
                cluster.wait(request).unwrap();
            } else {
                cluster
                    .call_as_another(&script_object_id(OPERATOR, &name), Op::Deploy { source: text.as_str().into() })
                    .unwrap();
            }
            editions[script][usize::from(is_anns)] = last;
        };
        (0..6).for_each(|script| deploy(&mut cluster, &mut editions, script, false));
        let ids = Vec::from_iter((0..48).map(|at| format!("street{at}:lamp")));
        for (at, id) in ids.iter().enumerate() {
            let create =
                crate::strangers::made_by(["operator", "ann"][at / 6 % 2], &format!("lamp{}", at % 6), json!({}));
            cluster.call(id, Op::Create(Box::new(create))).unwrap();
        }
        let join_at = random.usize(..8);
        for round in 0..16 {
            let nodes = Vec::from_iter(cluster.map().nodes.iter().map(|it| it.id));
            let node = nodes[random.usize(..nodes.len())];
            let dozer = random.usize(..ids.len());
            let dozing = cluster.begin_event(&ids[dozer], "doze", json!(1_500));
            cluster.run_for(50 * MS);
            let fault = random.u8(..6);
            if round == join_at {
                cluster.join_five();
            } else if round > join_at + 3 && nodes.len() > 8 && fault == 5 {
                cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(node)))).unwrap();
            }
            let is_down = fault < 3;
            if is_down {
                cluster.crash(node, Crash::PowerLoss);
                if fault == 0 && !(join_at..join_at + 3).contains(&round) {
                    cluster.host_mut(node).empty_folder();
                }
            } else if fault == 3 {
                cluster.pause(node, random.u64(..10 * SECOND));
            }
            for _ in 0..3 {
                cluster.run_for(random.u64(..700 * MS));
                deploy(&mut cluster, &mut editions, random.usize(..6), random.u8(..4) == 0);
            }
            cluster.run_for(3 * SECOND);
            for (at, id) in ids.iter().enumerate() {
                let [common, own] = editions[at % 6];
                let expected = if at / 6 % 2 == 1 && own > 0 { own } else { common };
                assert_eq!(
                    cluster.event(id, "which", json!(null)),
                    Ok(json!(expected)),
                    "seed {seed}, round {round}, fault {fault}, {id}"
                );
            }
            cluster.wait(dozing).unwrap();
            if is_down {
                cluster.start(node);
            }
            cluster.run_for(SECOND);
            let is_ready =
                |it: &Cluster| it.map().nodes.iter().all(|n| it.host(n.id).status().is_some_and(|s| s.ready));
            assert!(cluster.poll_until(60 * SECOND, is_ready), "seed {seed}, round {round}");
        }
    }
}

/// Bug 11109.
#[test]
fn an_old_scripts_barred_handlers_are_found_away_from_the_core() {
    let tests = String::from_iter((0..40).map(|it| format!("if done.a{it} then total += {it} end\n")));
    let quests = String::from_iter(
        (0..100).map(|it| format!("function quests.q{it}(self) world.sleep(1) return score(self) end\n")),
    );
    let source = format!(
        "local quests = {{}} local function score(self) local done, total = self.state, 0 {tests} return total end {quests}
        function quests.wrong(self) local n = self.state.n world.sleep(1) self.state.n = n + 1 end return quests"
    );
    let mut cluster = Cluster::ready(Setup::new(4, 1));
    cluster.call(&script_object_id(OPERATOR, "quests"), Op::RestoreScript { source, is_unversioned: false }).unwrap();
    let id = cluster.id_on(1, "board");
    cluster.create(&id, Some("quests"), json!({ "n": 1 }), &[]).unwrap();
    for owner in [1, members(&cluster, &id)[1]] {
        assert_eq!(cluster.event(&id, "q1", json!(null)), Ok(json!(0)));
        let error = cluster.event(&id, "wrong", json!(null)).unwrap_err();
        assert!(error.message.contains("The handler has done nothing"), "{error}");
        let cpu_ns = cluster.host(owner).script_cpu_ns();
        assert!((1..5_000_000).contains(&cpu_ns), "{cpu_ns}");
        cluster.crash(1, Crash::PowerLoss);
    }
}

/// Bug 11110.
#[test]
fn redeploys_of_many_scripts_leave_no_more_whole_code_in_a_shard_than_it_has_room_for() {
    const BUDGET: usize = 1 << 20;
    let mut cluster = Cluster::ready(Setup { capacities: Capacities::for_shards_of(BUDGET), ..Setup::new(12, 1) });
    let region = cluster.id_on(1, "hall");
    let scripts = Vec::from_iter((0..100).map(|number| format!("lamp{number}")));
    for script in &scripts {
        cluster.deploy(script, &source(1)).unwrap();
        cluster.create(&format!("{region}:{script}"), Some(script), json!({}), &[]).unwrap();
    }
    let held = |cluster: &Cluster| cluster.host(1).status().unwrap().gauges.shard_bytes as usize;
    cluster.run_for(5 * SECOND);
    let before = held(&cluster);
    scripts.iter().for_each(|script| drop(cluster.deploy(script, &source(2)).unwrap()));
    cluster.run_for(5 * SECOND);
    assert!(held(&cluster) < before + BUDGET / 5, "{before} and {} bytes", held(&cluster));
    scripts
        .iter()
        .for_each(|it| assert_eq!(cluster.event(&format!("{region}:{it}"), "which", json!(null)), Ok(json!(2))));
}
