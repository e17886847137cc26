//! Avatars' stays, and what they let a game server do.
//!
//! A request may concern two avatars. Its *wearer* is the one that it goes to, or whose attachment it goes to. That one's stay
//! is in this shard's ledger, so each change is logged either before a handover, or not at all. Its *speaker* is the one that
//! an event or a withdrawal names. If that is in another shard, `whereabouts` has asked for it since the request came.
//!
//! An offer also gets a warrant, which the avatar's owner checks before it holds anything.

use crate::context::Context;
use crate::ledger::Effect;
use crate::owner::Owner;
use crate::request::{Caller, Job, JobFields};
use lanternfall_model::presence::{Placing, Regions, Stay, Warrant};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::stores::OFFERS;
use lanternfall_model::{Code, Error, Name, Offer, is_of_avatar, region_of};
use std::num::NonZeroU64;
use std::sync::Arc;

pub fn needs_stay(avatar: &str) -> Error {
    Code::Invalid.because(format!("a token with regions must give the `stay` of {avatar}, which placing it returns"))
}

fn out_of_reach(id: &str) -> Error {
    Code::Denied.because(format!("{id} is not in this token's regions"))
}

fn other_stay(avatar: &str, named: u64) -> Error {
    Code::Conflict.because(format!("{named} is not the present stay of {avatar}"))
}

/// Checks a token's regions and the stay that it has named, for an avatar or its attachment.
fn check_claim((regions, named): (&Regions, Option<u64>), id: &str, present: Option<&Stay>) -> Result<(), Error> {
    if !regions.is_unscoped() && !present.is_some_and(|stay| regions.covers(&stay.region)) {
        return Err(out_of_reach(id));
    }
    match named {
        Some(named) if present.is_none_or(|stay| stay.number != named) => Err(other_stay(region_of(id), named)),
        _ => Ok(()),
    }
}

impl JobFields {
    /// Its token's regions and the stay that it names, unless neither limits it.
    #[inline]
    pub fn claim(&self) -> Option<(&Regions, Option<u64>)> {
        let Caller::Client(holder, terms) = &self.caller else { return None };
        let named = terms.as_ref().and_then(|terms| terms.stay);
        (named.is_some() || !holder.reach().is_unscoped()).then_some((holder.reach(), named))
    }

    /// The avatar that a client speaks for.
    #[inline]
    pub fn named_avatar(&self) -> Option<&Name> {
        match (&self.caller, &self.op) {
            (Caller::Client(..), Op::Event { avatar: Some(avatar), .. } | Op::Withdraw { avatar }) => Some(avatar),
            _ => None,
        }
    }
}

/// Gives a client's offer its warrant, in place of any that came with it.
#[inline]
pub fn warrant_offer(job: &mut Job) -> Result<(), Error> {
    let Op::Event { avatar: Some(avatar), offer: Some(offer), .. } = &mut job.op else { return Ok(()) };
    let Caller::Client(holder, terms) = &job.caller else { return Ok(()) };
    offer.warrant = match terms.as_ref().and_then(|terms| terms.stay) {
        Some(stay) => Some(Arc::new(Warrant { stay, regions: holder.regions.clone() })),
        None if holder.regions.is_unscoped() => None,
        None => return Err(needs_stay(avatar)),
    };
    Ok(())
}

impl Owner {
    /// Checks a token's regions, and the stay that a request names. A refusal rests on the whole ledger.
    #[inline]
    pub(in crate::owner) fn check_reach(&self, job: &Job) -> Result<(), Error> {
        job.claim().map_or(Ok(()), |(regions, named)| self.check_stays(regions, named, job))
    }

    #[inline(never)]
    fn check_stays(&self, regions: &Regions, named: Option<u64>, job: &Job) -> Result<(), Error> {
        let (id, op, wearer) = (&job.object, &job.op, Name::from(region_of(&job.object)));
        if !is_of_avatar(id) || matches!(op, Op::List { .. }) {
            if !regions.covers(&wearer) {
                return Err(out_of_reach(id));
            }
            return self.check_speaker(regions, named, job);
        }
        // An avatar can withdraw its offer from an attachment, wherever the wearer has taken that.
        if let Op::Withdraw { avatar } = op
            && self.books.store_of(id, &OFFERS).is_some_and(|offers| !offers.get(avatar).is_nil())
        {
            return self.check_speaker(regions, named, job);
        }
        let is_speakers_stay = job.named_avatar().is_some_and(|speaker| *speaker != wearer)
            && matches!(op, Op::Event { offer: Some(_), .. } | Op::Withdraw { .. });
        let of_wearer = named.filter(|_| !is_speakers_stay && !op.is_read());
        check_claim((regions, of_wearer), id, self.books.stay_of(&wearer))?;
        if named.is_none() && !op.is_read() && !matches!(op, Op::Withdraw { .. }) {
            return Err(needs_stay(&wearer));
        }
        self.check_speaker(regions, named.filter(|_| is_speakers_stay), job)
    }

    fn check_speaker(&self, regions: &Regions, named: Option<u64>, job: &Job) -> Result<(), Error> {
        let Some((avatar, present)) = job.named_avatar().and_then(|it| Some((it, self.known_stay(it)?))) else {
            return Ok(());
        };
        match &job.op {
            Op::Event { offer: Some(Offer { warrant: Some(warrant), .. }), .. } => warrant.check(avatar, present),
            _ => check_claim((regions, named), avatar, present),
        }
    }

    /// An avatar's stay, or that it is logged out. Nothing is known of one in another shard that is not followed.
    fn known_stay(&self, avatar: &Name) -> Option<Option<&Stay>> {
        match self.books.has_object_slot(avatar) {
            true => Some(self.books.stay_of(avatar)),
            false => self.callers.whereabouts.heard(avatar).map(|heard| heard.sighting.stay.as_ref()),
        }
    }

    /// The stay in which a checked event begins: its wearer's, or else its speaker's.
    #[inline]
    pub(in crate::owner) fn stay_of_event(&self, job: &Job) -> Option<NonZeroU64> {
        let (regions, named) = job.claim()?;
        let avatar = if is_of_avatar(&job.object) { &region_of(&job.object).into() } else { job.named_avatar()? };
        let present = self.known_stay(avatar)??.number;
        NonZeroU64::new(present).filter(|_| !regions.is_unscoped() || named == Some(present))
    }

    /// An event may wait for a read, a rival or a lock, so this is asked again before its first effect.
    #[cold]
    pub(in crate::owner) fn check_stay_lasts(&self, avatar: &Name, stay: u64) -> Result<(), Error> {
        self.known_stay(avatar).map_or(Ok(()), |present| check_claim((&Regions::UNSCOPED, Some(stay)), avatar, present))
    }

    /// It waits for no trade. One that holds the avatar's items was agreed before, and any later count waits for its verdict.
    pub(in crate::owner) fn place_avatar(&mut self, id: &Name, placing: &Placing, cx: &Context) -> Outcome {
        let present = self.books.stay_of(id).map(|stay| &stay.region);
        if placing.from.as_ref().is_some_and(|from| from.as_ref() != present) {
            let place = present.map_or("logged out".into(), |region| format!("in {region}"));
            return Err(Code::Conflict.because(format!("{id} is {place}")));
        }
        let stay = placing.region.clone().map(|region| Stay { region, number: self.books.revision + 1 });
        self.record(Effect::Place { id: id.clone(), stay: stay.clone() }, cx);
        Ok(Reply::Stay(stay.map(Box::new)))
    }
}
