//! Disks from another founding, where nothing but their ids tells them apart.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_model::SECOND;

#[test]
fn a_disk_from_another_world_with_the_same_id_ends_no_copy() {
    let setup = Setup { nodes: 4, shards: 4, ..Setup::default() };
    for (replaced, is_blackout) in [(1..4, false), (0..4, false), (1..4, true), (0..4, true)] {
        let mut earlier = Sim::settled(7, setup.clone());
        for id in replaced {
            earlier.replace_disk(id, MemoryDisk::default());
            earlier.settle();
        }
        let mut sim = Sim::settled(1, setup.clone());
        if is_blackout {
            (0..4).for_each(|id| sim.cut_power(id));
        }
        sim.replace_disk(0, earlier.node(0).disk.clone());
        sim.start_all();
        sim.run_for(35 * SECOND);
        for id in 1..4 {
            let first_seats = sim.node(id).disk.names().into_iter().filter(|name| {
                (1..=4).any(|seat| name.starts_with("shard-") && name.ends_with(&format!("-{seat}.snapshot")))
            });
            assert_eq!(first_seats.count(), 4, "node {id} has lost a copy");
        }
        if is_blackout {
            // Its seats are later ones, so the three cannot rule out that it has what they have forgotten.
            sim.kill(0);
            sim.declare_lost(0);
            sim.run_for(2 * SECOND);
        }
        assert!((0..4).all(|shard| sim.owner(shard).is_some()));
    }
}
