//! What a client and an owner say to each other about a region's stream.
//!
//! A stream has *parts*: one for the region, and one for each avatar in it, since an avatar and its attachments are a
//! region of their own, in another shard. The client asks each part's owner, and asks again after a reset or a new reign.
//! Each asking is a *round*, in which the owner shows every object, says `Synced`, and goes on with the changes.
//! A round that has a [`Cursor`] only names the objects that the client has been shown already.

use crate::changes::Step;
use crate::protocol::ObjectView;
use crate::{Code, Error, Name, Packed, Principal, Reign, ShardId, check_id, check_name, format_name, region_of};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Round {
    pub shard: ShardId,
    /// No other part of the session has had this number.
    pub part: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub region: Name,
    /// If `region` is an avatar's own, the region in which that avatar must be.
    pub within: Option<Name>,
    /// As in a request's `Extra`.
    pub acting_for: Option<Principal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Begin(Reign, Box<Part>),
    /// Answers `Paused`.
    GoOn,
    End,
    /// As `Begin`, from a client that takes the news from `Base` on. The round only names what has not changed since the cursor.
    Resume(Reign, Box<Part>, Option<Cursor>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// `life` tells the object from an earlier one with its id.
    Object {
        life: u32,
        /// If present, the view has only the items that have changed since this version.
        items_since: Option<u64>,
        view: Box<ObjectView>,
    },
    Absent(Name),
    Emit(Box<Emit>),
    /// The owner shows no more views until the client has read this far.
    Paused,
    /// The round has shown every object, and no emit is dropped from here on.
    Synced,
    /// The avatars that are placed in the region, in order.
    Avatars(Vec<Name>),
    Came(Name),
    Went(Name),
    /// The part's avatar is not in the region. If it comes, the round begins again.
    Away,
    Refused(Error),
    /// A whole view, which the client keeps for the object's next `Changes`.
    Base {
        life: u32,
        view: Box<ObjectView>,
    },
    /// A view with a step in place of its state and items. The client keeps the result too.
    Changes {
        life: u32,
        step: Step,
        view: Box<ObjectView>,
    },
    /// These count as shown in this round, since they are as they were at its cursor.
    Unchanged(Vec<Unchanged>),
    /// The client has been shown every change up to here.
    Reached(Cursor),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unchanged {
    pub id: Name,
    pub life: u32,
    pub version: u64,
}

/// A place in a region's stream, from which another stream of that region can resume. Its text form is for programs to keep.
///
/// It speaks of the region's own objects. Avatars and their attachments come and go with no change to each, so they are always shown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// Of the region's newest change that was shown. Each later change has a higher one, in whichever shard the region is by then.
    pub revision: u64,
    /// A hash of the world, the region and the reader. A stream with another seal ignores the cursor.
    pub seal: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:x}", self.seal, self.revision)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let parts = text.split_at_checked(16).and_then(|(seal, revision)| number(seal).zip(number(revision)));
        let (seal, revision) = parts.ok_or_else(|| Code::Invalid.because("that is no cursor of a region's stream"))?;
        Ok(Cursor { revision, seal })
    }
}

impl Ask {
    /// What it asks for, if it begins a round.
    pub fn beginning(&self) -> Option<(Reign, &Part)> {
        match self {
            Ask::Begin(reign, part) | Ask::Resume(reign, part, _) => Some((*reign, part)),
            Ask::GoOn | Ask::End => None,
        }
    }
}

impl News {
    /// An emit was dropped, or a view is overdue. The round goes on, and says `Synced` again when it can.
    ///
    /// No object has this id.
    pub const GAP: News = News::Absent(Name::new_static(""));

    pub fn is_gap(&self) -> bool {
        matches!(self, News::Absent(id) if id.is_empty())
    }
}

/// An attachment's emit for another avatar than its wearer comes by the region's part, and its other emits by the wearer's. These
/// words let a client put them in one order. Each names the emit's object and a number, which rises.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// On the wearer's part: the emit belongs here.
    Kept,
    /// On the wearer's part: it will not come, since it is not for this region.
    Freed,
    /// On the region's part: it comes next.
    Filled,
    /// On any part: the next emit has this `order`.
    Ordered,
}

impl Place {
    const SIGNS: [char; 4] = ['+', '-', '=', '#'];

    /// No object's id has a space, so a client that does not know the sign passes over it.
    pub fn news(self, id: &str, number: u64) -> News {
        News::Absent(format_name!("{}{number} {id}", Place::SIGNS[self as usize]))
    }

    pub fn told_by(news: &News) -> Option<(Place, Name, u64)> {
        let News::Absent(text) = news else { return None };
        let (word, id) = text.split_once(' ')?;
        [Place::Kept, Place::Freed, Place::Filled, Place::Ordered]
            .into_iter()
            .find_map(|place| Some((place, id.into(), word.strip_prefix(Place::SIGNS[place as usize])?.parse().ok()?)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Emit {
    /// The object whose script emitted it.
    pub id: Name,
    pub name: Name,
    pub data: Packed,
    /// The avatar that it is meant for, if only one is.
    pub to: Option<Name>,
    /// A number that never falls among one object's emits, for a session's own use. It is 0 in all that a session gives out.
    #[serde(skip)]
    pub order: u64,
}

pub fn check_region(region: &str) -> Result<(), Error> {
    if region_of(region) == region { check_id(region) } else { check_name("region", region) }
}
