//! The directory as the state of its object: a first field that holds all of it, and one more for each later change.
//!
//! So a change costs the log its own size. Once the changes outweigh the first field, that is written afresh.

use crate::ledger::Delta;
use lanternfall_model::directory::{Directory, MapChange};
use lanternfall_model::{Format, Packed, ShardMap, Value, wire};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// About what a field costs beside its value, and what it costs a new director to read.
const FIELD_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
pub enum Change {
    Map(Arc<MapChange>),
    Revoked(Vec<u64>),
}

fn text(bytes: &[u8]) -> Packed {
    Packed::build(|writer| writer.text(bytes))
}

fn field(position: usize, bytes: &[u8]) -> Packed {
    Packed::map([(format!("{position:08}").as_str(), text(bytes))])
}

fn bytes_of(value: Value<'_>) -> &[u8] {
    let Value::Text(bytes) = value else { unreachable!("the map's object holds encoded parts") };
    bytes
}

fn read_change(value: Value) -> Change {
    // A change of the map ends with its format, which releases up to 7cc21189 left out.
    wire::decode(&[bytes_of(value), &[Format::NONE.0]].concat()).expect("the director encoded this")
}

pub fn decode(state: &Packed) -> Directory {
    let mut values = state.fields().map(|(_, value)| Value::read(value));
    // Commit 76422ca stored the first field's value as the whole state.
    let first = bytes_of(values.next().unwrap_or(state.value()));
    let Directory { map, mut revoked } = Directory::from_stored(first).expect("the director encoded this");
    let mut map: ShardMap = Arc::unwrap_or_clone(map);
    for change in values.map(read_change) {
        match change {
            Change::Map(change) => map = change.apply(map).expect("the changes are stored in order"),
            Change::Revoked(numbers) => drop(revoked.add(&numbers)),
        }
    }
    Directory { map: map.into(), revoked }
}

/// How to store a change that has made the directory `changed`.
pub fn encode(state: Option<&Packed>, change: &Change, changed: &Directory) -> Delta {
    let change = wire::encode(change);
    let sizes = Vec::from_iter(state.into_iter().flat_map(Packed::fields).map(|(_, value)| FIELD_BYTES + value.len()));
    match sizes.split_first() {
        Some((whole, later)) if later.iter().sum::<usize>() + change.len() < *whole => {
            Delta::Patch(field(sizes.len(), &change), None)
        }
        _ => Delta::Whole(field(0, &changed.to_stored())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::tests::node;

    #[test]
    fn a_state_of_76422ca_is_read_and_changes_cost_their_own_size() {
        let map = ShardMap::founding((1..=50).map(|id| node(id, id, 0)).collect(), 4);
        let mut state = text(&wire::encode(&(map.version, &map.nodes, &map.shards, &map.plan, vec![5_u64, 8])));
        let (mut directory, mut logged) = (Directory { map: map.into(), revoked: vec![5, 8].into() }, 0);
        for round in 0..200 {
            assert_eq!(decode(&state), directory);
            let change = if round % 2 == 0 {
                Change::Revoked(directory.revoked.add(&[100 + round as u64]))
            } else {
                let old = directory.map.clone();
                let map = Arc::make_mut(&mut directory.map);
                map.version += 1;
                map.shards[round].members.reverse();
                Change::Map(MapChange::between(&old, map).into())
            };
            let delta = encode(Some(&state), &change, &directory);
            logged += wire::encode(&delta).len();
            state = delta.applied_to(&state).unwrap();
        }
        assert!(logged < 200 * 200, "{logged} bytes");
    }
}
