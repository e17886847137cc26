//! The memory that each creator's clients pin in a shard, over all their sessions, by not hearing their answers.

use crate::request::Caller;
use lanternfall_model::{Code, Error, Map, Name};

/// Past this, requests are refused. Refusals must be kept too, so at twice as much the connection is closed.
/// A small shard does both sooner.
const FULL_BYTES: usize = 32 << 20;
/// A creator may have this much, whatever the others have.
const ASSURED_BYTES: usize = 64 << 10;

/// One session's part.
pub struct Account {
    creator: Name,
    bytes: usize,
}

#[derive(Default)]
pub struct Accounts {
    by_creator: Map<Name, usize>,
    total: usize,
}

impl Account {
    pub fn of(creator: &Name) -> Box<Account> {
        Box::new(Account { creator: creator.clone(), bytes: 0 })
    }
}

impl Accounts {
    pub fn settle(&mut self, account: &mut Account, bytes: usize) {
        let (held, old) = (self.by_creator.entry(account.creator.clone()).or_default(), account.bytes);
        (*held, self.total, account.bytes) = (*held + bytes - old, self.total + bytes - old, bytes);
    }

    pub fn total(&self) -> usize {
        self.total
    }

    fn of(&self, creator: &Name) -> usize {
        self.by_creator.get(creator).copied().unwrap_or(0)
    }

    /// All creators share the `room`, and each may have three times what is free.
    #[inline]
    pub fn is_full(&self, caller: &Caller, room: usize) -> bool {
        let most = || room.saturating_sub(self.total).saturating_mul(3).clamp(ASSURED_BYTES, FULL_BYTES);
        matches!(caller, Caller::Client(holder, _) if holder.as_creator().is_some_and(|it| self.of(it) > most()))
    }

    pub fn check(&self, creator: &Name, shard_bytes: usize) -> Result<(), Error> {
        if self.of(creator) > shard_bytes.min(2 * FULL_BYTES) {
            return Err(Code::Overloaded.because("this creator has too many sessions and unheard answers"));
        }
        Ok(())
    }
}
