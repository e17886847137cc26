//! A chain of increments holds exactly what a whole backup of the same cut does. The archived history has no row twice, has each
//! object's in order, and adds up to each object's items.

use super::Verdict;
use crate::archives::{Archive, Link};
use crate::backups::Taken;
use crate::cluster::Cluster;
use lanternfall_model::archive::chain::{merge, read_mail};
use lanternfall_model::backup::StorePart;
use lanternfall_model::backup::file::{Line, lines_of};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Items, MS, Name};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

pub fn check(archive: &mut Archive, backups: &[Taken], cluster: &mut Cluster) -> Verdict {
    for link in &archive.links {
        let whole = &backups[link.whole];
        let fault = |fault| format!("in the increment from {} to {} ms, {fault}", whole.began / MS, whole.ended / MS);
        check_chain(archive, link, whole).map_err(fault)?;
    }
    check_history(archive, cluster)
}

fn check_chain(archive: &Archive, link: &Link, whole: &Taken) -> Verdict {
    let chained = facts(lines_in(archive, link).map_err(|cause| cause.to_string())?);
    let whole = facts(whole.pages.iter().cloned().flat_map(lines_of).collect());
    for (fact, count) in &whole {
        require!(chained.get(fact) == Some(count), "the chain has {:?} of {count} times {fact}", chained.get(fact));
    }
    chained
        .keys()
        .find(|fact| !whole.contains_key(*fact))
        .map_or(Ok(()), |fact| Err(format!("only the chain has {fact}")))
}

/// What a restore of this link would read.
pub fn lines_in(archive: &Archive, link: &Link) -> io::Result<Vec<Line>> {
    let mut lines = Vec::new();
    for (newest, pages) in &link.shards {
        let mut links = Vec::new();
        for link in std::iter::successors(Some(link), |link| Some(&archive.links[link.after?])) {
            let (shard, pages) = link.ancestor_of(newest.slots).ok_or(io::Error::other("a shard has no ancestor"))?;
            links.push((shard, io::Cursor::new(Vec::from_iter(pages.iter().flat_map(|page| page.records.clone())))));
            if shard.since.is_none() {
                break;
            }
        }
        let mut emit = |line| {
            lines.push(line);
            io::Result::Ok(())
        };
        merge(links, &mut emit)?;
        pages.iter().try_for_each(|page| read_mail(&page.mail[..], &mut emit))?;
    }
    Ok(lines)
}

/// Each record with how often it comes, in a form that does not depend on the order of shards or the size of pages.
fn facts(lines: Vec<Line>) -> BTreeMap<String, usize> {
    let (mut facts, mut rows_before) = (BTreeMap::new(), BTreeMap::<Name, usize>::new());
    let json = |line: &Line| serde_json::to_string(line).expect("every record has a JSON form");
    for line in lines {
        let found = match line {
            // It has expired, and its shard has yet to forget it.
            Line::Key(key) if key.life_ms == 0 => Vec::new(),
            Line::Source(_) => {
                facts.insert(json(&line), 1);
                continue;
            }
            Line::Store { object, part: StorePart { store, entries } } => {
                let part = |entry| StorePart { store: store.clone(), entries: vec![entry] };
                entries
                    .into_iter()
                    .map(|entry| json(&Line::Store { object: object.clone(), part: part(entry) }))
                    .collect()
            }
            Line::Transfer(ref transfer) => {
                let place = rows_before.entry(transfer.id.clone()).or_default();
                *place += 1;
                vec![format!("row {place}: {}", json(&line))]
            }
            line => vec![json(&line)],
        };
        found.into_iter().for_each(|fact| *facts.entry(fact).or_default() += 1);
    }
    facts
}

fn check_history(archive: &mut Archive, cluster: &mut Cluster) -> Verdict {
    require!(archive.catch_up(cluster), "the archiver cannot catch up with a healthy cluster");
    let ids = BTreeSet::from_iter(archive.rows.iter().map(|row| row.id.clone()));
    let requests = Vec::from_iter(ids.iter().map(|id| cluster.begin(id, Op::Get { items: true })));
    let views = Vec::from_iter(requests.into_iter().filter_map(|request| match cluster.wait(request) {
        Ok(Reply::Object(view)) => Some(view),
        _ => None,
    }));
    require!(archive.catch_up(cluster), "the archiver cannot catch up with a healthy cluster");
    let mut rows = BTreeMap::<&Name, Vec<_>>::new();
    archive.rows.iter().for_each(|row| rows.entry(&row.id).or_default().push(row));
    for (id, rows) in &rows {
        require!(rows.is_sorted_by_key(|row| row.version), "the archive has the rows of {id} out of order");
        let distinct = BTreeSet::from_iter(rows.iter().map(|row| (row.version, &row.with)));
        require!(distinct.len() == rows.len(), "the archive has a row of {id} twice");
    }
    for view in views.iter().filter(|_| !archive.has_gap) {
        let shown = || rows[&view.id].iter().filter(|row| row.version <= view.version);
        let got = shown().fold(Items::NONE, |sum, row| sum.plus(&row.got.counts()));
        let accounted = shown().fold(view.items.counts(), |sum, row| sum.plus(&row.gave.counts()));
        let [got, accounted] = [got, accounted].map(|items| items.0.to_json());
        require!(got == accounted, "by the archive {} got {got}, and has or gave {accounted}", view.id);
    }
    Ok(())
}
