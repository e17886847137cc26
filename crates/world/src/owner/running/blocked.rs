//! The one state of a handler: what it waits for. Each way into a state and out of it is one function.
//!
//! | State | Entered by | Left by |
//! |---|---|---|
//! | `Answer` | Any other state's end | The end of its next turn |
//! | `Paused` | `pause` | `answer_call`, which goes on with the turn or undoes it |
//! | `Foreseen` | `trade_ahead`, `await_sale` | `run_foreseen` |
//! | `Slice` | `keep_turn` | `proceed` |
//! | `Undone` | `undo` | `pass_obstacle` |
//! | `Stalled` | `note_stall`, `revise_lost_write` | `pass_obstacle` |
//! | `Shelved` | `shelve`, `adopt_handler` | `run_again` |
//! | `Ended` | `end`, `abandon_start` | Nothing |
//!
//! `drop_draft` takes a handler from any state back to `Answer`, when its turn is over or is given up.

use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;

#[derive(Default)]
pub enum Blocked {
    /// It is running, or goes on with the next answer to one of its calls.
    #[default]
    Answer,
    /// Its turn has stopped at a read or a trade, with these actions in hand. See `drafts`.
    Paused(Box<Actions>),
    /// Its trade has begun before it has run. It has actions only if a mint comes first. See `foresight`.
    Foreseen(Option<Box<Actions>>),
    /// Its turn has used its slice, and heads its creator's queue.
    Slice(Box<Actions>),
    /// Its turn has been undone. Nothing of the handler runs until the obstacle wakes it.
    Undone(Obstacle),
    /// It must finish, has met an outage, and tries again when its alarm rings. See `stalls`.
    Stalled,
    /// It has yet to run, or has been undone whole, and starts when its object is open. See `starts`.
    Shelved,
    /// It is dropped after this piece of its work.
    Ended,
}

impl Handler {
    #[inline]
    pub fn obstacle(&self) -> Option<Obstacle> {
        if let Blocked::Undone(obstacle) = self.blocked { Some(obstacle) } else { None }
    }

    #[inline]
    pub fn is_paused(&self) -> bool {
        matches!(self.blocked, Blocked::Paused(_) | Blocked::Foreseen(_))
    }

    #[inline]
    pub fn is_stalled(&self) -> bool {
        matches!(self.blocked, Blocked::Stalled)
    }

    /// A start that has yet to run waits for no other start.
    pub(super) fn is_shelved(&self) -> bool {
        matches!(self.blocked, Blocked::Shelved) && !self.start.is_init
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        matches!(self.blocked, Blocked::Ended)
    }

    /// The actions of a turn that is to go on, if it has paused or been preempted.
    #[inline]
    pub(super) fn take_actions(&mut self) -> Option<Box<Actions>> {
        match std::mem::take(&mut self.blocked) {
            Blocked::Paused(actions) | Blocked::Slice(actions) => Some(actions),
            Blocked::Foreseen(actions) => actions,
            other => {
                self.blocked = other;
                None
            }
        }
    }
}
