//! Which module a path in `require` means, and which file holds it. The rules are Luau's own.
//!
//! A module's name is its path from the script's folder, with no ending, such as `lib/prices` or `../shared/words`. So
//! all paths to one module give one name, and it loads once.

use crate::{Code, Error, check_name};
use std::path::{Path, PathBuf};

pub const PATH_BYTES: usize = 200;
const ENDINGS: [&str; 2] = ["luau", "lua"];

/// The module that `path` means in the module `asker`, or else in the script. None if no module could have that path.
pub fn resolve(asker: Option<&str>, path: &str) -> Option<String> {
    if path.len() > PATH_BYTES {
        return None;
    }
    let mut parts = Vec::from_iter(asker.iter().flat_map(|asker| asker.split('/')));
    let steps = match path.split_once('/')? {
        ("@self", rest) => rest,
        ("." | "..", _) => {
            parts.pop();
            path
        }
        _ => return None,
    };
    for step in steps.split('/') {
        match step {
            "." => {}
            ".." if parts.last().is_some_and(|last| *last != "..") => _ = parts.pop(),
            _ => parts.push(step),
        }
    }
    Some(parts.join("/"))
}

fn is_its_folders() -> Error {
    Code::Invalid.because("an init file is its folder's module, so require the folder")
}

pub fn check_module_name(module: &str) -> Result<(), Error> {
    if module.len() > PATH_BYTES {
        return Err(Code::Limit.because(format!("a module's path is longer than {PATH_BYTES} bytes")));
    }
    // Under a second name it would load twice, and its own paths would start from the wrong folder.
    if module.ends_with("/init") {
        return Err(is_its_folders());
    }
    module.split('/').try_for_each(|part| check_name("module", part))
}

/// The folder whose module this file is, if it is an `init` file.
pub fn folder_of_init(file: &Path) -> Option<PathBuf> {
    let is_init = file.file_stem()? == "init" && ENDINGS.contains(&file.extension()?.to_str()?);
    let folder = file.parent().filter(|_| is_init)?;
    if folder.file_name().is_some() { Some(folder.into()) } else { folder.join(".").canonicalize().ok() }
}

/// The files that could be the module of this path, without looking inside a folder.
fn files_named(path: &Path) -> impl Iterator<Item = PathBuf> {
    ENDINGS.into_iter().map(|ending| path.with_added_extension(ending)).filter(|file| file.is_file())
}

fn require_one_meaning(meanings: &[PathBuf]) -> Result<(), Error> {
    let [one, other, ..] = meanings else { return Ok(()) };
    let (one, other) = (one.display(), other.display());
    Err(Code::Invalid.because(format!("it could mean {one} or {other}, which Luau refuses too; remove or rename one")))
}

/// The file of a module of the scripts in `folder`. If there is none, it is the one to name as missing.
pub fn module_file(folder: &Path, module: &str) -> Result<PathBuf, Error> {
    if module.rsplit('/').next() == Some("..") {
        return Err(Code::Invalid.because("end the path with the name of the module's file or folder"));
    }
    let (mut path, mut meanings) = (folder.to_owned(), Vec::new());
    // Luau refuses a name with two meanings at every step down, and not only at the last.
    for step in module.split('/') {
        path.push(step);
        meanings = Vec::from_iter(files_named(&path).filter(|_| step != ".." && step != "init"));
        if path.is_dir() {
            let inits = Vec::from_iter(files_named(&path.join("init")).filter(|_| step != ".."));
            meanings.extend(if inits.is_empty() { vec![path.join("")] } else { inits });
        }
        require_one_meaning(&meanings)?;
    }
    match meanings.pop().filter(|meaning| meaning.is_file()) {
        Some(file) => Ok(file),
        None if path.ends_with("init") => Err(is_its_folders()),
        None => Ok(path.with_added_extension(ENDINGS[0])),
    }
}
