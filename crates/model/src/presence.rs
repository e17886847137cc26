//! Where an avatar is, and so which game server speaks for it.
//!
//! Each placing of an avatar begins a *stay*, whose number is a fencing token. A region's name would not do: if the avatar
//! goes from A to B and back, a late request from its first stay at A would pass for one from its second. So a token with
//! regions names the stay in all that it does to an avatar, and the avatar's owner compares that with its ledger.

use crate::{Code, Error, Name, check_id, is_bare, limits};
use serde::{Deserialize, Deserializer, Serialize};
use std::sync::Arc;

/// Checks the name of an avatar or a region. `what` says which, for the message.
#[inline]
pub fn check_bare(what: &str, name: &str) -> Result<(), Error> {
    check_id(name)?;
    if is_bare(name) { Ok(()) } else { Err(Code::Invalid.because(format!("{what} {name:?} must have no colon"))) }
}

/// The regions that a token reaches, as patterns: a name, or a prefix and `*`. The default is unscoped, and reaches all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Option<Vec<Name>>")]
pub struct Regions(Option<Arc<Vec<Name>>>);

impl Regions {
    pub const UNSCOPED: Regions = Regions(None);

    pub fn of(patterns: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Regions, Error> {
        let (patterns, most) = (Vec::from_iter(patterns.into_iter().map(Name::new)), limits::TOKEN_REGIONS_BYTES);
        let is_sound = |pattern: &str| {
            pattern == "*" || check_bare("region", pattern.strip_suffix('*').unwrap_or(pattern)).is_ok()
        };
        if let Some(bad) = patterns.iter().find(|pattern| !is_sound(pattern)) {
            return Err(Code::Invalid.because(format!("{bad:?} must be a region's name, or the start of one and `*`")));
        }
        match patterns.iter().map(|pattern| pattern.len() + 1).sum::<usize>() {
            0 => Err(Code::Invalid.because("regions must name at least one")),
            bytes if bytes > most => Err(Code::Limit.because(format!("a token's regions may take {most} bytes"))),
            _ => Ok(Regions(Some(Arc::new(patterns)))),
        }
    }

    #[inline]
    pub fn is_unscoped(&self) -> bool {
        self.0.is_none()
    }

    pub fn covers(&self, region: &str) -> bool {
        let fits = |pattern: &Name| pattern.strip_suffix('*').map_or(pattern == region, |it| region.starts_with(it));
        self.0.as_ref().is_none_or(|patterns| patterns.iter().any(fits))
    }

    /// The patterns, with commas between them.
    pub fn joined(&self) -> Option<String> {
        self.0.as_ref().map(|patterns| patterns.join(","))
    }
}

impl TryFrom<Option<Vec<Name>>> for Regions {
    type Error = Name;

    fn try_from(patterns: Option<Vec<Name>>) -> Result<Regions, Name> {
        patterns.map_or(Ok(Regions::UNSCOPED), Regions::of).map_err(|error| error.message)
    }
}

/// One spell of an avatar in one region. A later one has a higher number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay {
    pub region: Name,
    pub number: u64,
}

/// Set in a warrant's `stay` if that is a version of making instead. No stay's number is so high.
const IS_OF_MAKING: u64 = 1 << 63;

/// What an avatar's offer rests on. It travels with the offer's trade, so that the avatar's owner can check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub stay: u64,
    pub regions: Regions,
}

impl Warrant {
    /// For an offer that names no stay. It holds wherever the avatar is, if that had been made by this version.
    pub fn of_making(version: u64) -> Warrant {
        Warrant { stay: IS_OF_MAKING | version, regions: Regions::UNSCOPED }
    }

    /// Checks either kind, for an avatar that was made at this version.
    pub fn check_for(&self, avatar: &str, made_by: u64, present: Option<&Stay>) -> Result<(), Error> {
        // A client chooses the number that it names, so one with regions must never get the other kind.
        match self.stay.checked_sub(IS_OF_MAKING).filter(|_| self.regions.is_unscoped()) {
            None => self.check(avatar, present),
            Some(version) if made_by <= version => Ok(()),
            Some(_) => Err(Code::Denied.because(format!("the offer may be from an earlier object named {avatar}"))),
        }
    }

    pub fn check(&self, avatar: &str, present: Option<&Stay>) -> Result<(), Error> {
        if present.is_some_and(|stay| stay.number == self.stay && self.regions.covers(&stay.region)) {
            return Ok(());
        }
        Err(Code::Denied.because(format!("the offer is from a game server that does not have {avatar} now")))
    }
}

/// A login, a handover or a logout.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placing {
    /// `None` logs the avatar out.
    pub region: Option<Name>,
    /// It is a `conflict` if the avatar is elsewhere. `Some(None)` requires that it is logged out.
    pub from: Option<Option<Name>>,
}

impl Placing {
    pub const LOGOUT: Placing = Placing { region: None, from: None };

    pub fn to(region: &str) -> Placing {
        Placing { region: Some(region.into()), from: None }
    }

    pub fn from(self, region: Option<&str>) -> Placing {
        Placing { from: Some(region.map(Name::from)), ..self }
    }
}

/// For a field of JSON whose `null` differs from its absence.
pub fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stay_that_a_token_with_regions_names_passes_for_a_version_of_making() {
        let own = Warrant::of_making(9);
        let forged = Warrant { regions: Regions::of(["north"]).unwrap(), ..own.clone() };
        assert_eq!([own, forged].map(|it| it.check_for("ada", 9, None).is_ok()), [true, false]);
    }

    #[test]
    fn a_pattern_is_a_whole_name_or_a_prefix() {
        let regions = Regions::of(["north-*", "plaza"]).unwrap();
        assert!(["north-", "north-1", "plaza"].iter().all(|region| regions.covers(region)));
        assert!(!["north", "plaza2", "far-north-1"].iter().any(|region| regions.covers(region)));
        assert!(["", "a*b", "**", "a:b", "a,b", "a b"].iter().all(|bad| Regions::of([bad]).is_err()));
        assert!(serde_json::from_str::<Regions>("[]").is_err());
        assert_eq!(Regions::of(["region"; 200]).unwrap_err().code, Code::Limit);
    }
}
