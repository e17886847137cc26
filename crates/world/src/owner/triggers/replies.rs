//! A send with a `reply`.
//!
//! It is a timer and a call. The timer runs the reply with `timeout` after a minute. The call names that timer, and its
//! receipt brings the timer forward, with the outcome in place of the error. So the reply runs once, whichever comes first.
//!
//! An outcome that has no room stays with the callee's shard. Its letter goes again once there is room, and gets the same receipt.
//!
//! A failure whose sender has gone goes on that sender's list: as the send while its letter is out, and afterwards as the reply.

use crate::Letter;
use crate::context::Context;
use crate::ledger::{Object, Timer};
use crate::owner::Owner;
use lanternfall_model::messages::Purpose;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::serial::{Serial, Step};
use lanternfall_model::{Code, Error, MS, Map, Micros, Name, Packed, Value, handler_of, limits};
use lanternfall_script::Call;
use std::collections::BTreeMap;

/// What a timer is charged covers an outcome of this size.
const PREPAID_OUTCOME_BYTES: usize = 128;

/// An unnamed timer's number is the revision at which it was set. A script's own has this added, if its arguments look like a reply's.
const NO_REPLY: u64 = 1 << 62;

const ASKING_INTERVAL: Micros = 100 * MS;
const ANSWER_TIME: Micros = 1_000 * MS;

/// The letters whose outcomes have had no room, each with that outcome's size and when it may next go. A new owner sends them all again.
#[derive(Default)]
pub struct Unheard {
    letters: BTreeMap<u64, (usize, Micros)>,
    next_asking: Micros,
}

impl Unheard {
    pub fn deadline(&self) -> Option<Micros> {
        (!self.letters.is_empty()).then_some(self.next_asking)
    }
}

/// That of a send with a reply.
pub fn timer_of(letter: &Letter) -> Option<Name> {
    match &letter.op {
        Op::Event { name, .. } if let Some((_, Purpose::Ask(timer))) = Purpose::split(name) => Some(timer.into()),
        _ => None,
    }
}

fn args_of(outcome: Result<Packed, Error>, context: Packed) -> Packed {
    let outcome = match outcome {
        Ok(result) => ("result", result),
        Err(error) => {
            let words = [("code", Packed::text(error.code.as_str())), ("message", Packed::text(&error.message))];
            let had_effect = error.had_effect.then(|| ("had_effect", Packed::build(|writer| writer.bool(true))));
            ("error", Packed::map(words.into_iter().chain(had_effect)))
        }
    };
    Packed::map([outcome, ("context", context)].into_iter().filter(|(_, value)| !value.is_nil()))
}

fn timed_out(context: Packed) -> Packed {
    args_of(Err(Code::Timeout.because("no reply came within a minute")), context)
}

/// What a reply with these arguments would tell its script, if its send has failed with no effect.
fn failure_in(args: &Packed) -> Option<Error> {
    let (words, context) = (Packed::from_bytes(args.field(b"error")), Packed::from_bytes(args.field(b"context")));
    let word =
        |key| if let Value::Text(text) = Value::read(words.field(key)) { str::from_utf8(text).ok() } else { None };
    let error = Code::parse(word(b"code")?)?.because(word(b"message")?);
    (words.field(b"had_effect").is_empty() && *args != timed_out(context)).then_some(error)
}

/// What to add to the number of a script's own unnamed timer.
pub fn mark_of_own_timer(args: &Packed) -> u64 {
    if failure_in(args).is_some() { NO_REPLY } else { 0 }
}

/// That of an unnamed timer.
fn number_of(timer: &str) -> Option<u64> {
    u64::from_str_radix(timer.strip_prefix(handler_of(timer))?.strip_prefix('#')?, 16).ok()
}

/// The timer that a send with this reply sets.
pub fn timer_for((handler, context): &(Name, Packed)) -> Call {
    let (name, args) = (handler.clone(), timed_out(context.clone()));
    Call::Timer { name, ms: limits::REPLY_MS, repeats: false, args, step: Step::default() }
}

impl Owner {
    /// Sets the timer, and returns the name for the call.
    pub(in crate::owner) fn await_reply(
        &mut self,
        id: &Name,
        name: &str,
        reply: (Name, Packed),
        of_send: Option<Serial>,
        cx: &Context,
    ) -> Name {
        let (timer, due_ms) = (self.free_timer_name(id, &reply.0, 0), self.books.timer_due_in(limits::REPLY_MS));
        let name = Purpose::Ask(&timer).mark(name);
        let serial = of_send.map(Serial::next);
        self.set_timer(id, Timer { serial, ..Timer::new(timer, due_ms, None, timed_out(reply.1)) }, cx);
        name
    }

    /// Says whether the letter has ended. The timer is gone if it has fired, has been cancelled or was an earlier object's.
    pub(in crate::owner) fn bring_reply_forward(
        &mut self,
        letter: u64,
        (id, name): (&Name, Name),
        outcome: Outcome,
        cx: &Context,
    ) -> bool {
        let Some(timer) = self.books.timer(id, &name) else { return true };
        let outcome = match outcome {
            Ok(Reply::Result { result, .. } | Reply::Drawn { result, .. }) => Ok(result),
            Ok(Reply::FailedAfterEffect(error)) => Err(error.with_effect(true)),
            Ok(Reply::Unmade(error)) | Err(error) => Err(error),
            // Only an edited backup can give a call such an outcome.
            Ok(_) => Ok(Packed::NIL),
        };
        let bytes = outcome.as_ref().map_or_else(|error| error.message.len(), |result| result.bytes().len());
        if bytes > PREPAID_OUTCOME_BYTES && !self.has_room_for_outcome(id, bytes) {
            self.triggers.unheard.letters.insert(letter, (bytes, 0));
            return false;
        }
        let args = args_of(outcome, Packed::from_bytes(timer.args.field(b"context")));
        self.set_timer(
            id,
            Timer { serial: timer.serial, ..Timer::new(name, self.books.timer_due_in(0), None, args) },
            cx,
        );
        true
    }

    /// Whether the object that has set this reply's timer is gone, even if another has its id. A restore keeps both numbers.
    pub(in crate::owner) fn has_lost_sender(&self, id: &Name, timer: &str) -> bool {
        let is_younger = |object: &Object| number_of(timer).is_some_and(|it| object.made_by() > it % NO_REPLY);
        self.books.objects.get(id).is_none_or(|it| is_younger(it) && self.books.timer(id, &timer.into()).is_none())
    }

    /// A timer will never run, since its object is going or gone. If it has a failure to tell, it is listed as a send to that object.
    pub(super) fn list_untold_failure(&mut self, own: (&Name, &Name), timer: &str, args: &Packed, cx: &mut Context) {
        if number_of(timer).is_some_and(|number| number & NO_REPLY == 0)
            && let Some(error) = failure_in(args)
        {
            let op = Op::Event { name: handler_of(timer).into(), args: args.clone(), avatar: None, offer: None };
            self.add_refused_send(own, own.0, &op, &error, cx);
        }
    }

    pub(in crate::owner) fn ask_for_unheard_replies(&mut self, cx: &mut Context) {
        let (mut letters, mut wanted) = (std::mem::take(&mut self.triggers.unheard.letters), Vec::new());
        let mut asked_bytes = Map::<&Name, usize>::default();
        letters.retain(|number, (bytes, next_try)| {
            let Some(letter) = self.books.outbox.get(number) else { return false };
            let (id, asked) = (&letter.sender.object, asked_bytes.entry(&letter.sender.creator).or_default());
            let is_over = timer_of(letter).is_none_or(|name| self.books.timer(id, &name).is_none());
            if (is_over && *asked < limits::TIMER_ARGS_BYTES_PER_OBJECT)
                || self.has_room_for_outcome(id, *asked + *bytes)
            {
                *asked += *bytes;
                if cx.link.now >= *next_try {
                    *next_try = cx.link.now + ANSWER_TIME;
                    wanted.push(*number);
                }
            }
            true
        });
        self.triggers.unheard = Unheard { letters, next_asking: cx.link.now + ASKING_INTERVAL };
        self.ask_for_receipts(wanted, &mut cx.link);
    }

    /// The send has been made, so its outcome may use the reserve for work that is under way.
    fn has_room_for_outcome(&self, id: &Name, bytes: usize) -> bool {
        let kept_bytes = self.books.plans.get(id).map_or(0, |plans| plans.timers.args_bytes());
        kept_bytes + bytes <= limits::TIMER_ARGS_BYTES_PER_OBJECT
            && self.has_memory_for_reply(&self.books.creator_of(id), bytes)
    }
}
