//! How uncertain the delay between one shard's members has made its owners' readings of their wall clocks.

use super::packet::Flow;
use super::{Address, Cluster};
use lanternfall_grid::Class;
use lanternfall_model::{MS, Micros, Name};

/// An owner allows for this much anyway.
const HARMLESS: Micros = 200 * MS;

pub struct MemberDelay {
    /// One of the shard's.
    pub object: Name,
    /// The most by which a member's frame to the owner was dated too early, if that was ever more than `HARMLESS`.
    pub longest: Option<Micros>,
}

impl Cluster {
    /// `stamped_at` is a true time, and `sent_after` is by the receiver's clock.
    pub(super) fn note_member_delay(&mut self, flow: Flow, stamped_at: Micros, sent_after: Micros) {
        let Some(MemberDelay { object, longest }) = &self.member_delay else { return };
        let Flow { from: Address::Node(from), to: Address::Node(to), class: Class::Log } = flow else { return };
        let delay = self.machine(self.host(to).machine).clock.monotonic(stamped_at).saturating_sub(sent_after);
        // A frame with no date says nothing of the delay.
        if sent_after == 0 || delay <= longest.unwrap_or(HARMLESS) {
            return;
        }
        let (shard, Some(status)) = (self.map.shard_of(object).id, self.host(to).status()) else { return };
        let is_from_member = status.groups.iter().any(|group| group.shard == shard && group.voters.contains(&from));
        if is_from_member && status.owned.iter().any(|owned| owned.shard == shard) {
            self.member_delay = Some(MemberDelay { object: object.clone(), longest: Some(delay) });
        }
    }
}
