//! A node's way to its switch: batches of commands out, and batches of deliveries in.
//!
//! A node that shares its machine reaches the switch's process through a `socket`. One that is alone has the switch `housed`
//! on its core's thread.
//!
//! While a node is not attached, its commands are dropped. The first delivery after it attaches resets everything, which is
//! how the core learns of that.

mod housed;
mod socket;

pub use housed::HousedPort;
pub use socket::SocketPort;

use lanternfall_grid::Commands;
use lanternfall_model::{Error, Micros};
use mio::{Poll, event::Event};
use std::io;

pub trait Port {
    /// Call it for each `Mail::MayAttach`.
    fn attach(&mut self) -> io::Result<()>;

    fn is_attached(&self) -> bool;

    /// Ends when the port or the core's poller has something to do, or at `due`.
    fn sleep(&self, poll: &Poll, due: Micros) -> io::Result<()>;

    /// Takes each event of the core's poller.
    fn note(&mut self, _event: &Event) {}

    /// It is apart from `deliver` so that the clock can be read between: leases need a time that is later than the input.
    fn read(&mut self) -> io::Result<()>;

    fn has_batch(&self) -> bool;

    /// No turn should begin before this time, unless the port moves.
    fn holds_turn_until(&mut self, _now: Micros, _commands: &Commands) -> Micros {
        0
    }

    /// Hands over every whole batch. An error from `receive` detaches the node.
    fn deliver(&mut self, receive: &mut dyn FnMut(&[u8]) -> Result<(), Error>);

    /// Gives the switch as many of the commands as it has room for.
    fn flush(&mut self, commands: &mut Commands) -> io::Result<()>;
}
