//! A turn's calls that set or end timers and watches: their limits, and what they do.
//!
//! A `world.after` with arguments and no id is *unnamed*. It replaces nothing, and gets a name of its own when it is set.

use crate::context::Context;
use crate::ledger::{Effect, Timer, TimerSet, Watch, timer_bytes};
use crate::owner::Owner;
use crate::owner::running::actions::limit;
use crate::owner::running::lingering::LOOK_COST;
use crate::owner::running::turn::TurnHost;
use crate::owner::triggers::replies::mark_of_own_timer;
use crate::owner::triggers::timers::timer_of;
use crate::request::access::is_bare;
use lanternfall_model::backup::with_avatar_mark;
use lanternfall_model::messages::{split_topic, topic_of_run};
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::serial::Serial;
use lanternfall_model::{Error, Map, Name, Packed, Set, handler_of, is_unnamed_timer_of, limits};
use lanternfall_script::{Call, Invocation, Ticket};

fn is_unnamed(name: &Name, repeats: bool, args: &Packed) -> bool {
    !args.is_nil() && !repeats && handler_of(name) == name
}

/// How many there will be, if each of `changes` is then there or not.
pub fn count_after(kept: usize, changes: Map<&Name, bool>, is_kept: impl Fn(&Name) -> bool) -> usize {
    changes.into_iter().fold(kept, |count, (name, is_set)| count + usize::from(is_set) - usize::from(is_kept(name)))
}

/// A turn takes effect as one. So a listen or a sensor that it ends and then sets again goes on, and keeps the emits that wait
/// for it, or whom it has inside.
pub fn drop_undone_endings(calls: &mut Vec<(Ticket, Call)>) {
    if !calls.iter().any(|(_, call)| matches!(call, Call::Unwatch { .. } | Call::Sense { sphere: None, .. })) {
        return;
    }
    // A topic has a `/`, and a sensor's name has none.
    let mut set_later = Set::default();
    calls.reverse();
    calls.retain(|(_, call)| match call {
        Call::Watch { id, .. } | Call::Unwatch { id } if split_topic(id).is_none() => true,
        Call::Watch { id: name, .. } | Call::Sense { name, sphere: Some(_) } => {
            set_later.insert(name.clone());
            true
        }
        Call::Unwatch { id: name } | Call::Sense { name, sphere: None } => !set_later.contains(name),
        _ => true,
    });
    calls.reverse();
}

impl TurnHost<'_> {
    /// Whether the turn's calls could take `kept` timers or watches to `most`. If so, it pays for counting them.
    fn may_reach(&mut self, kept: usize, most: usize) -> bool {
        let may_reach = kept + self.actions.calls.len() >= most;
        self.actions.cost += if may_reach { 100 * self.actions.calls.len() as u64 } else { 0 };
        may_reach
    }

    fn timers(&self) -> Option<&TimerSet> {
        self.owner.books.plans.get(&self.start.event.object).map(|plans| &plans.timers)
    }

    /// How many timers the object will have, if the turn makes `last` too.
    fn count_timers(&self, last: &Call) -> usize {
        let none = TimerSet::default();
        let (timers, mut named, mut unnamed) = (self.timers().unwrap_or(&none), Map::default(), Map::default());
        for call in self.actions.calls.iter().map(|(_, call)| call).chain([last]) {
            match call {
                Call::Timer { name, repeats, args, .. } if is_unnamed(name, *repeats, args) => {
                    unnamed.entry(name).or_insert((false, 0)).1 += 1;
                }
                Call::Send { reply: Some(reply), .. } => unnamed.entry(&reply.0).or_insert((false, 0)).1 += 1,
                Call::Timer { name, .. } => _ = named.insert(name, true),
                Call::Cancel { name } => _ = (named.insert(name, false), unnamed.insert(name, (true, 0))),
                _ => {}
            }
        }
        let count = count_after(timers.len(), named, |name| timers.get(name).is_some());
        unnamed.into_iter().fold(count, |count, (name, (is_cancelled, added))| {
            count + added - if is_cancelled { timers.unnamed(name).count() } else { 0 }
        })
    }

    pub fn check_timer(&mut self, call: &Call) -> Result<(), Error> {
        let Call::Timer { name, ms, repeats, args, .. } = call else { unreachable!("the caller matched it") };
        let least = limits::TIMER_PERIOD_MS_MIN;
        limit(!repeats || *ms >= least, || format!("world.every needs at least {least} ms"))?;
        let (most, most_bytes) = (limits::TIMERS_PER_OBJECT, limits::TIMER_ARGS_BYTES_PER_OBJECT);
        let timers = self.timers();
        let replaced = timers.filter(|_| !is_unnamed(name, *repeats, args)).and_then(|timers| timers.get(name));
        let others = timers.map_or(0, TimerSet::args_bytes) - replaced.map_or(0, |old| old.args.bytes().len());
        let growth = timer_bytes(args).saturating_sub(replaced.map_or(0, |old| timer_bytes(&old.args)));
        let has_room = !self.may_reach(timers.map_or(0, TimerSet::len), most) || self.count_timers(call) <= most;
        limit(has_room, || format!("an object may have {most} timers"))?;
        let is_within = others + args.bytes().len() <= most_bytes;
        limit(is_within, || format!("an object's timers may have {most_bytes} bytes of arguments"))?;
        self.grow(growth)
    }

    pub fn check_room_to_watch(&mut self, target: &Name) -> Result<(), Error> {
        let (own, most) = (&self.start.event.object, limits::WATCHES_PER_OBJECT);
        if !self.may_reach(self.owner.books.plans.get(own).map_or(0, |plans| plans.watches.len()), most) {
            return Ok(());
        }
        let changes = self.actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Watch { id, .. } => Some((id, true)),
            Call::Unwatch { id } => Some((id, false)),
            _ => None,
        });
        let watches = self.owner.books.plans.get(own).map_or(&[][..], |plans| &plans.watches);
        let is_kept = |id: &Name| watches.iter().any(|watch| watch.target == *id);
        let count = count_after(watches.len(), changes.chain([(target, true)]).collect(), is_kept);
        limit(count <= most, || format!("an object may have {most} watches"))
    }
}

impl Owner {
    pub(super) fn do_plan(&mut self, event: &Invocation, call: Call, serial: Option<Serial>, cx: &mut Context) {
        let own = &event.object;
        match call {
            Call::Timer { mut name, ms, repeats, args, .. } => {
                if is_unnamed(&name, repeats, &args) {
                    name = self.free_timer_name(own, &name, mark_of_own_timer(&args));
                } else {
                    self.replace_runs(own, &name, ms == 0, cx);
                }
                let timer = Timer::new(name, self.books.timer_due_in(ms), repeats.then_some(ms), args);
                self.set_timer(own, Timer { serial, ..timer }, cx);
            }
            Call::Cancel { name } => {
                let running = self.unnamed_runs(own, &name);
                let set = self.books.plans.get(own).into_iter().flat_map(|plans| plans.timers.unnamed(&name));
                let retried = self.retried_timers(own).filter(|timer| is_unnamed_timer_of(timer, &name));
                let unnamed: Vec<Name> = set.chain(retried).cloned().collect();
                for name in unnamed.iter().chain(&running).chain([&name]) {
                    self.replace_runs(own, name, false, cx);
                    self.cancel_timer(own, name, cx);
                }
            }
            Call::Watch { id, name, max_age_ms, max_hz } => {
                let gap_ms = max_hz.map_or(0, |hz| (1_000.0 / hz).ceil() as u32);
                let handler = with_avatar_mark(name, is_bare(&id));
                self.watch(own, Watch { target: id, handler, max_age_ms, gap_ms }, cx);
            }
            Call::Sense { name, sphere } => self.sense(own, name, sphere, cx),
            Call::Unwatch { id } => self.unwatch(own, &id, cx),
            // The turn's end has seen to these, or they are never among its actions.
            Call::Write { .. } | Call::Call { .. } | Call::Send { .. } | Call::Trade { .. } | Call::Emit(_) => {}
            Call::Spawn { .. } | Call::Destroy | Call::Set { .. } | Call::Mint { .. } | Call::Supply { .. } => {}
            Call::Read { .. } | Call::Near { .. } | Call::Lock { .. } | Call::Sleep { .. } => {}
        }
    }

    /// The object's handlers that timers started, each with its timer's name.
    pub(in crate::owner) fn runs_of_timers(&mut self, id: &Name) -> Vec<(u64, Name)> {
        self.schedule.queues.charge(LOOK_COST * self.handlers_of(id).count());
        self.handlers_of(id).filter_map(|it| timer_of(&it.start).map(|(.., name)| (it.id, name))).collect()
    }

    /// The names of this handler's unnamed timers that have fired, and whose runs have not ended.
    pub(super) fn unnamed_runs(&mut self, id: &Name, handler: &Name) -> Vec<Name> {
        let has_any = self.books.life_of(id).is_some_and(|life| self.triggers.timers.unnamed.has(id, life, handler));
        let runs = if has_any { self.runs_of_timers(id) } else { Vec::new() };
        runs.into_iter().map(|(_, name)| name).filter(|name| is_unnamed_timer_of(name, handler)).collect()
    }

    /// A script sets a timer again or cancels it. A run counts only when its first turn ends, so a draft must not run at
    /// all: a door would otherwise close just after the touch that put off its closing. Other runs are not tried again.
    #[inline]
    pub(in crate::owner) fn replace_runs(&mut self, id: &Name, name: &Name, is_due_at_once: bool, cx: &mut Context) {
        let mut setbacks = self.triggers.timers.take_setbacks(id, name);
        let is_running = self.books.life_of(id).is_some_and(|life| self.is_timer_running(id, life, name));
        let runs = if is_running { self.runs_of_timers(id) } else { Vec::new() };
        // A run that sets its own timer is not in the table.
        for (run, _) in runs.into_iter().filter(|(_, timer)| timer == name) {
            setbacks = self.replace_run(run, cx).unwrap_or(setbacks);
        }
        self.drop_retries_of_timer(id, name, cx);
        // A timer that each event sets to fire at once would otherwise never get to its end.
        if is_due_at_once && setbacks > 0 {
            self.triggers.timers.setbacks.insert((id.clone(), name.clone()), setbacks);
        }
    }

    /// If that drops a draft, returns the setbacks of its timer.
    fn replace_run(&mut self, run: u64, cx: &mut Context) -> Option<u8> {
        let handler = self.running.handlers.get_mut(run);
        if handler.is_owed_draft() {
            return None;
        }
        let was_replaced = std::mem::replace(&mut handler.progress.is_replaced, true);
        if !handler.precedence.is_over && !handler.progress.had_effect {
            let setbacks = handler.recall.setbacks.saturating_add(1);
            self.end_draft(run, Ok(Reply::Version(0)), cx);
            return Some(setbacks);
        }
        if !was_replaced && handler.is_durable() {
            self.amend_progress(run, |progress| progress.is_replaced = true, cx);
        }
        None
    }

    /// The same, but a draft that is owed fails with this error, unless it stands for a sleeper that an upgrade has shelved.
    pub(in crate::owner) fn end_run_of_timer(&mut self, run: u64, error: &Error, cx: &mut Context) {
        let handler = &self.running.handlers.by_id[&run];
        if handler.is_owed_draft() && !handler.is_shelved() {
            self.end_draft(run, Err(error.clone()), cx);
        } else {
            self.replace_run(run, cx);
        }
    }

    fn end_draft(&mut self, run: u64, outcome: Outcome, cx: &mut Context) {
        self.work_on(run, |owner, handler| {
            handler.drop_frame(cx);
            owner.end(handler, outcome, cx);
        });
    }

    pub(in crate::owner) fn unwatch(&mut self, id: &Name, target: &Name, cx: &mut Context) {
        let (was_watching, was_listening) =
            (self.remove_watcher(id, target, cx).is_some(), self.remove_listener(id, target));
        if was_listening {
            let runs = self.runs_of_timers(id).into_iter().filter(|(_, run)| topic_of_run(run) == Some(target));
            runs.for_each(|(_, run)| self.replace_runs(id, &run, false, cx));
        }
        if was_watching || was_listening {
            self.record(Effect::Unwatch { id: id.clone(), target: target.clone() }, cx);
        }
    }
}
