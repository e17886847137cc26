//! An emit tells only of a turn that was saved, and a replayed handler does not emit again. Emits may be missed,
//! but those that come are in their object's order.

use super::Verdict;
use crate::history::History;
use lanternfall_model::{Map, Set};

pub fn check(history: &History) -> Verdict {
    let (mut heard, mut latest) = (Set::default(), Map::default());
    for (client, _, tag) in &history.emits {
        require!(history.happened[*tag], "client {client} heard {}, which was never saved", history.name(*tag));
        // The network itself repeats and reorders a lossy client's frames.
        if history.cluster.is_lossy(*client) {
            continue;
        }
        require!(heard.insert((client, tag)), "client {client} heard {} twice", history.name(*tag));
        let host = &history.plan.steps[*tag].host;
        let place = history.diaries[host].iter().position(|entry| entry.tag == *tag);
        let earlier = latest.insert((client, host), place).flatten();
        require!(earlier < place, "client {client} heard {} after a later emit", history.name(*tag));
    }
    Ok(())
}
