//! Makes, changes and removes objects, and keeps each closed until it has started. It knows nothing of handlers.
//!
//! `changes` has what a client's request and a script's turn both do to an object. `_init` and `_upgrade` are *starts*:
//! `starts` plans them and parks the object's events meanwhile, and `hurrying` brings failed ones forward for new code.
//! `rosters` keeps the list of each region's avatars.

pub mod changes;
pub mod hurrying;
pub mod rosters;
pub mod starts;

#[derive(Default)]
pub struct Objects {
    pub retries: starts::Retries,
    pub hurrying: hurrying::Hurrying,
}
