//! What a waiting handler may still do to its shop, by its lines. Its claim may keep rivals waiting for no more.

use super::trail;
use crate::lines::{Act, Line, Style, flatten, is_in_store, root_of, still_to_come};
use crate::market::Market;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Touch<'a> {
    /// None if its name is computed.
    ReadsField(Option<&'a str>),
    ChangesField(Option<&'a str>),
    ReadsState,
    ReadsKey,
    ListsStore,
    ChangesKey,
    CountsItems,
    Trades,
    Destroys,
    /// A call to the shop itself stands for any of the others.
    Anything,
}

impl Market {
    /// For a run of the handler that has just sent this note to its book, or none in its last turn.
    pub fn touches_left(&self, handler: usize, note: Option<&str>) -> Vec<Touch<'static>> {
        let events = note.and_then(|note| trail::events(trail::reports(note).next()?.events));
        let last = events.and_then(|events| Some(events.last()?.line)).unwrap_or(0);
        still_to_come(&flatten(&self.handlers[handler]), last).iter().flat_map(|line| touches_of(line)).collect()
    }
}

fn touches_of(line: &Line) -> Vec<Touch<'static>> {
    use Touch::*;
    let is_change = line.act.is_change();
    match (&line.act, line.act.place()) {
        (Act::LoadOwnView(..), _) => vec![ReadsState],
        (Act::Count(..) | Act::Total(_), Some(place)) if is_in_store(place) => vec![ListsStore],
        (_, Some(place)) if is_in_store(place) => {
            [ReadsKey].into_iter().chain(is_change.then_some(ChangesKey)).collect()
        }
        (_, Some(place)) => {
            let names = [Some(root_of(place))].into_iter().chain((line.style == Style::Computed).then_some(None));
            names
                .flat_map(|name| [ReadsField(name)].into_iter().chain(is_change.then_some(ChangesField(name))))
                .collect()
        }
        (Act::CountItems(..), _) => vec![CountsItems],
        (Act::Trade(..), _) => vec![Trades],
        (Act::Destroy, _) => vec![Destroys],
        (act, _) => Vec::from_iter(act.is_touch().then_some(Anything)),
    }
}
