//! The switch of a node that is alone on its machine. It takes turns with the core, since a thread of its own would cost two
//! wake-ups on every hop. Batches pass between them with no system call.

use super::Port;
use crate::mailbox::{Mail, Mailer};
use crate::{clock, switch::Turns};
use lanternfall_grid::Commands;
use lanternfall_model::{Error, Micros, NodeId};
use mio::Poll;
use std::io;

pub struct HousedPort {
    switch: Turns,
    node: NodeId,
    mailer: Mailer,
}

impl HousedPort {
    pub fn start(mut switch: Turns, node: NodeId, layout: Option<u64>, mailer: Mailer) -> HousedPort {
        switch.context.layout = layout;
        mailer.send(Mail::MayAttach);
        HousedPort { switch, node, mailer }
    }

    fn hand_over(&mut self, batch: &[&[u8]]) -> Result<(), Error> {
        let now = clock::now();
        batch.iter().try_for_each(|commands| self.switch.grid.handle_commands(now, self.node, commands))
    }

    fn detach(&mut self, error: Error) {
        tracing::warn!(reason = %error, "lost the switch");
        self.switch.connections.nodes.host = None;
        self.switch.grid.detach(clock::now(), self.node);
        self.mailer.send(Mail::MayAttach);
    }
}

impl Port for HousedPort {
    fn attach(&mut self) -> io::Result<()> {
        self.switch.connections.nodes.adopt_host(clock::now(), self.node, &mut self.switch.grid);
        Ok(())
    }

    fn is_attached(&self) -> bool {
        self.switch.connections.nodes.host.is_some()
    }

    fn sleep(&self, poll: &Poll, due: Micros) -> io::Result<()> {
        self.switch.sleep(Some(poll), due)
    }

    fn read(&mut self) -> io::Result<()> {
        self.switch.read()?;
        self.switch.turn(clock::now());
        Ok(())
    }

    fn has_batch(&self) -> bool {
        self.switch.connections.nodes.host.as_ref().is_some_and(|host| !host.batch.is_empty())
    }

    fn deliver(&mut self, receive: &mut dyn FnMut(&[u8]) -> Result<(), Error>) {
        if let Some(host) = &mut self.switch.connections.nodes.host
            && let Err(error) = host.take_batch(receive)
        {
            self.detach(error);
        }
    }

    fn flush(&mut self, commands: &mut Commands) -> io::Result<()> {
        let mut has_given = false;
        while self.is_attached()
            && let Some(outcome) = commands.send_batch(|batch| self.hand_over(batch))
        {
            match outcome {
                Ok(()) => has_given = true,
                Err(error) => self.detach(error),
            }
        }
        if !self.is_attached() {
            *commands = Commands::default();
        }
        if has_given { self.read() } else { Ok(()) }
    }
}
