//! A script's source, with the modules that it requires.
//!
//! Whoever deploys a script finds its modules and joins them to it in one text, a *bundle*. The cluster hashes, stores,
//! backs up and compiles only that text, so a module's code is fixed at deploy and running it needs no other server.
//! Each module follows a line that starts with NUL, which no Luau source may hold, and comes after those that it requires.

mod paths;
mod tokens;

pub use paths::{PATH_BYTES, check_module_name, folder_of_init, module_file, resolve};
pub use tokens::{Token, tokens};

use crate::{Code, Error, Name, limits, whole};

const MODULE_MARK: &str = "\0module ";
/// Deleting a script deploys this in its place.
pub const DELETED_SOURCE: &str = "-- This script has been deleted.\nreturn {}\n";

/// In a backup, this follows the source of a script whose tables last across turns. No source may hold a NUL of its own.
pub const KEEPS_TABLES_MARK: &str = "\0keeps tables";

/// This may follow that mark, and is followed by a list of the versions that the script has dropped.
pub const DROPPED_MARK: &str = "\0dropped";

/// A source up to that mark, and the list.
pub fn split_off_dropped(source: &str) -> (&str, &str) {
    source.rsplit_once(DROPPED_MARK).filter(|(rest, _)| rest.ends_with(KEEPS_TABLES_MARK)).unwrap_or((source, ""))
}

/// A source without either mark.
pub fn unmarked(source: &str) -> &str {
    split_off_dropped(source).0.strip_suffix(KEEPS_TABLES_MARK).unwrap_or(source)
}

/// A creator's deleted script keeps its objects from running the operator's of that name. So objects that are made afterwards
/// get a *later* kind, whose name has one more of these.
pub const LATER: char = '+';

/// The script that a kind's name stands for.
pub fn plain_name(name: &str) -> &str {
    name.trim_end_matches(LATER)
}

/// A file's text as if it had been saved with no byte order mark, and with LF at the end of each line.
pub fn tidy(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n")
}

/// The script's own part of a bundle.
pub fn own_text(bundle: &str) -> &str {
    bundle.split_once(MODULE_MARK).map_or(bundle, |(own, _)| own)
}

/// The names and texts of a bundle's modules, in the order in which they load.
pub fn modules(bundle: &str) -> impl Iterator<Item = (&str, &str)> {
    bundle.split(MODULE_MARK).skip(1).map(|module| module.split_once('\n').unwrap_or((module, "")))
}

/// Tells one text of a module from another.
pub fn digest(text: &str) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(text.as_bytes()))
}

/// The modules that the module `asker`, or else the script, names in calls like `require("./name")`, each with its line.
pub fn requires(asker: Option<&str>, tokens: &[(u32, Token)]) -> Vec<(u32, String)> {
    required_paths(tokens).into_iter().filter_map(|(line, path)| Some((line, resolve(asker, path)?))).collect()
}

/// The paths in those calls, as they are written.
pub fn required_paths<'a>(tokens: &[(u32, Token<'a>)]) -> Vec<(u32, &'a str)> {
    let required = |at: usize| match &tokens[at..] {
        _ if at > 0 && matches!(tokens[at - 1].1, Token::Sign(b'.' | b':')) => None,
        [
            (line, Token::Word("require")),
            (_, Token::Sign(b'(')),
            (_, Token::Text(path)),
            (_, Token::Sign(b')')),
            ..,
        ]
        | [(line, Token::Word("require")), (_, Token::Text(path)), ..] => Some((*line, *path)),
        _ => None,
    };
    (0..tokens.len()).filter_map(required).collect()
}

/// A script or module whose own modules are still being found.
struct Open {
    name: Name,
    text: String,
    /// The next is the last.
    requires: Vec<(u32, Name)>,
}

/// Makes a bundle. Give `add` the text of each module that `wanted` names, until it names none.
///
/// An error's message starts with `name:line:`, for the script or a module.
pub struct Bundler {
    /// The script, then a module that it requires, and so on.
    open: Vec<Open>,
    done: Vec<Open>,
    bytes: usize,
}

fn fault(code: Code, name: &str, line: u32, problem: impl std::fmt::Display) -> Error {
    code.because(format!("{name}:{line}: {problem}"))
}

impl Bundler {
    pub fn new(name: &str, text: &str) -> Result<Bundler, Error> {
        let mut bundler = Bundler { open: Vec::new(), done: Vec::new(), bytes: 0 };
        bundler.begin(name.into(), text).map(|()| bundler)
    }

    fn begin(&mut self, name: Name, text: &str) -> Result<(), Error> {
        self.bytes += text.len();
        if self.bytes > limits::SOURCE_BYTES {
            let most = limits::SOURCE_BYTES;
            return Err(fault(
                Code::Limit,
                &name,
                1,
                format_args!("the source, with its modules, is larger than {most} bytes"),
            ));
        }
        if let Some(at) = text.find('\0') {
            return Err(fault(Code::Invalid, &name, text[..=at].lines().count() as u32, "the source has a NUL byte"));
        }
        let tokens = tokens(text);
        for (line, token) in &tokens {
            if let Token::Number(number) = token
                && whole::loses_digits(&number.replace('_', ""))
            {
                return Err(fault(Code::Invalid, &name, *line, whole::too_large(number).message));
            }
        }
        let mut wanted = Vec::new();
        let is_module = !self.open.is_empty();
        for (line, module) in requires(is_module.then_some(&name), &tokens) {
            check_module_name(&module).map_err(|error| fault(error.code, &name, line, error.message))?;
            wanted.push((line, Name::new(module)));
        }
        wanted.reverse();
        self.open.push(Open { name, text: text.into(), requires: wanted });
        Ok(())
    }

    pub fn wanted(&mut self) -> Option<Name> {
        loop {
            let (is_script, innermost) = (self.open.len() == 1, self.open.last_mut()?);
            match innermost.requires.last() {
                Some((_, module)) if self.done.iter().any(|done| done.name == *module) => _ = innermost.requires.pop(),
                Some((_, module)) => return Some(module.clone()),
                None if is_script => return None,
                None => self.done.extend(self.open.pop()),
            }
        }
    }

    /// Takes the text of the module that `wanted` has just named, or why it cannot be had.
    pub fn add(&mut self, text: Result<&str, Error>) -> Result<(), Error> {
        let asker = self.open.last_mut().expect("the script stays open");
        let (asker, (line, module)) = (asker.name.clone(), asker.requires.pop().expect("a module is wanted"));
        let cannot = |code, why: &str| fault(code, &asker, line, format_args!("cannot require ./{module}: {why}"));
        if self.open.iter().any(|open| open.name == module) {
            return Err(cannot(Code::Invalid, "modules may not require each other in a circle"));
        }
        // It is the script that is at fault, and not the thing that the request names.
        let code = |error: &Error| if error.code == Code::NotFound { Code::Invalid } else { error.code };
        let text = text.map_err(|error| cannot(code(&error), &error.message))?;
        self.bytes += MODULE_MARK.len() + module.len() + 1;
        self.begin(module, text)
    }

    pub fn finish(mut self) -> String {
        let mut bundle = self.open.swap_remove(0).text;
        self.done.iter().for_each(|module| bundle.extend([MODULE_MARK, &module.name, "\n", &module.text]));
        bundle
    }
}
