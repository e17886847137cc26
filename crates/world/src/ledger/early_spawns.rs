//! What a spawn has left to decide, because its shard did not have its script yet.
//!
//! It is the argument of the object's `_init` timer, so it lasts through a failover or a split. Version 0.3.0 ignores that argument.

use super::Timer;
use lanternfall_model::{Packed, Value};

#[derive(Clone, Copy, PartialEq)]
pub enum EarlySpawn {
    /// It runs what its script's name finds, which is the operator's script if its creator's has been deleted.
    ByName,
    /// Its state has the shape that its spawner's code knows, which had no `_init`.
    Own,
    OwnWithInit,
}

impl EarlySpawn {
    pub fn to_args(self) -> Packed {
        Packed::text(self.word())
    }

    pub fn of(timer: &Timer) -> Option<EarlySpawn> {
        let Value::Text(word) = timer.args.value() else { return None };
        let all = [EarlySpawn::ByName, EarlySpawn::Own, EarlySpawn::OwnWithInit];
        all.into_iter().find(|it| it.word().as_bytes() == word)
    }

    fn word(self) -> &'static str {
        match self {
            EarlySpawn::ByName => "another",
            EarlySpawn::Own => "own",
            EarlySpawn::OwnWithInit => "own with init",
        }
    }
}
