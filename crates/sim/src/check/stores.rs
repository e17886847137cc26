//! "A store follows the rules of `self.state`, key by key."
//!
//! A registry's book must show its signings as if they ran one at a time: places 1, 2, 3, and for each name scores 1,
//! 2, 3, which agree with its other store and its state. That holds at the end, in each backup and after a restore.
//! Every read and backup has all that was acknowledged before it began, and nothing that was lost later.

use super::Verdict;
use crate::backups::Taken;
use crate::cluster::Cluster;
use crate::workload::registry::{Asked, Registries, whole};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::stores::{Entry, Found, StoreQuery};
use lanternfall_model::{Code, Micros, Name, Packed};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

pub type Contents = BTreeMap<String, Json>;

pub fn contents(entries: &[Entry]) -> Contents {
    entries.iter().map(|(key, value)| (key.to_string(), value.to_json())).collect()
}

pub fn entries_in(outcome: Outcome) -> Result<Vec<Entry>, String> {
    match outcome {
        Ok(Reply::Stored { ref found, count, .. })
            if let Found::Entries(entries) = &**found
                && count == entries.len() as u64 =>
        {
            Ok(entries.clone())
        }
        other => Err(format!("a read of a whole store got {other:?}")),
    }
}

/// The finished signings. One that failed after its first turn has a line with no place.
fn signed(book: &Contents) -> impl Iterator<Item = (&String, &Json)> {
    book.iter().filter(|(_, line)| !line["place"].is_null())
}

/// Returns each name's score.
fn tally(book: &Contents) -> Result<Contents, String> {
    let (mut lines, mut scores) = (signed(book).collect::<Vec<_>>(), Contents::new());
    lines.sort_by_key(|(_, line)| line["place"].as_u64());
    for (place, (tag, line)) in (1..).zip(lines) {
        let score = scores.entry(line["name"].as_str().unwrap_or_default().into()).or_default();
        *score = json!(score.as_u64().unwrap_or(0) + 1);
        require!(line["place"] == place && line["score"] == *score, "{tag} is {line}, not place {place} score {score}");
    }
    Ok(scores)
}

fn check_whole(book: &Contents, scores: &Contents, state: &Packed) -> Verdict {
    require!(tally(book)? == *scores, "the scores are {scores:?}, and the book is {book:?}");
    require!(state.to_json()["signed"] == signed(book).count(), "the state is {state:?}, and the book is {book:?}");
    Ok(())
}

fn check_within(earlier: &Contents, later: &Contents) -> Verdict {
    let is_kept =
        |(tag, line): &(&String, &Json)| later.get(*tag).is_some_and(|it| it == *line || line["begun"] == true);
    earlier.iter().find(|line| !is_kept(line)).map_or(Ok(()), |line| Err(format!("{line:?} was shown, and then lost")))
}

/// Holds a book to the answers that had come by a time.
fn check_answers(registries: &Registries, cluster: &Cluster, id: &Name, book: &Contents, by: Micros) -> Verdict {
    for (request, asked) in registries.asked.borrow().iter() {
        let request = &cluster.requests[*request];
        let Some(outcome) = request.outcome.as_ref().filter(|_| request.object == *id && request.answered_at < by)
        else {
            continue;
        };
        match (asked, outcome) {
            (Asked::Book, Ok(_)) => check_within(&contents(&entries_in(outcome.clone())?), book)?,
            (Asked::Book, Err(_)) => {}
            (Asked::Signing { tag }, outcome) => {
                let place = book.get(tag).map_or(&Json::Null, |line| &line["place"]);
                let agrees = match outcome {
                    Ok(Reply::Result { result, .. }) => result.to_json() == *place,
                    Ok(_) => false,
                    Err(error) if error.code == Code::ScriptError => {
                        place.is_null() && error.message.contains("signing")
                    }
                    // Its own read timed out, or its client gave up.
                    Err(error) => place.is_null() || matches!(error.code, Code::Timeout | Code::Expired),
                };
                require!(agrees, "{tag} was answered with {outcome:?}, and has place {place}");
            }
        }
    }
    Ok(())
}

pub fn in_backup(backup: &Taken, id: &Name, store: &str) -> Contents {
    let parts = backup.pages.iter().flat_map(|page| &page.stores).filter(|(of, part)| of == id && part.store == store);
    parts.flat_map(|(_, part)| contents(&part.entries)).collect()
}

/// Reads a registry that has come to rest, and returns its book.
fn check_at_rest(cluster: &mut Cluster, id: &Name) -> Result<Contents, String> {
    let book = contents(&entries_in(cluster.call(id, whole("book")))?);
    let mut scores = entries_in(cluster.call(id, whole("scores")))?;
    check_whole(&book, &contents(&scores), &cluster.get(id).map_err(|error| error.to_string())?.state)?;
    let top = entries_in(cluster.call(id, Op::Store(Box::new(("scores".into(), StoreQuery::Top(100))))))?;
    scores.sort_by_key(|(_, score)| std::cmp::Reverse(score.to_json().as_u64()));
    require!(top == scores, "the top is {top:?}, and the scores are {scores:?}");
    Ok(book)
}

fn check_registry(registries: &Registries, cluster: &mut Cluster, backups: &[Taken], id: &Name) -> Verdict {
    let last = check_at_rest(cluster, id)?;
    check_answers(registries, cluster, id, &last, Micros::MAX)?;
    for request in registries.asked.borrow().iter().map(|(request, _)| &cluster.requests[*request]) {
        if let Some(outcome @ Ok(Reply::Stored { .. })) = request.outcome.clone().filter(|_| request.object == *id) {
            let book = contents(&entries_in(outcome)?);
            tally(&book).and(check_answers(registries, cluster, id, &book, request.sent_at))?;
        }
    }
    for backup in backups {
        let row = backup.rows().find(|row| row.id == *id).ok_or("a backup lacks it")?;
        let book = in_backup(backup, id, "book");
        check_whole(&book, &in_backup(backup, id, "scores"), &row.object.state)
            .and(check_within(&book, &last))
            .and(check_answers(registries, cluster, id, &book, backup.began))
            .map_err(|fault| format!("in a backup, {fault}"))?;
    }
    Ok(())
}

pub fn check(registries: &Registries, cluster: &mut Cluster, backups: &[Taken]) -> Verdict {
    let check = |id| check_registry(registries, cluster, backups, id).map_err(|fault| format!("in {id}, {fault}"));
    registries.ids.iter().try_for_each(check)
}

pub fn check_restored(registries: &Registries, cluster: &mut Cluster, backup: &Taken) -> Verdict {
    registries.ids.iter().try_for_each(|id| check_within(&in_backup(backup, id, "book"), &check_at_rest(cluster, id)?))
}
