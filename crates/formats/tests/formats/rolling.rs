//! Whether one version can be rolled out over another, as far as their records tell.

use crate::record::{Facts, Record};

/// A snapshot's first byte says how many fields it has, and whatever follows an opening is ignored.
const MAY_GROW: [&str; 4] = ["type world Ledger", "type server Answer", "type client Hello", "type client Welcome"];

pub fn objections(released: &Record, next: &Record, explanations: &Record) -> Vec<String> {
    let number = |record: &Record, subject| record.facts(subject).first().and_then(|it| it.parse::<u8>().ok());
    let Some(format) = number(released, "format newest") else { return vec!["the last release has no record".into()] };
    let mut objections = Vec::new();
    if number(next, "format oldest") > Some(format) {
        objections.push(format!("this build no longer speaks format {format}"));
    }

    let changes = released.changes_to(next);
    for subject in changes.iter().filter(|subject| !subject.starts_with("format ")) {
        let (old, new) = (released.facts(subject), next.facts(subject));
        let is_old_type = subject.starts_with("type ") && !old.is_empty() && !new.is_empty();
        let explanation = explanations.facts(subject).pop_first().unwrap_or_default();
        let objection = match explanation.split_once(": ") {
            Some(("json", _)) => continue,
            _ if is_old_type && !keeps_shape(&old, &new, MAY_GROW.contains(subject)) => {
                "no longer reads its released bytes. Leave its fields and variants in place, and add a variant at the end"
            }
            Some(("gated", _)) if number(next, "format newest") <= Some(format) => "needs a new format",
            Some(("same", _)) if is_old_type && new.len() > old.len() => "has a new variant, which must be gated",
            Some(("gated" | "same", _)) => continue,
            _ => "has changed, and needs a line in crates/formats/changes.txt",
        };
        objections.push(format!("`{subject}` {objection}"));
    }
    let idle = explanations.subjects().filter(|subject| !changes.contains(subject));
    objections.extend(idle.map(|subject| format!("`{subject}` is explained, and has not changed")));
    objections
}

/// Postcard writes no names, so a variant or a field is known only by its position. Either may be renamed, and neither may move.
fn keeps_shape(old: &Facts, new: &Facts, may_grow: bool) -> bool {
    let (changed, replacements) =
        (old.difference(new), Vec::from_iter(new.difference(old).map(|it| Variant::parse(it))));
    changed.map(|fact| Variant::parse(fact)).all(|old| {
        let has_moved = replacements.iter().any(|new| new.name == old.name && new.position != old.position);
        !has_moved && replacements.iter().any(|new| new.position == old.position && new.keeps_fields_of(&old, may_grow))
    })
}

struct Variant<'a> {
    position: &'a str,
    name: &'a str,
    field_names: Vec<&'a str>,
}

impl Variant<'_> {
    fn parse(fact: &str) -> Variant<'_> {
        let mut parts = fact.split("; ");
        let (position, name) = parts.next().and_then(|head| head.split_once(' ')).expect("a variant has both");
        Variant { position, name, field_names: parts.filter_map(|field| field.split(": ").next()).collect() }
    }

    fn keeps_fields_of(&self, old: &Variant, may_grow: bool) -> bool {
        let (names, old_names) = (&self.field_names, &old.field_names);
        let are_in_place =
            names.iter().zip(old_names).all(|(name, old_name)| name == old_name || !names.contains(old_name));
        are_in_place && (names.len() == old_names.len() || (may_grow && names.len() > old_names.len()))
    }
}

mod tests {
    use super::*;

    const RELEASED: &str = "Put { id: Name, at: u64 }, Drop";
    const GATED: &str = "type world Effect = gated: in previous.rs";
    const SAME: &str = "type world Effect = same: renamed";

    fn version(variants: &str, (oldest, newest): (u8, u8)) -> Record {
        let mut record = crate::sources::of_source(&format!("#[derive(Serialize)] enum Effect {{ {variants} }}"));
        record.add("format oldest", oldest);
        record.add("format newest", newest);
        record
    }

    fn verdict(variants: &str, formats: (u8, u8), explanations: &str) -> String {
        objections(&version(RELEASED, (7, 8)), &version(variants, formats), &Record::parse(explanations)).join("\n")
    }

    #[test]
    fn a_new_variant_rolls_only_if_it_is_gated_under_a_new_format_and_the_old_is_still_spoken() {
        let longer = &format!("{RELEASED}, Swap(Name)");
        assert_eq!(verdict(longer, (8, 9), GATED), "");
        assert!(verdict(longer, (8, 9), "").contains("needs a line"));
        assert!(verdict(longer, (8, 9), SAME).contains("must be gated"));
        assert!(verdict(longer, (7, 8), GATED).contains("needs a new format"));
        assert!(verdict(longer, (9, 9), GATED).contains("no longer speaks format 8"));
    }

    #[test]
    fn no_gate_excuses_a_field_or_a_variant_that_has_come_between_moved_or_gone() {
        for variants in [
            "Put { id: Name, at: u64, by: Name }, Drop",
            "Put { at: u64, id: Name }, Drop",
            "Put { id: Name }, Drop",
            "Put { id: Name, at: u64 }, Swap, Drop",
            "Put { id: Name, at: u64 }",
        ] {
            assert!(verdict(variants, (8, 9), GATED).contains("no longer reads"), "{variants}");
        }
    }

    #[test]
    fn another_name_or_type_needs_an_explanation_and_a_comment_or_a_skipped_field_has_none() {
        let renamed = "Put { object: Name, at: u64 }, Remove";
        assert_eq!(verdict(renamed, (7, 8), SAME), "");
        assert!(verdict(renamed, (7, 8), "").contains("needs a line"));
        assert!(verdict("Put { id: Name, at: f64 }, Drop", (7, 8), "").contains("needs a line"));
        let commented = "Put { id: Name, #[serde(skip)] cached: u8, at: u64 }, /** Why. */ Drop";
        assert_eq!(verdict(commented, (7, 8), ""), "");
        assert!(verdict(commented, (7, 8), SAME).contains("has not changed"));
    }
}
