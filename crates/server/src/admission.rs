//! The clients that a node has open. The switch that let one in may be another machine's, and have missed a revocation, and each
//! machine has its own limits, so the node checks every token and counts every creator again.

use crate::clock;
use lanternfall_gateway::{Grant, Tokens};
use lanternfall_grid::{Delivery, StationId};
use lanternfall_model::{Code, Error, Map, Micros, Role};
use lanternfall_world::Node;
use std::{sync::Arc, time::Duration};

/// A client that ended without a word stays open for a while, so it is the oldest that gives way, not the newest.
const CLIENTS_PER_CREATOR: usize = 64;

pub struct Admission {
    tokens: Arc<Tokens>,
    /// Each with its place in the order of opening.
    open: Map<StationId, (u64, Grant)>,
    opened: u64,
    current_until: Option<Micros>,
}

impl Admission {
    pub fn new(tokens: Arc<Tokens>) -> Admission {
        Admission { tokens, open: Map::default(), opened: 0, current_until: None }
    }

    #[inline]
    pub fn pass(&mut self, delivery: Delivery, core: &mut Node) {
        if self.current_until.is_some() && !core.knows_revocations() {
            self.close_all_in_doubt(core);
        }
        let (mut opening, mut displaced) = (0, None);
        match delivery {
            Delivery::Opened { client, .. } => opening = client,
            Delivery::Closed { client } => _ = self.open.remove(&client),
            Delivery::ResetAll => self.open.clear(),
            _ => {}
        }
        let is_from_peer = matches!(delivery, Delivery::Frame { .. });
        let outcome = core.handle_delivery(delivery, |credentials| {
            let grant = self.check(credentials)?;
            displaced = self.admit(opening, grant.clone());
            Ok(grant.holder)
        });
        displaced.into_iter().for_each(|client| core.close_client(client));
        match outcome {
            Err(error) if is_from_peer => tracing::warn!(%error, "bad frame"),
            Err(error) => tracing::debug!(%error, "client closed"),
            Ok(()) => {}
        }
    }

    fn check(&self, credentials: &[u8]) -> Result<Grant, Error> {
        self.tokens.check(str::from_utf8(credentials).map_err(|_| Code::Denied.because("a token is text"))?)
    }

    /// Returns a client that must make room for this one.
    fn admit(&mut self, client: StationId, grant: Grant) -> Option<StationId> {
        let creator = (grant.holder.role == Role::Creator).then(|| grant.holder.clone());
        self.opened += 1;
        self.open.insert(client, (self.opened, grant));
        let creator = creator?;
        let own = self.open.iter().filter(|(_, (_, grant))| grant.holder == creator);
        let (oldest, _) = own.clone().min_by_key(|(_, (place, _))| *place)?;
        let displaced = (own.count() > CLIENTS_PER_CREATOR).then_some(*oldest)?;
        self.open.remove(&displaced);
        Some(displaced)
    }

    /// For when every revocation that the core has put out has been passed to `revoke`.
    #[inline]
    pub fn follow(&mut self, core: &Node) {
        let until = core.knows_revocations_until();
        if let Some(until) = until.filter(|_| until != self.current_until) {
            self.current_until = Some(until);
            self.tokens.vouch_for(Duration::from_micros(until.saturating_sub(clock::now())));
        }
    }

    /// They show their tokens again when they come back.
    #[cold]
    fn close_all_in_doubt(&mut self, core: &mut Node) {
        self.current_until = None;
        let revocable = self.open.extract_if(|_, (_, grant)| grant.asker().is_some());
        revocable.for_each(|(client, _)| core.close_client(client));
    }

    pub fn revoke(&mut self, numbers: &[u64], core: &mut Node) {
        self.tokens.revoke(numbers.iter().copied());
        let revoked = self.open.extract_if(|_, (_, grant)| self.tokens.check_again(grant).is_err());
        revoked.for_each(|(client, _)| core.close_client(client));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Principal;

    #[test]
    fn a_creators_oldest_client_makes_room_and_no_one_elses() {
        let tokens = Arc::new(Tokens::new(b"secret"));
        let operator = tokens.check(&tokens.root()).unwrap();
        let of = |name: &str| Grant { holder: Principal::new(Role::Creator, name.into()), ..operator };
        let mut admission = Admission::new(tokens);
        assert!((0..100).all(|client| admission.admit(client, operator.clone()).is_none()));
        assert_eq!(admission.admit(100, of("bo")), None);
        let displaced: Vec<_> = (200..266).filter_map(|client| admission.admit(client, of("ada"))).collect();
        assert_eq!(displaced, [200, 201]);
    }
}
