//! Links the Luau that `build.rs` compiles. A crate that uses `mlua` must name this one too.
