//! Changes a few parts of a value with one copy of the rest, or with none.

use crate::facts::{Facts, Origin, Run, Secrecy};
use crate::packed::{Writer, with_writer};
use crate::small_bytes::SmallBytes;
use crate::{Packed, is_private, is_secretive_table};
use smallvec::SmallVec;

/// Keeps so many bytes, drops so many, and adds these. What is left after the last edit is kept.
pub type Edit<'a> = (usize, usize, &'a [u8]);

impl Packed {
    /// None if the edits reach past its end.
    pub(crate) fn edited<'a>(&self, edits: impl Iterator<Item = Edit<'a>>) -> Option<Packed> {
        let (mut rest, mut parts) = (self.bytes(), SmallVec::<[&[u8]; 16]>::new());
        for (kept, dropped, added) in edits {
            parts.push(rest.split_off(..kept)?);
            rest.split_off(..dropped)?;
            parts.push(added);
        }
        parts.push(rest);
        Some(Packed(SmallBytes::joined(&parts)))
    }

    /// The same in place. That copies nothing if no one shares the bytes, and each edit adds as much as it drops.
    pub(crate) fn edit<'a>(&mut self, edits: impl Iterator<Item = Edit<'a>> + Clone) -> Option<()> {
        if edits.clone().any(|(_, dropped, added)| dropped != added.len()) {
            return self.edited(edits).map(|edited| *self = edited);
        }
        let mut rest = self.0.make_mut();
        for (kept, dropped, added) in edits {
            rest.split_off_mut(..kept)?;
            rest.split_off_mut(..dropped)?.copy_from_slice(added);
        }
        Some(())
    }

    /// Starts loading a large value that is about to be changed into the processor's cache.
    #[inline]
    pub fn prefetch_for_change(&self) {
        if let Some(facts) = self.0.facts() {
            crate::prefetch(facts);
            crate::prefetch::prefetch_long(self.bytes());
        }
    }

    #[inline]
    pub(crate) fn prefetch_facts(&self) {
        self.0.facts().into_iter().for_each(crate::prefetch);
    }

    /// `merge` for a map that has these facts. Only the new fields are written, and the result knows where they are.
    #[inline(never)]
    pub(crate) fn merge_large(&self, facts: &Facts, other: &Packed, combine: &mut Combine) -> Packed {
        self.prefetch_for_change();
        with_writer(|writer| {
            let (mut kept, mut edits) = (self.fields(), SmallVec::<[_; 8]>::new());
            let (mut origin, mut is_public) = (Origin::of(facts), facts.secrecy() == Secrecy::Public);
            let (mut old_end, mut new_end) = (0, 0);
            for (key, value) in other.fields() {
                let place = self.bytes().len() - kept.0.len();
                let (passed, old) = kept.seek(key);
                let (old_start, start) = (place + passed.len(), writer.bytes().len());
                if let Some(new) = writer.field(key, |writer| combine(key, old, value, writer)) {
                    is_public &= !is_private(key) && !is_secretive_table(new);
                }
                let (unchanged, added) = (old_start - old_end, start..writer.bytes().len());
                old_end = self.bytes().len() - kept.0.len();
                new_end += unchanged + added.len();
                origin.add(Run { old_start: old_start as u32, old_end: old_end as u32, new_end: new_end as u32 });
                edits.push((unchanged, old_end - old_start, added));
            }
            let edits = edits.into_iter().map(|(kept, dropped, added)| (kept, dropped, &writer.bytes()[added]));
            let mut merged = self.edited(edits).expect("the edits are of its own fields");
            if let Some(facts) = merged.0.facts_mut() {
                facts.origin = origin;
                facts.note_secrecy(if is_public { Secrecy::Public } else { Secrecy::Unknown });
            }
            merged
        })
    }
}

type Combine<'a> = dyn FnMut(&[u8], &[u8], &[u8], &mut Writer) + 'a;

#[cfg(test)]
mod tests {
    use crate::Packed;
    use crate::changes::Splices;
    use serde_json::{Value as Json, json};

    /// The map grows past the size that has facts and shrinks below it, and gains and loses private fields.
    #[test]
    fn a_map_that_is_patched_and_its_copy_that_is_spliced_agree_with_their_model() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut model, mut state, mut copy) = (serde_json::Map::new(), Packed::EMPTY_MAP, Packed::EMPTY_MAP);
        let (mut in_place, mut public) = (0, 0);
        for _ in 0..20_000 {
            let mut patch = serde_json::Map::new();
            for _ in 0..random.u8(..4) * random.u8(1..4) {
                let (key, value) = match (random.u8(..20).to_string(), random.u8(..100)) {
                    (_, 0) => ("_secret".to_string(), json!(1)),
                    (_, 1..6) => ("_secret".to_string(), Json::Null),
                    (key, 6) => (key, json!([{ "_deep": 1 }])),
                    (key, 7..20) => (key, Json::Null),
                    (key, _) => (key, json!({ "at": random.u8(..60), "text": "_".repeat(50) })),
                };
                patch.insert(key, value);
            }
            let old = state.clone();
            state = old.patched(&Packed::from_json(&patch.clone().into()));
            model.extend(patch);
            model.retain(|_, value| !value.is_null());
            let wanted = Packed::from_json(&model.clone().into());
            assert_eq!(state, wanted);

            let (address, shared) = (copy.bytes().as_ptr(), random.bool().then(|| copy.clone()));
            Splices::between(&old, &state).apply_to(&mut copy).unwrap();
            assert_eq!(copy, wanted);
            assert!(shared.is_none_or(|shared| shared == old));
            assert_eq!([state.has_private_field(), copy.has_private_field()], [wanted.has_private_field(); 2]);
            let is_large = state.bytes().len() >= crate::facts::LARGE_BYTES;
            in_place += usize::from(is_large && state != old && copy.bytes().as_ptr() == address);
            public += usize::from(is_large && !state.has_private_field());
        }
        assert!(in_place > 500 && public > 2_000, "{in_place}, {public}");
    }
}
