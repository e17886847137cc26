//! The director's answer to a node that has started, and asks which tokens are revoked.

use super::Owner;
use super::gate::Gated;
use crate::{ListSource, PeerMessage};
use lanternfall_model::NodeId;
use lanternfall_model::directory::Tally;

impl Owner {
    /// It waits at the gate, so a director that has been replaced vouches for nothing.
    pub fn tell_revoked(&mut self, to: NodeId, held: Tally) {
        // A reign begins by loading the directory, if one has ever been saved.
        let numbers = self.director.directory.as_ref().map(|directory| directory.revoked.all_unknown_to(held).to_vec());
        let answer = PeerMessage::Revoked { numbers: numbers.unwrap_or_default(), source: ListSource::Director };
        self.store.emit(Gated::ToNode(to, answer));
    }
}
