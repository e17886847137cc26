//! The rule for creators: a shop's handlers act as if they ran one at a time, unless they sleep or take a lock.
//! A guild's handlers do so on the other objects that they use, too.

use super::Verdict;
use crate::cluster::Cluster;
use crate::history::{Attempt, History};
use crate::workload::guild::Rivals;
use crate::workload::{Action, Tag};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Error, Set};
use lanternfall_script::Call;
use lanternfall_serial::{Sent, Try};

pub fn check(history: &History) -> Verdict {
    lanternfall_serial::check(&history.plan.market, &visits(history), &history.ending.market).map(drop)
}

pub fn check_guild(Rivals { guild, sent }: &Rivals, cluster: &mut Cluster, is_calm: bool) -> Verdict {
    let answer = |run| match cluster.outcome(sent.borrow()[&run]).expect("every request has been answered") {
        Ok(Reply::Result { result, .. }) => Ok(result.to_json().as_str().unwrap_or_default().to_owned()),
        Ok(other) => panic!("an event was answered with {other:?}"),
        Err(error) => Err(error.clone()),
    };
    let answers = Vec::from_iter((0..guild.visits.len()).map(answer));
    if is_calm {
        guild.check_calm(&answers)?;
    }
    let objects: Result<Vec<_>, Error> = guild.ids.iter().map(|id| cluster.get(id)).collect();
    guild.check(&answers, &objects.map_err(|error| error.to_string())?).map(drop)
}

/// The visits that slept on some node before they had sent anything there.
fn early_sleepers(history: &History) -> Set<Tag> {
    let mut sleepers = Set::default();
    for calls in history.cluster.witnessed.values() {
        let mut senders = Set::default();
        for it in calls.iter().filter(|it| history.plan.market.has(&it.object)) {
            match it.call {
                Some(Call::Send { .. }) => _ = senders.insert(it.args.bytes()),
                Some(Call::Sleep { .. }) if !senders.contains(it.args.bytes()) => {
                    sleepers.extend(it.args.to_json()["run"].as_str().and_then(|run| run.parse::<Tag>().ok()));
                }
                _ => {}
            }
        }
    }
    sleepers
}

pub fn visits(history: &History) -> Vec<Sent> {
    let (plan, sleepers) = (history.plan, early_sleepers(history));
    let sent = |tag| {
        let Action::Visit(visit) = *plan.action(tag) else { return None };
        let tried = |it: &Attempt| {
            let answer = it.error.clone().map_or_else(|| Ok(it.result.to_string()), Err);
            Try { began: it.began, ended: it.ended, answer }
        };
        let place = plan.sendings.iter().position(|it| it.tag == tag).filter(|_| !plan.steps[tag].keyed);
        let place_in_line = place.map(|place| (plan.sendings[place].client, place));
        let tries = history.attempts[tag].iter().map(tried).collect();
        Some(Sent { tag, visit, tries, place_in_line, has_slept_first: sleepers.contains(&tag) })
    };
    plan.tags().filter_map(sent).collect()
}
