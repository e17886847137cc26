//! A backup's objects and stores, from a file or from an archive.

use super::erased::Erasures;
use crate::everyday::archive::chain::Moment;
use crate::everyday::backup::restore::check_time;
use crate::everyday::backup::{aside, progress};
use crate::everyday::load;
use anyhow::{Context, Result, ensure};
use lanternfall_model::archive::Part;
use lanternfall_model::backup::file::Line;
use lanternfall_model::backup::records::{Kind, Records};
use lanternfall_model::backup::{Object, Plans, StorePart};
use lanternfall_model::source::plain_name;
use lanternfall_model::{Code, Name, Set, check_id};
use std::fs::File;
use std::path::Path;

pub struct Saved(Records<File>);

impl Saved {
    /// A damaged backup is refused here.
    pub fn open(path: &Path, at_ms: Option<u64>) -> Result<Saved> {
        Ok(Saved::open_without(path, at_ms, &Erasures::default())?.0)
    }

    /// Leaves out the data of the players who were erased after the backup, and returns their names.
    pub fn open_without(path: &Path, at_ms: Option<u64>, erasures: &Erasures) -> Result<(Saved, Vec<Name>)> {
        let (file, erased) = match path.is_dir() {
            true => {
                Moment::choose(path, at_ms)?.assemble(Part::WHOLE, erasures).map(|it| (it.file, it.erased.avatars))?
            }
            false => (load::open(path).with_context(|| format!("cannot read {}", path.display()))?, Vec::new()),
        };
        let records = Records::check(file)?;
        check_time(&records.header, at_ms).map(|()| (Saved(records), erased))
    }

    /// The id of its world, which a file of version 0.4.0 does not have.
    pub fn world(&self) -> Option<u32> {
        self.0.header.world
    }

    pub fn unix_ms(&self) -> u64 {
        self.0.header.unix_ms.try_into().unwrap_or(0)
    }

    /// Goes through the objects that a client can name, so not the feeds and the regions' lists of avatars. `pick` runs on all
    /// cores, and `take` says whether to go on.
    pub fn objects<T: Send>(
        &mut self,
        pick: impl Fn(Name, Object) -> Option<T> + Sync,
        take: impl FnMut(T) -> bool,
    ) -> Result<()> {
        self.objects_with_plans(|id, object, _| pick(id, object), take)
    }

    pub fn objects_with_plans<T: Send>(
        &mut self,
        pick: impl Fn(Name, Object, Plans) -> Option<T> + Sync,
        take: impl FnMut(T) -> bool,
    ) -> Result<()> {
        let pick = |line, picked: &mut Vec<T>| {
            if let Line::Object { id, mut contents, plans } = line
                && check_id(&id).is_ok()
            {
                contents.script = contents.script.map(|script| plain_name(&script).into());
                picked.extend(pick(id, contents, plans.unwrap_or_default()));
            }
        };
        self.pass(Kind::Object, pick, take)
    }

    /// The same for the parts of their stores.
    pub fn stores<T: Send>(
        &mut self,
        pick: impl Fn(Name, StorePart) -> Vec<T> + Sync,
        take: impl FnMut(T) -> bool,
    ) -> Result<()> {
        let pick = |line, picked: &mut Vec<T>| {
            if let Line::Store { object, part } = line
                && check_id(&object).is_ok()
            {
                picked.extend(pick(object, part));
            }
        };
        self.pass(Kind::Store, pick, take)
    }

    /// Gives the object of each suspended handler of these objects, and whether that handler is an `_init` or an `_upgrade`.
    pub fn handlers_of(&mut self, ids: &Set<Name>) -> Result<Vec<(Name, bool)>> {
        let pick = |line, picked: &mut Vec<_>| {
            if let Line::Handler { object, frame, .. } = line
                && ids.contains(&object)
            {
                picked.push(lanternfall_world::is_frame_of_start(&object, &frame).map(|is_start| (object, is_start)));
            }
        };
        let mut found = Vec::new();
        self.pass(Kind::Handler, pick, |handler| {
            found.push(handler);
            true
        })?;
        Ok(found.into_iter().collect::<Result<_, _>>()?)
    }

    fn pass<T: Send>(
        &mut self,
        kind: Kind,
        pick: impl Fn(Line, &mut Vec<T>) + Sync,
        mut take: impl FnMut(T) -> bool,
    ) -> Result<()> {
        let progress = progress(self.0.block_count() as u64);
        self.0.pass(kind, pick, |picked| {
            progress.inc(1);
            progress.suspend(|| picked.into_iter().all(&mut take))
        })?;
        progress.finish_and_clear();
        Ok(())
    }

    /// Fails if the passes have met records that they could not read.
    pub fn check_all_read(&self) -> Result<()> {
        let unread = &self.0.set_aside;
        aside::name(unread);
        ensure!(
            unread.is_empty(),
            Code::Partial.because(format!("{} records of the backup cannot be read", unread.len()))
        );
        Ok(())
    }
}
