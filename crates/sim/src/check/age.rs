//! Promise 3: a view holds every change that was acknowledged or seen anywhere more than its `age_ms` before the
//! reader got it, and that age is within the bound. A fresh read holds every change from before the call.
//!
//! A turn that runs again may keep a fresh read that an undone run is on record as having asked. Even then the read
//! must be as new as all that the last run had seen of its own object.
//!
//! A trade seen on either side counts as seen, so this also finds transfers seen in half.

use super::Verdict;
use crate::cluster::true_time_of;
use crate::history::{History, Party, Sight, number_in};
use crate::workload::{Action, Bound, Part, Plan, Tag};
use lanternfall_model::{MS, Map, Micros, Name, NodeId};
use lanternfall_script::Query;
use lanternfall_world::WitnessedCall;

/// Each actor's handler's calls on each node, in order.
type Calls<'h> = Map<(Tag, NodeId), Vec<&'h WitnessedCall>>;

/// The view must hold all that was known before this moment.
fn complete_as_of(history: &History, calls: &Calls, sight: &Sight, bound: Bound) -> Micros {
    // A client's view was made at some moment after it asked, and aged on the way back. A watch's is its handler's
    // from the start.
    let is_script_read = matches!(sight.by, Party::Object(_)) && sight.tag != 0;
    let aged_from = if is_script_read { sight.got_at } else { sight.began };
    let by_age = aged_from.saturating_sub(u64::from(sight.age_ms) * MS);
    match bound {
        Bound::Fresh if is_script_read => {
            let asked_at = undone_ask(history, calls, sight).unwrap_or(sight.began);
            by_age.max(asked_at).max(own_object_seen_as_of(history, sight.tag).min(sight.began))
        }
        Bound::Fresh => sight.began,
        _ => by_age,
    }
}

fn query_of(action: &Action) -> Option<Query> {
    let Action::Read { ids, part, .. } = action else { return None };
    Some(match (part, &ids[..]) {
        (Part::Count(item), _) => Query::Count(ids[0].clone(), item.clone()),
        (Part::Items, _) => Query::Items(ids[0].clone()),
        (_, [id]) => Query::State(id.clone()),
        _ => Query::States(ids.clone()),
    })
}

/// When an undone run of the same turn, on the node that gave the view, first asked for the same read.
fn undone_ask(history: &History, calls: &Calls, sight: &Sight) -> Option<Micros> {
    let (handler, query) = (history.plan.handler_of(sight.tag)?, query_of(history.plan.action(sight.tag)));
    let in_turn = history.first_asked_at(sight.tag, sight.began) / MS * MS..sight.began;
    let asked_at = |call: &WitnessedCall| (call.fresh_read == query).then(|| true_time_of(call.unix_ms));
    let gave_the_view = |calls: &&Vec<&WitnessedCall>| {
        calls.iter().filter_map(|call| asked_at(call)).any(|at| (sight.began..=sight.got_at).contains(&at))
    };
    let nodes = history.cluster.witnessed.keys();
    let calls = nodes.filter_map(|node| calls.get(&(handler, *node))).find(gave_the_view)?;
    let is_undone = |at: &usize| calls[at + 1..].iter().any(|later| later.ticket <= calls[*at].ticket);
    (0..calls.len()).filter(is_undone).filter_map(|at| asked_at(calls[at])).find(|at| in_turn.contains(at))
}

/// Whether one step of a handler ends before another begins. Those in two branches of a `world.all` need not.
fn precedes(plan: &Plan, first: Tag, second: Tag) -> bool {
    let holds = |branch: &[Tag], tag: Tag| [tag].into_iter().chain(plan.ancestors(tag)).any(|it| branch.contains(&it));
    let parts_them = |above: Tag| {
        matches!(plan.action(above), Action::All { branches }
            if branches.iter().any(|it| holds(it, first)) && !branches.iter().any(|it| holds(it, first) && holds(it, second)))
    };
    first < second && !plan.ancestors(second).any(parts_them)
}

/// When the newest entry was made that others had put in the diary, as the handler's last mark before a step found it.
fn own_object_seen_as_of(history: &History, step: Tag) -> Micros {
    let plan = history.plan;
    let Some(diary) = history.diaries.get(&plan.steps[step].host) else { return 0 };
    let is_own = |tag: Tag, signature: u64| signature != 0 && plan.handler_of(tag) == plan.handler_of(step);
    // A handler's own tag is its closing mark.
    let is_earlier = |tag: Tag| plan.handler(tag).is_none() && precedes(plan, tag, step);
    let seen = diary.iter().rposition(|it| is_own(it.tag, it.signature) && is_earlier(it.tag)).unwrap_or(0);
    diary[..seen].iter().filter(|it| !is_own(it.tag, it.signature)).map(|it| it.at).max().unwrap_or(0)
}

fn calls_by_handler<'h>(history: &History<'h>) -> Calls<'h> {
    let mut calls = Calls::default();
    for (node, witnessed) in &history.cluster.witnessed {
        for call in witnessed {
            let tag = number_in(&call.args, "tag") as Tag;
            if history.plan.steps.get(tag).is_some_and(|step| step.host == call.object) {
                calls.entry((tag, *node)).or_default().push(call);
            }
        }
    }
    calls
}

pub fn check(history: &History) -> Verdict {
    let steps = 0..history.plan.steps.len();
    let mut step_known_at: Vec<Micros> = steps.map(|tag| history.acknowledged_at(tag).unwrap_or(Micros::MAX)).collect();
    let mut versions: Map<&Name, Vec<(Micros, u64)>> = Map::default();
    for attempt in history.all_attempts() {
        for (object, version) in &attempt.versions {
            versions.entry(object).or_default().push((attempt.ended + attempt.by.tick(), *version));
        }
    }
    for sight in &history.sights {
        versions.entry(&sight.object).or_default().push((sight.seen_by(), sight.version));
        sight.shows.iter().for_each(|tag| step_known_at[*tag] = step_known_at[*tag].min(sight.seen_by()));
    }
    for (_, at, tag) in &history.emits {
        step_known_at[*tag] = step_known_at[*tag].min(*at);
    }
    let calls = calls_by_handler(history);
    for sight in &history.sights {
        let Some(bound) = sight.bound else { continue };
        require!(bound.ms().is_none_or(|bound| sight.age_ms <= bound), "{sight} is older than its bound");
        let as_of = complete_as_of(history, &calls, sight, bound);
        if let Some((at, version)) =
            versions[&sight.object].iter().find(|(at, version)| *at < as_of && *version > sight.version)
        {
            return Err(format!("{sight} lacks version {version}, known at {} ms", at / MS));
        }
        if let Some(tag) = sight.lacks.iter().find(|tag| step_known_at[**tag] < as_of) {
            return Err(format!("{sight} lacks {}, known at {} ms", history.name(*tag), step_known_at[*tag] / MS));
        }
    }
    Ok(())
}
