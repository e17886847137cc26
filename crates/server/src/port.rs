//! A node's connection to its switch: one batch of commands out for each turn, and batches of deliveries in.
//!
//! While there is none, commands are dropped. The first delivery on the next one resets everything, which is how the core
//! learns of that. A side thread does the connecting, so the core never waits for a switch that is paused.

use crate::door::{Door, Purpose};
use crate::mailbox::{Mail, Mailer};
use crate::net::{READ_BYTES, Stream, TRUSTED_FRAME_BYTES};
use lanternfall_grid::{Commands, Delivery, deliveries};
use lanternfall_model::{NodeId, directory::Directory};
use mio::{Registry, Token, event::Event};
use socket2::Socket;
use std::sync::{Arc, mpsc};
use std::{io, thread, time::Duration};

const READS_PER_TURN: usize = 16;
/// A switch that leaves this much unread is paused or stuck, and the node starts afresh with it.
const BACKLOG_BYTES: usize = 64 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub struct Port {
    pub commands: Commands,
    stream: Option<Stream>,
    is_readable: bool,
    registry: Arc<Registry>,
    token: Token,
    /// Each message asks for one connection, which comes as `Mail::Attached`.
    attacher: mpsc::Sender<()>,
    scratch: Vec<u8>,
}

impl Port {
    pub fn start(
        door: Door,
        node: NodeId,
        layout: Option<u64>,
        registry: Registry,
        token: Token,
        mailer: Mailer,
    ) -> io::Result<Port> {
        let (attacher, requests) = mpsc::channel();
        crate::spawn_essential("attach", move || {
            for () in [()].into_iter().chain(requests) {
                mailer.send(Mail::Attached(attach(&door, Purpose::Attach { node, layout })));
            }
        })?;
        let (commands, registry, scratch) = (Commands::default(), registry.into(), vec![0; READ_BYTES]);
        Ok(Port { commands, stream: None, is_readable: false, registry, token, attacher, scratch })
    }

    pub fn adopt(&mut self, socket: Socket, directory: &Directory) -> io::Result<()> {
        self.stream = Some(Stream::new(socket, None, &self.registry, self.token)?);
        directory.bulletins().iter().for_each(|bulletin| self.commands.inform(bulletin));
        Ok(())
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(stream) = self.stream.as_mut().filter(|_| event.token() == self.token) {
            self.is_readable |= stream.note(event);
        }
    }

    /// For a switch on the same thread, whose writes the poller has not reported yet.
    pub fn expect_input(&mut self, is_expected: bool) {
        self.is_readable |= is_expected && self.stream.is_some();
    }

    pub fn is_attached(&self) -> bool {
        self.stream.is_some()
    }

    pub fn has_input(&self) -> bool {
        self.is_readable
    }

    /// It is apart from `deliver` so that the clock can be read between: leases need a time that is later than the input.
    pub fn read(&mut self) {
        let Some(stream) = &mut self.stream else { return };
        for _ in 0..READS_PER_TURN {
            if self.is_readable {
                (_, self.is_readable) = stream.read(&mut self.scratch);
            }
        }
    }

    /// Returns how many bytes there were.
    pub fn deliver(&mut self, mut receive: impl FnMut(Delivery)) -> usize {
        let Some(stream) = &mut self.stream else { return 0 };
        let mut bytes = 0;
        stream.take_frames(TRUSTED_FRAME_BYTES, |batch| {
            bytes += batch.len();
            deliveries(batch).try_for_each(|delivery| delivery.map(&mut receive))
        });
        bytes
    }

    pub fn flush(&mut self) {
        if let Some(stream) = &mut self.stream {
            if stream.backlog() > BACKLOG_BYTES {
                stream.fail("it does not read");
            } else if !self.commands.batch().is_empty() {
                stream.queue(self.commands.batch());
            }
            stream.flush();
            if let Some(reason) = stream.failure.take() {
                tracing::warn!(reason, "lost the switch");
                (self.stream, self.is_readable) = (None, false);
                self.attacher.send(()).expect("the attacher outlives the core");
            }
        }
        self.commands.clear();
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
