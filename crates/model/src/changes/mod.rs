//! Sending a large object as its changes.
//!
//! Views are *numbered* by their revision or their version, and one number always means the same state and items. A [`Step`] names
//! the view that it is a change to. So a receiver can tell whether a step fits its copy, whatever was lost, repeated or reordered.

mod bases;
mod spelling;
mod splices;
mod trail;

pub use bases::{Bases, Earlier};
pub use splices::Splices;
pub use trail::Trail;

use crate::protocol::ObjectView;
use crate::{Items, Packed};
use serde::{Deserialize, Serialize};

/// A smaller object goes whole every time, and neither end keeps it for the sake of its changes.
const LARGE_BYTES: usize = 256;

/// The parts of an object that can be large.
#[derive(Clone, Debug, PartialEq)]
pub struct Body {
    pub state: Packed,
    pub items: Items,
}

/// What has changed since the view with the number `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub since: u64,
    pub state: Splices,
    pub items: Splices,
    /// The new state has no private field, so its receiver need not search it. False says nothing.
    pub is_public: bool,
}

impl Body {
    /// What a view has in place of its body, when steps come with it.
    pub const LEFT_OUT: Body = Body { state: Packed::NIL, items: Items(Packed::NIL) };

    pub fn bytes(&self) -> usize {
        self.state.bytes().len() + self.items.0.bytes().len()
    }

    pub fn is_large(&self) -> bool {
        is_large(&self.state, &self.items)
    }

    /// None if the steps were made for another body.
    pub fn after(&self, steps: &[Step]) -> Option<Body> {
        let mut body = self.clone();
        for step in steps {
            step.apply_to_state(&mut body.state)?;
            step.items.apply_to(&mut body.items.0)?;
        }
        Some(body)
    }
}

#[inline]
pub fn is_large(state: &Packed, items: &Items) -> bool {
    state.bytes().len() + items.0.bytes().len() >= LARGE_BYTES
}

impl Step {
    /// None if the new body is cheaper to send whole.
    pub fn between((since, old): (u64, &Body), new: &Body) -> Option<Step> {
        let (state, items) = (Splices::between(&old.state, &new.state), Splices::between(&old.items.0, &new.items.0));
        let step = Step { since, state, items, is_public: new.state.is_large_and_public() };
        (step.bytes() <= new.bytes() / 2).then_some(step)
    }

    /// As `Splices::apply_to`.
    pub fn apply_to_state(&self, state: &mut Packed) -> Option<()> {
        self.state.apply_to(state)?;
        if self.is_public {
            state.note_public();
        }
        Some(())
    }

    /// About how much frame it takes.
    pub fn bytes(&self) -> usize {
        8 + self.state.bytes() + self.items.bytes()
    }

    /// Of the steps that lead to the view `number`, those that a receiver needs who has the view `held`. None if it is not among them.
    pub fn needed(steps: &[Step], held: u64, number: u64) -> Option<&[Step]> {
        let first = if held == number { steps.len() } else { steps.iter().position(|step| step.since == held)? };
        Some(&steps[first..])
    }
}

impl ObjectView {
    pub fn body(&self) -> Body {
        Body { state: self.state.clone(), items: self.items.clone() }
    }

    pub fn set_body(&mut self, Body { state, items }: Body) {
        self.state = state;
        self.items = items;
    }
}
