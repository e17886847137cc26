//! A client's clock shows, at no round trip, that this node's has not stood still before its request.
//!
//! A request cannot arrive before it is sent. So the *lead* of this clock over the one in the request is no less than
//! the true one, and can fall by little more than the network's jitter. A pause that this clock hides takes its whole length
//! off the lead. A lead becomes the measure for later ones only once followers have checked this clock after it.
//!
//! A smaller fall may be jitter or a short pause, so it is added to the replicas' ages.
//!
//! A client that gives a false time can only get old replicas for its own requests, make them wait, or add `JITTER` to the node's ages.

use crate::replica::Replicas;
use lanternfall_model::{MS, Micros};

/// The longest fall of the lead that is taken for jitter.
const JITTER: Micros = 20 * MS;

#[derive(Clone, Copy)]
struct Lead {
    span: i128,
    at: Micros,
}

#[derive(Default)]
pub struct ClientClock {
    checked: Option<Lead>,
    /// The least since then.
    unchecked: Option<Lead>,
}

impl ClientClock {
    /// Whether a request that left at `sent` bounds the time that has been lost since `checked_at`, or an earlier check.
    pub fn vouches(&mut self, sent: Option<Micros>, now: Micros, checked_at: Micros, replicas: &mut Replicas) -> bool {
        let Some(sent) = sent else { return false };
        let lead = Lead { span: i128::from(now) - i128::from(sent), at: now };
        self.checked = self.unchecked.take_if(|least| least.at <= checked_at).or(self.checked);
        self.unchecked = self.unchecked.filter(|least| least.span <= lead.span).or(Some(lead));
        let drift = |since: Micros| i128::from(crate::replica::longest(now - since) - (now - since));
        let fall = self.checked.map(|old| (old.span + drift(old.at) - lead.span).max(0));
        let Some(fall) = fall.filter(|fall| *fall <= JITTER.into()) else { return false };
        replicas.suspect_lost_time(now, fall as Micros);
        true
    }
}
