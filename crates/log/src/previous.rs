//! What the log says while its world is in format 8, which has no sites and no rounds.

use crate::{
    World,
    membership::Seat,
    message::{Ballot, Body, Enrolment, Holder, Roll, SitedVote, Whereabouts},
};
use lanternfall_model::Format;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub type UnsitedRoll = BTreeMap<Seat, Enrolment>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    ballot: Ballot,
    has_lapsed: bool,
    roll: UnsitedRoll,
}

/// A node of format 8 cannot read a message that names a site.
pub fn lacks_sites(world: World) -> bool {
    world.format <= Format(8)
}

/// With no sites, only silence hints at a twin (`group::lapses`).
pub fn lets_silence_lapse_proofs(world: World) -> bool {
    lacks_sites(world)
}

/// A node of format 8 knows only each group's own appends and heartbeats.
pub fn lacks_rounds(world: World) -> bool {
    world.format <= Format(8)
}

#[inline]
pub fn to_send(body: Body, world: World) -> Body {
    let unsited = |roll: Roll| roll.into_iter().map(|(seat, holder)| (seat, holder.enrolment)).collect();
    match body {
        Body::SitedRollCall { term, edition, roll } if lacks_sites(world) => {
            Body::RollCall { term, edition, roll: unsited(roll) }
        }
        Body::SitedNoted { term, edition, clock, is_witness, site: _ } if lacks_sites(world) => {
            Body::Noted { term, edition, clock, is_witness }
        }
        Body::SitedVote(vote) if lacks_sites(world) => {
            let SitedVote { ballot, has_lapsed, roll, site: _ } = *vote;
            Body::Vote(Box::new(Vote { ballot, has_lapsed, roll: unsited(roll) }))
        }
        body => body,
    }
}

pub fn received_roll(roll: UnsitedRoll) -> Roll {
    roll.into_iter().map(|(seat, enrolment)| (seat, Holder { enrolment, whereabouts: Whereabouts::Unknown })).collect()
}

pub fn received_vote(Vote { ballot, has_lapsed, roll }: Vote) -> SitedVote {
    SitedVote { ballot, has_lapsed, roll: received_roll(roll), site: None }
}
