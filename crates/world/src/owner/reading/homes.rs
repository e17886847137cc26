//! An object's *home* is the region whose streams show it: its own, or the one where its avatar is placed.
//!
//! If an emit is for an avatar in its object's home, the object's owner shows it, in its place among the object's other emits.
//! The letter names the home, and its receipt says whether the avatar is there. Any other emit is passed on by the avatar's shard.
//!
//! A stream gets its part for an avatar a moment after that avatar has come. So an attachment's emit is passed on in either
//! case, and names the clients that need no copy.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::books::outputs::{Outgoing, Way};
use crate::{ClientId, Letter, previous};
use lanternfall_model::messages::Purpose;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::streams::Emit;
use lanternfall_model::{Name, Packed, Value, is_of_avatar, region_of};

/// The receipt for an emit whose avatar is in its object's home.
pub const AT_HOME: Reply = Reply::Version(1);
const HOME: &str = "home";
const SERVED: &str = "served";

fn text_in<'a>(args: &'a Packed, field: &str) -> Option<&'a str> {
    if let Value::Text(text) = Value::read(args.field(field.as_bytes())) { str::from_utf8(text).ok() } else { None }
}

/// Whether the emit with these arguments is of an object whose home is the region.
pub fn is_home(args: &Packed, region: &str) -> bool {
    text_in(args, HOME) == Some(region)
}

/// Whether the object's owner shows the emit to all of the region's streams.
pub fn needs_no_copy(args: &Packed, region: &str) -> bool {
    is_home(args, region) && text_in(args, SERVED).is_none()
}

/// The clients to whose streams of the region the object's owner shows the emit.
pub fn served_clients(args: &Packed, region: &str) -> Vec<ClientId> {
    let listed = text_in(args, SERVED).filter(|_| is_home(args, region)).unwrap_or_default();
    listed.split(' ').filter_map(|client| client.parse().ok()).collect()
}

impl Owner {
    /// Keeps a place on its object's streams for an emit whose letter is posted next. Returns the fields that the letter needs.
    pub(in crate::owner) fn keep_place_for(&mut self, emit: Emit, cx: &Context) -> Vec<(&'static str, Packed)> {
        if previous::passes_every_emit_on(cx.link.format) {
            return Vec::new();
        }
        let (mut home, mut only, mut fields) = (Name::from(region_of(&emit.id)), None, Vec::new());
        if is_of_avatar(&emit.id) {
            let Some(stay) = self.books.stay_of(&home) else { return fields };
            home = stay.region.clone();
            let clients = self.readers.streams.clients_showing(&home, &emit.id);
            fields.push((SERVED, Packed::text(&Vec::from_iter(clients.iter().map(ClientId::to_string)).join(" "))));
            only = Some(clients);
        }
        fields.push((HOME, Packed::text(&home)));
        if let Some(spell) = self.readers.spell_of(&emit.id) {
            let way = Box::new(Way { letter: self.books.revision + 1, home, only });
            self.books.emit_with_turn(Outgoing::Awaited { spell, emit: Box::new(emit), way });
        }
        fields
    }

    /// For the receipt of any send.
    #[inline]
    pub(in crate::owner) fn settle_if_emit(&mut self, number: u64, letter: &Letter, outcome: &Outcome) {
        if self.readers.streams.count_of(&letter.sender.object) > 0
            && let Op::Event { name, .. } = &letter.op
            && let Some((_, Purpose::ToAvatar)) = Purpose::split(name)
        {
            self.readers.streams.settle_emit((&letter.sender.object, &letter.to), number, *outcome == Ok(AT_HOME));
        }
    }
}
