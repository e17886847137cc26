//! Promise 2: an object's changes apply in one order, which its versions number, and which keeps each session's order.

use super::Verdict;
use crate::history::{Attempt, Entry, History, Party, SCRIPT_TICK, Sight};
use crate::workload::rollbacks::state_version_of;
use crate::workload::{Action, Bound, Sending, Step, Tag};
use lanternfall_model::{Map, Name};
use std::collections::BTreeMap;

/// What the views of one object say of one step.
#[derive(Default)]
struct Bounds<'a> {
    first_with: Option<&'a Sight>,
    last_without: Option<&'a Sight>,
}

type Timeline<'a> = BTreeMap<(&'a Name, Tag), Bounds<'a>>;

pub fn check(history: &History) -> Verdict {
    let mut timeline = Timeline::new();
    let mut by_version: Vec<&Sight> = history.sights.iter().collect();
    by_version.sort_by_key(|sight| sight.version);
    for sight in by_version {
        for tag in &sight.shows {
            timeline.entry((&sight.object, *tag)).or_default().first_with.get_or_insert(sight);
        }
        for tag in sight.lacks.iter().filter(|tag| history.happened[**tag]) {
            timeline.entry((&sight.object, *tag)).or_default().last_without = Some(sight);
        }
    }
    for ((_, tag), bounds) in &timeline {
        if let (Some(with), Some(without)) = (bounds.first_with, bounds.last_without) {
            require!(without.version < with.version, "{with} shows {}, and {without} does not", history.name(*tag));
        }
    }
    check_acknowledged_versions(history, &timeline)?;
    check_scripts_writes(history)?;
    check_sessions(history, &timeline)
}

/// One object's writes to another apply in the order of their turns, which a mark just before a write shows.
fn check_scripts_writes(history: &History) -> Verdict {
    let plan = history.plan;
    for diary in history.diaries.values() {
        let mut latest: Map<&Name, (Tag, u64)> = Map::default();
        for mark in diary.iter().filter(|entry| entry.tag != 0 && matches!(plan.action(entry.tag), Action::Mark)) {
            let steps = plan.steps[mark.tag].parent.and_then(|parent| plan.handler(parent)).map(|it| &it.steps);
            let Some(&[_, write]) = steps.and_then(|steps| steps.windows(2).find(|pair| pair[0] == mark.tag)) else {
                continue;
            };
            if !matches!(plan.action(write), Action::Write { guarded: false, .. }) || plan.steps[write].keyed {
                continue;
            }
            let Some((receiver, version)) = history.success(write).and_then(|it| it.versions.first()) else { continue };
            if let Some((earlier, its_version)) = latest.insert(receiver, (write, *version)) {
                require!(its_version < *version, "{} overtook {}", history.name(write), history.name(earlier));
            }
        }
    }
    Ok(())
}

fn check_acknowledged_versions(history: &History, timeline: &Timeline) -> Verdict {
    for attempt in history.all_attempts() {
        let tag = attempt.tag;
        for (object, version) in &attempt.versions {
            let Some(Bounds { first_with, last_without }) = timeline.get(&(object, tag)) else { continue };
            if let Some(sight) = last_without.filter(|sight| sight.version >= *version) {
                return Err(format!("{} was answered with version {version}, but {sight} lacks it", history.name(tag)));
            }
            let is_write = matches!(history.plan.action(tag), Action::Write { .. });
            if let Some(sight) = first_with.filter(|sight| is_write && sight.version < *version) {
                return Err(format!("{} made version {version}, but {sight} has it already", history.name(tag)));
            }
            let Some(base) = attempt.base else { continue };
            let between = history
                .sights
                .iter()
                .find(|sight| sight.object == *object && (base + 1..*version).contains(&sight.version));
            if let Some(sight) = between {
                return Err(format!("{} went from version {base} to {version} past {sight}", history.name(tag)));
            }
        }
    }
    Ok(())
}

/// The trace that a request leaves as it starts, if it leaves one then.
fn opening(history: &History, request: Tag) -> Option<Tag> {
    match history.plan.action(request) {
        Action::Write { coins: 0, .. } => Some(request),
        // A lone trade only pauses the first turn, which closes.
        Action::Handler(handler)
            if handler.closes
                && matches!(handler.steps[..], [only] if matches!(history.plan.action(only), Action::Trade { .. })) =>
        {
            Some(request)
        }
        Action::Handler(handler) => handler.steps.first().copied().filter(|tag| match history.plan.action(*tag) {
            Action::Mark => true,
            // If the claim fails and the handler is then suspended, it has had no effect and may start again.
            Action::Claim => handler.steps.len() == 1,
            _ => false,
        }),
        _ => None,
    }
}

fn diary_of_host<'h>(history: &'h History, step: Tag) -> impl Iterator<Item = &'h Entry> {
    history.diaries.get(&history.plan.steps[step].host).into_iter().flatten()
}

/// `_init` sleeps. It signs the diary in its last turn.
pub fn may_have_met_init(history: &History, handler: Tag, attempt: &Attempt) -> bool {
    diary_of_host(history, handler).any(|mark| mark.tag == 0 && attempt.began <= mark.at + SCRIPT_TICK)
}

/// The `_upgrade` that a deploy brings sleeps. It is over once a mark has been signed by code of that shape.
pub fn may_have_met_upgrade(history: &History, handler: Tag, attempt: &Attempt) -> bool {
    let earlier = diary_of_host(history, handler).filter(|mark| mark.at + SCRIPT_TICK < attempt.began);
    let shape = earlier.map(|mark| state_version_of((mark.signature % 10) as u8)).max().unwrap_or(state_version_of(0));
    let is_newer = |tag: &Tag| matches!(*history.plan.action(*tag), Action::Deploy { edition } if state_version_of(edition) > shape);
    let mut deploys = history.plan.tags().filter(is_newer).flat_map(|tag| &history.attempts[tag]);
    deploys.any(|deploy| attempt.is_in_doubt() || deploy.began < attempt.ended)
}

/// Whether the request may have had to wait after it started: for an answer of its own, or for another handler of its
/// object that was waiting for one. Only then may its client's later requests pass it, and never its avatar's events.
fn may_have_waited(history: &History, request: Tag) -> bool {
    let plan = history.plan;
    if plan.handler(request).is_none() {
        return false;
    }
    let [attempt] = &history.attempts[request][..] else { return true };
    if may_have_met_init(history, attempt.tag, attempt) || may_have_met_upgrade(history, attempt.tag, attempt) {
        return true;
    }
    let waits = plan.tags().filter(|tag| {
        let Step { host, parent, action, .. } = &plan.steps[*tag];
        let is_wait =
            matches!(action, Action::Read { .. } | Action::Trade { .. } | Action::Write { .. } | Action::Call { .. });
        is_wait && parent.is_some() && *host == plan.steps[request].host
    });
    let overlaps = |handler: Tag| {
        let root = plan.ancestors(handler).last().unwrap_or(handler);
        let (tries, sent) = (&history.attempts[handler], &history.attempts[root]);
        let was_answered = root == handler && tries.iter().all(|it| !it.is_in_doubt() && it.ended < attempt.began);
        let closed_at = diary_of_host(history, handler).find(|mark| mark.tag == handler).map(|mark| mark.at);
        let has_closed = closed_at.is_some_and(|at| at + SCRIPT_TICK < attempt.began);
        let had_ended = was_answered || (has_closed && plan.handler(handler).is_some_and(|it| it.doomed.is_empty()));
        let came_later = !attempt.is_in_doubt() && sent.iter().all(|it| it.began > attempt.ended);
        !had_ended && !came_later
    };
    waits.filter_map(|tag| plan.handler_of(tag)).any(overlaps)
}

fn check_sessions(history: &History, timeline: &Timeline) -> Verdict {
    // By client and object: the latest request that nothing may pass, and each avatar's latest event.
    let mut latest: Map<_, Tag> = Map::default();
    for sending in history.plan.sendings.iter().filter(|sending| !history.plan.steps[sending.tag].keyed) {
        let object = &history.plan.steps[sending.tag].host;
        let opening = opening(history, sending.tag).filter(|tag| history.happened[*tag]);
        for avatar in [None].into_iter().chain(history.plan.avatar_of(sending.tag).map(Some)) {
            let keeps_place = |_: &Tag| avatar.is_some() || !may_have_waited(history, sending.tag);
            let line = (sending.client, object, avatar.clone());
            if let Some(earlier) = latest.get(&line) {
                check_pair(history, timeline, *earlier, sending, opening)?;
            }
            latest.extend(opening.filter(keeps_place).map(|tag| (line, tag)));
        }
    }
    Ok(())
}

fn check_pair(
    history: &History,
    timeline: &Timeline,
    earlier: Tag,
    sending: &Sending,
    opening: Option<Tag>,
) -> Verdict {
    let object = &history.plan.steps[sending.tag].host;
    let overtook =
        || format!("in client {}, {} overtook {}", sending.client, history.name(sending.tag), history.name(earlier));
    if let Some(later) = opening {
        let (with, without) = (timeline[&(object, later)].first_with, timeline[&(object, earlier)].last_without);
        require!(with.zip(without).is_none_or(|(with, without)| without.version < with.version), "{}", overtook());
        let place = |tag| history.diaries[object].iter().position(|entry| entry.tag == tag);
        require!(place(earlier).zip(place(later)).is_none_or(|(earlier, later)| earlier < later), "{}", overtook());
        let version = |tag| history.success(tag).filter(|it| matches!(it.by, Party::Client(_)))?.versions.first();
        require!(
            version(earlier).zip(version(later)).is_none_or(|(earlier, later)| earlier.1 < later.1),
            "{}",
            overtook()
        );
    }
    if matches!(history.plan.action(sending.tag), Action::Read { bound: Bound::Fresh, .. }) {
        let sight = history.sights.iter().find(|sight| sight.tag == sending.tag);
        require!(sight.is_none_or(|sight| !sight.lacks.contains(&earlier)), "{}", overtook());
    }
    Ok(())
}
