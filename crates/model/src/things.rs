//! A *thing* is an object that a player owns. It is placed from a unique item, holds that item, and is packed back into it.
//!
//! Its id is `REGION:SERIAL~AVATAR`, or `AVATAR:worn.SERIAL~AVATAR` if it is worn. No other id has a `~`, so the id alone says
//! that an object is a thing, whose it is, and which of its items is its own.

use crate::items::{check_item, is_unique};
use crate::limits::{ITEM_KINDS_PER_THING, ITEM_KINDS_PER_THING_BY_GIFT, SAVED_BYTES};
use crate::presence::check_bare;
use crate::protocol::Op;
use crate::{ATTACHMENT_MARK, Code, Error, Items, Name, Packed, Value, check_id, check_name, format_name, region_of};
use serde::{Deserialize, Serialize};

pub const OWNER_MARK: char = '~';
/// The one field of a thing's state that travels with its item, as a property of the same name.
pub const SAVED: &[u8] = b"saved";
/// The property that says which `state_version` an item's `saved` has.
pub const SAVED_VERSION: &str = "saved_version";

/// The request goes to the thing's own id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub item: Name,
    pub state: Packed,
    /// The item's, once the avatar's shard has told them. They never come from the client.
    #[serde(skip)]
    pub properties: Option<Packed>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packing {
    /// Gets the items in place of the owner.
    pub to: Option<Name>,
    /// How often the packing has had to start again.
    #[serde(skip)]
    pub lost_races: u8,
    /// The thing's handlers have kept packings out for too long, so this one does not wait for them.
    #[serde(skip)]
    pub ends_handlers: bool,
}

/// Every view and every change of state asks, so it compares eight bytes at a time.
#[inline]
pub fn is_thing(id: &str) -> bool {
    let (id, mark) = (id.as_bytes(), OWNER_MARK as u8);
    let has_mark = |word: &[u8; 8]| word.iter().fold(false, |found, byte| found | (*byte == mark));
    match id.last_chunk() {
        Some(last) => has_mark(last) || id.as_chunks().0.iter().any(has_mark),
        None => id.contains(&mark),
    }
}

#[inline]
pub fn owner_of(id: &str) -> Option<&str> {
    if is_thing(id) { id.split_once(OWNER_MARK).map(|(_, owner)| owner) } else { None }
}

/// The serial that the item's first ancestor was minted with.
fn first_serial(item: &str) -> Option<&str> {
    item.split_once('#')?.1.split('.').next()
}

/// With no region, the thing is worn.
pub fn thing_id(avatar: &str, item: &str, region: Option<&str>) -> Result<Name, Error> {
    check_bare("avatar", avatar).and(check_item(item))?;
    let serial = first_serial(item).filter(|serial| !serial.is_empty()).ok_or_else(|| {
        Code::Invalid.because(format!("only a unique item can be placed, so name {item} with its #SERIAL"))
    })?;
    let id = match region {
        Some(region) => check_bare("region", region).map(|()| format_name!("{region}:{serial}{OWNER_MARK}{avatar}"))?,
        None => format_name!("{avatar}{ATTACHMENT_MARK}{serial}{OWNER_MARK}{avatar}"),
    };
    check_id(&id).map(|()| id)
}

/// The thing's own item, if it is among these.
pub fn own_item<'a>(id: &str, items: &'a Items) -> Option<&'a str> {
    let serial = id.split_once(OWNER_MARK)?.0.rsplit([':', '.']).next();
    let uniques = items.iter().filter(|(item, _)| is_unique(item)).filter_map(|(item, _)| str::from_utf8(item).ok());
    uniques.into_iter().find(|item| first_serial(item) == serial)
}

/// Checks what a thing would hold with new kinds of item. Strangers' gifts stop early, so that they leave room for its own trades.
pub fn check_contents(id: &str, next: &Items, is_strangers_gift: bool) -> Result<(), Error> {
    let (most, how) = match is_strangers_gift {
        true => (ITEM_KINDS_PER_THING_BY_GIFT, " and still take gifts of other creators' goods"),
        false => (ITEM_KINDS_PER_THING, ""),
    };
    if next.iter().count() > most {
        return Err(Code::Limit.because(format!("{id} is a thing, and may hold {most} kinds of item{how}")));
    }
    Ok(())
}

/// The `state_version` of the `saved` in these properties, if they say.
pub fn saved_version(properties: &Packed) -> Option<u32> {
    let Value::Number(number) = Value::read(properties.field(SAVED_VERSION.as_bytes())) else { return None };
    Some(number as u32).filter(|version| *version > 0 && f64::from(*version) == number)
}

/// The properties that a packing gives its item, unless those are the same. `version` is that of the state, if items may keep it.
pub fn changed_properties(properties: &Packed, state: &Packed, version: Option<u32>) -> Option<Packed> {
    let version = version.map_or(saved_version(properties), |it| (!state.field(SAVED).is_empty()).then_some(it));
    if version == saved_version(properties) {
        return (properties.field(SAVED) != state.field(SAVED)).then(|| with_saved(properties, state));
    }
    let patch = Packed::map([(SAVED_VERSION, version.map_or(Packed::NIL, |it| Packed::number(it.into())))]);
    Some(with_saved(properties, state).patched(&patch))
}

/// Checks the field `saved` of a thing's state, or of an item's properties.
pub fn check_saved(fields: &Packed) -> Result<(), Error> {
    let saved = fields.field(SAVED);
    if saved.len() > SAVED_BYTES {
        return Err(Code::Limit.because(format!("a thing's `saved` may have {SAVED_BYTES} bytes")));
    }
    if Packed::from_bytes(saved).has_private_field() {
        return Err(Code::Invalid
            .because("a thing's `saved` becomes public with its item, so no name in it may start with `_`"));
    }
    Ok(())
}

/// These fields, with the `saved` that `source` has or lacks.
pub fn with_saved(fields: &Packed, source: &Packed) -> Packed {
    let patch = Packed::build(|writer| {
        writer.map();
        writer.chunk(SAVED);
        writer.chunk(source.field(SAVED));
    });
    Packed::EMPTY_MAP.patched(fields).patched(&patch)
}

/// The script that an item's properties name.
pub fn script_of(item: &str, properties: &Packed) -> Result<Name, Error> {
    let Value::Text(script) = Value::read(properties.field(b"script")) else {
        return Err(Code::Invalid.because(format!("{item} cannot be placed, since its properties name no `script`")));
    };
    let script = String::from_utf8_lossy(script);
    check_name("script", &script).map(|()| Name::new(&*script))
}

/// The name that follows `item`. It keeps the first serial, and takes the serial of `fresh` after a dot.
pub fn successor(item: &str, fresh: &str) -> Name {
    let (kind, _) = item.split_once('#').unwrap_or_default();
    format_name!("{kind}#{}.{}", first_serial(item).unwrap_or_default(), first_serial(fresh).unwrap_or_default())
}

impl Placement {
    /// The thing's id, and the request to send there.
    pub fn request(avatar: &str, item: &str, region: Option<&str>, state: Packed) -> Result<(Name, Op), Error> {
        let placement = Placement { item: item.into(), state, properties: None };
        Ok((thing_id(avatar, item, region)?, Op::PlaceThing(Box::new(placement))))
    }

    pub fn check(&self, id: &str) -> Result<(), Error> {
        let region = (!crate::is_of_avatar(id)).then(|| region_of(id));
        if thing_id(owner_of(id).unwrap_or_default(), &self.item, region)? != id {
            return Err(Code::Invalid.because(format!("{id} is not an id that {} can be placed under", self.item)));
        }
        self.state.check_map("state")?;
        if self.state.fields().any(|(field, _)| field == SAVED) {
            return Err(Code::Invalid.because("state cannot have `saved`, which comes from the item"));
        }
        Ok(())
    }
}

impl Packing {
    pub fn request(to: Option<Name>) -> Op {
        Op::Pack(Box::new(Packing { to, ..Packing::default() }))
    }

    /// Whether its thing must keep still for it. A first try needs no seal, since most things lie idle.
    pub fn needs_seal(&self) -> bool {
        self.lost_races > 0 || self.ends_handlers
    }

    /// Who gets the thing's items.
    pub fn receiver<'a>(&'a self, id: &'a str) -> &'a str {
        self.to.as_deref().or(owner_of(id)).unwrap_or_default()
    }

    pub fn check(&self, id: &str) -> Result<(), Error> {
        if !is_thing(id) {
            return Err(Code::Invalid.because(format!("{id} is not a thing, so it cannot be packed")));
        }
        if self.receiver(id) == id {
            return Err(Code::Invalid.because("a thing cannot be packed into itself"));
        }
        check_id(self.receiver(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_names_its_owner_and_its_own_item() {
        let items = Items::of([("coins", 3), ("wren/chair#ab.cd", 1), ("wren/chair#cd", 1)]);
        for (region, id) in [(Some("plot.1"), "plot.1:ab~ada.b"), (None, "ada.b:worn.ab~ada.b")] {
            assert_eq!(thing_id("ada.b", "wren/chair#ab.cd", region).unwrap(), id);
            assert_eq!((owner_of(id), own_item(id, &items)), (Some("ada.b"), Some("wren/chair#ab.cd")));
        }
        assert_eq!(successor("wren/chair#ab.cd", "wren/chair#ef"), "wren/chair#ab.ef");
        for bad in ["a~b", "r:~a", "r:s~", "r:s~a~b", "r~a:s", "r:s~a:b", ":s~a", "r:s~a b"] {
            assert_eq!(check_id(bad).unwrap_err().code, Code::Invalid, "{bad}");
        }
        let placement = Placement { item: "wren/chair#ab".into(), state: Packed::NIL, properties: None };
        for other in ["r:ab", "r:cd~ada", "bo:worn.ab~ada", "r:x.ab~ada"] {
            assert_eq!(placement.check(other).unwrap_err().code, Code::Invalid, "{other}");
        }
    }

    #[test]
    fn the_mark_is_found_at_any_place_in_an_id_of_any_length() {
        for length in 0..40 {
            assert_eq!(owner_of(&"a".repeat(length)), None);
            for before in 0..length {
                let owner = "b".repeat(length - before - 1);
                assert_eq!(owner_of(&format!("{}~{owner}", "a".repeat(before))), Some(&*owner));
            }
        }
    }
}
