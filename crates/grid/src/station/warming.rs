//! Loads the links and channels that are about to be used into the processor's cache.
//!
//! Among hundreds of peers, a bundle usually holds one request, and all that the station keeps for its peer has left the cache
//! since the last. Taken as the work comes to them, those misses follow each other. In short loops over many bundles they overlap.

use super::{Inbox, Station};
use crate::shorthand::{Onward, Reader};
use crate::{Class, LinkId, StationId, Wires, is_client};
use lanternfall_model::prefetch;
use smallvec::SmallVec;

/// This few channels stay in the cache.
const FEW_CHANNELS: usize = 48;
/// What is loaded much further ahead has left the cache again when it is needed.
pub const AHEAD: usize = 32;

/// Most of a packet's bundles are only passed on, and need one line each.
const BUNDLES_AHEAD: usize = 4 * AHEAD;

pub type Few<T> = SmallVec<[T; AHEAD]>;

impl Station {
    pub fn is_crowded(&self) -> bool {
        self.channels.len() > FEW_CHANNELS
    }

    fn warm_channels(&self, keys: &[usize]) {
        keys.iter().for_each(|key| prefetch(&self.channels[*key]));
        keys.iter().for_each(|key| self.channels[*key].warm());
    }

    fn keys_for(&self, channels: impl Iterator<Item = (StationId, Class)>) -> Few<usize> {
        channels.filter_map(|channel| self.keys.get(&channel).copied()).collect()
    }

    /// For frames that are about to be put on these channels.
    pub fn warm_for_frames(&self, channels: &[(StationId, Class)]) {
        let keys = self.keys_for(channels.iter().copied());
        keys.iter().for_each(|key| prefetch(&self.channels[*key]));
        let clients = channels.iter().map(|(peer, _)| *peer).filter(|peer| is_client(*peer));
        self.router.warm_links(clients.filter_map(|client| self.router.link_to(client)));
    }

    /// For a packet on each of these clients' links.
    pub fn warm_for_packets(&self, ids: &[LinkId], inbox: &impl Inbox) {
        let links = self.router.warm_links(ids.iter().filter_map(|id| self.router.link_with_id(*id)));
        let clients = Few::from_iter(links.iter().map(|link| self.router.peer(*link)));
        links.iter().for_each(|link| self.router.link(*link).reader.warm(Class::Requests));
        let keys = self.keys_for(clients.iter().map(|client| (*client, Class::Requests)));
        clients.iter().for_each(|client| inbox.warm(*client));
        self.warm_channels(&keys);
    }

    /// For the first bundles of what is left of a packet. Returns how many bytes follow them.
    #[inline(never)]
    pub(super) fn warm_for_bundles(&self, reader: &Reader, mut bytes: &[u8], inbox: &impl Inbox) -> usize {
        let mut routes = SmallVec::<[_; BUNDLES_AHEAD]>::new();
        while let Some((hop, route)) = (routes.len() < BUNDLES_AHEAD).then(|| reader.skip(&mut bytes)).flatten() {
            prefetch(hop);
            routes.push((hop, route));
        }
        if routes.len() > 1 {
            let mut keys = Few::new();
            for (hop, route) in routes {
                if let Onward::Channel(key) = hop.onward {
                    prefetch(route);
                    keys.push(key as usize);
                }
            }
            keys.retain(|key| self.channels.contains(*key));
            self.warm_channels(&keys);
            keys.iter().for_each(|key| inbox.warm(self.channels[*key].peer));
        }
        bytes.len()
    }

    /// For a round that sends from these channels.
    #[inline(never)]
    pub(super) fn warm_for_round(&self, keys: &[usize], wires: &impl Wires) {
        keys.iter().for_each(|key| prefetch(&self.channels[*key]));
        keys.iter().for_each(|key| prefetch(&self.usual[*key]));
        let links = self.router.warm_links(keys.iter().filter_map(|key| self.usual[*key].direct_link()));
        keys.iter().for_each(|key| self.channels[*key].warm());
        for link in links.into_iter().map(|link| self.router.link(link)) {
            wires.warm(link.id);
            link.warm_output(Class::Requests);
        }
    }
}
