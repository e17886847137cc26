//! Each replica, and each view that a client follows or streams, equals what an owner's ledger had at that revision.
//!
//! Most of them are built from changes, so this holds the changes and both ends' records of them to the original.

use super::Verdict;
use crate::Cluster;
use crate::history::History;
use lanternfall_client::RegionUpdate;
use lanternfall_client::session::Event;
use lanternfall_model::{Name, NodeId};
use lanternfall_world::{Contents, Parts, View, WitnessedViews};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Views {
    /// By id and revision. Owners must agree with each other too, so a second one counts as a replica.
    originals: BTreeMap<(Name, u64), Option<Contents>>,
    replicas: Vec<(NodeId, View, Parts)>,
}

impl Views {
    pub fn add(&mut self, node: NodeId, WitnessedViews { originals, replicas }: WitnessedViews) {
        for view in originals {
            let first = self.originals.entry((view.id.clone(), view.revision)).or_insert_with(|| view.object.clone());
            if !are_equal(first, &view.object, Parts::Both) {
                self.replicas.push((node, view, Parts::Both));
            }
        }
        self.replicas.extend(replicas.into_iter().map(|(view, parts)| (node, view, parts)));
    }
}

fn are_equal(original: &Option<Contents>, copy: &Option<Contents>, parts: Parts) -> bool {
    let (Some(original), Some(copy)) = (original, copy) else { return original.is_none() && copy.is_none() };
    let Contents { version, creator, script, state, items, held } = original;
    (version, creator, script, held) == (&copy.version, &copy.creator, &copy.script, &copy.held)
        && (parts == Parts::Items || *state == copy.state)
        && (parts == Parts::State || *items == copy.items)
}

pub fn check(history: &History) -> Verdict {
    check_cluster(history.cluster)
}

pub fn check_cluster(cluster: &Cluster) -> Verdict {
    let Views { originals, replicas } = &cluster.witnessed_views;
    for (node, View { id, revision, object }, parts) in replicas {
        let original = originals.get(&(id.clone(), *revision));
        require!(
            original.is_some_and(|original| are_equal(original, object, *parts)),
            "node {node} has {id} at revision {revision} as {object:?}, and its owner had {original:?}"
        );
    }
    let by_version = originals.iter().filter_map(|((id, _), it)| it.as_ref().map(|it| ((id, it.version), it)));
    let by_version = BTreeMap::from_iter(by_version);
    for client in cluster.clients() {
        for (_, event) in cluster.followed(client) {
            let (Event::View { object: Some(view), .. }
            | Event::Region { update: Ok(RegionUpdate::Spawn(view) | RegionUpdate::View(view)), .. }) = event
            else {
                continue;
            };
            // A follower may be shown what one of its own reads has found, which is never sent as changes.
            let Some(original) = by_version.get(&(&view.id, view.version)) else { continue };
            require!(
                (view.state == original.state || view.state == original.state.public()) && view.items == original.items,
                "client {client} was shown {view:?}, and its owner had {original:?}"
            );
        }
    }
    Ok(())
}
