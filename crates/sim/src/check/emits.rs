//! An emit tells only of a turn that was saved, and a replayed handler does not emit again.

use super::Verdict;
use crate::history::History;
use lanternfall_model::Set;

pub fn check(history: &History) -> Verdict {
    let mut heard = Set::default();
    for (client, _, tag) in &history.emits {
        require!(history.happened[*tag], "client {client} heard {}, which was never saved", history.name(*tag));
        // The network itself repeats a lossy client's frames.
        let is_news = heard.insert((client, tag)) || history.cluster.is_lossy(*client);
        require!(is_news, "client {client} heard {} twice", history.name(*tag));
    }
    Ok(())
}
