//! All that this build does otherwise while the world is in the format before its newest.
//!
//! No other code compares formats to decide what to write. The release that raises the format again replaces these with its own.

use lanternfall_model::{Code, Error, Format, Formats};

/// The format of version 0.4.0.
const PREVIOUS: Format = Format(9);
const _: () =
    assert!(PREVIOUS.0 == Formats::OF_THIS_BUILD.oldest.0, "this file is for a format that is no longer spoken");

/// An owner of 0.4.0 cannot read `Op::Guarded`, `Ask::Standing` or `Ask::Tenants`.
pub fn check_guards(command: &str, format: Format) -> Result<(), Error> {
    if format <= PREVIOUS {
        let advice = "run `lanternfall upgrade finish` first, or use the command of 0.4.0";
        return Err(Code::Refused.because(format!("`{command}` needs the newest format; {advice}")));
    }
    Ok(())
}

/// The format of a backup of a world in this format.
pub fn backup_format(format: Format) -> u32 {
    if format <= PREVIOUS { 8 } else { lanternfall_model::backup::file::FORMAT }
}

/// Format 9 has one mark for all archives, so a shard drops no row for having been read, and only those past its bound.
pub fn knows_one_archive(format: Format) -> bool {
    format <= PREVIOUS
}

/// Version 0.4.0 could not replay a note of a difference.
#[inline]
pub fn notes_whole_values(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 9 has no `PeerMessage::ScarceKeys`.
pub fn lacks_word_of_keys(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 9 would place an item without upgrading its `saved`, and pack it again with the version that it had before.
pub fn items_keep_versions(format: Format) -> bool {
    format > PREVIOUS
}

/// Format 9 has no `PeerMessage::Voters` or `SavedByUnsettled`.
pub fn lacks_word_of_voters(format: Format) -> bool {
    format <= PREVIOUS
}
