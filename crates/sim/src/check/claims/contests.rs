//! Claims are taken in the order of their object's line.
//!
//! A breach costs only time, so no answer shows it. This goes by what each owner's witness saw.

use super::course::Course;
use crate::check::Verdict;
use crate::cluster::true_time_of;
use crate::history::{History, SCRIPT_TICK, number_in};
use crate::workload::{Action, Tag};
use lanternfall_model::{MS, Map};
use lanternfall_world::{Mode, Move, Uses, WitnessedMove};

pub fn check(history: &History) -> Verdict {
    let mut lines = Map::<_, Vec<(&WitnessedMove, &Uses)>>::default();
    for made in &history.cluster.witnessed_moves {
        let line = lines.entry((made.reign, &made.object, made.life)).or_default();
        let place = line.iter().position(|(waiter, _)| waiter.handler == made.handler);
        match (&made.what, place) {
            (Move::Undone, _) => {}
            (Move::Waits(uses), Some(place)) => line[place].1 = uses,
            (Move::Waits(uses), None) => line.push((made, uses)),
            (Move::Leaves, _) => line.retain(|(waiter, _)| waiter.handler != made.handler),
            (Move::Claims { uses, had_claim, is_awaited, locks_out_a_call }, _) => {
                let passed = line[..place.unwrap_or(line.len())].iter().find(|(_, wanted)| clash(wanted, uses));
                let may_pass = || *had_claim || *is_awaited || (*locks_out_a_call && has_lock_of_call(history, made));
                if let Some((waiter, _)) = passed.filter(|_| !may_pass()) {
                    return Err(format!("{} took its first claim before {}, which waited", name(made), name(waiter)));
                }
            }
        }
    }
    Ok(())
}

/// Whether the scripts' own logs bear the owner out: this actor has asked for a lock, and a called handler waits for that.
/// No called handler of a shop takes a lock.
fn has_lock_of_call(history: &History, made: &WitnessedMove) -> bool {
    let (course, plan, now) = (Course::of(history), history.plan, true_time_of(made.unix_ms));
    // A restored world has no log of what came before its backup.
    let has_begun = |step: Tag| course.began_at(step).map_or(history.ending.is_restored, |at| at <= now + SCRIPT_TICK);
    let locks = |handler: Tag| {
        course.steps_of(handler).filter(|step| has_begun(*step)).filter_map(|step| match plan.action(step) {
            Action::Lock { name } => Some((step, *name)),
            _ => None,
        })
    };
    let own = number_in(&made.args, "tag") as Tag;
    let is_called = |it: &Tag| plan.steps[*it].parent.is_some_and(|by| matches!(plan.action(by), Action::Call { .. }));
    let calls = course.handlers_of(&made.object).filter(|it| *it != own).filter(is_called);
    let mut awaited =
        calls.flat_map(locks).filter(|(step, _)| course.ended_at(*step).is_none_or(|at| now <= at + SCRIPT_TICK));
    awaited.any(|(_, name)| locks(own).any(|(_, held)| held == name))
}

fn name(made: &WitnessedMove) -> String {
    let (args, at) = (made.args.to_json(), true_time_of(made.unix_ms) / MS);
    let run = args["run"].as_str().map_or_else(|| format!("handler {}", made.handler), |run| format!("run {run}"));
    format!("{run} of {} at {at} ms", made.object)
}

/// One of the two must change the part, and one must use all of it.
fn clash(one: &Uses, other: &Uses) -> bool {
    let changes = |mode: &Mode| matches!(mode, Mode::Changes | Mode::ChangesSome);
    let is_whole = |mode: &Mode| matches!(mode, Mode::Changes | Mode::Reads);
    let mut pairs = one.0.iter().flat_map(|a| other.0.iter().filter(|b| a.0 == b.0).map(|b| [a.1, b.1]));
    pairs.any(|modes| modes.iter().any(changes) && modes.iter().any(is_whole))
}
