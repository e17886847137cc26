//! A light load on a sound cluster moves no shard for its cost, and neither does the failure of one node.

use super::Verdict;
use crate::history::History;

pub fn check(history: &History) -> Verdict {
    let is_for_cost = |line: &str| line.contains("placement: ") && (line.contains("of a core") || line.contains(" MB"));
    let found = history.cluster.story.iter().find(|(_, line)| is_for_cost(line));
    require!(found.is_none() || history.scenario.trouble.is_stormy(), "nothing is hot or large, but {found:?}");
    Ok(())
}
