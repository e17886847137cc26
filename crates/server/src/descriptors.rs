//! Shares the process's limit on open files, so that callers can never take those that the log needs.

use rustix::process::{Resource, getrlimit};

/// Kept at least, for files, pipes, the machine's nodes and links to other machines.
const RESERVE_MIN: usize = 128;
/// Enough for a machine's own gateways, however low the limit is.
const SHARE_MIN: usize = 16;

/// The most connections of each kind. Each has a fixed bound too.
pub struct Shares {
    pub http: usize,
    pub clients: usize,
    /// Callers of the switch that have yet to show a token.
    pub strangers: usize,
}

impl Shares {
    /// A node may run its machine's switch, so the shares add up.
    pub fn of_process() -> Shares {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let eighth = limit.saturating_sub(RESERVE_MIN.max(limit / 4)) / 8;
        let [http, clients, strangers] = [4, 3, 1].map(|eighths| SHARE_MIN.max(eighths * eighth));
        Shares { http, clients, strangers }
    }
}
