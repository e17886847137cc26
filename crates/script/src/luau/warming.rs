//! Loads what a handler will need of its VM into the processor's cache. `lanternfall_luau`'s `warming.h` knows where that lies.

use super::{Shared, Thread, Val, Vm};
use lanternfall_model::{prefetch, prefetch_bytes};
use mlua::ffi::lua_State;
use std::mem::offset_of;
use std::ptr;

/// Most handlers reach fewer.
const LINES_MAX: usize = 64;

unsafe extern "C" {
    fn lanternfall_list_lines(function: *const Val, lines: *mut usize, most: usize) -> usize;
    fn lanternfall_warm_vm(main: *mut lua_State, thread: *mut lua_State);
    fn lanternfall_warm_thread(thread: *mut lua_State);
}

/// The addresses of the cache lines of a function, and of the constants and functions that it uses.
#[derive(Default)]
pub struct Lines(Box<[usize]>);

impl Lines {
    pub fn of(function: Val) -> Lines {
        let mut lines = [0; LINES_MAX];
        let is_object = function.identity() != 0;
        let count = is_object.then(|| unsafe { lanternfall_list_lines(&function, lines.as_mut_ptr(), LINES_MAX) });
        Lines(lines[..count.unwrap_or(0)].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn warm_list(&self) {
        prefetch(&self.0[..]);
    }

    #[inline]
    pub fn warm(&self) {
        self.0.iter().for_each(|line| prefetch_bytes(ptr::without_provenance(*line), 0));
    }
}

impl Vm {
    /// It reads nothing of the VM, and so does not wait.
    #[inline]
    pub fn warm(&self, thread: &Thread) {
        let shared = self.shared.cast_const().cast::<u8>();
        prefetch_bytes(shared, offset_of!(Shared, orders));
        unsafe { lanternfall_warm_vm(self.main, thread.raw) }
    }

    /// What the memory that `warm` has asked for points to.
    #[inline]
    pub fn warm_deeper(&self, thread: &Thread) {
        unsafe { lanternfall_warm_thread(thread.raw) }
        self.shared().known.iter().for_each(|known| prefetch_bytes(known.get().pointer(), 0));
    }
}
