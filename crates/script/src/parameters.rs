//! Makes a handler's `self` and `event`, with no more than its script can see.

use crate::luau::{Known, Stack, Table, Val};
use crate::meter::Stop;
use crate::{Invocation, value, world};
use serde::{Deserialize, Serialize};

/// A set of the fields of `event`, and whether `self` is used other than by fetching its fields.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Needs(u8);

const NAME: u8 = 1;
const AVATAR: u8 = 2;
const ARGS: u8 = 4;
const OFFER: u8 = 8;
const FROM: u8 = 16;
const VIEW: u8 = 32;
const SELF: u8 = 64;
const CLIENT: u8 = 128;

impl Needs {
    pub const NOTHING: Needs = Needs(0);
    pub const WHOLE_SELF: Needs = Needs(SELF);
    pub const WHOLE_EVENT: Needs = Needs(!SELF);
    pub const EVERYTHING: Needs = Needs(u8::MAX);

    pub fn event_field(field: &str) -> Needs {
        Needs(match field {
            "name" => NAME,
            "avatar" => AVATAR,
            "args" => ARGS,
            "offer" => OFFER,
            "from" | "from_creator" => FROM,
            "view" => VIEW,
            "client" => CLIENT,
            _ => 0,
        })
    }

    pub fn has_whole_self(self) -> bool {
        self.0 & SELF != 0
    }

    pub fn with(self, other: Needs) -> Needs {
        Needs(self.0 | other.0)
    }
}

#[inline]
pub fn own(stack: Stack<'_>, needs: Needs) -> Val<'_> {
    stack.known(if needs.has_whole_self() { Known::SelfProxy } else { Known::PlainSelf })
}

#[inline]
pub fn event<'a>(stack: Stack<'a>, event: &Invocation, name: Val<'a>, needs: Needs) -> Result<Table<'a>, Stop> {
    let sees = |field| needs.0 & field != 0;
    let names_asker = (sees(FROM) && event.from.is_some()) || (sees(CLIENT) && event.client.is_some());
    let table = value::new_map(stack, if names_asker { 8 } else { 4 });
    if sees(NAME) {
        table.insert(stack, stack.known(Known::Name), name);
    }
    if let Some(avatar) = event.avatar.as_ref().filter(|_| sees(AVATAR)) {
        table.insert(stack, stack.known(Known::Avatar), stack.new_text(avatar.as_bytes()));
    }
    if sees(ARGS) && !event.args.is_nil() {
        table.insert(stack, stack.known(Known::Args), value::decode(stack, &event.args)?);
    }
    if let Some(offer) = event.offer.as_ref().filter(|_| sees(OFFER)) {
        let sides = value::new_map(stack, 2);
        for (key, items) in [(Known::Give, &offer.give), (Known::Want, &offer.want)] {
            sides.insert(stack, stack.known(key), value::decode_map(stack, &items.0)?);
        }
        table.insert(stack, stack.known(Known::Offer), sides.value());
    }
    if let Some(from) = event.from.as_ref().filter(|_| sees(FROM)) {
        for (key, name) in [("from", &from.0), ("from_creator", &from.1)] {
            table.insert(stack, stack.key(key.as_bytes()), stack.new_text(name.as_bytes()));
        }
    }
    if let Some((role, name)) = event.client.as_deref().filter(|_| sees(CLIENT)) {
        let client = value::new_map(stack, 2);
        client.insert(stack, stack.key(b"role"), stack.key(role.name().as_bytes()));
        client.insert(stack, stack.known(Known::Name), stack.key(name.as_bytes()));
        table.insert(stack, stack.key(b"client"), client.value());
    }
    if let Some(view) = event.view.as_ref().filter(|_| sees(VIEW)) {
        stack.meter().allow_next_step();
        table.insert(stack, stack.key(b"view"), world::view_table(stack, view, Val::NIL)?.value());
    }
    Ok(table)
}
