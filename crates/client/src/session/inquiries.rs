//! Questions to one node about itself. They change nothing, so one that meets a reset is simply asked again.

use super::outbox::Outbox;
use lanternfall_model::protocol::ToNode;
use lanternfall_model::{Map, NodeId};

#[derive(Default)]
pub struct Inquiries(Map<u64, (NodeId, ToNode)>);

impl Inquiries {
    pub fn ask(&mut self, number: u64, node: NodeId, question: String, outbox: &mut Outbox) {
        let message = ToNode::Inquire { number, question };
        outbox.put(node, &message);
        self.0.insert(number, (node, message));
    }

    pub fn forget(&mut self, number: u64) {
        self.0.remove(&number);
    }

    pub fn handle_reset(&self, is_reset: impl Fn(NodeId) -> bool, outbox: &mut Outbox) {
        self.0.values().filter(|(node, _)| is_reset(*node)).for_each(|(node, message)| outbox.put(*node, message));
    }
}
