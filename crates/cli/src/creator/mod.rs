//! The commands that a creator runs with no cluster.

pub mod check;
mod sim_world;
pub mod source;
pub mod test;

/// `lanternfall types`.
pub fn print_types() -> anyhow::Result<()> {
    crate::terminal::say(include_str!("lanternfall.d.luau").trim_end());
    Ok(())
}
