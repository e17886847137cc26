//! Roles: no one does what the table in `docs/http-api.md` forbids, and an object's private fields are seen only by its
//! creator, that creator's scripts and operators. That nothing else is denied is part of `errors`.

use super::Verdict;
use crate::history::{History, Party};
use crate::workload::{Action, Plan, Tag};
use lanternfall_model::{Name, OPERATOR, Principal, Role};

/// Whether the step's sender has no right to take it.
pub fn is_forbidden(plan: &Plan, tag: Tag) -> bool {
    let step = &plan.steps[tag];
    if step.parent.is_some() {
        return matches!(&step.action, Action::Write { id, .. } if plan.creator_of(id) != plan.creator_of(&step.host));
    }
    let sending = plan.sendings.iter().find(|sending| sending.tag == tag).expect("a client sends it");
    let Principal { role, name } = &plan.holders[sending.client];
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

/// The bare name that a client has called the avatar of the step's handler.
fn named_avatar(plan: &Plan, tag: Tag) -> Option<&Name> {
    let handler = plan.handler_of(tag).filter(|handler| plan.steps[*handler].parent.is_none())?;
    let (buyer, _) = plan.handler(handler)?.offer.as_ref()?;
    (!buyer.contains(':')).then_some(buyer)
}

/// That name, if the step reads, writes, calls or trades with it.
fn used_avatar(plan: &Plan, tag: Tag) -> Option<&Name> {
    let buyer = named_avatar(plan, tag)?;
    let is_used = match plan.action(tag) {
        Action::Trade { with: id, .. } | Action::Write { id, .. } => id == buyer,
        Action::Read { ids, .. } => ids.contains(buyer),
        &Action::Call { handler } => plan.steps[handler].host == *buyer,
        _ => false,
    };
    is_used.then_some(buyer)
}

/// Whether the step uses a client's `avatar` that is a bare name which may be a creator's, and so no avatar.
pub fn may_lack_an_avatar(plan: &Plan, tag: Tag) -> bool {
    used_avatar(plan, tag).is_some_and(|buyer| match plan.ghosts.contains(buyer) {
        true => plan.creators.len() > 1,
        false => plan.creator_of(buyer) != OPERATOR,
    })
}

/// Whether the step sends to or watches a client's `avatar` that is a creator's. It succeeds, and nothing comes of it.
pub fn misses_its_avatar(plan: &Plan, tag: Tag) -> bool {
    let target = match plan.action(tag) {
        Action::Watch { id, .. } => id,
        &Action::Send { handler } => &plan.steps[handler].host,
        _ => return false,
    };
    named_avatar(plan, tag) == Some(target) && plan.creator_of(target) != OPERATOR
}

pub fn check(history: &History) -> Verdict {
    let plan = history.plan;
    for tag in plan.tags().filter(|tag| used_avatar(plan, *tag).is_some_and(|it| !plan.ghosts.contains(it))) {
        let is_wrong = may_lack_an_avatar(plan, tag) && (history.happened[tag] || history.success(tag).is_some());
        require!(!is_wrong, "{} used an `avatar` that was no avatar", history.name(tag));
    }
    for tag in plan.tags().filter(|tag| is_forbidden(plan, *tag)) {
        require!(history.success(tag).is_none(), "{} is forbidden, and succeeded", history.name(tag));
        let applied = plan.inside(tag).find(|inner| history.happened[*inner]);
        require!(applied.is_none(), "{} is forbidden, and step {applied:?} applied", history.name(tag));
    }
    for sight in history.sights.iter().filter(|sight| !plan.ghosts.contains(&sight.object)) {
        let (Some(shown), creator) = (sight.shows_secret, plan.creator_of(&sight.object)) else { continue };
        let is_right = match &sight.by {
            Party::Client(client) => {
                let Principal { role, name } = history.cluster.holder(*client);
                shown == (*role == Role::Operator || (*role == Role::Creator && name == creator))
            }
            Party::Object(reader) => plan.ghosts.contains(reader) || shown == (plan.creator_of(reader) == creator),
        };
        require!(is_right, "{sight} {} a private field of {creator}", if shown { "shows" } else { "lacks" });
    }
    Ok(())
}
