//! The commands that a creator runs with no cluster.

pub mod check;
pub mod program;
mod sim_world;
pub mod source;
pub mod test;
mod values;

/// Luau's compiler recurses once for each link of some expressions, which can overflow the usual stack.
const COMPILER_STACK_BYTES: usize = 256 << 20;

pub fn with_room_to_compile<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(COMPILER_STACK_BYTES).spawn_scoped(scope, work);
        thread.expect("the system can start a thread").join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// `lanternfall types`.
pub fn print_types() -> anyhow::Result<()> {
    crate::terminal::note_only_reads();
    crate::terminal::say(include_str!("lanternfall.d.luau").trim_end());
    Ok(())
}
