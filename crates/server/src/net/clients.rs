//! Clients' connections. One that does not read its answers is closed: its library resends, and loses nothing.

use super::pool::{Pool, StreamId};
use super::stream::Stream;
use super::{Identity, Receiver};
use lanternfall_client::transport::{Welcome, encode_opening};
use lanternfall_gateway::Grant;
use lanternfall_model::{Code, Error, Micros, Role, SECOND, limits};
use socket2::TcpKeepalive;
use std::{sync::Arc, time::Duration};

const CONNECTIONS_MAX: usize = 16_000;
const CONNECTIONS_PER_CREATOR: usize = 32;
const BACKLOG_BYTES: usize = 32 << 20;
const TOTAL_BACKLOG_BYTES: usize = 256 << 20;
/// How long a client's machine may be silent before it counts as gone.
const SILENCE_MAX: Duration = Duration::from_secs(30);
const TOO_SLOW: &str = "the client does not read its answers";

pub struct Clients {
    identity: Arc<Identity>,
    pub pool: Pool<Grant>,
    /// No less than all connections' backlogs together.
    backlog_bound: usize,
    review_at: Micros,
}

impl Clients {
    pub fn new(identity: Arc<Identity>) -> Clients {
        Clients { identity, pool: Pool::default(), backlog_bound: 0, review_at: 0 }
    }

    pub fn check_room(&self, grant: &Grant) -> Result<(), Error> {
        let same_holder = || self.pool.iter().filter(|(_, member)| member.tag.holder == grant.holder).count();
        if self.pool.iter().len() >= CONNECTIONS_MAX {
            Err(Code::Overloaded.because(format!("the node has {CONNECTIONS_MAX} clients already")))
        } else if grant.holder.role == Role::Creator && same_holder() >= CONNECTIONS_PER_CREATOR {
            Err(Code::Overloaded.because(format!("a creator may have {CONNECTIONS_PER_CREATOR} connections to a node")))
        } else {
            Ok(())
        }
    }

    pub fn adopt(&mut self, id: StreamId, mut stream: Stream, grant: Grant) {
        let keepalive = TcpKeepalive::new().with_time(SILENCE_MAX * 2).with_interval(SILENCE_MAX);
        let watched = stream.socket().set_tcp_keepalive(&keepalive);
        if let Err(error) = watched.and_then(|()| stream.socket().set_tcp_user_timeout(Some(SILENCE_MAX))) {
            stream.fail(error);
        }
        let welcome =
            Welcome::Client { machine: self.identity.node.into(), client: id, holder: grant.holder.clone(), map: None };
        stream.queue(&encode_opening(&Ok::<_, Error>(welcome)));
        self.pool.insert(id, stream, grant);
    }

    pub fn deliver(&mut self, receiver: &mut impl Receiver) {
        for id in self.pool.take_stirred() {
            let Some(member) = self.pool.get(id) else { continue };
            if self.identity.tokens.is_revoked(member.tag.id) {
                member.stream.fail("the token has been revoked");
            } else {
                member.stream.take_frames(limits::CLIENT_FRAME_BYTES, |frame| receiver.client_frame(id, frame));
            }
            if let Some(reason) = &member.stream.failure {
                tracing::debug!(client = id, holder = %member.tag.holder.name, reason, "client closed");
                self.pool.remove(id);
                receiver.client_closed(id);
            }
        }
    }

    pub fn send(&mut self, to: StreamId, frame: &[u8]) {
        if !self.pool.send(to, frame, BACKLOG_BYTES) {
            self.pool.fail(to, TOO_SLOW);
        }
    }

    pub fn flush(&mut self, now: Micros) {
        self.backlog_bound += self.pool.flush();
        if self.backlog_bound > TOTAL_BACKLOG_BYTES || now >= self.review_at {
            self.review_at = now + SECOND;
            self.review();
        }
    }

    /// Closes connections whose token has been revoked, and the worst reader if all together hold too much.
    fn review(&mut self) {
        let revoked = self.pool.iter().filter(|(_, member)| self.identity.tokens.is_revoked(member.tag.id));
        for id in revoked.map(|(id, _)| id).collect::<Vec<_>>() {
            self.pool.fail(id, "the token has been revoked");
        }
        let backlogs = || self.pool.iter().map(|(id, member)| (member.stream.backlog(), id));
        self.backlog_bound = backlogs().map(|(backlog, _)| backlog).sum();
        if let Some((_, worst)) = backlogs().max().filter(|_| self.backlog_bound > TOTAL_BACKLOG_BYTES) {
            self.pool.fail(worst, TOO_SLOW);
        }
    }
}
