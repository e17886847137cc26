//! An object's *home* is the region whose streams show it: its own, or the one where its avatar is placed.
//!
//! If an emit is for an avatar in its object's home, the object's owner shows it, in its place among the object's other emits.
//! The letter names the home, and its receipt says whether the avatar is there. Any other emit is passed on by the avatar's shard.
//!
//! A stream gets its part for an avatar a moment after that avatar has come. So an attachment's emit is passed on in either
//! case, and names the clients that need no copy. The first emit that a client gets from here must not pass the last that it gets
//! from there, so it keeps its place until its own copy has reached the region.
//!
//! That holds only for an emit to the wearer. One for another avatar is always passed on, since the wearer's part may end first.
//! That part only says where it belongs, and the clients that the letter names put it there. See `streams::Place`.

use crate::owner::Owner;
use crate::owner::books::outputs::{Outgoing, Served, Way};
use crate::{ClientId, Letter};
use lanternfall_model::messages::Purpose;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::streams::{Emit, Place};
use lanternfall_model::{Map, Name, Packed, Value, is_of_avatar, region_of};
use std::collections::BTreeSet;

/// The receipt for an emit whose avatar is in its object's home.
pub const AT_HOME: Reply = Reply::Version(1);
const HOME: &str = "home";
const SERVED: &str = "served";
/// The number of the first letter, in an emit that waits for its copy.
const PLACE: &str = "place";
/// The same, in an emit whose place its clients keep.
const NUMBER: &str = "number";
/// The emit's `order`. A letter that 0.3.0 posted has none.
const ORDER: &str = "order";

/// By attachment, the clients that got the last emit from here. The second map is the older.
#[derive(Default)]
pub struct LastServed([Map<Name, BTreeSet<ClientId>>; 2]);

impl LastServed {
    /// Forgets what was there at the last call.
    pub fn age(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    /// Says whether some of the clients may have had the last emit by way of the region.
    fn replace(&mut self, id: Name, clients: &BTreeSet<ClientId>) -> bool {
        let older = self.0[1].remove(&id);
        self.0[0].insert(id, clients.clone()).or(older).is_some_and(|last| !clients.is_subset(&last))
    }
}

fn text_in<'a>(args: &'a Packed, field: &str) -> Option<&'a str> {
    if let Value::Text(text) = Value::read(args.field(field.as_bytes())) { str::from_utf8(text).ok() } else { None }
}

pub fn order_field(order: u64) -> (&'static str, Packed) {
    (ORDER, Packed::text(&order.to_string()))
}

pub fn order_in(args: &Packed) -> u64 {
    text_in(args, ORDER).and_then(|order| order.parse().ok()).unwrap_or(0)
}

/// Whether the emit with these arguments is of an object whose home is the region.
pub fn is_home(args: &Packed, region: &str) -> bool {
    text_in(args, HOME) == Some(region)
}

/// Whether the object's owner shows the emit to all of the region's streams.
pub fn needs_no_copy(args: &Packed, region: &str) -> bool {
    is_home(args, region) && text_in(args, SERVED).is_none()
}

pub fn served_in(args: &Packed, region: &str) -> Served {
    let listed = text_in(args, SERVED).filter(|_| is_home(args, region)).unwrap_or_default();
    let clients = listed.split(' ').filter_map(|client| client.parse().ok()).collect();
    Served { clients, place: text_in(args, NUMBER).and_then(|number| number.parse().ok()) }
}

impl Owner {
    /// Keeps a place on its object's streams for an emit whose letter is posted next. Returns the fields that the letter needs.
    pub(in crate::owner) fn keep_place_for(&mut self, emit: Emit) -> Vec<(&'static str, Packed)> {
        let (mut home, mut only, mut fields) = (Name::from(region_of(&emit.id)), None, Vec::new());
        let letter = self.books.revision + 1;
        if is_of_avatar(&emit.id) {
            let Some(stay) = self.books.stay_of(&home) else { return fields };
            let is_for_wearer = emit.to.as_ref() == Some(&home);
            home = stay.region.clone();
            let clients = self.readers.streams.clients_showing(&home, &emit.id);
            fields.push((SERVED, Packed::text(&Vec::from_iter(clients.iter().map(ClientId::to_string)).join(" "))));
            if !is_for_wearer {
                if clients.is_empty() {
                    return Vec::new();
                }
                fields.extend([(NUMBER, Packed::text(&letter.to_string())), (HOME, Packed::text(&home))]);
                let way = Box::new(Way { letter, home, only: Some(clients) });
                self.books.emit_with_turn(Outgoing::Place { place: Place::Kept, id: emit.id, way });
                return fields;
            }
            let is_first = self.readers.last_served.replace(emit.id.clone(), &clients);
            fields.extend(is_first.then(|| (PLACE, Packed::text(&letter.to_string()))));
            only = Some(clients);
        }
        fields.push((HOME, Packed::text(&home)));
        if let Some(spell) = self.readers.spell_of(&emit.id) {
            let way = Box::new(Way { letter, home, only });
            self.books.emit_with_turn(Outgoing::Awaited { spell, emit: Box::new(emit), way });
        }
        fields
    }

    /// For the receipt of any send.
    #[inline]
    pub(in crate::owner) fn settle_if_emit(&mut self, number: u64, letter: &Letter, outcome: &Outcome) {
        let Op::Event { name, args, .. } = &letter.op else { return };
        match Purpose::split(name) {
            Some((_, Purpose::ToAvatar)) if text_in(args, NUMBER).is_some() => {
                if let Some(home) = text_in(args, HOME).filter(|_| *outcome != Ok(AT_HOME)) {
                    let only = Some(BTreeSet::from_iter(served_in(args, home).clients));
                    let way = Box::new(Way { letter: number, home: home.into(), only });
                    self.books.emit(Outgoing::Place { place: Place::Freed, id: letter.sender.object.clone(), way });
                }
            }
            Some((_, Purpose::ToAvatar)) if *outcome == Ok(AT_HOME) && text_in(args, PLACE).is_some() => {}
            Some((_, Purpose::ToAvatar)) => {
                self.readers.streams.settle_emit((&letter.sender.object, &letter.to), number, *outcome == Ok(AT_HOME));
            }
            Some((_, Purpose::ToRegion)) if is_home(args, region_of(&letter.to)) => {
                if let (Some(id), Some(Ok(first))) = (text_in(args, "id"), text_in(args, PLACE).map(str::parse)) {
                    self.readers.streams.settle_emit((&id.into(), &letter.sender.object), first, true);
                }
            }
            _ => {}
        }
    }
}
