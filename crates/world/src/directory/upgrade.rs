//! The change of the map that finishes an upgrade.

use lanternfall_model::{Code, Error, Format, Formats, NodeId, ShardMap};

/// `spoken` are the director's own formats. The caller has asked the other nodes, up to `last_node`.
pub fn upgrade(map: &mut ShardMap, format: Format, last_node: NodeId, spoken: Formats) -> Result<(), Error> {
    if format <= map.format {
        return Ok(());
    }
    if format > spoken.newest {
        return Err(Code::Conflict.because(format!("the director's build does not speak format {format}")));
    }
    if map.plan.last_node != last_node {
        return Err(Code::Conflict.because(format!("node {} has only just joined, so try again", map.plan.last_node)));
    }
    map.format = format;
    Ok(())
}
