//! What a waiting handler may still do to its own object.

use lanternfall_model::Name;

/// It errs towards more. A host keeps a handler's claims for as long as this is not empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ahead {
    /// Top-level fields that the code names.
    pub read: Vec<Name>,
    pub changed: Vec<Name>,
    /// It may list the state, or read a field whose name it computes.
    pub reads_computed_field: bool,
    pub changes_computed_field: bool,
    /// Nothing is known of the fields that it uses.
    pub changes_any_field: bool,
    pub reads_store: bool,
    pub changes_store: bool,
    pub counts_items: bool,
    pub trades: bool,
    pub destroys: bool,
}

impl Ahead {
    pub fn is_empty(&self) -> bool {
        *self == Ahead::default()
    }
}
