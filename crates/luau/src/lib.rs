//! Links the Luau that `build.rs` compiles. A crate that uses `mlua` must name this one too.

pub mod syntax;

#[allow(unsafe_code)]
unsafe extern "C" {
    /// Says whether this thread marks the tables that get a key whose hash is an address, as it does at first. Tables
    /// with no mark grow as in stock Luau. See `patches.rs`.
    #[link_name = "lanternfall_mark_tables"]
    pub safe fn mark_tables(marks: bool);

    /// Says whether a shift by 2^31 bits or more leaves its value as it was on this thread, as it did in stock Luau.
    #[link_name = "lanternfall_ignore_far_shifts"]
    pub safe fn ignore_far_shifts(ignores: bool);
}
