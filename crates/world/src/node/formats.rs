//! How a node comes to use a later format, and how one whose build is too old is kept out.
//!
//! The director raises the format in the map. Maps arrive at no set time, so the format also rides with the world's id: at the end
//! of every frame between nodes, and in the log. A node uses a format only once its disk has that record, and a peer logs the
//! record before it reads the frame. So neither a frame nor a folder holds anything of a format that it does not name, and an
//! older build stops at the name.

use super::Node;
use crate::Output;
use lanternfall_log::World;
use lanternfall_model::{Format, ShardMap};
use std::sync::Arc;

impl Node {
    /// Stops the node unless its build speaks the format, and says whether it does.
    pub(super) fn admit_format(&mut self, format: Format) -> bool {
        let Err(refusal) = self.cx.formats.admit(format.max(self.log.world().format)) else { return true };
        self.cx.link.outputs.push_back(Output::Stop(refusal.message.to_string()));
        false
    }

    /// Leaves both the world and a new map in the later of their formats.
    pub(super) fn share_format_with(&mut self, map: &mut Arc<ShardMap>) {
        let world = self.log.world();
        if map.format < world.format {
            Arc::make_mut(map).format = world.format;
        } else if self.admit_format(map.format) {
            self.log.enter_world(World { format: map.format, ..world });
        }
    }

    /// Begins to use the format that the disk has.
    pub(super) fn follow_saved_format(&mut self) {
        let format = self.world().format;
        if std::mem::replace(&mut self.cx.link.format, format) < format {
            self.tell_listeners_of_format();
        }
        if self.map().format < format {
            let map = ShardMap { format, ..ShardMap::clone(self.map()) };
            self.cx.link.routes.set_map(map.into());
        }
    }
}
