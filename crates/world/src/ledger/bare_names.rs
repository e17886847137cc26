//! Creators' objects that have bare names. Releases up to 7cc21189 made them, and a game server can pass one off as an avatar.
//!
//! They serve clients and run their own handlers as before, but no script can reach one by its name. They are listed until the
//! operator has moved them.

use super::Ledger;
use lanternfall_model::{Name, OPERATOR, check_id, region_of};

impl Ledger {
    /// A script's own object has no region either, but no client can give its id.
    #[inline]
    pub(super) fn is_creators_bare_name(&self, id: &Name, kind: u32) -> bool {
        let is_creators = || self.kinds.get(kind as usize).is_some_and(|kind| kind.creator != OPERATOR);
        region_of(id).len() == id.len() && is_creators() && check_id(id).is_ok()
    }
}
