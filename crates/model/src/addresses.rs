//! Names that address whole shards. A request is routed by its object's slot, and a shard may have a single slot.

use crate::{Name, ShardInfo, ShardMap, Slot, format_name, is_name};

/// A shard that none of so many names for each shard falls in is narrow.
const TRIES_PER_SHARD: usize = 16;

/// A region's name with this slot. It takes about 60,000 tries of a few nanoseconds.
///
/// XXH3 is one to one on eight bytes. So this undoes it for hashes that begin with the slot, until the bytes are a name.
pub fn region_at(slot: Slot) -> Name {
    const SECRET: u64 = 0xC73A_B174_C5EC_D5A2;
    const MULTIPLIER: u64 = 0x9FB2_1C65_1E98_DF25;
    // Each of Newton's steps doubles the number of right bits.
    let inverse = (0..5).fold(MULTIPLIER, |it, _| it.wrapping_mul(2_u64.wrapping_sub(MULTIPLIER.wrapping_mul(it))));
    let bytes_of = |hash: u64| {
        let mixed = (hash ^ hash >> 28 ^ hash >> 56).wrapping_mul(inverse);
        let rotated = (mixed ^ ((mixed >> 35) + 8)).wrapping_mul(inverse);
        // The rotations undo themselves in 64 rounds, and these are the other 63.
        let keyed = (0..6).fold(rotated, |it, power| it ^ it.rotate_left(49 << power) ^ it.rotate_left(24 << power));
        (keyed ^ SECRET).rotate_left(32).to_le_bytes()
    };
    let mut tries = (0..=u32::MAX).map(|rest| bytes_of(u64::from(slot) << 32 | u64::from(rest)));
    let bytes = tries.find(|bytes| is_name(bytes)).expect("each slot has tens of thousands of such names");
    str::from_utf8(&bytes).expect("a name is ASCII").into()
}

impl ShardMap {
    /// A region's name in each shard, in order of slot.
    pub fn addresses(&self) -> Vec<Name> {
        let (mut found, mut missing) = (vec![None; self.shards.len()], self.shards.len());
        for name in self.usual_addresses() {
            let place = &mut found[self.position(crate::slot_of(&name))];
            missing -= usize::from(place.is_none());
            place.get_or_insert(name);
            if missing == 0 {
                break;
            }
        }
        let of = |(name, shard): (Option<Name>, &ShardInfo)| name.unwrap_or_else(|| region_at(shard.first_slot));
        found.into_iter().zip(&self.shards).map(of).collect()
    }

    /// The same for the one shard that has this slot.
    pub fn address_at(&self, slot: Slot) -> Name {
        let shard = self.shard_at(slot);
        let usual = self.usual_addresses().find(|name| self.shard_of(name).id == shard.id);
        usual.unwrap_or_else(|| region_at(shard.first_slot))
    }

    fn usual_addresses(&self) -> impl Iterator<Item = Name> {
        (0..TRIES_PER_SHARD * self.shards.len()).map(|number| format_name!("shard-{number}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{check_id, slot_of};

    #[test]
    fn every_shard_has_an_address_however_narrow_it_is() {
        let mut random = fastrand::Rng::with_seed(1);
        let slots = (0..20).map(|_| random.u32(1..Slot::MAX)).chain([0, Slot::MAX - 1]);
        let firsts = std::collections::BTreeSet::from_iter(slots.flat_map(|slot| [slot, slot + 1]));
        let shard = |(id, first_slot)| ShardInfo { id, first_slot, members: vec![1] };
        let map = ShardMap { shards: (0..).zip(firsts).map(shard).collect(), ..ShardMap::default() };
        for (shard, address) in map.shards.iter().zip(map.addresses()) {
            assert_eq!((map.shard_of(&address), check_id(&address)), (shard, Ok(())));
            assert_eq!(map.address_at(shard.first_slot), address);
            assert_eq!(slot_of(&region_at(shard.first_slot)), shard.first_slot);
        }
    }
}
