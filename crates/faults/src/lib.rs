//! The fault harness: breaks a cluster of real processes under load, and checks what its clients saw.
//!
//! It was written from the public promises, and uses only the client library, HTTP, the command line and signals.
//! `load` plays the objects of `cast` through `driver`, which writes the `record`; `nemesis` breaks a `local` cluster
//! meanwhile; and `check` judges the record. The program is the example `harness`.

mod cast;
pub mod check;
mod driver;
pub mod fill;
mod http;
mod load;
mod local;
mod nemesis;
pub mod record;
mod restore;
pub mod run;
mod summary;
pub mod timed;

pub use load::{ERRAND_KINDS, Extra, Mix};
pub use local::Layout;
pub use nemesis::Kind;
