//! Which program a node or a switch runs.

use lanternfall_model::Formats;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: String,
    pub commit: String,
    pub formats: Formats,
}

impl Build {
    /// This program, which was built from `commit`.
    pub fn of(commit: &str) -> Build {
        Build { version: env!("CARGO_PKG_VERSION").into(), commit: commit.into(), formats: Formats::OF_THIS_BUILD }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.version, self.commit)
    }
}
