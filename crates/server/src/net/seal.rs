//! Datagrams that only the cluster's nodes can make or read, with no handshake.
//!
//! Each run of a node derives a key of its own from the cluster's secret and a random salt, and names the salt in every
//! datagram. The nonce is the receiver's id and a count, so none repeats under one key.
//!
//! ```text
//! sender: u32 | started_ms: u64 | salt: u64 | layout: u64 | count: u64 | AES-256-GCM(payload) | tag
//! ```

use super::Identity;
use lanternfall_model::{Map, NodeId, wire};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf;

/// The part of the header that is the same for a whole run. The key depends on all of it.
const RUN_BYTES: usize = 28;
type Run = [u8; RUN_BYTES];

pub struct Seal {
    node: NodeId,
    layout: Option<u64>,
    secret: hkdf::Prk,
    run: Run,
    key: LessSafeKey,
    sent: Map<NodeId, u64>,
    senders: Map<NodeId, Sender>,
}

struct Sender {
    run: Run,
    key: LessSafeKey,
    highest: u64,
    /// Bit `i` is set if count `highest - i` has arrived.
    seen: u64,
}

fn derive(secret: &hkdf::Prk, run: &Run) -> LessSafeKey {
    let info = [&wire::VERSION.to_le_bytes()[..], run];
    LessSafeKey::new(UnboundKey::from(secret.expand(&info, &AES_256_GCM).expect("one key is not too long")))
}

fn nonce(to: NodeId, count: u64) -> Nonce {
    let nonce = u128::from(count) << 32 | u128::from(to);
    Nonce::assume_unique_for_key(*nonce.to_le_bytes().first_chunk().expect("12 of 16 bytes"))
}

fn field(run: &Run, index: usize) -> u64 {
    u64::from_le_bytes(run[4..].as_chunks().0[index])
}

impl Seal {
    pub fn new(identity: &Identity, started_ms: u64, salt: u64) -> Seal {
        let Identity { node, layout, .. } = *identity;
        let secret = identity.datagram_secret.clone();
        let mut run = [0; RUN_BYTES];
        run[..4].copy_from_slice(&node.to_le_bytes());
        run[4..].copy_from_slice([started_ms, salt, layout.unwrap_or(0)].map(u64::to_le_bytes).as_flattened());
        Seal { node, layout, key: derive(&secret, &run), secret, run, sent: Map::default(), senders: Map::default() }
    }

    /// Replaces `datagram` with the parts, joined and sealed for one node.
    pub fn close(&mut self, to: NodeId, parts: &[&[u8]], datagram: &mut Vec<u8>) {
        let count = self.sent.entry(to).or_default();
        *count += 1;
        datagram.clear();
        datagram.extend(self.run.iter().chain(&count.to_le_bytes()));
        let start = datagram.len();
        parts.iter().for_each(|part| datagram.extend_from_slice(part));
        let tag = self.key.seal_in_place_separate_tag(nonce(to, *count), Aad::empty(), &mut datagram[start..]);
        datagram.extend_from_slice(tag.expect("a datagram is not too long").as_ref());
    }

    /// The sender and payload, unless the datagram is forged, damaged, replayed or meant for another node.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(NodeId, &'a [u8])> {
        let (run, rest) = datagram.split_first_chunk_mut::<RUN_BYTES>()?;
        let (count, sealed) = rest.split_first_chunk_mut()?;
        let (from, count) = (NodeId::from_le_bytes(*run.first_chunk()?), u64::from_le_bytes(*count));
        let open = |key: &LessSafeKey, sealed| key.open_in_place(nonce(self.node, count), Aad::empty(), sealed).ok();
        if let Some(sender) = self.senders.get_mut(&from) {
            if sender.run == *run {
                let payload = open(&sender.key, sealed)?;
                return sender.is_first_sight(count).then_some((from, payload));
            }
            // A sender that has lost its disk and had its clock set back gets no answer to its pings, and uses TCP.
            if field(run, 0) <= field(&sender.run, 0) {
                return None;
            }
        }
        if from == self.node || self.layout.is_some_and(|ours| ![0, ours].contains(&field(run, 2))) {
            return None;
        }
        let key = derive(&self.secret, run);
        let payload = open(&key, sealed)?;
        self.senders.insert(from, Sender { run: *run, key, highest: count, seen: 1 });
        Some((from, payload))
    }
}

impl Sender {
    fn is_first_sight(&mut self, count: u64) -> bool {
        if count > self.highest {
            self.seen = self.seen.unbounded_shl((count - self.highest).min(64) as u32);
            self.highest = count;
        }
        let bit = 1u64.unbounded_shl((self.highest - count).min(64) as u32);
        let is_first = bit & !self.seen != 0;
        self.seen |= bit;
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::identity;
    use super::*;

    fn sealed(seal: &mut Seal, to: NodeId) -> Vec<u8> {
        let mut datagram = Vec::new();
        seal.close(to, &[b"ten ", b"coins"], &mut datagram);
        datagram
    }

    fn opens(seal: &mut Seal, datagram: &[u8]) -> bool {
        seal.open(&mut datagram.to_vec()).is_some_and(|opened| opened == (1, b"ten coins"))
    }

    #[test]
    fn only_an_intact_datagram_of_our_cluster_for_this_node_opens() {
        let (mut one, mut two) = (Seal::new(&identity(1), 5, 1), Seal::new(&identity(2), 5, 2));
        for _ in ["from an unknown run", "from a known run"] {
            let good = sealed(&mut one, 2);
            assert!(!good.windows(5).any(|window| window == b"coins"));
            for at in 0..good.len() {
                let mut bad = good.clone();
                bad[at] ^= 1;
                assert!(two.open(&mut bad).is_none() && two.open(&mut good.clone()[..at]).is_none());
            }
            assert!(!opens(&mut two, &sealed(&mut one, 3)));
            let foreign =
                Identity { datagram_secret: hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &[2; 32]), ..identity(1) };
            for stranger in [foreign, Identity { layout: Some(8), ..identity(1) }] {
                assert!(!opens(&mut two, &sealed(&mut Seal::new(&stranger, 9, 3), 2)));
            }
            assert!(opens(&mut two, &good));
        }
    }

    #[test]
    fn a_datagram_opens_once_and_only_while_it_is_recent() {
        let (mut one, mut two) = (Seal::new(&identity(1), 5, 1), Seal::new(&identity(2), 5, 2));
        let sent: Vec<_> = (0..100).map(|_| sealed(&mut one, 2)).collect();
        let taken = [1, 0, 1, 0, 90, 27, 26, 27, 91].map(|at| opens(&mut two, &sent[at]));
        assert_eq!(taken, [true, true, false, false, true, true, false, false, true]);
        assert!(opens(&mut two, &sealed(&mut Seal::new(&identity(1), 6, 3), 2)));
        assert!(!opens(&mut two, &sent[99]), "that run is over");
    }
}
