//! A client that follows an object never sees its version go back, and ends with the last one.

use super::Verdict;
use crate::history::History;
use lanternfall_client::session::Event;
use std::collections::BTreeMap;

pub fn check(history: &History) -> Verdict {
    for client in history.cluster.clients() {
        let mut newest = BTreeMap::new();
        for (at, event) in history.cluster.followed(client) {
            let Event::View { id, version, object } = event else { continue };
            let before = newest.insert(id, (*version, object.is_some())).map_or(0, |(version, _)| version);
            require!(
                before <= *version,
                "client {client} saw {id} go from version {before} to {version} at {} ms",
                at / 1000
            );
        }
        for (id, (version, exists)) in newest {
            let (seen, last) = (exists.then_some(version), history.ending.objects.get(id).map(|object| object.version));
            require!(seen == last, "client {client} was left with version {seen:?} of {id}, not {last:?}");
        }
    }
    Ok(())
}
