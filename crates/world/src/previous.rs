//! All that this build does otherwise while the world is in the format before its newest.
//!
//! No other code compares formats to decide what to write. The release that raises the format again replaces these with its own.

use crate::Feed;
use lanternfall_model::{Format, Formats};

const PREVIOUS: Format = Format(6);
const _: () =
    assert!(PREVIOUS.0 == Formats::OF_THIS_BUILD.oldest.0, "this file is for a format that is no longer spoken");

/// Format 6 has no `Feed::Update`, and spells out every field of the view.
#[inline]
pub fn feed(format: Format, feed: Feed) -> Feed {
    match feed {
        Feed::Update { leased, items_since, view } if format <= PREVIOUS => {
            Feed::LongUpdate { leased, items_since, view }
        }
        feed => feed,
    }
}

/// Format 6 has no `Effect::NextOutcome`.
#[inline]
pub fn names_each_outcome(format: Format) -> bool {
    format <= PREVIOUS
}
