//! Labels of zones and machines that are probably slips. Placement compares them byte by byte, so `East` beside `east` would be a
//! fourth zone, and shards would be spread as if the east could not fail as one.
//!
//! A world that already has such labels must keep them, so only a founding or a join is refused.

use lanternfall_model::{Code, Error, Map, NodeInfo};
use std::fmt;

pub struct Slip<'a> {
    pub node: &'a NodeInfo,
    complaint: String,
}

impl fmt::Display for Slip<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.node.address, self.complaint)
    }
}

/// The labels of the nodes that have been met so far.
#[derive(Default)]
struct Labels<'a> {
    /// The first node with each label, by its plain spelling.
    zones: Map<String, &'a NodeInfo>,
    machines: Map<String, &'a NodeInfo>,
}

impl<'a> Labels<'a> {
    fn meet(&mut self, node: &'a NodeInfo) -> Option<Slip<'a>> {
        let of_zone = *self.zones.entry(plain(&node.zone)).or_insert(node);
        let of_machine = *self.machines.entry(plain(&node.machine)).or_insert(node);
        let alike = |kind: &str, own: &str, other: &str, at: &str| {
            format!(
                "has the {kind} `{own}`, and {at} has `{other}`. Spell them alike, or give them names that differ more"
            )
        };
        let complaint = if of_zone.zone != node.zone {
            alike("zone", &node.zone, &of_zone.zone, &of_zone.address)
        } else if of_machine.machine != node.machine {
            alike("machine", &node.machine, &of_machine.machine, &of_machine.address)
        } else if of_machine.zone != node.zone {
            let NodeInfo { machine, zone, address, .. } = of_machine;
            format!("puts the machine `{machine}` in the zone `{}`, and {address} puts it in `{zone}`", node.zone)
        } else {
            return None;
        };
        Some(Slip { node, complaint })
    }
}

/// Without capitals, and without quotes or commas at its ends.
fn plain(label: &str) -> String {
    label.trim_matches(|letter: char| !letter.is_alphanumeric()).to_lowercase().replace('_', "-")
}

pub fn slip_among_founders(nodes: &[NodeInfo]) -> Option<Slip<'_>> {
    let lacks_zone = || {
        let (node, zoned) =
            nodes.iter().find(|it| it.zone.is_empty()).zip(nodes.iter().find(|it| !it.zone.is_empty()))?;
        Some(Slip {
            node,
            complaint: format!("has no zone, and {} has one. Give every host a zone, or none", zoned.address),
        })
    };
    let mut labels = Labels::default();
    lacks_zone().or_else(|| nodes.iter().find_map(|node| labels.meet(node)))
}

pub fn check_joiners_labels(known: &[NodeInfo], joiner: &NodeInfo) -> Result<(), Error> {
    let mut labels = Labels::default();
    // Nodes in the very same zone come first, so the joiner may use either spelling of a world that has two.
    let (same, others): (Vec<_>, Vec<_>) = known.iter().partition(|node| node.zone == joiner.zone);
    // A machine gains a zone by joining anew, before its earlier nodes are drained.
    for node in same.into_iter().chain(others).filter(|node| node.zone.is_empty() == joiner.zone.is_empty()) {
        labels.meet(node);
    }
    labels.meet(joiner).map_or(Ok(()), |slip| Err(Code::Invalid.because(slip.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(machine: &str, zone: &str) -> NodeInfo {
        let (address, http) = (format!("{machine}:7401"), String::new());
        NodeInfo { id: 0, address, http, machine: machine.into(), zone: zone.into(), cell: 0 }
    }

    #[test]
    fn a_joiner_may_bring_a_new_zone_or_repeat_a_known_one_but_no_look_alike() {
        let known = [node("a", "east"), node("b", "East"), node("c", "west"), node("d", "")];
        let may_join = |machine, zone| check_joiners_labels(&known, &node(machine, zone)).is_ok();
        for (machine, zone) in [("e", "east"), ("e", "East"), ("e", "north"), ("e", ""), ("c", "west"), ("d", "west")] {
            assert!(may_join(machine, zone), "{machine} {zone}");
        }
        for (machine, zone) in [("e", "West"), ("e", "west,"), ("C", "west"), ("c", "north")] {
            assert!(!may_join(machine, zone), "{machine} {zone}");
        }
    }
}
