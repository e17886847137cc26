//! The node's side of `lanternfall found`.
//!
//! Blank nodes cannot tell a new cluster from one that has lost its folders, so only an operator begins a world. The command
//! asks any one node again and again. Each time, that node calls the roll of those that are still missing, and takes the next
//! step if none is. It keeps no timer, so the command sets the pace, and nothing is founded once the command has ended.
//!
//! | The node's world | Who is present | The next step |
//! |---|---|---|
//! | None | A blank founder | The first founder enters the new world, and every frame spreads it |
//! | One with no id | A ready node that has saved the proposed id | The id is settled |
//! | Any other | A ready node | None |

use super::Node;
use crate::{Founding, FoundingStage, Output, PeerMessage, directory};
use lanternfall_log::{LateId, World, WorldId};
use lanternfall_model::{Micros, NodeId, Reign, SECOND, Set};

/// Over twice as long as a running node and its switch take to reach a machine that has come back.
pub const FOUNDING_WAIT: Micros = SECOND;
/// That of the first term to have an election, before any split.
const FIRST_REIGN: Reign = 2 << 6;
/// A roll that no command has called for this long is begun afresh.
const ROLL_LIFE: Micros = 10 * SECOND;
/// A blank node in a running world has met that world by then. Each later reminder waits four times as long.
const FIRST_REMINDER: Micros = 2 * SECOND;
const REMINDER_INTERVAL_MAX: Micros = 600 * SECOND;

/// The nodes that are present, by the table above.
#[derive(Default)]
struct Roll {
    /// The caller's, without `is_whole`.
    world: World,
    present: Set<NodeId>,
    called_at: Micros,
    full_since: Option<Micros>,
}

pub struct Founder {
    wait: Micros,
    started_at: Micros,
    next_reminder: Micros,
    roll: Roll,
}

impl Founder {
    pub fn new(wait: Micros, now: Micros) -> Founder {
        Founder { wait, started_at: now, next_reminder: now + FIRST_REMINDER, roll: Roll::default() }
    }
}

impl Node {
    /// One step of founding a world, or of giving one its missing id. The caller draws `id`, and repeats the call with it.
    pub fn found(&mut self, id: WorldId) -> Founding {
        if self.world().lacks_id() && self.world().late_id == LateId::Missing && self.knows_revocations() {
            self.log.enter_world(World { late_id: LateId::Proposed(id), ..self.log.world() });
        }
        let (world, missing) = (self.world(), self.call_roll());
        let stage = match world {
            _ if world.is_blank() => FoundingStage::Blank,
            _ if world.lacks_id() => FoundingStage::Unnamed,
            _ => FoundingStage::Founded,
        };
        if missing.is_empty() {
            match world.late_id {
                _ if world.is_blank() => self.begin_world_when_due(id),
                LateId::Proposed(id) => self.enter_world(World { late_id: LateId::Settled(id), ..world }),
                LateId::Missing | LateId::Settled(_) => {}
            }
        }
        Founding { stage, world: world.shown_id(), nodes: self.map().nodes.len(), missing }
    }

    /// Returns the nodes that are not present yet.
    fn call_roll(&mut self) -> Vec<NodeId> {
        let (now, world) = (self.cx.link.now, World { is_whole: false, ..self.world() });
        let roll = &mut self.founder.roll;
        if roll.world != world || now > roll.called_at + ROLL_LIFE {
            *roll = Roll { world, ..Roll::default() };
        }
        roll.called_at = now;
        let everyone = self.cx.link.routes.map().nodes.iter().map(|node| node.id);
        let missing = Vec::from_iter(everyone.filter(|node| !roll.present.contains(node)));
        self.cx.link.multicast(&missing, PeerMessage::RollCall);
        missing
    }

    pub(super) fn answer_roll_call(&mut self, caller: NodeId) {
        // Every world begins with four voters, and in three zones the command waits for the fifth.
        let has_all_copies = !directory::lacks_copy(self.map(), self.cx.link.me, |_| true);
        let (late_id, is_ready) =
            (self.world().late_id, has_all_copies && self.why_unready(&self.log.status()).is_none());
        self.cx.link.send(caller, PeerMessage::Present { late_id, is_ready });
    }

    /// A blank caller hears only from blank nodes, since any other's frame has brought it into a world.
    pub(super) fn mark_present(&mut self, node: NodeId, late_id: LateId, is_ready: bool) {
        let roll = &mut self.founder.roll;
        if self.log.world().is_blank() || (is_ready && late_id == roll.world.late_id) {
            roll.present.insert(node);
        }
    }

    /// The wait is for any node that joined an earlier world and still runs. Only the first founder begins a world, so that two
    /// commands at once cannot begin two.
    fn begin_world_when_due(&mut self, id: WorldId) {
        let (now, first) = (self.cx.link.now, self.first_map.shards[0].members[0]);
        let full_since = *self.founder.roll.full_since.get_or_insert(now);
        if self.log.world().is_blank() && self.first_map.version == 1 && now >= full_since + self.founder.wait {
            self.cx.link.send(first, PeerMessage::BeginWorld(id));
        }
    }

    pub(super) fn begin_world(&mut self, id: WorldId) {
        self.enter_world(World::with_id(id));
    }

    /// Every founder takes each shard's first reign to be its first member's, so none need write to all the others. Any other
    /// owner announces itself. So does the director, whose news brings the first reports.
    pub(super) fn presume_first_owners(&mut self) {
        let directory = self.first_map.shard_of(&directory::MAP_ID).id;
        for shard in self.first_map.shards.iter().filter(|shard| self.first_map.version == 1 && shard.id != directory) {
            self.cx.link.routes.presume(shard.id, shard.members[0], FIRST_REIGN);
        }
    }

    pub(super) fn remind_of_founding(&mut self) {
        let (now, founder) = (self.cx.link.now, &mut self.founder);
        if now < founder.next_reminder {
            return;
        }
        let note = if self.log.world().is_blank() {
            founder.next_reminder = now + ((now - founder.started_at) * 3).min(REMINDER_INTERVAL_MAX);
            "no world: this folder is empty, and no node that has a world has been heard. If the cluster is new, or is to \
             take a restore, run `lanternfall found --cluster FILE`. Otherwise start the nodes that still have their folders"
        } else if self.log.world().lacks_id() {
            founder.next_reminder = Micros::MAX;
            "no id: this world is older than ids, so another's folders could pass for its own. Once every node is ready, run \
             `lanternfall found --cluster FILE`, which only adds the id"
        } else {
            founder.next_reminder = Micros::MAX;
            return;
        };
        self.cx.link.outputs.push_back(Output::Note(note.into()));
    }
}
