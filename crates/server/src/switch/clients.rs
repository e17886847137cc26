//! Clients' links. The grid closes one that leaves packets unanswered, and its library then sends again.

use super::Config;
use crate::descriptors::Shares;
use crate::net::{Pool, Stream};
use lanternfall_client::transport::{Welcome, encode_opening};
use lanternfall_gateway::{Grant, Tokens};
use lanternfall_grid::{CLIENT_PACKET_BYTES, Opening, Switch, client_id};
use lanternfall_model::{Code, Error, Micros, Role, wire};
use ring::hmac;
use socket2::TcpKeepalive;
use std::time::Duration;

const CONNECTIONS_MAX: usize = 16_000;
const CONNECTIONS_PER_CREATOR: usize = 32;
/// How long a client's machine may be silent before it counts as gone.
const SILENCE_MAX: Duration = Duration::from_secs(30);

pub struct NewClient {
    pub grant: Grant,
    pub nonce: u64,
    pub wants_map: bool,
    /// Whether it is a node's HTTP gateway.
    pub is_gateway: bool,
}

pub struct Welcomed {
    grant: Grant,
    /// A node's own gateway ends with its node, so it is told of no world.
    is_local: bool,
    world: Option<u32>,
}

pub struct Clients {
    pub pool: Pool<Welcomed>,
    /// The switch's, as of the last turn.
    world: Option<u32>,
    id_key: hmac::Key,
    connections_max: usize,
}

impl Clients {
    pub fn new(config: &Config) -> Clients {
        let connections_max = CONNECTIONS_MAX.min(Shares::of_process().clients);
        Clients { pool: Pool::default(), world: None, connections_max, id_key: config.credentials.key("client ids") }
    }

    pub fn count(&self) -> usize {
        self.pool.iter().len()
    }

    pub fn check_room(&self, grant: &Grant) -> Result<(), Error> {
        let same_holder = || self.pool.iter().filter(|(_, member)| member.tag.grant.holder == grant.holder).count();
        if self.count() >= self.connections_max {
            Err(Code::Overloaded.because(format!("the machine has {} clients already", self.connections_max)))
        } else if grant.holder.role == Role::Creator && same_holder() >= CONNECTIONS_PER_CREATOR {
            let limit = format!("a creator may have {CONNECTIONS_PER_CREATOR} connections to a machine");
            Err(Code::Overloaded.because(limit))
        } else {
            Ok(())
        }
    }

    pub fn adopt(&mut self, now: Micros, mut stream: Stream, new: NewClient, grid: &mut Switch) {
        let keepalive = TcpKeepalive::new().with_time(SILENCE_MAX * 2).with_interval(SILENCE_MAX);
        let watched = stream.socket().set_tcp_keepalive(&keepalive);
        if let Err(error) = watched.and_then(|()| stream.socket().set_tcp_user_timeout(Some(SILENCE_MAX))) {
            stream.fail(error);
        }
        let NewClient { grant, nonce, wants_map, is_gateway } = new;
        let hash = hmac::sign(&self.id_key, &wire::encode(&(&grant.holder, nonce)));
        let client = client_id(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a tag has 32 bytes")));
        // A node's own gateway must answer for it while it starts, and ends with it if it is a stranger.
        let is_local = is_gateway && stream.is_within_host();
        let may_have_map = is_local || !grid.is_map_doubted();
        let (holder, map) = (grant.holder.clone(), (wants_map && may_have_map).then(|| grid.map().clone()));
        let world = grid.world().filter(|_| !is_local);
        let welcome = Welcome::Client { machine: grid.id(), client, holder, map, world };
        stream.send(&encode_opening(&Ok::<_, Error>(welcome)));
        let opening = if is_local { Opening::Local } else { Opening::Accepted };
        grid.link_opened(now, self.pool.insert(stream, Welcomed { grant, is_local, world }), client, opening);
    }

    pub fn deliver(&mut self, now: Micros, grid: &mut Switch) {
        grid.for_each_link(&self.pool.take_stirred(), |grid, link| {
            let Some(member) = self.pool.get(link) else { return };
            member.stream.take_frames(CLIENT_PACKET_BYTES, |packet| grid.handle_packet(now, link, packet));
            if member.stream.has_untaken_input() {
                grid.handle_part(now, link);
            }
            if let Some(reason) = &member.stream.failure {
                tracing::debug!(link, holder = %member.tag.grant.holder.name, reason, "client closed");
                self.pool.remove(link);
                grid.link_closed(now, link);
            }
        });
    }

    /// A switch may outlive a world. Its clients learn of the next one when they dial again.
    pub fn follow_world(&mut self, world: Option<u32>) {
        if std::mem::replace(&mut self.world, world) != world && world.is_some() {
            let others = self.pool.iter().filter(|(_, member)| !member.tag.is_local && member.tag.world != world);
            for link in others.map(|(link, _)| link).collect::<Vec<_>>() {
                self.pool.fail(link, "the switch has entered a world");
            }
        }
    }

    pub fn close_revoked(&mut self, tokens: &Tokens) {
        let revoked = self.pool.iter().filter(|(_, member)| tokens.check_again(&member.tag.grant).is_err());
        for link in revoked.map(|(link, _)| link).collect::<Vec<_>>() {
            self.pool.fail(link, "the token has been revoked, or its creator suspended");
        }
    }
}
