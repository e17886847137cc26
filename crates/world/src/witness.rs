//! The calls that scripts make, for a simulator. Nothing else tells of a run that was undone.

use lanternfall_model::{Name, Packed};
use lanternfall_script::{Call, Invocation, Ticket};

#[derive(Clone, Debug)]
pub struct WitnessedCall {
    pub object: Name,
    /// Of the handler's event.
    pub args: Packed,
    /// Rises within a run. A later run of the same turn counts from the same number.
    pub ticket: Ticket,
    /// What `world.now()` gave the script.
    pub unix_ms: u64,
    /// `None` stands for the moment at which the run was undone.
    pub call: Option<Call>,
}

/// Keeps nothing until it is first asked.
#[derive(Default)]
pub struct Witness(Option<Vec<WitnessedCall>>);

impl Witness {
    #[inline]
    pub fn note(&mut self, event: &Invocation, ticket: Ticket, call: &Call, unix_ms: u64) {
        self.keep(event, ticket, Some(call), unix_ms);
    }

    #[inline]
    fn keep(&mut self, event: &Invocation, ticket: Ticket, call: Option<&Call>, unix_ms: u64) {
        let Some(calls) = &mut self.0 else { return };
        let (object, args) = (event.object.clone(), event.args.clone());
        calls.push(WitnessedCall { object, args, ticket, unix_ms, call: call.cloned() });
    }

    pub fn note_undone(&mut self, event: &Invocation, unix_ms: u64) {
        self.keep(event, Ticket::MAX, None, unix_ms);
    }

    pub fn take(&mut self) -> Vec<WitnessedCall> {
        self.0.replace(Vec::new()).unwrap_or_default()
    }
}
