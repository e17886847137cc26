//! The facts that the sources show. A subject names its crate and not its file, so moving code changes nothing.
//!
//! | Subject | Facts |
//! |---|---|
//! | `type` | Each variant of a type that serde encodes, with its position and fields. A struct has one. |
//! | `alias` | What a name in one of those types stands for |
//! | `const` | A tag, a format's number, a limit, or a time on which leases rest |
//! | `code` | A digest of a function that encodes by hand, hashes, signs, or applies effects |

use crate::record::{Record, digest};
use quote::ToTokens;
use std::{fs, path::Path};
use syn::{Attribute, Block, Fields, Ident, ImplItem, Item};

const CRATES: [&str; 9] = ["model", "grid", "log", "script", "world", "client", "api", "gateway", "server"];
/// They go only from a core to the gateway in its own process.
const UNSHARED_TYPES: [&str; 3] = ["world Counters", "world Gauges", "world Status"];
const FILES_OF_CONSTANTS: [&str; 2] = ["model/src/limits.rs", "script/src/budget.rs"];
const WORDS_OF_CONSTANTS: [&str; 8] =
    ["LEASE", "PROMISE", "FORMAT", "VERSION", "MAGIC", "SPLIT_BITS", "PERIODS_MS", "PACKET_BYTES"];
const FILES_OF_CODE: [&str; 3] = ["grid/src/shorthand.rs", "grid/src/topology.rs", "model/src/changes/splices.rs"];
const NAMES_OF_CODE: [&str; 7] =
    ["serialize", "deserialize", "visit_seq", "to_stored", "from_stored", "try_apply", "class"];
const WORDS_OF_CODE: [&str; 5] = ["xxh3", "Xxh3", "hmac::", "_le_bytes", "_be_bytes"];

pub fn record(record: &mut Record) {
    let mut aliases = Vec::new();
    for name in CRATES {
        Reader { record, aliases: &mut aliases, crate_name: name }.folder(&crate::path(&format!("crates/{name}/src")));
    }
    let types = record.subjects().filter(|subject| subject.starts_with("type "));
    let text = Vec::from_iter(types.flat_map(|subject| record.facts(subject))).join(" ");
    let is_used = |alias: &str| text.split(|it: char| !it.is_alphanumeric()).any(|word| word == alias);
    aliases
        .iter()
        .filter(|(name, _)| is_used(name))
        .for_each(|(name, meaning)| record.add(format!("alias {name}"), meaning));
}

struct Reader<'a> {
    record: &'a mut Record,
    aliases: &'a mut Vec<(String, String)>,
    crate_name: &'a str,
}

/// Without comments or spaces.
fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace([' ', '\n'], "")
}

fn attributes(all: &[Attribute], name: &str) -> String {
    all.iter().filter(|attribute| attribute.path().is_ident(name)).map(text).collect()
}

fn variant(position: usize, name: &str, attrs: &[Attribute], fields: &Fields) -> String {
    let fields = fields
        .iter()
        .zip(fields.members())
        .map(|(field, name)| format!("; {}{}: {}", attributes(&field.attrs, "serde"), text(&name), text(&field.ty)));
    let fields: String = fields.filter(|field| !field.contains("serde(skip)")).collect();
    format!("{position:02} {name}{}{fields}", attributes(attrs, "serde"))
}

impl Reader<'_> {
    fn folder(&mut self, folder: &Path) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                self.folder(&path);
            } else if path.extension().is_some_and(|extension| extension == "rs") && !path.ends_with("tests.rs") {
                self.file(&path, &fs::read_to_string(&path).unwrap());
            }
        }
    }

    fn file(&mut self, path: &Path, source: &str) {
        let file = syn::parse_file(source).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        file.items.iter().for_each(|item| self.item(path, item));
    }

    fn item(&mut self, path: &Path, item: &Item) {
        match item {
            Item::Struct(it) => self.data_type(&it.ident, &it.attrs, [variant(0, "Self", &it.attrs, &it.fields)]),
            Item::Enum(it) => {
                let variants = it.variants.iter().enumerate().map(|(position, one)| {
                    variant(position, &text(&one.ident), &[&it.attrs[..], &one.attrs].concat(), &one.fields)
                });
                self.data_type(&it.ident, &it.attrs, variants);
                if it.variants.iter().any(|one| one.discriminant.is_some()) {
                    let tags = it.variants.iter().map(|one| text(&syn::Variant { attrs: Vec::new(), ..one.clone() }));
                    self.add("const", &text(&it.ident), Vec::from_iter(tags).join(" "));
                }
            }
            Item::Type(it) => self.aliases.push((text(&it.ident), text(&it.ty))),
            Item::Const(it) => self.constant(path, &it.ident, &text(&it.ty), &text(&it.expr)),
            Item::Fn(it) if attributes(&it.attrs, "test").is_empty() => {
                self.function(path, "", &it.sig.ident, &it.block)
            }
            Item::Impl(it) => {
                for member in &it.items {
                    if let ImplItem::Fn(method) = member {
                        self.function(path, &format!("{}::", text(&it.self_ty)), &method.sig.ident, &method.block);
                    }
                }
            }
            Item::Mod(it) if !attributes(&it.attrs, "cfg").contains("test") => {
                it.content.iter().flat_map(|(_, items)| items).for_each(|item| self.item(path, item));
            }
            _ => {}
        }
    }

    fn data_type(&mut self, name: &Ident, attrs: &[Attribute], variants: impl IntoIterator<Item = String>) {
        let derives = attributes(attrs, "derive");
        let (is_written, is_read) = (derives.contains("Serialize"), derives.contains("Deserialize"));
        // What a gateway only reads or only writes is the HTTP API, which has its own tests.
        let is_http = ["api", "gateway"].contains(&self.crate_name);
        let is_encoded = if is_http { is_written && is_read } else { is_written || is_read };
        if is_encoded && !UNSHARED_TYPES.contains(&format!("{} {name}", self.crate_name).as_str()) {
            variants.into_iter().for_each(|variant| self.add("type", &text(name), variant));
        }
    }

    fn constant(&mut self, path: &Path, name: &Ident, data_type: &str, value: &str) {
        let name = text(name);
        let is_shared = data_type == "u8"
            || FILES_OF_CONSTANTS.iter().any(|file| path.ends_with(file))
            || WORDS_OF_CONSTANTS.iter().any(|word| name.contains(word));
        if is_shared && name != "_" {
            self.add("const", &name, value);
        }
    }

    fn function(&mut self, path: &Path, owner: &str, name: &Ident, body: &Block) {
        let body = text(body);
        if NAMES_OF_CODE.iter().any(|known| name == known)
            || FILES_OF_CODE.iter().any(|file| path.ends_with(file))
            || WORDS_OF_CODE.iter().any(|word| body.contains(word))
        {
            self.add("code", &format!("{owner}{name}"), digest(body));
        }
    }

    fn add(&mut self, kind: &str, name: &str, fact: impl ToString) {
        self.record.add(format!("{kind} {} {name}", self.crate_name), fact);
    }
}

/// The record of a crate `world` that has only this source.
pub fn of_source(source: &str) -> Record {
    let mut record = Record::default();
    Reader { record: &mut record, aliases: &mut Vec::new(), crate_name: "world" }.file(Path::new("lib.rs"), source);
    record
}

#[test]
fn every_file_that_is_recorded_by_name_exists() {
    for file in FILES_OF_CONSTANTS.iter().chain(&FILES_OF_CODE) {
        assert!(crate::path("crates").join(file).exists(), "{file} has moved");
    }
}
