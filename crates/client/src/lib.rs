//! The client library for game servers.
//!
//! [`Client`] is what programs use. It drives an [`Endpoint`]: a [`Session`], which holds all of the protocol's logic,
//! and the grid's uplink. Neither does any I/O, so the simulator runs the same code.

mod call;
mod client;
mod cluster_file;
mod endpoint;
pub mod keys;
pub mod session;
pub mod transport;

pub use call::{Call, Peek};
pub use client::*;
pub use cluster_file::{ClusterFile, ClusterMachine, ClusterNode};
pub use endpoint::Endpoint;
pub use lanternfall_grid as grid;
pub use lanternfall_model as model;
pub use session::Session;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust-client.md")]
struct Manual;
