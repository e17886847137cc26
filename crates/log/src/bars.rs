//! What operators have declared lost, as a set of numbers that only grows.
//!
//! A disk's id in the set bars that disk. But a member with an old log knows only the disks that nodes had then. So each node
//! also has a series of *marks*: an operator adds one to declare it lost, and the node adds the next when it is back on another disk.

use crate::{DiskId, World};
use lanternfall_model::{NodeId, Set, creators::BanMarks};

#[derive(Default)]
pub struct Bars(Set<u64>);

/// No creator's name has spaces. A restored world inherits the set, and must not inherit its meaning.
fn first_mark(world: World, node: NodeId) -> BanMarks {
    BanMarks::of(&format!("node {node} of world {}", world.id))
}

/// It goes with a mark if no one knew the node's disk. The node then judges that itself.
fn blanket(mark: u64) -> u64 {
    BanMarks::of(&format!("any disk as of {mark}")).next()
}

impl Bars {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What to add to declare the node lost, if these are the disks that it is known to have had.
    pub fn to_declare(&self, world: World, node: NodeId, disks: &[DiskId]) -> Vec<u64> {
        let marks = self.marks_to_make(world, node, true);
        let is_disk_unknown = !self.is_lost(world, node) && disks.iter().all(|disk| self.contains(disk));
        let blanket = is_disk_unknown.then(|| blanket(marks.end));
        disks.iter().copied().chain(blanket).chain(marks).collect()
    }

    /// It is saved before the node is declared lost, and means nothing once the node's marks have moved on.
    pub fn notice(&self, world: World, node: NodeId) -> u64 {
        BanMarks::of(&format!("notice of {}", self.marks(world, node).next())).next()
    }

    pub fn covers_any_disk_of(&self, world: World, node: NodeId) -> bool {
        self.0.contains(&blanket(self.marks(world, node).next()))
    }

    pub fn extend(&mut self, numbers: &[u64]) {
        self.0.extend(numbers);
    }

    pub fn contains(&self, disk: &DiskId) -> bool {
        self.0.contains(disk)
    }

    fn marks(&self, world: World, node: NodeId) -> BanMarks {
        first_mark(world, node).counted(|mark| self.0.contains(mark))
    }

    /// Whether the node has been declared lost, and has not come back.
    pub fn is_lost(&self, world: World, node: NodeId) -> bool {
        self.marks(world, node).is_banned()
    }

    /// Version 0.2.0 barred disks without marking their nodes.
    pub fn is_marked(&self, world: World, node: NodeId) -> bool {
        self.0.contains(&first_mark(world, node).next())
    }

    /// The whole series, up to the mark that says that the node is lost, or that it is back.
    pub fn marks_to_make(&self, world: World, node: NodeId, is_lost: bool) -> std::ops::Range<u64> {
        let marks = self.marks(world, node);
        first_mark(world, node).next()..marks.next() + u64::from(marks.is_banned() != is_lost)
    }
}
