//! A script's file together with the files of its modules, which is what `check`, `deploy` and `test` work on.

use super::source::{Source, script_name};
use super::with_room_to_compile;
use lanternfall_model::source::Bundler;
use lanternfall_model::{Code, Error, Name, check_name};
use lanternfall_script::{Callees, Finding, Leaf};
use std::path::{Path, PathBuf};

#[derive(Clone, PartialEq)]
pub struct Program {
    pub name: String,
    /// The script's own, and then its modules'. Each is under the name that messages call it by.
    files: Vec<(String, Source)>,
    bundle: Result<String, Error>,
}

pub struct Problem<'a> {
    pub file: &'a Source,
    pub line: usize,
    pub message: String,
    /// As a cluster would put it.
    pub error: Error,
}

impl Program {
    /// Its modules are found from `source.path`, as Luau finds them.
    pub fn new(name: &str, source: Source) -> Program {
        let mut files = vec![(name.to_owned(), source)];
        let bundle = Bundler::new(name, &files[0].1.text).and_then(|mut bundler| {
            let refusal = |(line, problem)| Code::Invalid.because(format!("{name}:{line}: {problem}"));
            let folder = files[0].1.folder_of_modules().map_err(refusal)?;
            while let Some(module) = bundler.wanted() {
                match Source::read_module(&folder, &module) {
                    Ok(file) => bundler.add(Ok(&files.push_mut((module.into(), file)).1.text))?,
                    Err(cause) => bundler.add(Err(Code::NotFound.because(format!("{cause:#}"))))?,
                }
            }
            Ok(bundler.finish())
        });
        Program { name: name.to_owned(), files, bundle }
    }

    pub fn path(&self) -> &Path {
        &self.files[0].1.path
    }

    /// The file and line that a message starts with, and the rest of it.
    pub fn place_of<'a>(&self, message: &'a str) -> Option<(&Source, usize, &'a str)> {
        let (name, file) = self.files.iter().find(|(name, _)| message.starts_with(&format!("{name}:")))?;
        Source::place_in(message, name).map(|(line, rest)| (file, line, rest))
    }

    pub fn problems(&self) -> Vec<Problem<'_>> {
        match &self.bundle {
            Err(error) => self.located(vec![error.clone()]),
            Ok(bundle) => self.found_by(|| lanternfall_script::lint(&self.name, bundle)),
        }
    }

    /// Where handlers will run one at a time. `others` are the `callees` of the other scripts.
    pub fn notes(&self, others: &Callees) -> Vec<Problem<'_>> {
        self.bundle.as_ref().map_or(Vec::new(), |bundle| self.found_by(|| lanternfall_script::notes(bundle, others)))
    }

    pub fn callees(&self) -> Vec<(Name, Option<Leaf>)> {
        self.bundle.as_ref().map_or(Vec::new(), |bundle| with_room_to_compile(|| lanternfall_script::callees(bundle)))
    }

    fn found_by(&self, search: impl FnOnce() -> Vec<Finding> + Send) -> Vec<Problem<'_>> {
        self.located(with_room_to_compile(search).iter().map(|finding| finding.to_error(&self.name)).collect())
    }

    fn located(&self, errors: Vec<Error>) -> Vec<Problem<'_>> {
        let located = errors.into_iter().map(|error| {
            let (file, line, message) = self.place_of(&error.message).unwrap_or((&self.files[0].1, 1, &error.message));
            Problem { file, line, message: message.to_owned(), error: error.clone() }
        });
        located.collect()
    }

    /// What to deploy, unless `check` would refuse it.
    pub fn checked(&self) -> Result<&str, Error> {
        match self.problems().into_iter().next() {
            Some(problem) => Err(problem.error),
            None => self.bundle.as_deref().map_err(Error::clone),
        }
    }

    /// Whether it makes sense only inside another script. Any other problem is that of a script, and must be told.
    fn cannot_stand_alone(&self) -> bool {
        let Ok(bundle) = &self.bundle else { return true };
        check_name("script", &self.name).is_err()
            || with_room_to_compile(|| lanternfall_script::needs_a_script(&self.name, bundle))
    }

    /// The scripts among these files, and the mere modules: those that another requires, and that cannot be scripts.
    pub fn among(files: &[PathBuf], name: Option<&str>) -> anyhow::Result<(Vec<Program>, Vec<Program>)> {
        let read = |file: &PathBuf| Ok(Program::new(name.unwrap_or(&script_name(file)), Source::read(file)?));
        let programs = files.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
        let whole = programs.iter().filter(|program| program.bundle.is_ok());
        let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let modules: Vec<PathBuf> = whole.flat_map(|it| &it.files[1..]).map(|(_, file)| real(&file.path)).collect();
        Ok(programs.into_iter().partition(|it| !modules.contains(&real(it.path())) || !it.cannot_stand_alone()))
    }
}
