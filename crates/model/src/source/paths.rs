//! Which module a path in `require` means, and which file holds it. The rules are Luau's own.
//!
//! A module's name is its path from the script's folder, with no ending, such as `lib/prices` or `../shared/words`. So
//! all paths to one module give one name, and it loads once.

use crate::{Code, Error, check_name};
use std::path::{Path, PathBuf};

pub const PATH_BYTES: usize = 200;
/// What follows a module's name in its file's, in the order in which they are tried.
const ENDINGS: [&str; 4] = [".luau", ".lua", "/init.luau", "/init.lua"];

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

pub fn check_module_name(module: &str) -> Result<(), Error> {
    if module.len() > PATH_BYTES {
        return Err(Code::Limit.because(format!("a module's path is longer than {PATH_BYTES} bytes")));
    }
    // Under a second name it would load twice, and its own paths would start from the wrong folder.
    if module.ends_with("/init") {
        return Err(Code::Invalid.because("an init file is its folder's module, so require the folder"));
    }
    module.split('/').try_for_each(|part| check_name("module", part))
}

/// The file of a module of the scripts in `folder`. If there is none, it is the one to name as missing.
pub fn module_file(folder: &Path, module: &str) -> PathBuf {
    let files = ENDINGS.map(|ending| folder.join(format!("{module}{ending}")));
    files.iter().find(|file| file.is_file()).unwrap_or(&files[0]).clone()
}
