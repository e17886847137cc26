//! On trial: peer frames as sealed UDP datagrams, with no acknowledgements. Larger frames stay on TCP.

use super::Identity;
use lanternfall_model::{Map, NodeId, Set, ShardMap};
use mio::net::UdpSocket;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use std::{collections::BTreeMap, io, mem, net::SocketAddr};

const FRAME_BYTES: usize = 60_000;
const READS_PER_TURN: usize = 2_000;

pub struct Datagrams {
    pub socket: UdpSocket,
    pub is_readable: bool,
    me: NodeId,
    spares_neighbours: bool,
    key: LessSafeKey,
    nonce: u128,
    addresses: Map<NodeId, SocketAddr>,
    arrived: Vec<(NodeId, Vec<u8>)>,
}

impl Datagrams {
    /// With `spares_neighbours`, the members of this node's groups are left to TCP.
    pub fn new(address: SocketAddr, identity: &Identity, spares_neighbours: bool) -> io::Result<Datagrams> {
        let key = UnboundKey::new(&AES_256_GCM, digest(&SHA256, identity.tokens.peer().as_bytes()).as_ref());
        let socket = UdpSocket::bind(address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        Ok(Datagrams {
            socket,
            is_readable: true,
            me: identity.node,
            spares_neighbours,
            key: LessSafeKey::new(key.expect("the digest has the key's length")),
            nonce: u128::from(getrandom::u64()?) << 32,
            addresses: Map::default(),
            arrived: Vec::new(),
        })
    }

    pub fn set_map(&mut self, map: &ShardMap, via: &BTreeMap<String, String>) {
        let groups = map.shards.iter().filter(|shard| self.spares_neighbours && shard.members.contains(&self.me));
        let spared: Set<_> = groups.flat_map(|shard| &shard.members).collect();
        let nodes = map.nodes.iter().filter(|node| !spared.contains(&node.id));
        let addresses =
            nodes.filter_map(|node| Some((node.id, via.get(&node.address).unwrap_or(&node.address).parse().ok()?)));
        self.addresses = addresses.collect();
    }

    /// Gives the frame back if it must go by TCP.
    pub fn send(&mut self, to: NodeId, mut frame: Vec<u8>) -> Option<Vec<u8>> {
        let Some(address) = self.addresses.get(&to).filter(|_| frame.len() <= FRAME_BYTES) else { return Some(frame) };
        self.nonce += 1;
        let nonce = *self.nonce.to_le_bytes().first_chunk().expect("a nonce is shorter than 16 bytes");
        frame.extend(self.me.to_le_bytes());
        self.key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(to.to_le_bytes()), &mut frame)
            .ok()?;
        frame.extend(nonce);
        let _ = self.socket.send_to(&frame, *address);
        None
    }

    pub fn read(&mut self, scratch: &mut [u8]) {
        for _ in 0..if self.is_readable { READS_PER_TURN } else { 0 } {
            let Ok(count) = self.socket.recv(scratch) else { return self.is_readable = false };
            let opened = self.open(&mut scratch[..count]);
            self.arrived.extend(opened);
        }
    }

    fn open(&self, datagram: &mut [u8]) -> Option<(NodeId, Vec<u8>)> {
        let (sealed, nonce) = datagram.split_last_chunk_mut()?;
        let opened =
            self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(self.me.to_le_bytes()), sealed);
        let (frame, from) = opened.ok()?.split_last_chunk()?;
        Some((NodeId::from_le_bytes(*from), frame.into()))
    }

    pub fn take_arrived(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        mem::take(&mut self.arrived)
    }
}
