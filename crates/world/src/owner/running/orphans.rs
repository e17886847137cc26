//! A handler that has let go of its object for good does not end with it. It runs on as an *orphan*, on no state.
//!
//! So does one that 7cc21189 left suspended after its `world.destroy`, which removed the object at once. Only that kind can
//! still make calls.

use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use lanternfall_model::Packed;

impl Owner {
    /// Opens the turn as an orphan's if the object is gone, and says whether it is.
    pub(super) fn load_orphan(&mut self, handler: &mut Handler, actions: &mut Actions) -> bool {
        if self.object_of(handler).is_some() {
            return false;
        }
        handler.needs = self.books.revision;
        (actions.state, actions.version) = (Packed::EMPTY_MAP, self.books.revision);
        (actions.is_orphan, actions.has_let_go) = (true, true);
        true
    }
}
