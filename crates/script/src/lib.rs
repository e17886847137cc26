//! Runs creators' Luau handlers, one turn at a time, for a [`Host`] that owns the world.

mod api;

pub use api::*;
use lanternfall_model::{Error, Name};

pub struct Engine;

/// A handler between turns. It must go back to its engine, by `resume`, `proceed` or `discard`.
pub struct Handler;

/// Compiles and vets a source. A hostile source can abort or stall the compiler, so servers call this in a child
/// process.
pub fn compile(_name: &str, _source: &str) -> Result<Script, Error> {
    todo!()
}

impl Engine {
    /// `watchdog` reads a monotonic clock in microseconds, to stop work that the cost count misses. The simulator
    /// has none.
    pub fn new(_watchdog: Option<fn() -> u64>) -> Engine {
        todo!()
    }

    /// Runs a handler's first turn, or one slice of it. The script is loaded on first use, and cached by its hash.
    pub fn start(&mut self, _script: &Script, _event: &Invocation, _host: &mut dyn Host) -> Turn {
        todo!()
    }

    /// Answers one waiting call, and runs the next turn or one slice of it.
    pub fn resume(&mut self, _handler: Handler, _ticket: Ticket, _answer: Answer, _host: &mut dyn Host) -> Turn {
        todo!()
    }

    /// Runs the next slice of a preempted turn.
    pub fn proceed(&mut self, _handler: Handler, _host: &mut dyn Host) -> Turn {
        todo!()
    }

    /// Takes the notes of the whole turns that the handler has run since the last call. A preempted turn is not in
    /// them.
    pub fn take_notes(&mut self, _handler: &mut Handler) -> Vec<u8> {
        todo!()
    }

    /// Rebuilds a suspended handler from all its notes, joined in order. It waits on the same tickets as before.
    pub fn replay(&mut self, _script: &Script, _event: &Invocation, _notes: &[u8]) -> Result<Handler, Error> {
        todo!()
    }

    pub fn discard(&mut self, _handler: Handler) {
        todo!()
    }

    /// Does a bounded piece of garbage collection. The host calls it between turns.
    pub fn collect(&mut self) {
        todo!()
    }

    pub fn heap_bytes(&self) -> usize {
        todo!()
    }
}

impl Script {
    pub fn has_handler(&self, name: &str) -> bool {
        self.handlers.iter().any(|handler: &Name| handler == name)
    }
}
