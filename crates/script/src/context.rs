//! Everything that reaches a handler from outside passes through here, from the host or from the notes.

use crate::luau::{Slot, Stack};
use crate::meter::Stop;
use crate::notes::{self, Tag};
use crate::run::Run;
use crate::{Answer, Answered, Call, Host, Ticket, budget, value};
use lanternfall_model::{Code, Error, Packed};
use serde::{Serialize, de::DeserializeOwned};
use std::fmt::Display;

/// What the host's side of a call costs, roughly.
const CALL_COST: usize = 150;

pub struct Context<'a> {
    pub run: &'a mut Run,
    /// None in a replay, and while a script's top-level code runs.
    pub host: Option<&'a mut dyn Host>,
}

pub fn outside_handler() -> Error {
    Code::Invalid.because("world calls and math.random work only inside a handler, not at the top of a script")
}

/// Refuses an answer before the work of copying it.
pub fn check_size(answer: &Answer) -> Result<(), Stop> {
    match answer {
        Ok(Answered::Views(views))
            if views.iter().map(|view| view.state.bytes().len()).sum::<usize>() > budget::ANSWER_BYTES =>
        {
            Err(Stop::Answer)
        }
        _ => Ok(()),
    }
}

impl Context<'_> {
    /// Asks the host and notes its answer, or replays that note.
    #[inline]
    pub fn input<T: Serialize + DeserializeOwned>(
        &mut self,
        stack: Stack,
        tag: Tag,
        ask: impl FnOnce(&mut dyn Host) -> Result<T, Stop>,
    ) -> Result<T, Error> {
        let (notes, meter) = (&mut self.run.notes, stack.meter());
        if notes.replaying() {
            return Ok(notes.replay(tag).map_err(|stop| meter.stop(stop))?);
        }
        let input = ask(self.host.as_deref_mut().ok_or_else(outside_handler)?).map_err(|stop| meter.stop(stop))?;
        meter.allocated_outside(notes.put(tag, &input));
        Ok(input)
    }

    /// The answer is `None` if the call must wait.
    #[inline(always)]
    pub fn call(&mut self, stack: Stack, call: Call) -> Result<(Ticket, Option<Answer>), Error> {
        stack.meter().work(CALL_COST)?;
        let ticket = self.run.next_ticket;
        self.run.next_ticket += 1;
        let fingerprint = notes::fingerprint(&call);
        let (noted, answer) = self.input(stack, Tag::Call, |host| {
            let answer = host.call(ticket, call);
            answer.as_ref().map_or(Ok(()), check_size)?;
            Ok((fingerprint, answer))
        })?;
        if noted != fingerprint {
            return Err(stack.meter().stop(Stop::Diverged).into());
        }
        Ok((ticket, answer))
    }

    /// Encodes a value that leaves the handler. It may hold `self.state`.
    pub fn encode(&mut self, stack: Stack, slot: Slot, what: impl Display) -> Result<Packed, Error> {
        match value::encode(stack, stack.at(slot), 0, None) {
            Err(refusal) if refusal.wants_state() => {
                value::encode(stack, stack.at(slot), 0, Some(&self.read_whole_state(stack)?))
            }
            encoded => encoded,
        }
        .map_err(|refusal| refusal.into_error(what))
    }

    /// SplitMix64, seeded by the host at first use.
    pub fn random(&mut self, stack: Stack) -> Result<u64, Error> {
        let state = match self.run.random {
            Some(state) => state,
            None => self.input(stack, Tag::Seed, |host| Ok(host.random_seed()))?,
        };
        let mut bits = *self.run.random.insert(state.wrapping_add(0x9e37_79b9_7f4a_7c15));
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Ok(bits ^ (bits >> 31))
    }
}
