//! Avatars' stays, and what they let a game server do.
//!
//! An avatar, its attachments and its stay are in one shard, so a request to any of them is checked against the ledger just
//! before it applies. An offer goes to another object's shard. It gets a warrant there, which the avatar's owner checks before it
//! holds anything. So each write and each hold is logged either before a handover, or not at all.

use crate::context::Context;
use crate::ledger::Effect;
use crate::owner::Owner;
use crate::request::{Caller, Job};
use lanternfall_model::presence::{Placing, Regions, Stay, Warrant};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Name, is_of_avatar, region_of};
use std::num::NonZeroU64;
use std::sync::Arc;

fn needs_stay(avatar: &str) -> Error {
    Code::Invalid.because(format!("a token with regions must give the `stay` of {avatar}, which placing it returns"))
}

fn out_of_reach(id: &str) -> Error {
    Code::Denied.because(format!("{id} is not in this token's regions"))
}

fn other_stay(avatar: &str, named: u64) -> Error {
    Code::Conflict.because(format!("{named} is not the present stay of {avatar}"))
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
        match &job.caller {
            Caller::Client(holder, terms) if terms.is_some() || !holder.regions.is_unscoped() => {
                self.check_stay(&holder.regions, terms.as_ref().and_then(|terms| terms.stay), &job.object, &job.op)
            }
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn check_stay(&self, regions: &Regions, named: Option<u64>, id: &str, op: &Op) -> Result<(), Error> {
        let avatar = Name::from(region_of(id));
        let (present, is_scoped) = (self.books.stay_of(&avatar), !regions.is_unscoped());
        if matches!(op, Op::Stay) {
            return Ok(());
        }
        if !is_of_avatar(id) || matches!(op, Op::List { .. }) {
            return if regions.covers(region_of(id)) { Ok(()) } else { Err(out_of_reach(id)) };
        }
        if is_scoped && !present.is_some_and(|stay| regions.covers(&stay.region)) {
            return Err(out_of_reach(id));
        }
        // The stay is then that of the avatar who buys here.
        let is_anothers_offer = matches!(op, Op::Event { avatar: Some(buyer), offer: Some(_), .. } if *buyer != avatar);
        match named {
            _ if op.is_read() || is_anothers_offer => Ok(()),
            None if is_scoped => Err(needs_stay(&avatar)),
            Some(named) if present.is_none_or(|stay| stay.number != named) => Err(other_stay(&avatar, named)),
            _ => Ok(()),
        }
    }

    /// The stay that an event has named, if it goes to that avatar or one of its attachments.
    #[inline]
    pub(in crate::owner) fn stay_of_event(&self, caller: &Caller, id: &str) -> Option<NonZeroU64> {
        let Caller::Client(_, Some(terms)) = caller else { return None };
        NonZeroU64::new(terms.stay?).filter(|stay| is_of_avatar(id) && self.check_stay_lasts(id, *stay).is_ok())
    }

    /// An event's first turn may wait for a read or a rival, so this is asked again as it ends.
    #[cold]
    pub(in crate::owner) fn check_stay_lasts(&self, id: &str, stay: NonZeroU64) -> Result<(), Error> {
        let avatar = Name::from(region_of(id));
        let lasts = self.books.stay_of(&avatar).is_some_and(|present| present.number == stay.get());
        if lasts { Ok(()) } else { Err(other_stay(&avatar, stay.get())) }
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
