//! Items' names: `coins` is the operator's, `wren/potion` is among wren's *goods*, and `wren/sword#SERIAL` is unique.
//!
//! No release has allowed `/` or `#` in a name, so no stored item can pass for a creator's.

use crate::{Code, Error, Name, OPERATOR, check_name, format_name};

#[inline]
pub fn is_goods(item: &[u8]) -> bool {
    item.contains(&b'/')
}

#[inline]
pub fn is_unique(item: &[u8]) -> bool {
    item.contains(&b'#')
}

/// The name without its serial.
#[inline]
pub fn kind_of(item: &[u8]) -> &[u8] {
    item.iter().position(|byte| *byte == b'#').map_or(item, |end| &item[..end])
}

pub fn creator_of(item: &str) -> &str {
    item.split_once('/').map_or(OPERATOR, |(creator, _)| creator)
}

#[inline]
pub fn check_item(item: &str) -> Result<(), Error> {
    if !item.bytes().any(|byte| matches!(byte, b'/' | b'#')) {
        return check_name("item", item);
    }
    let (kind, serial) = item.split_once('#').map_or((item, None), |(kind, serial)| (kind, Some(serial)));
    kind.splitn(2, '/').chain(serial).try_for_each(|part| check_name("item", part)).map_err(|error| match error.code {
        Code::Invalid => Code::Invalid.because(format!(
            "item name {:?} must be NAME, CREATOR/NAME or CREATOR/NAME#SERIAL, each of letters, digits and _ . -",
            &item[..item.floor_char_boundary(200)]
        )),
        _ => error,
    })
}

/// What a creator's script makes when it mints `name`, which it may also spell in full.
pub fn name_for(creator: &str, name: &str) -> Result<Name, Error> {
    if is_unique(name.as_bytes()) {
        return Err(Code::Invalid.because(format!("{name} has a serial; give `properties` to get a new one")));
    }
    match name.split_once('/').unwrap_or((creator, name)) {
        (other, _) if other != creator => Err(Code::Denied.because(format!("only {other}'s objects can mint {name}"))),
        (OPERATOR, name) => Ok(name.into()),
        (_, name) => Ok(format_name!("{creator}/{name}")),
    }
}

/// Serials of 100 bits, which count up from a random start.
///
/// No saved counter would do. An undone turn can show a serial that was never logged, and two worlds that are restored
/// from one backup begin with the same counters. A hundred million starts, each with a million serials, overlap with a
/// chance of one in a hundred million.
pub struct Serials(u128);

impl Serials {
    pub fn starting_from(entropy: &[u8]) -> Serials {
        Serials(xxhash_rust::xxh3::xxh3_128(entropy))
    }

    /// Names a new unique item.
    pub fn next_of(&mut self, kind: &str) -> Name {
        const DIGITS: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";
        self.0 = self.0.wrapping_add(1);
        let serial: [u8; 20] = std::array::from_fn(|at| DIGITS[(self.0 >> (95 - 5 * at)) as usize % 32]);
        format_name!("{kind}#{}", str::from_utf8(&serial).expect("the digits are ASCII"))
    }
}

/// Whether the item is the one that is `wanted`, one of that kind, or a successor of that first serial.
pub fn is_named_by(item: &str, wanted: &str) -> bool {
    let mark = if wanted.contains('#') { '.' } else { '#' };
    item.strip_prefix(wanted).is_some_and(|rest| rest.is_empty() || rest.starts_with(mark))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_at_most_one_creator_and_one_serial() {
        for good in ["coins", "wren/potion", "wren/sword#a1", "crown#7"] {
            assert_eq!(check_item(good), Ok(()));
        }
        for bad in ["", "/a", "a/", "a/b/c", "a#", "#1", "a#1#2", "a#1/b", "a/b c"] {
            assert_eq!(check_item(bad).map_err(|error| error.code), Err(Code::Invalid), "{bad}");
        }
    }

    #[test]
    fn a_creator_mints_only_under_its_own_name() {
        let name = |creator, name| name_for(creator, name).map_err(|error| error.code);
        assert_eq!(name("wren", "coins"), Ok("wren/coins".into()));
        assert_eq!(name("wren", "wren/potion"), Ok("wren/potion".into()));
        assert_eq!(name(OPERATOR, "coins"), Ok("coins".into()));
        assert_eq!(name("wren", "operator/coins"), Err(Code::Denied));
        assert_eq!(name(OPERATOR, "wren/potion"), Err(Code::Denied));
        assert_eq!(name("wren", "sword#1"), Err(Code::Invalid));
    }
}
