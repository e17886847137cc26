//! Hash tables that strangers may fill.
//!
//! Whoever knows a table's seed can choose ids that all collide, and make each lookup a scan. So every table draws its
//! own seed, from a secret that the operating system gives. No two tables iterate in the same order, even on one node.

use foldhash::SharedSeed;
use foldhash::fast::{FoldHasher, SeedableRandomState};
use std::{cell::Cell, hash::BuildHasher, sync::LazyLock};
use xxhash_rust::xxh3::xxh3_64;

pub type Map<K, V> = std::collections::HashMap<K, V, Seeded>;
pub type Set<K> = std::collections::HashSet<K, Seeded>;

/// One table's hash function. Each `default()` is another.
#[derive(Clone, Debug)]
pub struct Seeded(SeedableRandomState);

fn secret() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}

static SHARED_SECRET: LazyLock<SharedSeed> = LazyLock::new(|| SharedSeed::from_u64(secret()));

#[derive(Clone, Copy)]
struct Seeds {
    next: u64,
    step: u64,
    shared: &'static SharedSeed,
}

thread_local! {
    static SEEDS: Cell<Seeds> = Cell::new(Seeds { next: secret(), step: 1, shared: &SHARED_SECRET });
}

/// For simulations only: until the next call, this thread's new tables all hash by `seed`, so that a run repeats.
///
/// They share it so that a table which only some runs make, in filling a cache, does not change the others.
#[inline]
pub fn repeat_hashes_from(seed: u64) {
    SEEDS.set(Seeds { next: seed, step: 0, shared: SharedSeed::global_fixed() });
}

impl Default for Seeded {
    #[inline]
    fn default() -> Seeded {
        let seeds = SEEDS.get();
        SEEDS.set(Seeds { next: seeds.next.wrapping_add(seeds.step), ..seeds });
        Seeded(SeedableRandomState::with_seed(xxh3_64(&seeds.next.to_le_bytes()), seeds.shared))
    }
}

impl BuildHasher for Seeded {
    type Hasher = FoldHasher<'static>;

    #[inline(always)]
    fn build_hasher(&self) -> FoldHasher<'static> {
        self.0.build_hasher()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_in_new_map(id: &str) -> u64 {
        Map::<&str, ()>::default().hasher().hash_one(id)
    }

    #[test]
    fn ids_that_collide_in_one_map_do_not_in_another() {
        let known = Map::<String, ()>::default();
        let ids = (0..).map(|number| format!("id{number}")).filter(|id| known.hasher().hash_one(id) % 256 == 0);
        let other = Map::<String, ()>::default();
        let buckets: Set<u64> = ids.take(200).map(|id| other.hasher().hash_one(id) % 256).collect();
        assert!(buckets.len() > 32, "they fell in {} buckets", buckets.len());
    }

    #[test]
    fn hashes_repeat_only_where_a_simulation_asks() {
        let in_new_thread = |seed: Option<u64>| {
            let hash = move || {
                seed.into_iter().for_each(repeat_hashes_from);
                hash_in_new_map("door")
            };
            std::thread::spawn(hash).join().unwrap()
        };
        assert_eq!(in_new_thread(Some(1)), in_new_thread(Some(1)));
        assert_ne!(in_new_thread(Some(1)), in_new_thread(Some(2)));
        assert_ne!(in_new_thread(None), in_new_thread(None));
    }
}
