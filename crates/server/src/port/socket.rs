//! A node's connection to a switch in another process. A side thread does the connecting.
//!
//! The socket holds less than a busy turn makes. So commands wait in their lines, and the next turn waits until the switch
//! has taken enough of them. A node whose switch is paused can reach no one, and loses nothing by standing still with it.

use super::Port;
use crate::door::{Door, Purpose};
use crate::mailbox::{Mail, Mailer};
use crate::net::{READ_BYTES, Stream, TRUSTED_FRAME_BYTES, file_of, sleep};
use lanternfall_grid::Commands;
use lanternfall_model::{Error, MS, Micros};
use mio::{Poll, Registry, Token, event::Event};
use socket2::Socket;
use std::sync::{Arc, mpsc};
use std::{io, thread, time::Duration};

const READS_PER_TURN: usize = 16;
/// How long a turn waits for the rest of a batch. Otherwise each turn would read only a socket's worth.
const BATCH_PATIENCE: Micros = 4 * MS;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub struct SocketPort {
    stream: Option<Stream>,
    is_readable: bool,
    /// When a part of a batch was first found waiting, since the last turn.
    part_seen_at: Option<Micros>,
    registry: Arc<Registry>,
    token: Token,
    /// Each message asks for one connection, which comes through `accepted`.
    attacher: mpsc::Sender<()>,
    accepted: mpsc::Receiver<Socket>,
    scratch: Vec<u8>,
}

impl SocketPort {
    pub fn start(
        door: Door,
        purpose: Purpose,
        registry: Registry,
        token: Token,
        mailer: Mailer,
    ) -> io::Result<SocketPort> {
        let ((attacher, requests), (sockets, accepted)) = (mpsc::channel(), mpsc::channel());
        crate::spawn_essential("attach", move || {
            for () in [()].into_iter().chain(requests) {
                sockets.send(attach(&door, purpose)).expect("the port is never dropped");
                mailer.send(Mail::MayAttach);
            }
        })?;
        let (registry, scratch) = (registry.into(), vec![0; READ_BYTES]);
        let (stream, is_readable, part_seen_at) = Default::default();
        Ok(SocketPort { stream, is_readable, part_seen_at, registry, token, attacher, accepted, scratch })
    }

    /// While a batch waits here, the rest waits in the switch, which has a bound.
    fn wants_read(&self) -> bool {
        self.is_readable && !self.has_batch()
    }
}

impl Port for SocketPort {
    fn attach(&mut self) -> io::Result<()> {
        let socket = self.accepted.try_recv().expect("the socket is sent before its mail");
        self.stream = Some(Stream::new(socket, None, &self.registry, self.token)?);
        Ok(())
    }

    fn is_attached(&self) -> bool {
        self.stream.is_some()
    }

    fn sleep(&self, poll: &Poll, due: Micros) -> io::Result<()> {
        if self.wants_read() { Ok(()) } else { sleep(&mut [file_of(poll)], due) }
    }

    fn note(&mut self, event: &Event) {
        if let Some(stream) = self.stream.as_mut().filter(|_| event.token() == self.token) {
            self.is_readable |= stream.note(event);
        }
    }

    fn read(&mut self) -> io::Result<()> {
        let Some(stream) = self.stream.as_mut().filter(|stream| !stream.has_whole_frame()) else { return Ok(()) };
        for _ in 0..READS_PER_TURN {
            if self.is_readable {
                (_, self.is_readable) = stream.read(&mut self.scratch);
            }
        }
        Ok(())
    }

    fn has_batch(&self) -> bool {
        self.stream.as_ref().is_some_and(Stream::has_whole_frame)
    }

    fn holds_turn_until(&mut self, now: Micros, commands: &Commands) -> Micros {
        match &self.stream {
            Some(_) if commands.is_behind() => Micros::MAX,
            Some(stream) if stream.has_untaken_input() && !stream.has_whole_frame() => {
                *self.part_seen_at.get_or_insert(now) + BATCH_PATIENCE
            }
            _ => 0,
        }
    }

    fn deliver(&mut self, receive: &mut dyn FnMut(&[u8]) -> Result<(), Error>) {
        let Some(stream) = &mut self.stream else { return };
        self.part_seen_at = None;
        stream.take_frames(TRUSTED_FRAME_BYTES, receive);
    }

    fn flush(&mut self, commands: &mut Commands) -> io::Result<()> {
        if let Some(stream) = &mut self.stream {
            stream.flush();
            while !stream.has_output() && commands.send_batch(|batch| stream.send_slices(batch)).is_some() {
                stream.flush();
            }
            if let Some(reason) = stream.failure.take() {
                tracing::warn!(reason, "lost the switch");
                (self.stream, self.is_readable) = (None, false);
                self.attacher.send(()).expect("the attacher outlives the core");
            }
        }
        if self.stream.is_none() {
            *commands = Commands::default();
        }
        Ok(())
    }
}

fn attach(door: &Door, purpose: Purpose) -> Socket {
    let mut last_reason = String::new();
    loop {
        match door.enter(purpose) {
            Ok((socket, _)) => {
                tracing::info!("attached to the switch");
                return socket;
            }
            Err(error) if last_reason == error.to_string() => {}
            Err(error) => {
                last_reason = error.to_string();
                tracing::warn!(reason = last_reason, "waiting for the switch");
            }
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_grid::Class;
    use socket2::{Domain, Type};
    use std::io::Read;

    #[test]
    fn a_node_that_outruns_its_switch_waits_for_it_and_loses_nothing() {
        let (poll, (near, mut far)) =
            (mio::Poll::new().unwrap(), Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap());
        let (registry, token) = (Arc::new(poll.registry().try_clone().unwrap()), Token(0));
        let stream = Some(Stream::new(near, None, &registry, token).unwrap());
        let ((is_readable, part_seen_at, scratch), commands) = (Default::default(), &mut Commands::default());
        let ((attacher, _), (_, accepted)) = (mpsc::channel(), mpsc::channel());
        let mut port = SocketPort { stream, is_readable, part_seen_at, registry, token, attacher, accepted, scratch };
        for _ in 0..100 {
            commands.send(2, Class::Log, &vec![0; 1 << 20]);
            port.flush(commands).unwrap();
        }
        assert!(port.is_attached());
        assert_eq!(port.holds_turn_until(1, commands), Micros::MAX);

        let (mut received, mut buffer) = (0, vec![0; READ_BYTES]);
        while received < 100 << 20 {
            received += far.read(&mut buffer).unwrap();
            port.flush(commands).unwrap();
        }
        assert_eq!(port.holds_turn_until(1, commands), 0);
    }
}
