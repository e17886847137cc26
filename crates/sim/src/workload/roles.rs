//! Shares a plan's objects among creators, and its requests among them, a game server and the operator.
//!
//! Nothing else changes, so many steps become ones that their sender may not take.

use super::{Action, Plan};
use crate::cluster::ClientIndex;
use fastrand::Rng;
use lanternfall_model::{Name, OPERATOR, Principal, Role, script_object_id};

const CREATORS: [&str; 2] = ["ann", "bob"];

impl Plan {
    pub(super) fn share_out(&mut self, rng: &mut Rng) {
        self.creators.extend(CREATORS.map(Name::from));
        for actor in self.actors.iter_mut().filter(|actor| actor.id.contains(':')) {
            actor.creator = [OPERATOR, CREATORS[0], CREATORS[0], CREATORS[1]][rng.usize(..4)].into();
        }
        let others = [(Role::Game, "game"), (Role::Creator, CREATORS[0]), (Role::Creator, CREATORS[1])]
            .map(|(role, name)| Principal::new(role, name.into()));
        // Two sessions each, since a key belongs to its holder.
        self.holders.extend(others.iter().chain(&others).cloned());
        let mut clients = Vec::new();
        for place in 0..self.sendings.len() {
            let tag = self.sendings[place].tag;
            if place == 0 || self.sendings[place - 1].tag != tag {
                let host = self.steps[tag].host.clone();
                clients = match self.action(tag) {
                    &Action::Deploy { edition } => {
                        let creator = self.creators[rng.usize(..self.creators.len())].clone();
                        self.steps[tag].host = script_object_id(&creator, "actor");
                        // A creator's script hides the operator's, so it can have a later shape and none goes back.
                        self.steps[tag].action =
                            Action::Deploy { edition: edition + if creator == OPERATOR { 0 } else { 3 } };
                        self.clients_of_creator(&creator)
                    }
                    // A ghost's creator changes with each life, so no one could say who may do what to it.
                    _ if self.ghosts.contains(&host) => self.clients_of_creator(OPERATOR),
                    Action::Announce { .. } => self.clients_of(&others[0]),
                    _ => match rng.u8(..8) {
                        0..3 => self.clients_of_creator(OPERATOR),
                        3..5 => self.clients_of_creator(self.creator_of(&host)),
                        5..7 => self.clients_of(&others[0]),
                        _ => self.clients_of(&others[rng.usize(1..3)]),
                    },
                };
            }
            self.sendings[place].client = clients[rng.usize(..clients.len())];
        }
    }

    fn clients_of(&self, holder: &Principal) -> Vec<ClientIndex> {
        (0..self.holders.len()).filter(|client| self.holders[*client] == *holder).collect()
    }

    pub fn clients_of_creator(&self, creator: &str) -> Vec<ClientIndex> {
        let role = if creator == OPERATOR { Role::Operator } else { Role::Creator };
        self.clients_of(&Principal::new(role, creator.into()))
    }

    /// For an actor, or an object that one has spawned.
    pub fn creator_of(&self, object: &Name) -> &Name {
        match self.actors.iter().find(|actor| actor.id == *object) {
            Some(actor) => &actor.creator,
            None => {
                let (spawn, _) = self.children().find(|(_, child)| *child == object).expect("it is not a ghost");
                self.creator_of(&self.steps[spawn].host)
            }
        }
    }
}
