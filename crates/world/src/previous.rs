//! All that this build does otherwise while the world is in the format before its newest.
//!
//! No other code compares formats to decide what to write. The release that raises the format again replaces these with its own.

use crate::ledger::Forms;
use crate::listening::{Asking, Listening};
use crate::{Patience, PeerMessage, Report, Sender, ShardCost, ShardReport};
use lanternfall_model::{Code, Error, Format, Formats, Micros, Name, ShardId};

/// The format of version 0.3.0.
const PREVIOUS: Format = Format(8);
const _: () =
    assert!(PREVIOUS.0 == Formats::OF_THIS_BUILD.oldest.0, "this file is for a format that is no longer spoken");

/// Version 0.3.0 lets a stored handler begin that a deploy would refuse, and the finish is where the operator hears of those.
#[inline]
pub fn runs_refused_handlers(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no reaches and no brief letters, so a handler that waits more than once holds its object.
#[inline]
pub fn lacks_reaches(format: Format) -> bool {
    format <= PREVIOUS
}

/// An emitter of 0.3.0 forgets each topic that has not been asked for lately.
pub fn renews_every_topic(format: Format) -> bool {
    format <= PREVIOUS
}

pub fn question_for_topics(
    to: ShardId,
    asking: Asking,
    topics: Vec<Name>,
    oldest: Micros,
    format: Format,
) -> Listening {
    match renews_every_topic(format) {
        true => Listening::Ask { to, asking, topics },
        false => Listening::Renew { to, asking, topics, oldest },
    }
}

/// The format of a backup of a world in this format.
pub fn backup_format(format: Format) -> u32 {
    if format <= PREVIOUS { 7 } else { lanternfall_model::backup::file::FORMAT }
}

/// An owner of format 8 would show remains as refused sends, and could send them.
pub fn lacks_remains(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `AreTransfersSettled`, so only the latest transfers' versions are kept, for ten minutes.
pub fn cannot_say_what_is_settled(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `Effect::LeapFeeds`, so a restored feed counts on from the time of its restore.
pub fn lacks_leaps_of_feeds(format: Format) -> bool {
    format <= PREVIOUS
}

/// Game servers that follow the manual of 0.3.0 may send frames with no `Frame-Time`.
pub fn takes_frames_with_no_time(format: Format) -> bool {
    format <= PREVIOUS
}

/// An owner of format 8 would not find a key that was sent in quotes and stored without them.
pub fn keeps_quotes_of_keys(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has only a sender's short form. A letter that would need the long one is refused for room, and made again.
#[inline]
pub fn storable_sender(sender: Sender, format: Format) -> Sender {
    if format > PREVIOUS || sender.has_short_form() { sender } else { Sender { patience: Patience::Never, ..sender } }
}

/// Format 8 has no `PeerMessage::RightOfWay`.
pub fn lends_only_within_a_shard(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `Detail::PatientIfDrawn`.
#[inline]
pub fn storable_patience(patience: Patience, format: Format) -> Patience {
    if format <= PREVIOUS && patience == Patience::IfDrawn { Patience::Never } else { patience }
}

/// Format 8 has no `Detail::ViewedSpawn`, so a read of a spawn ends its turn, as in version 0.3.0.
pub fn lacks_viewed_spawns(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has only `CopyAnswer`. There a member that may have been replaced gives none.
pub fn lacks_attendance(format: Format) -> bool {
    format <= PREVIOUS
}

/// An owner of 0.3.0 relies on its lease only for a fetch that names its own reign.
pub fn takes_only_a_shards_own_tie(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no messages with steps, and no `Wish::Only`. Its updates shorten only the items.
#[inline]
pub fn sends_whole_states(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no store of code and no streams of deploys. A shard logs each script whole, and pins its replicas.
#[inline]
pub fn logs_all_code(format: Format) -> bool {
    format <= PREVIOUS
}

/// A director of format 8 looks for the register of tokens only in its object's state.
pub fn keeps_tokens_in_fields(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has neither `Effect::Ticks` nor late timers, so it logs every tick's timer.
#[inline]
pub fn lacks_marks(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `Effect::GoOn`, so each record of a handler has all its waits.
#[inline]
pub fn logs_all_waits(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no short form of a purchase's records.
#[inline]
pub fn forms_of_records(format: Format) -> Forms {
    if format <= PREVIOUS { Forms::Long } else { Forms::Short }
}

/// Format 8 has no snapshot with a compressed history.
pub fn lacks_packed_snapshots(format: Format) -> bool {
    format <= PREVIOUS
}

/// Version 0.3.0 would set aside the timer that carries an `EarlySpawn` through a backup.
pub fn backs_up_no_early_spawns(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `Effect::Archive`, no `Backing::Transfer`, no `Backup::Archive` and no `PeerMessage::BeingRestored`.
pub fn lacks_archive(format: Format) -> bool {
    format <= PREVIOUS
}

/// Version 0.3.0 could not replay a handler that has called `store:ahead`, or given `store:top` a `skip`.
pub fn lacks_ranks(format: Format) -> bool {
    format <= PREVIOUS
}

/// Version 0.3.0 raises `invalid` in a script that names an id with a `~`, and would do so in a replay.
pub fn lacks_things(format: Format) -> bool {
    format <= PREVIOUS
}

/// Until things can be worn, a creator has no other way to give a player a HUD. No token of a creator's has regions yet.
pub fn lets_creators_attach(format: Format) -> bool {
    format <= PREVIOUS
}

/// Format 8 has no `PeerMessage::CostedReport`.
pub fn report_of(report: Report, costs: Vec<ShardCost>, format: Format) -> PeerMessage {
    if format <= PREVIOUS {
        PeerMessage::Report(report.into())
    } else {
        let effort = report.strain.effort;
        PeerMessage::CostedReport(report.into(), costs, effort)
    }
}

/// What a report of format 8 says of its shards' costs. That is enough for loans, and has no place at which to split.
pub fn costs_by_requests(report: &Report) -> Vec<ShardCost> {
    const REQUEST_US: u64 = 8;
    let cost = |it: &ShardReport| ShardCost {
        shard: it.shard,
        cpu: Some(REQUEST_US * u64::from(it.requests_per_s)),
        ..ShardCost::default()
    };
    report.shards.iter().map(cost).collect()
}

/// A director of format 8 cannot read `Admin::Isolate`. And 0.3.0 needs billions of tries to address a shard of one slot.
pub fn check_splits_by_hand(format: Format) -> Result<(), Error> {
    if format <= PREVIOUS {
        return Err(Code::Refused.because("shards can be split by hand once `lanternfall upgrade finish` has run"));
    }
    Ok(())
}
