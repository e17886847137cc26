//! The names under which listens, replies and addressed emits are kept, and a creator's feed.
//!
//! None of them has a record of its own. A listen is a watch on a *topic*, a reply is a timer, a feed or a roster is a store,
//! and the rest are letters whose handlers' names end in a *purpose*. So they go through failovers, splits and backups as
//! those do.

use crate::protocol::{Op, Reply};
use crate::{Error, Name, Packed, check_id, check_name, format_name, handler_of};
use serde::{Deserialize, Serialize};

const FEED_PREFIX: &str = "$feed/";
const ROSTER_SUFFIX: &str = ":$avatars";

/// One object's emits of one name.
pub fn topic(id: &str, emit: &str) -> Name {
    format_name!("{id}/{emit}")
}

/// The object and the emit, unless this is a plain id.
#[inline]
pub fn split_topic(target: &str) -> Option<(&str, &str)> {
    target.split_once('/')
}

/// The name of the event with which a listen runs a handler.
pub fn listen_run(handler: &str, topic: &str) -> Name {
    format_name!("{handler}@{topic}")
}

#[inline]
pub fn topic_of_run(event: &str) -> Option<&str> {
    event[handler_of(event).len()..].strip_prefix('@')
}

/// What a letter is for, if it is not a plain send or call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose<'a> {
    /// A call whose outcome sets off this timer of its sender's.
    Ask(&'a str),
    /// An emit for its creator's feed.
    Keep,
    /// An emit for an avatar, on its way to that avatar's shard.
    ToAvatar,
    /// The same, on its way from there to the avatar's region.
    ToRegion,
    /// Tells a region's roster that the sender has come or gone.
    Roster,
}

impl<'a> Purpose<'a> {
    pub fn mark(self, name: &str) -> Name {
        match self {
            Purpose::Ask(timer) => format_name!("{name}#ask/{timer}"),
            Purpose::Keep => format_name!("{name}#keep"),
            Purpose::ToAvatar => format_name!("{name}#to"),
            Purpose::ToRegion => format_name!("{name}#on"),
            Purpose::Roster => format_name!("{name}#roster"),
        }
    }

    /// The name without its mark, if it has one.
    #[inline]
    pub fn split(marked: &'a str) -> Option<(&'a str, Purpose<'a>)> {
        let (name, mark) = marked.split_once('#')?;
        let purpose = match mark {
            "keep" => Purpose::Keep,
            "to" => Purpose::ToAvatar,
            "on" => Purpose::ToRegion,
            "roster" => Purpose::Roster,
            _ => Purpose::Ask(mark.strip_prefix("ask/")?),
        };
        Some((name, purpose))
    }
}

/// The object whose store is the creator's feed.
pub fn feed_id(creator: &str) -> Name {
    format_name!("{FEED_PREFIX}{creator}")
}

pub fn creator_of_feed(id: &str) -> Option<&str> {
    id.strip_prefix(FEED_PREFIX)
}

/// The object whose store lists the avatars that are placed in the region.
pub fn roster_id(region: &str) -> Name {
    format_name!("{region}{ROSTER_SUFFIX}")
}

#[inline]
pub fn region_of_roster(id: &str) -> Option<&str> {
    id.strip_suffix(ROSTER_SUFFIX)
}

/// As `check_id`, for the ids that a backup's objects may have.
pub fn check_stored_id(id: &str) -> Result<(), Error> {
    match creator_of_feed(id) {
        Some(creator) => check_name("creator", creator),
        None => check_id(region_of_roster(id).unwrap_or(id)),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// They count up from 1, and leap ahead at a restore.
    pub number: u64,
    /// The object whose script emitted it.
    pub id: Name,
    pub name: Name,
    pub data: Packed,
    pub unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedPage {
    pub entries: Vec<FeedEntry>,
    /// The number of the feed's newest entry, or 0.
    pub last: u64,
}

impl FeedEntry {
    /// The key of an entry that was stored with none, as before format 8. Two worlds may post to one service, and both count from 1.
    fn key_by_number(&self) -> Name {
        format_name!("{}-{}", self.number, self.unix_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct KeyedEntry {
    #[serde(flatten)]
    pub entry: FeedEntry,
    /// Names the emit. One that a backup has caught on its way gets another number in the restored world, and the same key.
    pub key: Name,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct KeyedPage {
    pub entries: Vec<KeyedEntry>,
    pub last: u64,
}

impl KeyedPage {
    /// In the high half of a request's limit, this asks for keys.
    const MARK: u32 = 0x4b45 << 16;

    pub fn request(after: Option<u64>, limit: u32) -> Op {
        Op::Feed { after, limit: KeyedPage::MARK | limit.min(u16::MAX.into()) }
    }

    /// A request's true limit, and whether it asks for keys.
    pub fn split_limit(limit: u32) -> (u32, bool) {
        u16::try_from(limit ^ KeyedPage::MARK).map_or((limit, false), |limit| (limit.into(), true))
    }

    pub fn of(reply: Reply) -> Option<KeyedPage> {
        let Reply::KeyedFeed { page, keys } = reply else { return None };
        let mut keys = keys.into_iter();
        let keyed = |entry: FeedEntry| match keys.next().flatten() {
            Some(key) => KeyedEntry { key: format_name!("{key:032x}"), entry },
            None => KeyedEntry { key: entry.key_by_number(), entry },
        };
        Some(KeyedPage { entries: page.entries.into_iter().map(keyed).collect(), last: page.last })
    }
}
