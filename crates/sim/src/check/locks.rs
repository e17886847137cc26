//! No two handlers of an object hold a lock at once, also across a failover.

use super::Verdict;
use crate::history::History;
use crate::workload::{Action, Tag};
use lanternfall_model::Map;

pub fn check(history: &History) -> Verdict {
    for diary in history.diaries.values() {
        let mut holders: Map<&str, Tag> = Map::default();
        for entry in diary {
            match history.plan.action(entry.tag) {
                Action::Lock { name } => {
                    let handler = history.plan.handler_of(entry.tag).expect("only handlers lock");
                    if let Some(holder) = holders.insert(name, handler) {
                        return Err(format!(
                            "{} got the lock while {} held it",
                            history.name(entry.tag),
                            history.name(holder)
                        ));
                    }
                }
                Action::Handler(_) => holders.retain(|_, holder| *holder != entry.tag),
                _ => {}
            }
        }
    }
    Ok(())
}
