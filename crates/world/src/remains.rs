//! A deposed owner's memory is freed a little in each step, so that a large shard does not stall its node.

/// One piece of a deposed owner's memory at each call. A suspended handler's frame is left for the engine to free.
pub type Remains = Box<dyn Iterator<Item = Option<lanternfall_script::Handler>>>;

/// Drops the items one at a time.
pub fn remains_of(items: impl IntoIterator + 'static) -> Remains {
    Box::new(items.into_iter().map(|_| None))
}
