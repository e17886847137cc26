//! Rolling upgrades: only a finish changes the format, and a build that does not speak the world's is kept out.

use crate::folders::{assert_all_served, await_ready, fill};
use crate::world::{World as _, world_of};
use lanternfall_log::Disk;
use lanternfall_model::protocol::{Admin, Op, Write};
use lanternfall_model::{Code, Format, Formats, MAP_OBJECT, Name, NodeId, Packed, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, Setup, node_info};
use lanternfall_sim::rolling::{NEWER, OLDER, finish_op, formats_in_use};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::json;
use std::{cell::Cell, rc::Rc};

fn older_cluster() -> (Cluster, Vec<Name>) {
    let mut cluster = Cluster::ready(Setup { formats: OLDER, ..Setup::new(5, 1) });
    let ids = fill(&mut cluster);
    (cluster, ids)
}

fn restart(cluster: &mut Cluster, node: NodeId, formats: Formats) {
    cluster.crash(node, Crash::Kill);
    cluster.host_mut(node).formats = formats;
    cluster.start(node);
}

fn roll(cluster: &mut Cluster, formats: Formats) {
    for node in cluster.nodes() {
        restart(cluster, node, formats);
        await_ready(cluster);
    }
}

fn finish(cluster: &mut Cluster) {
    cluster.call(MAP_OBJECT, finish_op(cluster)).unwrap();
    cluster.run_for(SECOND);
}

#[track_caller]
fn assert_all_in(cluster: &mut Cluster, format: Format) {
    assert_eq!(Vec::from_iter(formats_in_use(cluster)), [format; 5]);
    assert!((1..=5).all(|node| cluster.host(node).status().unwrap().map.format == format));
}

#[track_caller]
fn assert_kept_out(cluster: &Cluster, node: NodeId, advice: &str) {
    let is_its_refusal = |line: &str| line.starts_with(&format!("node {node} ")) && line.contains(advice);
    assert!(!cluster.host(node).is_up());
    assert!(cluster.story.iter().any(|(_, line)| is_its_refusal(line)), "{:#?}", cluster.story);
}

fn files_of(cluster: &mut Cluster, node: NodeId) -> Vec<(Vec<u8>, String)> {
    let disk = &mut cluster.host_mut(node).disk;
    disk.list().unwrap().into_iter().map(|name| (disk.read(&name).unwrap(), name)).collect()
}

#[test]
fn newer_builds_keep_the_format_until_the_finish_even_on_an_empty_disk_and_a_power_cut_does_not_undo_it() {
    let (cluster, ids) = &mut older_cluster();
    roll(cluster, NEWER);
    crate::folders::replace_disks(cluster, &[1]);
    await_ready(cluster);
    assert_all_in(cluster, OLDER.newest);
    roll(cluster, OLDER);
    assert_all_served(cluster, ids);

    roll(cluster, NEWER);
    finish(cluster);
    (1..=5).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    (1..=5).for_each(|node| cluster.start(node));
    assert_all_in(cluster, NEWER.newest);
    assert_all_served(cluster, ids);
}

#[test]
fn a_folder_that_missed_the_new_map_still_refuses_an_older_build_and_is_left_as_it_was() {
    let (cluster, ids) = &mut older_cluster();
    roll(cluster, NEWER);
    cluster.run_for(10 * SECOND);
    let node = 1 + cluster.owner_of(MAP_OBJECT).unwrap() % 5;
    cluster.steer(|message| if matches!(message, PeerMessage::Bulletin(_)) { Fate::Hold } else { Fate::Pass });
    finish(cluster);
    assert!(cluster.host(node).map().format < NEWER.newest);

    cluster.crash(node, Crash::PowerLoss);
    let files = files_of(cluster, node);
    restart(cluster, node, OLDER);
    assert_kept_out(cluster, node, "Start the newer build");
    assert!(files_of(cluster, node) == files);

    cluster.let_go();
    restart(cluster, node, NEWER);
    await_ready(cluster);
    assert_all_served(cluster, ids);
}

#[test]
fn an_older_build_on_an_empty_folder_or_one_from_before_the_finish_stops_when_it_meets_the_world() {
    for is_empty in [false, true] {
        let (cluster, ids) = &mut older_cluster();
        roll(cluster, NEWER);
        cluster.crash(2, Crash::Kill);
        finish(cluster);
        if is_empty {
            cluster.host_mut(2).empty_folder();
        }
        restart(cluster, 2, OLDER);
        cluster.run_for(SECOND);
        assert_kept_out(cluster, 2, "Start the newer build");

        restart(cluster, 2, NEWER);
        await_ready(cluster);
        assert_all_in(cluster, NEWER.newest);
        assert_all_served(cluster, ids);
    }
}

#[test]
fn a_build_that_skips_a_finish_is_refused_and_the_node_can_go_back() {
    let (cluster, _) = &mut older_cluster();
    restart(cluster, 3, Formats { oldest: NEWER.newest, newest: Format(NEWER.newest.0 + 1) });
    assert_kept_out(cluster, 3, "one release at a time");
    restart(cluster, 3, OLDER);
    await_ready(cluster);
    assert_all_in(cluster, OLDER.newest);
}

#[test]
fn the_director_refuses_a_finish_if_it_is_old_itself_or_a_node_has_joined_since_the_survey() {
    let (cluster, _) = &mut older_cluster();
    let order = finish_op(cluster);
    assert_eq!(cluster.call(MAP_OBJECT, order.clone()).unwrap_err().code, Code::Conflict);
    roll(cluster, NEWER);
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(6))))).unwrap();
    assert_eq!(cluster.call(MAP_OBJECT, order).unwrap_err().code, Code::Conflict);
    assert_all_in(cluster, OLDER.newest);
}

#[test]
fn the_shorter_updates_and_outcomes_of_format_7_begin_with_the_finish() {
    const WRITES: u64 = 2_000;
    let cluster = &mut world_of(Setup { formats: OLDER, snapshot_after_bytes: 1 << 20, ..Setup::new(5, 1) });
    roll(cluster, NEWER);
    let (lamp, reader) = (cluster.object_on(1, "lamp", &[]), cluster.object_on(5, "reader", &[]));
    let was_update_long = Rc::new(Cell::new(None));
    let seen = was_update_long.clone();
    cluster.steer(move |message| {
        if let PeerMessage::Feed(feed @ (Feed::Update { .. } | Feed::LongUpdate { .. })) = message {
            seen.set(Some(matches!(feed, Feed::LongUpdate { .. })));
        }
        Fate::Pass
    });
    let bytes_per_write = |cluster: &mut Cluster| {
        cluster.warm(&reader, &lamp);
        let before = cluster.host(1).frames.bytes_sent;
        let add = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
        let writes = Vec::from_iter((0..WRITES).map(|_| cluster.begin(&lamp, add.clone())));
        assert!(writes.into_iter().all(|write| cluster.wait(write).is_ok()));
        let bytes = cluster.host(1).frames.bytes_sent - before;
        cluster.run_for(SECOND);
        bytes / WRITES
    };

    let long = bytes_per_write(cluster);
    assert_eq!(was_update_long.take(), Some(true));
    finish(cluster);
    let short = bytes_per_write(cluster);
    assert_eq!(was_update_long.take(), Some(false));
    // A session's id has eight bytes, and goes to three followers.
    assert!(long >= short + 3 * 7, "{long} bytes, and then {short}");
    assert_eq!(cluster.read_n(&reader, &lamp, json!({})), Ok(json!(2 * WRITES)));
    cluster.fail_over(&lamp);
    assert_eq!(cluster.field(&lamp, "n"), json!(2 * WRITES));
}
