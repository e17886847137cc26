//! A handler that has had an effect runs to its end, on the code and the dice that it started with, whatever it was
//! suspended in when its server crashed. That it does so only once is part of `once`.

use super::Verdict;
use crate::history::History;
use crate::workload::{Action, Tag};
use lanternfall_model::{Code, Map};

pub fn check(history: &History) -> Verdict {
    let plan = history.plan;
    let closes = |tag: &Tag| plan.handler(*tag).is_some_and(|handler| handler.closes);
    for tag in plan.tags() {
        if history.happened[tag] {
            for handler in plan.ancestors(tag).filter(closes) {
                require!(
                    history.happened[handler],
                    "{} never finished, after {}",
                    history.name(handler),
                    history.name(tag)
                );
            }
            continue;
        }
        let can_fail = matches!(
            plan.action(tag),
            Action::Claim | Action::Bump { .. } | Action::Lock { .. } | Action::Write { .. }
        );
        // What a sent or timed handler's steps got, no one hears.
        let may_find_outbox_full = matches!(plan.action(tag), Action::Send { .. } | Action::Spawn { .. })
            && history.scenario.has_small_outboxes()
            && history.attempts[tag].iter().all(|it| it.code() == Some(Code::Overloaded));
        if plan.marked_object(tag).is_some() && !can_fail && !may_find_outbox_full && !plan.is_doomed(tag) {
            let finished = plan.handler_of(tag).is_some_and(|handler| history.happened[handler]);
            require!(!finished, "{} was skipped by a handler that finished", history.name(tag));
        }
    }
    let mut signatures: Map<Tag, u64> = Map::default();
    let marks = history
        .diaries
        .values()
        .flatten()
        .filter(|entry| entry.signature != 0)
        .map(|entry| (entry.tag, entry.signature));
    let answers = history
        .all_attempts()
        .filter(|it| plan.handler(it.tag).is_some())
        .filter_map(|it| Some((it.tag, it.signature?)));
    for (tag, signature) in marks.chain(answers) {
        let handler = plan.handler_of(tag).expect("only handlers sign");
        let first = *signatures.entry(handler).or_insert(signature);
        require!(first == signature, "{} signed both {first} and {signature}", history.name(handler));
    }
    Ok(())
}
