//! A send is delivered if and only if its turn stands, in order for each pair of objects. So is a spawn.

use super::Verdict;
use crate::history::History;
use crate::workload::{Action, Tag};
use lanternfall_model::{Map, Name};

pub fn check(history: &History) -> Verdict {
    let plan = history.plan;
    for tag in plan.tags() {
        if let Action::Send { handler } | Action::Spawn { handler } = plan.action(tag) {
            let sent = history.happened[tag];
            let delivered = history.happened[*handler];
            require!(sent == delivered, "{}: sent is {sent}, and delivered is {delivered}", history.name(tag));
        }
    }
    for (tag, child) in plan.children() {
        require!(
            history.happened[tag] == history.ending.objects.contains_key(child),
            "{} and {child} disagree",
            history.name(tag)
        );
    }
    for diary in history.diaries.values() {
        let mut latest: Map<&Name, (Tag, Option<usize>)> = Map::default();
        for entry in diary {
            let Action::Send { handler } = plan.action(entry.tag) else { continue };
            let (receiver, opening) = (&plan.steps[*handler].host, plan.handler(*handler).expect("it is one").steps[0]);
            if !matches!(plan.action(opening), Action::Mark) {
                continue;
            }
            let place = history.diaries[receiver].iter().position(|entry| entry.tag == opening);
            if let Some((earlier, earlier_place)) = latest.insert(receiver, (entry.tag, place)) {
                require!(earlier_place < place, "{} overtook {}", history.name(entry.tag), history.name(earlier));
            }
        }
    }
    Ok(())
}
