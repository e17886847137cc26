//! A watch survives every fault, has one run at a time, and ends with `unwatch`. Its views' ages and order are judged by
//! `age` and `readers`.
//!
//! Once the world is at rest the runner changes every actor. Exactly its watchers must then see that.

use super::Verdict;
use crate::history::{History, Party, number_in};
use crate::workload::Action;

pub fn check(history: &History) -> Verdict {
    for (id, object) in &history.ending.objects {
        require!(number_in(&object.state, "watch_overlaps") == 0, "runs of a watch of {id} overlapped");
    }
    for watcher in history.ending.poked.keys() {
        for (target, poke) in &history.ending.poked {
            let last_word =
                history.diaries[watcher].iter().rev().find_map(|entry| match history.plan.action(entry.tag) {
                    Action::Watch { id, .. } if id == target => Some(true),
                    Action::Unwatch { id } if id == target => Some(false),
                    _ => None,
                });
            let by_watch = history.sights.iter().filter(|sight| sight.tag == 0 && sight.object == *target);
            let newest =
                by_watch.filter(|sight| sight.by == Party::Object(watcher.clone())).map(|sight| sight.version).max();
            if last_word == Some(true) {
                let last = history.ending.objects[target].version;
                require!(
                    newest == Some(last),
                    "{watcher} watches {target}, and saw {newest:?} instead of version {last}"
                );
            } else {
                require!(newest < Some(*poke), "{watcher} does not watch {target}, and saw its last change");
            }
        }
    }
    Ok(())
}
