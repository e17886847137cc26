//! Starts a handler again that has slept or waited for a lock, and whose reads a rival has outdated meanwhile.

use crate::context::Context;
use crate::ledger::Progress;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{TurnHost, Waiting};
use lanternfall_model::{Code, Name};
use lanternfall_script::{Call, Engine};

/// A handler that has started again is outdated anew only if it waits anew. That can happen by every tick of a timer.
const RESTARTS_MAX: u8 = 32;

/// The sleeps and locks that a handler has had before it started again. Its new first turn runs straight through them, so
/// it is a draft like any other. If that turn ends in a wait, the rest of the handler sleeps and locks as usual.
pub struct Rests {
    /// Only a sleep of the same length is the same sleep.
    sleeps_ms: Vec<u64>,
    /// It still holds these. At the back of their lines it would only be outdated again.
    locks: Vec<Name>,
}

impl Rests {
    /// For a run of a handler's first turn.
    #[inline]
    pub(super) fn of(Progress { slept_ms, locks, .. }: &Progress) -> Option<Box<Rests>> {
        let has_any = !slept_ms.is_empty() || !locks.is_empty();
        has_any.then(|| Box::new(Rests { sleeps_ms: slept_ms.clone(), locks: locks.clone() }))
    }
}

impl TurnHost<'_> {
    /// Whether this sleep or lock is one that the handler has had, and that this run has not passed yet.
    #[inline]
    pub fn passes(&mut self, call: &Call) -> bool {
        fn remove<T: PartialEq>(from: &mut Vec<T>, one: &T) -> bool {
            from.iter().position(|other| other == one).map(|at| from.swap_remove(at)).is_some()
        }
        let was_had = match (self.actions.rests.as_deref_mut(), call) {
            (Some(rests), Call::Sleep { ms, .. }) => {
                let was_had = remove(&mut rests.sleeps_ms, ms);
                self.recall.has_slept_anew |= !was_had && !rests.sleeps_ms.is_empty();
                was_had
            }
            (Some(rests), Call::Lock { name, .. }) => remove(&mut rests.locks, name),
            _ => false,
        };
        // After a trade or beside a call, the turn must end.
        was_had && self.actions.waiting == Waiting::Pauses
    }
}

impl Owner {
    #[cold]
    pub(super) fn restart_rested(
        &mut self,
        handler: &mut Handler,
        sleeps_ms: Vec<u64>,
        engine: &mut Engine,
        cx: &mut Context,
    ) {
        handler.recall.restarts = handler.recall.restarts.saturating_add(1);
        if handler.recall.restarts > RESTARTS_MAX {
            let advice = "use only what you read after the wait, or give the sleep or lock { hold = true }";
            let error = Code::Conflict.because(format!("others kept changing what this handler had read; {advice}"));
            handler.recall.restarts = 0;
            return self.fail(handler, error, None, cx);
        }
        let locks = std::mem::take(&mut handler.progress.locks);
        self.wind_back(handler, cx);
        handler.progress.locks = locks;
        handler.progress.slept_ms = sleeps_ms;
        self.run_again(handler, engine, cx)
    }

    /// Frees the locks that the new first turn has not asked for.
    #[cold]
    pub(super) fn release_unasked_locks(&mut self, handler: &mut Handler, left: &Rests) {
        let locks = &mut handler.progress.locks;
        locks.sort_by_key(|name| left.locks.contains(name));
        let kept = locks.len() - left.locks.len();
        self.release_locks(handler, kept);
    }
}
