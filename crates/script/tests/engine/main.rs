//! Real scripts against a mock host.

mod calls;
mod rig;
mod state;
