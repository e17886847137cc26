//! The bytes of a view in an update. Most updates are of avatars, whose creator is the operator and whose version is their
//! revision, so neither is spelt out.

use crate::{Contents, View};
use lanternfall_model::{Items, Name, OPERATOR, Packed};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[inline]
pub fn serialize<S: Serializer>(View { id, revision, object }: &View, serializer: S) -> Result<S::Ok, S::Error> {
    let object = object.as_ref().map(|Contents { version, creator, script, state, items, held }| {
        (revision.wrapping_sub(*version), (*creator != OPERATOR).then_some(creator), script, state, items, held)
    });
    (id, revision, object).serialize(serializer)
}

#[inline]
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<View, D::Error> {
    type BriefContents = (u64, Option<Name>, Option<Name>, Packed, Items, Items);
    let (id, revision, object) = <(Name, u64, Option<BriefContents>)>::deserialize(deserializer)?;
    let object = object.map(|(version_lag, creator, script, state, items, held)| {
        let (version, creator) =
            (revision.wrapping_sub(version_lag), creator.unwrap_or(const { Name::new_static(OPERATOR) }));
        Contents { version, creator, script, state, items, held }
    });
    Ok(View { id, revision, object })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Feed;
    use lanternfall_model::wire;

    #[test]
    fn a_view_reads_back_the_same_whoever_made_it_and_however_far_its_version_lags() {
        let contents = |(creator, version): (&str, u64)| {
            let (items, held) = (Items::of([("coins", 5)]), Items::of([("coins", 2)]));
            Some(Contents {
                version,
                creator: creator.into(),
                script: Some("s".into()),
                state: Packed::EMPTY_MAP,
                items,
                held,
            })
        };
        for object in [(OPERATOR, 900), (OPERATOR, 3), ("wren", 900)].map(contents).into_iter().chain([None]) {
            let view = View { id: "ann".into(), revision: 900, object };
            let bytes = wire::encode(&Feed::Update { leased: None, items_since: None, view: view.clone() });
            let Ok(Feed::Update { view: read, .. }) = wire::decode(&bytes) else { panic!("it is no update") };
            assert_eq!(wire::encode(&read), wire::encode(&view));
        }
    }
}
