//! How a script's object stores its versions, and which state a version can take over.

use lanternfall_model::mending::{CLOSED_FOR_MENDING, being_reverted};
use lanternfall_model::source::{DELETED_SOURCE, DROPPED_MARK};
use lanternfall_model::{Code, Error, Name, Packed, Value, format_name, limits, wire};
use lanternfall_script::{Finding, Script, Sealed};
use std::cmp::Ordering;

pub use lanternfall_model::source::{LATER, plain_name};

pub const CURRENT: &str = "_current";

/// Marks a deleted script's object, so that a listing need not decode it.
pub const DELETED: &str = "_deleted";

pub const INIT: Name = Name::new_static("_init");

pub const UPGRADE: Name = Name::new_static("_upgrade");

/// In the order in which they were last current. The first two are the fields of 76422ca.
pub const FIELDS: [&str; limits::SCRIPT_VERSIONS] =
    [CURRENT, "_previous", "_older1", "_older2", "_older3", "_older4", "_older5", "_older6"];

const NUMBERS: &str = "_numbers";

/// Absent until a version is dropped that was the last of its `state_version`.
const DROPPED: &str = "_dropped";
pub const DROPPED_MAX: usize = 100;

pub struct Version {
    /// A later deploy has a higher one. A rollback changes none.
    pub number: u64,
    pub script: Script,
}

impl Version {
    pub fn hash(&self) -> Name {
        hash_of(&self.script)
    }
}

pub fn hash_of(script: &Script) -> Name {
    format_name!("{:032x}", script.hash)
}

pub fn text(bytes: &[u8]) -> Packed {
    Packed::build(|writer| writer.text(bytes))
}

/// The current one first, and then the previous one.
pub fn versions_in(state: &Packed) -> Vec<Version> {
    let numbers: Vec<u64> = match Value::read(state.field(NUMBERS.as_bytes())) {
        Value::Text(bytes) => wire::decode(bytes).expect("the owner encoded this"),
        _ => vec![2, 1],
    };
    let version = |(field, number): (&&str, u64)| Some(Version { number, script: stored(state, field)? });
    FIELDS.iter().zip(numbers).map_while(version).collect()
}

/// Each `state_version` that has no version left, with the hash of its last. A suspended handler may still have that code.
pub fn dropped_in(state: &Packed) -> Vec<(u32, u128)> {
    match Value::read(state.field(DROPPED.as_bytes())) {
        Value::Text(bytes) => wire::decode(bytes).expect("the owner encoded this"),
        _ => Vec::new(),
    }
}

/// What a backup has for each version, the current one first. One of them carries the list of the dropped.
pub fn sources_for_backup(versions: &[Version], dropped: &[(u32, u128)]) -> Vec<String> {
    let mut sources = Vec::from_iter(versions.iter().map(|version| version.script.source_for_backup()));
    // Version 0.2.0 can restore any other.
    if let Some(at) = versions.iter().position(|it| it.script.keeps_tables()).filter(|_| !dropped.is_empty()) {
        sources[at] += DROPPED_MARK;
        sources[at].extend(dropped.iter().map(|(shape, hash)| format!(" {shape}={hash}")));
    }
    sources
}

pub fn parse_dropped(list: &str) -> Vec<(u32, u128)> {
    let parse = |(shape, hash): (&str, &str)| Some((shape.parse().ok()?, hash.parse().ok()?));
    list.split(' ').filter_map(|entry| parse(entry.split_once('=')?)).take(DROPPED_MAX).collect()
}

/// A version as its object stores it.
pub fn stored_form(script: &Script) -> Vec<u8> {
    script.seal().bytes().to_vec()
}

pub fn state_of(versions: &[Version], dropped: &[(u32, u128)]) -> Packed {
    let dropped = (!dropped.is_empty()).then(|| (DROPPED, text(&wire::encode(&dropped))));
    let numbers = (NUMBERS, text(&wire::encode(&Vec::from_iter(versions.iter().map(|version| version.number)))));
    let scripts = FIELDS.into_iter().zip(versions).map(|(field, it)| (field, text(&stored_form(&it.script))));
    let mark = is_deleted(&versions[0].script).then(|| (DELETED, Packed::number(1.0)));
    Packed::map(scripts.chain([numbers]).chain(mark).chain(dropped))
}

pub fn stored_bytes<'a>(state: &'a Packed, field: &str) -> Option<&'a [u8]> {
    if let Value::Text(bytes) = Value::read(state.field(field.as_bytes())) { Some(bytes) } else { None }
}

pub fn stored(state: &Packed, field: &str) -> Option<Script> {
    Sealed::open(stored_bytes(state, field)?)
}

#[inline]
pub fn is_deleted(script: &Script) -> bool {
    script.source[..] == *DELETED_SOURCE.as_bytes()
}

pub fn is_live(state: &Packed) -> bool {
    state.field(DELETED.as_bytes()).is_empty()
}

/// Checks that the script may be deployed in place of one of version `from`.
pub fn check_upgradable(from: u32, script: &Script) -> Result<(), Error> {
    let (to, name) = (script.state_version(), &script.name);
    if from < to && !script.has_handler(&UPGRADE) {
        let message = format!("{name} raises state_version from {from} to {to}, so it needs an `_upgrade` handler");
        return Err(Code::Invalid.because(message));
    }
    Ok(())
}

const HOW_TO_FORCE: &str = "to do it all the same, add `--force`, or `?force=true` over HTTP";

/// For a deploy or a rollback that is not forced. The script's home does not know which objects have upgraded.
pub fn check_not_lower(from: u32, script: &Script) -> Result<(), Error> {
    let (to, name) = (script.state_version(), &script.name);
    if to < from {
        return Err(Code::Conflict.because(format!(
            "this would lower the state_version of {name} from {from} to {to}, and close each of its objects that has been \
             made or upgraded at a higher one. Their events and calls would get `conflict`, which ends paid callers half-way. \
             Deploy the earlier code with a state_version of {} and an `_upgrade` that converts back, or, {HOW_TO_FORCE}",
            from.saturating_add(1)
        )));
    }
    Ok(())
}

/// For a rollback that is not forced, to a version with this reason to bar a handler.
pub fn barred_version(script: &Script, finding: &Finding) -> Error {
    Code::Conflict.because(format!(
        "that version of {} has a handler that fails the check of sleeps. It would get `script_error`, which ends paid callers \
         half-way. Mend its source and deploy that, or, {HOW_TO_FORCE}. The check says: {}",
        script.name,
        finding.to_error(&script.name).message
    ))
}

/// Checks that the script can take an object whose state has this version, at once or after its `_upgrade`.
pub fn check_fit(id: &Name, version: u32, script: &Script) -> Result<(), Error> {
    let (name, own) = (&script.name, script.state_version());
    if version != own && CLOSED_FOR_MENDING.contains(&version) {
        return Err(being_reverted(id));
    }
    let misfit = match version.cmp(&own) {
        Ordering::Greater => format!("newer than script {name}"),
        Ordering::Less if !script.has_handler(&UPGRADE) => format!("older than script {name}, which has no `_upgrade`"),
        _ => return Ok(()),
    };
    let message = format!("the state of {id} is {misfit}: it has state_version {version}, and the script has {own}");
    Err(Code::Conflict.because(message))
}
