//! What a sender keeps of one large object that it shows to many receivers.
//!
//! Every view that it sends is noted, whoever gets it. So each receiver's copy lies on the trail, and the steps from there on bring
//! it up to date. A newcomer therefore costs the others nothing, and a receiver needs no copy but its newest.

use super::{Body, Step};
use std::collections::VecDeque;

/// A receiver may copy the body for each step, so past this many a whole view is cheaper.
const STEPS: usize = 64;

#[derive(Clone, Default)]
pub struct Trail(Option<Box<Kept>>);

#[derive(Clone)]
struct Kept {
    number: u64,
    body: Body,
    /// Oldest first. The last leads to `number`.
    steps: VecDeque<Step>,
    steps_bytes: usize,
}

impl Trail {
    /// The most memory that it takes.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |kept| kept.body.bytes() + kept.steps_bytes + 128 * (1 + kept.steps.len()))
    }

    /// Starts loading it into the processor's cache.
    #[inline]
    pub fn prefetch(&self) {
        self.0.as_deref().into_iter().for_each(crate::prefetch);
    }

    /// The same for what `note` will look at next, once the first has come.
    #[inline]
    pub fn prefetch_further(&self) {
        let Some(Kept { body, steps, .. }) = self.0.as_deref() else { return };
        body.state.prefetch_facts();
        crate::prefetch_room(steps, 1);
    }

    /// This view is about to be sent. It has no body if the object is small or absent.
    pub fn note(&mut self, number: u64, body: Option<Body>) {
        let Some(body) = body else { return self.0 = None };
        match self.0.as_deref_mut() {
            Some(kept) if kept.number == number && kept.body == body => {}
            Some(kept)
                if kept.number < number
                    && let Some(step) = Step::between((kept.number, &kept.body), &body) =>
            {
                kept.steps_bytes += step.bytes();
                kept.steps.push_back(step);
                while kept.steps.len() > STEPS || kept.steps_bytes > body.bytes() / 2 {
                    kept.steps_bytes -= kept.steps.pop_front().expect("only steps have bytes").bytes();
                }
                kept.number = number;
                kept.body = body;
            }
            _ => self.0 = Some(Box::new(Kept { number, body, steps: VecDeque::new(), steps_bytes: 0 })),
        }
    }

    /// The steps from the view `held` to the one that was last noted. None if that must go whole.
    pub fn since(&self, held: u64) -> Option<Vec<Step>> {
        let kept = self.0.as_ref()?;
        let steps = &kept.steps;
        let first =
            if held == kept.number { steps.len() } else { steps.iter().rposition(|step| step.since == held)? };
        Some(steps.range(first..).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Items, Packed};
    use serde_json::json;

    /// The receiver holds any earlier view, and gets any answer, however late.
    #[test]
    fn a_receiver_gets_the_true_body_or_is_told_that_it_cannot() {
        let (mut random, mut trail) = (fastrand::Rng::with_seed(1), Trail::default());
        let mut state = json!({ "rows": vec![0; 200] });
        let (mut truth, mut answers, mut completed) = (Vec::new(), Vec::new(), 0);
        for number in 0..20_000 {
            state["rows"][random.usize(..200)] = json!("x".repeat(random.usize(..3) * random.usize(..3)));
            state["note"] = json!("y".repeat(if random.u8(..50) == 0 { 2_000 } else { 1 }));
            let items = Items::of([("coins", 1 + random.u64(..2))]);
            truth.push(Body { state: Packed::from_json(&state), items });
            if random.u8(..4) > 0 {
                trail.note(number, (random.u8(..100) > 0).then(|| truth[number as usize].clone()));
                answers.extend(trail.since(number.saturating_sub(random.u64(..8))).map(|steps| (number, steps)));
            }
            let Some((number, steps)) = answers.iter().nth_back(random.usize(..3)) else { continue };
            let held = number.saturating_sub(random.u64(..4));
            if let Some(steps) = Step::needed(steps, held, *number) {
                assert_eq!(truth[held as usize].after(steps).as_ref(), Some(&truth[*number as usize]));
                completed += usize::from(!steps.is_empty());
            }
        }
        assert!(completed > 5_000, "{completed}");
    }
}
