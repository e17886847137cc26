//! Charges for strings that collide.
//!
//! Luau's hash of a string has no seed, so anyone can choose thousands with one hash. Each then costs a walk past all
//! the others, both in the VM's table of strings and in a table that has them as keys. One value can hold enough to
//! stall a node, so every string and key that the engine makes pays for the chain that it met.

use super::layout::{RawString, RawThread};
use super::{Stack, Val};
use mlua::ffi;

/// Chance makes no longer chain, so honest work costs the same whatever else the VM holds.
const FREE_LINKS: usize = 16;
/// Luau's step to the next string or node, and ours in counting it.
const LINK_COST: usize = 8;

unsafe extern "C-unwind" {
    fn lanternfall_new_string(raw: *mut ffi::lua_State, text: *const u8, length: usize) -> *const RawString;
}

impl<'a> Stack<'a> {
    #[inline]
    pub fn push_text(self, text: impl AsRef<[u8]>) {
        self.push(self.new_text(text.as_ref()));
    }

    pub fn new_text(self, text: &[u8]) -> Val<'a> {
        let strings = unsafe { (*self.raw.cast::<RawThread>()).strings };
        let before = unsafe { (*strings).count };
        let string = unsafe { lanternfall_new_string(self.raw, text.as_ptr(), text.len()) };
        // Luau has passed the whole bucket for a new string, and stopped at an old one.
        let (value, is_new) =
            (Val::new(ffi::LUA_TSTRING, string.expose_provenance() as u64), unsafe { (*strings).count } != before);
        let passed = self.bucket_of(value).take_while(|other| is_new || *other != string);
        self.charge_for_chain(passed.count(), text.len());
        value
    }

    /// Takes Luau's own string for `__mode` out of the VM's table of strings. The collector knows that key by its address,
    /// so no key that a script makes is that one, and no table is ever weak. Luau never collects the string, and allows
    /// for one that is in no bucket when it closes.
    pub(super) fn forbid_weak_tables(self) {
        let mode = self.new_text(b"__mode");
        let (own, before) =
            (mode.pointer::<RawString>(), self.bucket_of(mode).take_while(|it| it.addr() != mode.identity()).last());
        unsafe {
            let strings = (*self.raw.cast::<RawThread>()).strings.cast_mut();
            let bucket =
                (*strings).buckets.cast_mut().add((*own).hash as usize & ((*strings).bucket_count as usize - 1));
            let link = before.map_or(bucket, |before| &raw mut (*before.cast_mut()).next_in_bucket);
            *link = std::mem::take(&mut (*own).next_in_bucket);
            (*strings).count -= 1;
        }
    }

    /// The strings that share a bucket with this one, in Luau's order.
    #[inline]
    pub(super) fn bucket_of(self, string: Val<'a>) -> impl Iterator<Item = *const RawString> {
        let present = |string: *const RawString| (!string.is_null()).then_some(string);
        let first = unsafe {
            let strings = &*(*self.raw.cast::<RawThread>()).strings;
            *strings.buckets.add((*string.pointer::<RawString>()).hash as usize & (strings.bucket_count as usize - 1))
        };
        std::iter::successors(present(first), move |string| present(unsafe { (**string).next_in_bucket }))
    }

    /// `bytes` is how much may have been compared at each link.
    #[inline]
    pub(super) fn charge_for_chain(self, links: usize, bytes: usize) {
        if links > FREE_LINKS {
            self.meter().charge(links * (LINK_COST + bytes / 16));
        }
    }
}
