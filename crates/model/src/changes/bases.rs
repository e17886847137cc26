//! What a sender keeps for one receiver of many objects, who gets their views in order: the last view of each large one.

use super::{Body, is_large};
use crate::protocol::ObjectView;
use crate::{Map, Name, Principal, Role};

/// The receiver keeps the same bodies, so these bound the memory of both ends.
const BYTES: usize = 64 << 20;
const BYTES_FOR_A_CREATOR: usize = 4 << 20;

pub struct Bases {
    bodies: Map<Name, (u64, Body)>,
    room: usize,
}

/// What the receiver has of an object whose next view is about to be sent.
pub enum Earlier {
    /// The object is small, or there is no room for it. Neither end keeps this view.
    Unkept,
    /// Both ends keep this view.
    Nothing,
    /// Both ends keep this view in place of the one with this version.
    View(u64, Body),
}

impl Bases {
    pub fn new(receiver: &Principal) -> Bases {
        Bases { bodies: Map::default(), room: if receiver.role == Role::Creator { BYTES_FOR_A_CREATOR } else { BYTES } }
    }

    pub fn exchange(&mut self, view: &ObjectView) -> Earlier {
        let earlier = self.forget(&view.id);
        let body = is_large(&view.state, &view.items).then(|| view.body());
        let Some(body) = body.filter(|body| body.bytes() <= self.room) else { return Earlier::Unkept };
        self.room -= body.bytes();
        self.bodies.insert(view.id.clone(), (view.version, body));
        earlier.map_or(Earlier::Nothing, |(version, body)| Earlier::View(version, body))
    }

    pub fn forget(&mut self, id: &Name) -> Option<(u64, Body)> {
        let earlier = (!self.bodies.is_empty()).then(|| self.bodies.remove(id))??;
        self.room += earlier.1.bytes();
        Some(earlier)
    }
}
