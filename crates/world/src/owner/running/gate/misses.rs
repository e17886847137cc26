//! A reach is a prediction, and a turn that goes beyond it is a *miss*. That should cost only time.
//!
//! The handler's reach is *unbounded* from then on, so it keeps out all later handlers, and goes on once it is the oldest. Its
//! result is still that of its rank, unless a later handler has really used what the walk had missed. Only then does it get
//! `conflict`, or if the record of uses has been lost.

use super::ruling::beyond_proof;
use super::scope::Scope;
use crate::context::Context;
use crate::ledger::{Claim, Footprint, Mode, Part, Role, Use};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::Error;
use std::sync::Arc;

/// Every turn and every write clashes with the first, and every view with the second. No walk finds the first.
fn everything() -> [Use; 2] {
    [Part::Object, Part::Others].map(|part| Use::of(part, Mode::Changes))
}

pub fn is_unbounded(claim: &Claim) -> bool {
    claim.footprint.has(everything()[0])
}

impl Owner {
    /// Compares a turn with its handler's reach, and gives the claim under which the turn is to be judged.
    pub(super) fn compare_with_reach(
        &mut self,
        handler: &mut Handler,
        scope: &mut Scope,
        cx: &mut Context,
    ) -> Result<Arc<Claim>, Error> {
        let (claim, present) = (handler.progress.claim.clone().expect("it has a reach"), scope.present());
        let foreseen = is_unbounded(&claim)
            .then(|| Footprint::from_iter(claim.footprint.iter().filter(|used| !everything().contains(used))));
        let missed = Footprint::from_iter(present.beyond(foreseen.as_ref().unwrap_or(&claim.footprint)));
        if missed.is_empty() && foreseen.is_none() {
            return Ok(claim);
        }
        if foreseen.is_none() {
            cx.link.counters.missed_reaches += 1;
            cx.link.witness.note_miss(&handler.start.event);
            let text = format!("{} {MISS}", handler.start.event.name);
            self.books.log_line(handler.start.kind, &handler.start.event.object, false, text, cx);
        }
        let rank = claim.reach_rank().expect("it has a reach");
        let passing = &self.gates().of(&handler.start).expect("it has a rank there").ranks.passing;
        if !missed.is_empty() && passing.place_by_record(&missed, Some(rank)) > rank {
            return Err(beyond_proof());
        }
        scope.may_use_anything = true;
        if foreseen.is_some() {
            return Ok(claim);
        }
        let unbounded = claim.footprint.iter().chain(everything()).collect();
        let claim = Arc::new(Claim::new(claim.token, claim.role.clone(), unbounded));
        self.set_claim(handler, Some(claim.clone()));
        Ok(claim)
    }

    /// The claim with which an unbounded handler takes the gate, if it is alone. No one has asked whether the callees that its walk
    /// has missed are brief, and only a holder may call others.
    pub(super) fn claim_to_hold(&self, handler: &Handler, claim: &Claim, present: &Footprint) -> Option<Arc<Claim>> {
        let rank = claim.reach_rank().filter(|_| is_unbounded(claim))?;
        let ranks = &self.gates().of(&handler.start)?.ranks;
        let mut used =
            ranks.passing.past_at(rank).filter(|_| ranks.all.len() == 1 && !ranks.passing.is_sealed(rank))?.clone();
        used.join(present);
        Some(Arc::new(Claim::new(claim.token, Role::Holds, used)))
    }
}

const MISS: &str =
    "has used more than its code showed, so later handlers wait for it; please report this as a bug of Lanternfall";
