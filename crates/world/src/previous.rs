//! All that this build does otherwise while the world is in the format before its newest.
//!
//! No other code compares formats to decide what to write. The release that raises the format again replaces these with its own.

use lanternfall_model::backup::{Backup, Position};
use lanternfall_model::serial::Serial;
use lanternfall_model::Format;

const PREVIOUS: Format = Format(7);

/// An owner of format 7 would find no script for a kind whose name ends in `LATER`.
pub fn lacks_later_kinds(format: Format) -> bool {
    format <= PREVIOUS
}

/// A handler that format 7 must be able to replay has that release's rules for tables.
#[inline]
pub fn has_earlier_notes(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Reach::Whole`, and so no place for a handler's standing.
#[inline]
pub fn lacks_standing(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has only the low bits of the version at which an object was made, so a restore's versions cannot leap.
pub fn lacks_whole_lives(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no place for a serial in a timer, a letter or a delivery. Its kept emits are known by their numbers.
#[inline]
pub fn storable(serial: Option<Serial>, format: Format) -> Option<Serial> {
    serial.filter(|_| format > PREVIOUS)
}

/// Format 7 has no `Backup::PageWithSerials`.
pub fn page_request(format: Format, take: u64, after: Option<Position>) -> Backup {
    if format <= PREVIOUS { Backup::Page { take, after } } else { Backup::PageWithSerials { take, after } }
}

/// An owner of format 7 passes on every emit for an avatar, so the emitter's owner must show none itself.
pub fn passes_every_emit_on(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `FailedOp::ListBefore`.
pub fn lists_only_latest_failures(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Op::TakenKeys`.
pub fn cannot_tell_taken_keys(format: Format) -> bool {
    format <= PREVIOUS
}

/// A gateway of format 7 knows only the keys of a load's first round.
pub fn may_have_gateways_without_rounds(format: Format) -> bool {
    format <= PREVIOUS
}

/// That of a backup of a world in this format.
pub fn backup_format(format: Format) -> u32 {
    if format <= PREVIOUS { 6 } else { lanternfall_model::backup::file::FORMAT }
}

/// Format 7 has no `Backup::ClaimForRestore`.
pub fn lacks_claims_of_restores(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Backup::Lists`, so its backups have the tokens and suspensions of a moment after the cut.
pub fn lacks_lists_of_cuts(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 7 cannot read `ListSource::OutOfTouch`.
pub fn lacks_lists_out_of_touch(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 7 answers only `Question::AbsenceOf` when another is declared lost.
pub fn may_have_nodes_that_note_no_claim(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 7 cannot read a timer that is off its beat.
pub fn lacks_owed_beats(format: Format) -> bool {
    format <= PREVIOUS
}

/// An owner of format 7 leaves its successor to guess a freeze from its wall clock.
pub fn may_have_owners_that_log_no_freeze(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Effect::CalendarAtOnce`.
pub fn paces_missed_sleeps(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Admin::DrainAll`.
pub fn drains_one_node_at_a_time(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `PeerMessage::Struck`.
pub fn condemns_whole_scripts(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `WantSighting`, so an avatar of another shard is checked only by a trade that takes from it.
#[inline]
pub fn lacks_sightings(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 7 may not say which outcomes it has heard while any call is open, so no result can wait for that.
#[inline]
pub fn reports_only_when_idle(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `LettersQueued`, no `KnockQueued` and no patient letters, so a call's time runs while it waits in a line.
pub fn lacks_word_of_queues(format: Format) -> bool {
    format <= PREVIOUS
}

/// A director of format 7 would not end a token's wards with it.
pub fn lacks_wards(format: Format) -> bool {
    format <= PREVIOUS
}

/// A node of format 7 would take a key's digest for its result, so such a key keeps `expired` instead.
pub fn lacks_digests(format: Format) -> bool {
    format <= PREVIOUS
}

/// An owner of format 7 ends a handler that has let go and then sleeps.
pub fn ends_declared_sleepers(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 7 has no `Word` for a member that stands in for its owner.
pub fn lacks_stand_ins(format: Format) -> bool {
    format <= PREVIOUS
}
