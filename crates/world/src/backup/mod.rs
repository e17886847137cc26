//! A ledger as the pages of a backup, and the forms in which a restore gets it back.
//!
//! `export` pages through everything but the stores, which `bookmarks` does. `frame` has a suspended handler.

pub mod bookmarks;
pub mod export;
pub mod frame;

use lanternfall_model::backup::file::Line;
use lanternfall_model::{Error, limits};

pub const DORMANT_UNTIL_MS: u64 = limits::COUNT_END;

/// What an owner checks of a record at a restore, beyond what the file's reader can.
pub fn check_record(line: &Line) -> Result<(), Error> {
    match line {
        Line::Handler { object, frame, .. } => frame::HandlerFrame::decode(object, frame).map(drop),
        _ => Ok(()),
    }
}
