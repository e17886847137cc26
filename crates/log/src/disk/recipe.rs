//! Building a shard's state from what a member stores: a snapshot, and the entries after it.

use super::format::snapshot_name;
use super::places::{Place, read_entries};
use super::snapshot_file::SnapshotFile;
use crate::{
    Disk, Machine,
    membership::Seat,
    message::{EntryKind, Position},
};
use lanternfall_model::ShardId;
use std::io;

/// It pins nothing, so it fails if the files have moved on before it is followed.
pub struct Recipe {
    /// Whose snapshot to begin with.
    pub shard: ShardId,
    pub seat: Seat,
    /// A forked group with no snapshot yet begins with its parent's. Each leg but the last then ends with a fork.
    pub legs: Vec<Leg>,
}

/// A stretch of one group's log.
pub struct Leg {
    pub places: Vec<Place>,
    pub through: u64,
}

impl Recipe {
    pub fn through(&self) -> u64 {
        self.legs.last().expect("a recipe has a leg").through
    }

    pub fn follow<M: Machine>(&self, disk: &mut dyn Disk) -> io::Result<M> {
        let name = snapshot_name(self.shard, self.seat);
        let (mut machine, mut reached) = read_snapshot::<M>(disk, &name)?;
        let not_reached = || io::Error::other(format!("the log does not follow on from {name}"));
        let mut child = None;
        for (at, leg) in self.legs.iter().enumerate() {
            if at > 0 {
                (machine, reached) = (child.take().ok_or_else(not_reached)?, Position::ORIGIN.index);
            }
            read_entries(disk, &leg.places, |index, entry| {
                if index == reached + 1 && index <= leg.through {
                    reached = index;
                    child = if entry.kind == EntryKind::Data { machine.apply(&entry.data)? } else { None };
                }
                Ok(())
            })?;
            if reached != leg.through {
                return Err(not_reached());
            }
        }
        Ok(machine)
    }
}

fn read_snapshot<M: Machine>(disk: &mut dyn Disk, name: &str) -> io::Result<(M, u64)> {
    let file = SnapshotFile::check(disk, name)?.ok_or_else(|| io::Error::other(format!("{name} is damaged")))?;
    let machine = file.machine(disk).and_then(M::read);
    Ok((machine.map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))?, file.meta.position.index))
}
