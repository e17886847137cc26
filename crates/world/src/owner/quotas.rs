//! What one creator may have in a shard. Operators, who can stop the cluster anyway, have no quota.

use super::Owner;
use crate::ledger::object_bytes;
use lanternfall_model::{Code, Error, Name, OPERATOR, Packed, limits};

/// Handling a value this small is part of any work's usual cost.
const SMALL_BYTES: usize = 256;

impl Owner {
    /// Checks that the creator's objects, timers and watches may take `growth` more bytes.
    #[inline]
    pub(super) fn check_growth(&self, creator: &Name, growth: usize) -> Result<(), Error> {
        if growth > 0 && creator != OPERATOR && self.store.bytes_of(creator) + growth > limits::CREATOR_BYTES {
            let most = limits::CREATOR_BYTES >> 20;
            return Err(Code::Limit.because(format!("a creator's objects may take {most} MiB in a shard")));
        }
        Ok(())
    }

    /// Checks an object's next state, and charges the work for copying it and sending it to followers.
    #[inline]
    pub(super) fn check_state(&mut self, id: &Name, kind: u32, old: usize, state: &Packed) -> Result<(), Error> {
        let new = state.bytes().len();
        if new > SMALL_BYTES {
            self.charge_for_sending(id, new);
            if new > limits::VALUE_BYTES {
                return Err(Code::Limit.because(format!("an object's state may have {} bytes", limits::VALUE_BYTES)));
            }
        }
        self.check_growth(&self.store.kinds[kind as usize].creator, new.saturating_sub(old))
    }

    pub(super) fn charge_for_sending(&mut self, id: &Name, bytes: usize) {
        self.queues.charge(bytes * (2 + self.readers.followers(id)));
    }

    /// Checks a new object, which comes after `earlier` others, and `growth` bytes, that are not yet recorded.
    pub(super) fn check_creation(
        &self,
        creator: &Name,
        script: &Option<Name>,
        state: &Packed,
        (earlier, growth): (usize, usize),
    ) -> Result<(), Error> {
        let most = limits::SCRIPT_NAMES_PER_CREATOR;
        if creator != OPERATOR
            && !self.scripts.has_kind(creator, script)
            && self.queues.kinds(creator) + earlier >= most
        {
            return Err(Code::Limit.because(format!("a creator's objects may name {most} scripts in a shard")));
        }
        self.check_growth(creator, growth + object_bytes(state))
    }
}
