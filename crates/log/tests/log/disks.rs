//! What a node makes of the disk that it starts on.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_log::Disk;
use lanternfall_model::{MS, NodeId, SECOND};

fn busy() -> Sim {
    let mut sim = Sim::settled(1, Setup { shards: 2, ..Setup::default() });
    sim.run_for(3 * SECOND);
    sim
}

fn files(sim: &mut Sim, id: NodeId, suffix: &str) -> Vec<String> {
    sim.node(id).disk.names().into_iter().filter(|name| name.ends_with(suffix)).collect()
}

fn set_aside(sim: &mut Sim, id: NodeId) -> usize {
    sim.node(id).disk.names().iter().filter(|name| name.starts_with("damaged-")).count()
}

/// Stops node 1 after it has opened a new segment and written a few frames, and gives that segment.
fn fresh_segment(sim: &mut Sim) -> String {
    sim.kill(1);
    sim.start(1);
    sim.run_for(100 * MS);
    sim.kill(1);
    files(sim, 1, ".log").pop().unwrap()
}

#[test]
fn an_empty_disk_rejoins_in_a_new_seat() {
    let mut sim = busy();
    sim.replace_disk(0, MemoryDisk::default());
    assert!(sim.status(0).iter().all(|group| !group.caught_up) && !sim.status(0).is_empty());
    sim.settle();
    assert_eq!(files(&mut sim, 0, ".snapshot"), ["shard-0-5.snapshot"]);
}

/// Only the newcomer can win, since its log is the longest. Its old seat may still be among the outgoing voters.
#[test]
fn a_new_disk_does_not_wait_for_its_nodes_old_one_after_a_power_cut() {
    for moment in 0..24 {
        let mut sim = Sim::settled(moment, Setup { proposal_gap: MS, ..Setup::default() });
        sim.replace_disk(1, MemoryDisk::default());
        sim.wait(10 * SECOND, MS / 4, |sim| sim.owner_status(0).is_some_and(|group| !group.learners.is_empty()));
        sim.wait(10 * SECOND, MS / 4, |sim| sim.owner_status(0).is_some_and(|group| group.learners.is_empty()));
        sim.run_for(moment * MS / 8);
        for other in [0, 2, 3] {
            sim.node(other).disk_stuck_until = sim.now + 100 * MS;
        }
        sim.run_for(30 * MS);
        (0..4).for_each(|id| sim.cut_power(id));
        sim.start_all();
        sim.settle();
    }
}

#[test]
fn an_empty_disk_does_not_make_up_a_quorum() {
    let mut sim = busy();
    sim.kill(1);
    sim.replace_disk(0, MemoryDisk::default());
    sim.run_for(10 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start(1);
    sim.settle();
}

#[test]
fn a_founders_abandoned_first_attempt_is_not_taken_for_a_member() {
    let mut sim = Sim::new(1, Setup::default());
    sim.wait(SECOND, 100, |sim| sim.nodes[0].disk.names().iter().any(|name| name.ends_with(".snapshot")));
    let first_attempt = sim.node(0).disk.clone();
    sim.replace_disk(0, MemoryDisk::default());
    sim.settle();
    assert_eq!(files(&mut sim, 0, ".snapshot"), ["shard-0-1.snapshot"]);
    sim.replace_disk(0, first_attempt);
    sim.settle();
    assert_eq!(files(&mut sim, 0, ".snapshot"), ["shard-0-5.snapshot"]);
}

#[test]
fn a_torn_tail_is_not_damage() {
    let mut sim = busy();
    let segment = fresh_segment(&mut sim);
    sim.node(1).disk.edit(&segment, |bytes| bytes.truncate(bytes.len() - 9));
    sim.start(1);
    sim.settle();
    assert_eq!((set_aside(&mut sim, 1), &sim.node(1).notes), (0, &Vec::new()));
}

#[test]
fn a_bad_frame_before_a_good_one_is_damage() {
    let mut sim = busy();
    let segment = fresh_segment(&mut sim);
    sim.node(1).disk.edit(&segment, |bytes| bytes[200] ^= 1);
    sim.start(1);
    sim.settle();
    assert!(set_aside(&mut sim, 1) >= 3 && sim.node(1).notes[0].contains(&segment));
}

#[test]
fn a_bad_snapshot_costs_only_its_shard() {
    let mut sim = busy();
    sim.kill(1);
    sim.node(1).disk.edit("shard-0-2.snapshot", |bytes| bytes[50] ^= 1);
    sim.start(1);
    sim.settle();
    let expected = ["damaged-shard-0-2.snapshot", "shard-0-5.snapshot", "shard-1-1.snapshot"];
    assert_eq!(files(&mut sim, 1, ".snapshot"), expected);
}

#[test]
fn another_format_version_is_refused_and_left_alone() {
    for suffix in [".log", ".snapshot"] {
        let mut sim = busy();
        sim.kill(1);
        let (names, name) = (sim.node(1).disk.names(), files(&mut sim, 1, suffix).pop().unwrap());
        sim.node(1).disk.edit(&name, |bytes| {
            bytes[4] = 9;
            let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[..24]);
            bytes[24..32].copy_from_slice(&checksum.to_le_bytes());
        });
        let error = sim.try_start(1).unwrap_err().to_string();
        assert!(error.contains(&name) && error.contains("version 9"), "{error}");
        assert_eq!(sim.node(1).disk.list().unwrap(), names);
    }
}

#[test]
fn another_nodes_folder_is_refused() {
    let mut sim = busy();
    sim.kill(1);
    sim.node(1).disk = sim.node(2).disk.clone();
    assert!(sim.try_start(1).unwrap_err().to_string().contains("data of node 2"));
}

#[test]
fn full_disks_everywhere_lose_nothing() {
    let mut sim = busy();
    sim.nodes.iter_mut().for_each(|node| node.disk.is_full = true);
    sim.run_for(5 * SECOND);
    let acknowledged = sim.histories[&0].acknowledged;
    sim.kill(2);
    sim.start(2);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.histories[&0].acknowledged, acknowledged);
    sim.nodes.iter_mut().for_each(|node| node.disk.is_full = false);
    sim.wait(3 * SECOND, MS, |sim| sim.histories[&0].acknowledged > acknowledged);
}

#[test]
fn a_stalled_shard_does_not_keep_old_segments() {
    // Shard 0 is on nodes 0 to 3, and shard 3 on nodes 3 to 6.
    let mut sim = Sim::settled(1, Setup { nodes: 7, shards: 4, ..Setup::default() });
    sim.kill(1);
    sim.kill(2);
    for _ in 0..60 {
        sim.run_for(SECOND);
        assert!(sim.node(3).disk.bytes() < 12 * (16 << 10));
    }
    sim.cut_power(3);
    sim.start_all();
    sim.settle();
}

#[test]
fn an_idle_folder_stays_small() {
    let mut sim = Sim::settled(1, Setup { proposal_gap: 0, snapshot_after_bytes: 8 << 20, ..Setup::default() });
    for _ in 0..30 {
        sim.cut_power(0);
        sim.start(0);
        sim.settle();
    }
    let (bytes, names) = (sim.node(0).disk.bytes(), sim.node(0).disk.names());
    assert!(bytes < 8 << 10 && names.len() < 12, "{bytes} bytes in {names:?}");
}

#[test]
fn snapshots_that_fall_due_together_are_spread_out_and_keep_up() {
    // A node logs about 100 KB a second, so each snapshot earns a rest of about 100 ms.
    let mut sim = Sim::settled(1, Setup { nodes: 4, shards: 4, snapshot_bytes: 20 << 10, ..Setup::default() });
    // Owners make the snapshots, so one node owns all four.
    (1..4).for_each(|shard| sim.process(shard).log.set_members(shard, vec![0, 1, 2, 3]));
    sim.wait(5 * SECOND, MS, |sim| (0..4).all(|shard| sim.owner(shard) == Some(0)));
    // The last owner's snapshot may still be on its way to this disk.
    sim.run_for(100 * MS);
    let saved = |sim: &mut Sim| {
        Vec::from_iter(files(sim, 0, ".snapshot").iter().map(|name| sim.node(0).disk.read(name).unwrap()))
    };
    let (mut before, mut times) = (saved(&mut sim), Vec::new());
    for _ in 0..2_000 {
        sim.run_for(5 * MS);
        let now = saved(&mut sim);
        // A rest is measured in log, and proposals come in bursts. So this clock counts each at its mean gap.
        let time = sim.histories[&0].acknowledged as u64 * sim.setup.proposal_gap;
        times.extend(now.iter().zip(&before).filter(|(now, before)| now != before).map(|_| time));
        before = now;
        assert!(sim.node(0).disk.bytes() < 4 * (4 * (20 << 10)));
    }
    assert!(times.len() >= 16 && times.windows(2).all(|pair| pair[1] - pair[0] > 80 * MS), "{times:?}");
}
