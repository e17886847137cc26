//! The commands that start and describe a cluster.

mod children;
pub mod credentials;
pub mod fleet;
pub mod node;
mod settings;
pub mod up;
