//! The commands that start and describe a cluster.

mod children;
pub mod credentials;
pub mod fleet;
pub mod node;
mod process;
pub mod settings;
pub mod switch;
pub mod up;
