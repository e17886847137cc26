//! What the switch hands a node.

use super::Node;
use crate::{ClientId, Output};
use lanternfall_grid::Delivery;
use lanternfall_model::{Error, Principal};

impl Node {
    /// `holder_of` checks a new client's credentials.
    ///
    /// An error is only for the driver's log: the core has already closed the client that caused it.
    #[inline]
    pub fn handle_delivery(
        &mut self,
        delivery: Delivery,
        holder_of: impl FnOnce(&[u8]) -> Result<Principal, Error>,
    ) -> Result<(), Error> {
        match delivery {
            Delivery::Frame { from, frame, .. } => return self.handle_peer_frame(from, frame),
            Delivery::Reset { .. } => {}
            Delivery::ResetAll => self.forget_clients(),
            Delivery::Opened { client, credentials } => {
                let holder = holder_of(credentials).inspect_err(|_| self.close_client(client))?;
                self.handle_client_opened(client, holder);
            }
            // Frames that were on their way when the client was closed.
            Delivery::ClientFrame { client, .. } if !self.clients.is_open(client) => {}
            Delivery::ClientFrame { client, frame } => {
                self.handle_client_frame(client, frame).inspect_err(|_| self.close_client(client))?;
            }
            Delivery::Closed { client } => self.handle_client_closed(client),
        }
        Ok(())
    }

    /// Takes nothing more from the client until it is opened again, which checks its credentials anew.
    pub fn close_client(&mut self, client: ClientId) {
        self.handle_client_closed(client);
        self.cx.link.outputs.push_back(Output::CloseClient(client));
    }
}
