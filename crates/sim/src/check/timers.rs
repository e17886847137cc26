//! A timer fires unless it was replaced or cancelled, and never early, unless three members' wall clocks are wrong. Missed ticks fire
//! once, and no tick begins while the last one runs. None passes one that fell due before it. A sleep is never short either.

use super::Verdict;
use crate::history::{Entry, History, SCRIPT_TICK, number_in};
use crate::workload::{Action, Tag};
use lanternfall_model::{MS, Map, Micros, handler_of};

/// The least true time that a wait of `ms` can seem to take: clocks may run 1% fast, and count whole milliseconds.
pub(super) fn shortest(ms: u64) -> Micros {
    (ms * MS * 99 / 100).saturating_sub(2 * SCRIPT_TICK)
}

pub fn check(history: &History) -> Verdict {
    for diary in history.diaries.values() {
        if let Some(set) = alarms_left(history, diary)?.values().next() {
            return Err(format!("{} never fired", history.name(set.tag)));
        }
        check_ticks(history, diary)?;
    }
    for (id, object) in &history.ending.objects {
        require!(number_in(&object.state, "overlaps") == 0, "ticks of {id} overlapped");
    }
    for attempt in history.all_attempts() {
        if let Action::Sleep { ms } = history.plan.action(attempt.tag) {
            let slept = attempt.ended - attempt.began;
            require!(slept >= shortest(*ms), "{} slept only {} ms", history.name(attempt.tag), slept / MS);
        }
    }
    Ok(())
}

/// The `After` step whose handler opens with this mark.
fn alarm_behind(history: &History, mark: Tag) -> Option<Tag> {
    let handler = history.plan.steps[mark].parent?;
    history.plan.steps[handler].parent.filter(|_| history.plan.handler(handler).is_some_and(|it| it.steps[0] == mark))
}

/// Every alarm has arguments, so one without an id is its own timer, which only its step tells from its namesakes.
type Alarm = (&'static str, Option<Tag>);

fn alarm_of(name: &'static str, step: Tag) -> Alarm {
    (name, (handler_of(name) == name).then_some(step))
}

/// Checks the one-time timers in a diary, and gives those that are still set at its end.
pub fn alarms_left<'d>(history: &History, diary: &'d [Entry]) -> Result<Map<Alarm, &'d Entry>, String> {
    let mut armed: Map<Alarm, &Entry> = Map::default();
    for entry in diary {
        match history.plan.action(entry.tag) {
            Action::After { name, .. } => drop(armed.insert(alarm_of(name, entry.tag), entry)),
            Action::Cancel { name } => armed.retain(|(armed, _), _| armed != name),
            _ => {}
        }
        let Some(alarm) = alarm_behind(history, entry.tag) else { continue };
        let Action::After { name, ms, .. } = history.plan.action(alarm) else { continue };
        let Some(set) = armed.remove(&alarm_of(name, alarm)).filter(|set| set.tag == alarm) else {
            return Err(format!("{} fired at {} ms, when it was not set", history.name(alarm), entry.at / MS));
        };
        require!(
            entry.at >= set.at + shortest(*ms),
            "{} fired after {} ms",
            history.name(alarm),
            (entry.at - set.at) / MS
        );
        // The diary is in the order of setting, but its times may be earlier than the ends of their turns.
        let is_no_longer =
            |other: &Entry| matches!(history.plan.action(other.tag), Action::After { ms: its_ms, .. } if its_ms <= ms);
        let earlier = diary.iter().take_while(|other| !std::ptr::eq(*other, set));
        let is_armed = |other: &&Entry| armed.values().any(|it| std::ptr::eq(*it, *other));
        if let Some(passed) = earlier.filter(|other| is_no_longer(other)).find(is_armed) {
            return Err(format!("{} fired before {}", history.name(alarm), history.name(passed.tag)));
        }
    }
    Ok(armed)
}

fn check_ticks(history: &History, diary: &[Entry]) -> Verdict {
    // The current timer, with the times of its setting and of each tick.
    let (mut timer, mut times, mut ticks_left) = (0, Vec::new(), 0);
    for entry in diary {
        let Action::Every { ms, times: ticks, .. } = history.plan.action(entry.tag) else { continue };
        if entry.signature != 0 {
            (timer, times, ticks_left) = (entry.tag, vec![entry.at], *ticks);
            continue;
        }
        let name = || history.name(entry.tag);
        require!(
            timer == entry.tag && ticks_left > 0,
            "{} ticked at {} ms, when it was not set",
            name(),
            entry.at / MS
        );
        let on_time = entry.at >= times[0] + shortest(ms * times.len() as u64);
        let spaced = times.len() < 3 || entry.at >= times[times.len() - 2] + shortest(*ms);
        require!(on_time && spaced, "{} ticked too soon at {}, after {times:?}", name(), entry.at);
        times.push(entry.at);
        ticks_left -= 1;
    }
    require!(ticks_left == 0, "{} stopped ticking", history.name(timer));
    Ok(())
}
