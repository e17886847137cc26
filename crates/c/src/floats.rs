//! A game may trap on NaNs, round in another way, or flush small numbers to zero. Rust's code assumes that it does not.
//!
//! So each call into the library sets the processor's defaults while it lasts. The library's thread inherits them from
//! `lf_open`. C's own `fesetenv` would do, but its default is a macro that differs between systems.

/// Puts the caller's settings back when it is dropped.
pub struct CallersSettings(Option<control::Word>);

pub fn use_defaults() -> CallersSettings {
    let own = Some(control::get()).filter(|word| word & !control::FLAGS != control::DEFAULT);
    own.inspect(|_| control::set(control::DEFAULT));
    CallersSettings(own)
}

impl Drop for CallersSettings {
    fn drop(&mut self) {
        self.0.into_iter().for_each(control::set);
    }
}

#[cfg(target_arch = "x86_64")]
mod control {
    use std::arch::asm;

    pub type Word = u32;
    pub const DEFAULT: Word = 0x1f80;
    /// These bits only record what has happened.
    pub const FLAGS: Word = 0x3f;

    pub fn get() -> Word {
        let mut word = 0;
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut word, options(nostack)) };
        word
    }

    pub fn set(word: Word) {
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const word, options(nostack)) };
    }
}

#[cfg(target_arch = "aarch64")]
mod control {
    use std::arch::asm;

    pub type Word = u64;
    pub const DEFAULT: Word = 0;
    pub const FLAGS: Word = 0;

    pub fn get() -> Word {
        let word;
        unsafe { asm!("mrs {}, fpcr", out(reg) word, options(nostack)) };
        word
    }

    pub fn set(word: Word) {
        unsafe { asm!("msr fpcr, {}", in(reg) word, options(nostack)) };
    }
}
