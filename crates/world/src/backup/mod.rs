//! A ledger as the pages of a backup, and the forms in which a restore gets it back.
//!
//! `export` pages through everything but the stores, which `bookmarks` does. `frame` has a suspended handler.
//! `since` picks what goes into an increment.

pub mod bookmarks;
pub mod export;
pub mod frame;
pub mod since;

use lanternfall_model::backup::file::Line;
use lanternfall_model::{Error, Name, limits};
use lanternfall_script::{Purpose, Script};

pub const DORMANT_UNTIL_MS: u64 = limits::COUNT_END;

type Compile<'a> = &'a mut dyn FnMut(Purpose, &str, &str) -> Result<Script, Error>;

/// What an owner checks of a record at a restore, beyond what the file's reader can.
pub fn check_record(line: &Line, compile: Compile) -> Result<(), Error> {
    let mut check_code = |name, source| compile(Purpose::Restore, name, source).map(drop);
    match line {
        Line::Handler { object, frame, .. } => frame::HandlerFrame::decode(object, frame).map(drop),
        Line::Script(script) => script.versions.iter().try_for_each(|source| check_code(&script.name, source)),
        Line::Source(source) => check_code(&source.name, &source.text),
        _ => Ok(()),
    }
}

/// Whether a backup's suspended handler is an `_init` or an `_upgrade`.
pub fn is_frame_of_start(object: &Name, frame: &[u8]) -> Result<bool, Error> {
    frame::HandlerFrame::decode(object, frame).map(|(frame, margins)| frame.is_init && margins.orphan.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::backup;

    #[test]
    fn the_read_back_refuses_any_version_of_a_script_that_a_restore_could_not_compile() {
        let check = |older: &str| {
            let (creator, name, source) = ("cy".into(), "bell".into(), String::from("return {}"));
            let (previous, versions) = (Some(older.into()), vec![older.into(), source.clone()]);
            let script =
                backup::Script { creator, name, source, previous, versions, older: vec![], state_versions: vec![] };
            check_record(&Line::Script(script), &mut lanternfall_script::compile_for).is_ok()
        };
        assert_eq!(["return { ring = function() end }", "return {"].map(check), [true, false]);
    }

    #[test]
    fn a_file_with_code_under_the_new_rule_counts_as_new_whatever_its_header_says() {
        let format_with = |mark: &str| {
            let text = format!("return {{}}{mark}");
            let sources = vec![backup::Source { hash: 1, name: "bell".into(), text, is_unversioned: true }];
            let header = backup::file::Header { format: 6, ..Default::default() };
            let mut writer = backup::file::Writer::begin(Vec::new(), header).unwrap();
            writer.write_page(backup::Page { sources, ..Default::default() }).unwrap();
            backup::Restore::read(std::io::Cursor::new(writer.finish().unwrap().0)).unwrap().header.format
        };
        assert_eq!(["", lanternfall_model::source::KEEPS_TABLES_MARK].map(format_with), [6, 7]);
    }
}
