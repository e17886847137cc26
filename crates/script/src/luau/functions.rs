//! Functions: loading them, and asking where they come from and what they hold.

use super::{Slot, Stack};
use lanternfall_model::limits::NAME_BYTES;
use mlua::ffi;
use std::ffi::{CStr, CString, c_int};
use std::mem;

/// Which function of a bundle a closure runs.
pub struct Function {
    /// None for the script itself.
    pub module: Option<String>,
    /// Where it stands in that file's bytecode.
    pub number: usize,
    /// Whether any code assigns to one of its upvalues.
    pub shares_variable: bool,
}

impl<'a> Stack<'a> {
    /// The slot of the running native function's upvalue, counted from 1.
    pub fn upvalue(self, number: Slot) -> Slot {
        ffi::lua_upvalueindex(number)
    }

    /// Pushes a function's upvalue, counted from 1, if it has so many.
    pub fn push_upvalue_of(self, function: Slot, number: Slot) -> bool {
        unsafe { !ffi::lua_getupvalue(self.raw, function, number).is_null() }
    }

    pub fn is_native(self, function: Slot) -> bool {
        unsafe { ffi::lua_iscfunction(self.raw, function) != 0 }
    }

    pub(super) fn info(self, level: c_int, what: &CStr) -> Option<ffi::lua_Debug> {
        let mut info = unsafe { mem::zeroed() };
        (unsafe { ffi::lua_getinfo(self.raw, level, what.as_ptr(), &mut info) } != 0).then_some(info)
    }

    /// The function on top, if it is written in Luau.
    pub fn function(self) -> Option<Function> {
        let info = self.info(-1, c"ps")?;
        let number = info.bytecodeid.try_into().ok()?;
        let closure = self.at(-1).closure()?;
        let shares_variable = (0..).map_while(|number| closure.upvalue(number)).any(|upvalue| upvalue.is_variable);
        let module = module_of(&info).map(|name| String::from_utf8_lossy(name).into_owned());
        Some(Function { module, number, shares_variable })
    }

    /// The line that the innermost function of the script itself has reached. Its modules' lines are not its own.
    pub fn line(self) -> Option<u32> {
        let frames = (0..).map_while(|level| self.info(level, c"ls"));
        frames.filter(|info| module_of(info).is_none()).find_map(|info| info.currentline.try_into().ok())
    }

    /// The Luau functions that the thread is in, innermost first, as `door:12 in touch`.
    /// `own_line` corrects the one that `line` would give.
    pub fn frames(self, mut own_line: Option<u32>) -> impl Iterator<Item = String> {
        let frames = (0..).map_while(move |level| self.info(level, c"lsn"));
        frames.filter_map(move |info| {
            let mut line = u32::try_from(info.currentline).ok()?;
            if module_of(&info).is_none() {
                line = own_line.take().unwrap_or(line);
            }
            let source = unsafe { CStr::from_ptr(info.source) }.to_string_lossy();
            let file = source.trim_start_matches(['@', '=']);
            if info.name.is_null() {
                return Some(format!("{file}:{line}"));
            }
            let name = unsafe { CStr::from_ptr(info.name) }.to_bytes();
            Some(format!("{file}:{line} in {}", String::from_utf8_lossy(&name[..name.len().min(NAME_BYTES)])))
        })
    }

    /// Whether the innermost call is to a function of one of these names that is not written in Luau.
    pub fn is_in_builtin(self, names: &[&CStr]) -> bool {
        let info = self.info(0, c"ln").filter(|info| info.currentline < 0 && !info.name.is_null());
        info.is_some_and(|info| names.contains(&unsafe { CStr::from_ptr(info.name) }))
    }

    /// Pushes a local variable, counted from 1, of the function `level` calls up, if it has so many.
    pub fn push_local(self, level: Slot, number: Slot) -> bool {
        unsafe { !ffi::lua_getlocal(self.raw, level, number).is_null() }
    }

    /// Pushes the main function of bytecode that this crate compiled, or else a message.
    pub fn load(self, name: &str, is_module: bool, bytecode: &[u8], globals: Slot) -> bool {
        // Luau's messages show neither sign.
        let name = CString::new(format!("{}{name}", if is_module { '@' } else { '=' })).unwrap_or_default();
        unsafe { ffi::luau_load(self.raw, name.as_ptr(), bytecode.as_ptr().cast(), bytecode.len(), globals) == 0 }
    }
}

fn module_of(info: &ffi::lua_Debug) -> Option<&[u8]> {
    unsafe { CStr::from_ptr(info.source) }.to_bytes().strip_prefix(b"@")
}
