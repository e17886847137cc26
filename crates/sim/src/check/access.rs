//! Roles: no one does what the table in `docs/http-api.md` forbids, and an object's private fields are seen only by its
//! creator, that creator's scripts and operators. That nothing else is denied is part of `errors`.

use super::Verdict;
use crate::history::{History, Party};
use crate::workload::{Action, Plan, Tag};
use lanternfall_model::{OPERATOR, Principal, Role};

/// Whether the step's sender has no right to take it.
pub fn is_forbidden(plan: &Plan, tag: Tag) -> bool {
    let step = &plan.steps[tag];
    if step.parent.is_some() {
        return matches!(&step.action, Action::Write { id, .. } if plan.creator_of(id) != plan.creator_of(&step.host));
    }
    let sending = plan.sendings.iter().find(|sending| sending.tag == tag).expect("a client sends it");
    let Principal { role, name, .. } = &plan.holders[sending.client];
    let is_own = || *role == Role::Creator && plan.creator_of(&step.host) == name;
    let is_avatar = || !step.host.contains(':') && plan.creator_of(&step.host) == OPERATOR;
    let is_allowed = match (role, &step.action) {
        (Role::Operator, _) | (_, Action::Read { .. } | Action::Announce { .. }) => true,
        (_, Action::Deploy { .. } | Action::Rollback) => true,
        (Role::Game, Action::Handler(handler)) => handler.offer.as_ref().is_none_or(|(buyer, _)| !buyer.contains(':')),
        (Role::Game, Action::Write { coins: 0, .. }) => is_avatar(),
        (_, Action::Handler(handler)) => is_own() && handler.offer.is_none(),
        (_, Action::Write { coins: 0, .. }) => is_own(),
        (_, Action::Trade { take, .. }) => is_own() && take.is_empty(),
        _ => false,
    };
    !is_allowed
}

pub fn check(history: &History) -> Verdict {
    let plan = history.plan;
    for tag in plan.tags().filter(|tag| is_forbidden(plan, *tag)) {
        require!(history.success(tag).is_none(), "{} is forbidden, and succeeded", history.name(tag));
        let applied = plan.inside(tag).find(|inner| history.happened[*inner]);
        require!(applied.is_none(), "{} is forbidden, and step {applied:?} applied", history.name(tag));
    }
    for sight in history.sights.iter().filter(|sight| !plan.ghosts.contains(&sight.object)) {
        let (Some(shown), creator) = (sight.shows_secret, plan.creator_of(&sight.object)) else { continue };
        let is_right = match &sight.by {
            Party::Client(client) => {
                let Principal { role, name, .. } = history.cluster.holder(*client);
                shown == (*role == Role::Operator || (*role == Role::Creator && name == creator))
            }
            Party::Object(reader) => plan.ghosts.contains(reader) || shown == (plan.creator_of(reader) == creator),
        };
        require!(is_right, "{sight} {} a private field of {creator}", if shown { "shows" } else { "lacks" });
    }
    Ok(())
}
