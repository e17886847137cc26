//! How many keys each holder has in a shard, with running sums for the shard's budget.

use super::KeyUse;
use lanternfall_model::{Map, Set};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A key's or an outcome's place in its table.
pub const ROW_BYTES: usize = 128;
/// A larger outcome must fit the budget itself, and is not logged many times in one entry.
pub const SMALL_OUTCOME_BYTES: usize = 1 << 10;

impl KeyUse {
    pub fn memory(&self) -> usize {
        // A damaged snapshot may have any numbers.
        self.bytes.saturating_add(ROW_BYTES.saturating_mul(self.keys))
    }

    /// At most what these keys have taken from the reserve, which holds only small outcomes.
    pub fn small_memory(&self) -> usize {
        self.memory().min((ROW_BYTES + SMALL_OUTCOME_BYTES).saturating_mul(self.keys))
    }
}

/// The memory of all holders' keys.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KeySums {
    pub operators: usize,
    pub creators: usize,
    /// The creators' without their large outcomes.
    pub creators_small: usize,
}

#[derive(Clone, Default)]
pub struct KeyUses {
    by_holder: Map<u64, KeyUse>,
    /// In an owner's ledger, the holders whose keys the operators bear. The log knows nothing of that.
    operators: Set<u64>,
    /// Those of `operators` that have had no keys at some time since `forget_keyless`.
    keyless: Set<u64>,
    sums: KeySums,
}

impl KeyUses {
    pub fn get(&self, holder: &u64) -> Option<&KeyUse> {
        self.by_holder.get(holder)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&u64, &KeyUse)> {
        self.by_holder.iter()
    }

    pub fn sums(&self) -> KeySums {
        self.sums
    }

    pub fn is_operators(&self, holder: u64) -> bool {
        self.operators.contains(&holder)
    }

    pub(super) fn add(&mut self, holder: u64, outcome_bytes: usize) {
        self.count(holder, usize::wrapping_sub);
        let used = self.by_holder.entry(holder).or_default();
        *used = KeyUse { keys: used.keys + 1, bytes: used.bytes + outcome_bytes };
        self.count(holder, usize::wrapping_add);
    }

    /// `None` if the holder has no such key.
    pub(super) fn remove(&mut self, holder: u64, outcome_bytes: usize) -> Option<()> {
        self.count(holder, usize::wrapping_sub);
        let used = self.by_holder.get_mut(&holder)?;
        *used = KeyUse { keys: used.keys.checked_sub(1)?, bytes: used.bytes.checked_sub(outcome_bytes)? };
        if used.keys == 0 {
            self.by_holder.remove(&holder);
            self.keyless.extend(self.operators.get(&holder));
        }
        self.count(holder, usize::wrapping_add);
        Some(())
    }

    pub fn set_bearer(&mut self, holder: u64, is_operators: bool) {
        if self.is_operators(holder) == is_operators {
            return;
        }
        self.count(holder, usize::wrapping_sub);
        if is_operators {
            self.operators.insert(holder);
            self.keyless.extend(Some(holder).filter(|it| !self.by_holder.contains_key(it)));
        } else {
            self.operators.remove(&holder);
        }
        self.count(holder, usize::wrapping_add);
    }

    /// Has the operators bear every holder that has keys, and these.
    pub fn leave_all_to_operators(&mut self, others: Vec<u64>) {
        let holders = Vec::from_iter(self.by_holder.keys().copied().chain(others));
        holders.into_iter().for_each(|holder| self.set_bearer(holder, true));
    }

    /// Forgets who bears the holders that have no keys.
    pub fn forget_keyless(&mut self) {
        for holder in std::mem::take(&mut self.keyless).iter().filter(|it| !self.by_holder.contains_key(it)) {
            self.operators.remove(holder);
        }
    }

    pub(super) fn recount(&self) -> KeySums {
        let mut recount = KeyUses { sums: KeySums::default(), ..self.clone() };
        self.by_holder.keys().for_each(|holder| recount.count(*holder, usize::wrapping_add));
        recount.sums
    }

    /// Adds a holder's keys to the sums, or takes them out.
    fn count(&mut self, holder: u64, with: fn(usize, usize) -> usize) {
        let (Some(used), sums) = (self.by_holder.get(&holder), &mut self.sums) else { return };
        if self.operators.contains(&holder) {
            sums.operators = with(sums.operators, used.memory());
        } else {
            sums.creators = with(sums.creators, used.memory());
            sums.creators_small = with(sums.creators_small, used.small_memory());
        }
    }
}

impl Serialize for KeyUses {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.by_holder.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyUses {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<KeyUses, D::Error> {
        let uncounted = KeyUses { by_holder: Deserialize::deserialize(deserializer)?, ..KeyUses::default() };
        Ok(KeyUses { sums: uncounted.recount(), ..uncounted })
    }
}
