//! The memory that each creator's clients pin in a shard, over all their sessions, by not hearing their answers.

use crate::request::Caller;
use lanternfall_model::{Code, Error, Map, Name};

/// Past this, requests are refused. Refusals must be kept too, so at twice as much the connection is closed.
const FULL_BYTES: usize = 32 << 20;

/// One session's part.
pub struct Account {
    creator: Name,
    bytes: usize,
}

#[derive(Default)]
pub struct Accounts(Map<Name, usize>);

impl Account {
    pub fn of(creator: &Name) -> Box<Account> {
        Box::new(Account { creator: creator.clone(), bytes: 0 })
    }
}

impl Accounts {
    pub fn settle(&mut self, account: &mut Account, bytes: usize) {
        let total = self.0.entry(account.creator.clone()).or_default();
        *total = *total + bytes - std::mem::replace(&mut account.bytes, bytes);
    }

    fn is_past(&self, creator: &Name, bytes: usize) -> bool {
        self.0.get(creator).is_some_and(|total| *total > bytes)
    }

    #[inline]
    pub fn is_full(&self, caller: &Caller) -> bool {
        matches!(caller, Caller::Client(holder, _) if holder.as_creator().is_some_and(|it| self.is_past(it, FULL_BYTES)))
    }

    pub fn check(&self, creator: &Name) -> Result<(), Error> {
        if self.is_past(creator, 2 * FULL_BYTES) {
            return Err(Code::Overloaded.because("this creator has too many sessions and unheard answers"));
        }
        Ok(())
    }
}
