//! Rolling upgrades: only a finish changes the format, and a build that does not speak the world's is kept out.

use crate::folders::{assert_all_served, await_ready, fill};
use crate::world::World as _;
use lanternfall_log::Disk;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, Format, Formats, MAP_OBJECT, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, Setup, node_info};
use lanternfall_sim::rolling::{NEWER, OLDER, finish_op, formats_in_use};
use lanternfall_world::PeerMessage;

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

pub fn roll(cluster: &mut Cluster, formats: Formats) {
    for node in cluster.nodes() {
        restart(cluster, node, formats);
        await_ready(cluster);
    }
}

pub fn finish(cluster: &mut Cluster) {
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
fn a_world_whose_last_upgrade_was_never_finished_opens_after_a_stop_and_can_go_back_one_release() {
    let before_last = Format(OLDER.newest.0 - 1);
    let last = Formats { oldest: before_last, newest: OLDER.newest };
    let cluster = &mut Cluster::ready(Setup { formats: Formats { newest: before_last, ..last }, ..Setup::new(5, 1) });
    let ids = &fill(cluster);
    roll(cluster, last);
    assert_all_in(cluster, before_last);

    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.nodes().into_iter().for_each(|node| restart(cluster, node, NEWER));
    await_ready(cluster);
    for formats in [NEWER, last, NEWER] {
        roll(cluster, formats);
        assert_all_in(cluster, OLDER.newest);
    }
    finish(cluster);
    assert_all_in(cluster, NEWER.newest);
    assert_all_served(cluster, ids);
}
