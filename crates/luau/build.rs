//! Compiles Luau in place of `mlua-sys`, which leaves its assertions on unless the environment says otherwise. Cargo
//! reads no `.cargo/config.toml` when it installs from a git URL, so only a build script can always say so.
//!
//! Then it makes the VM's library again, with [`PATCHES`], and compiles the bridge to Luau's parser.

mod patches;

use patches::PATCHES;
use std::fs;
use std::path::{Path, PathBuf};

/// Debug builds, and so the tests, still have the assertions. `-fwrapv` makes any overflow that a script can cause
/// give the same result in every build.
const FLAGS: &str = "-DNDEBUG -fwrapv -fomit-frame-pointer -fno-semantic-interposition";
/// As `mlua` expects.
const C_STACK_SLOTS: usize = 1_000_000;
const STOCK_VM: &str = "luauvm";
const PATCHED_VM: &str = "luauvmpatched";

/// Each of the VM's sources, and its object. `luau0-src` does not say where they are, but the files that `-MMD` leaves do.
fn vm_files(built: &Path) -> Vec<(PathBuf, PathBuf)> {
    let files = fs::read_dir(built).expect("Luau has been built").map(|entry| entry.expect("it can be listed").path());
    let compiled = files.filter(|file| file.extension().is_some_and(|it| it == "d")).map(|file| {
        let rule = fs::read_to_string(&file).expect("the compiler wrote it").replace("\\\n", "").replace("\\ ", " ");
        let (source, _) =
            rule.split_once(".o: ").and_then(|(_, needs)| needs.split_once(".cpp")).expect("it is a rule");
        (PathBuf::from(format!("{}.cpp", source.trim_start())), file.with_extension("o"))
    });
    let mut files =
        Vec::from_iter(compiled.filter(|(source, _)| source.parent().is_some_and(|it| it.ends_with("VM/src"))));
    files.sort();
    files
}

/// A patched copy of the source in `folder`, unless it has no patches.
fn patched(source: &Path, folder: &Path) -> Option<PathBuf> {
    let mut patches = PATCHES.iter().filter(|(name, ..)| source.ends_with(name)).peekable();
    let copy = folder.join(patches.peek()?.0);
    let text = patches.fold(fs::read_to_string(source).expect("it was just compiled"), |text, (name, old, new)| {
        assert_eq!(text.matches(old).count(), 1, "{name} must have this once: {old}");
        text.replace(old, new)
    });
    fs::write(&copy, text).expect("the build's folder can be written");
    Some(copy)
}

fn build_patched_vm(built: &Path) {
    let (files, mut vm) = (vm_files(built), cc::Build::new());
    // As `luau0-src` sets them.
    vm.cpp(true).std("c++17").warnings(false).cargo_metadata(false).flags(FLAGS.split(' ')).out_dir(built);
    vm.define("LUAI_MAXCSTACK", &*C_STACK_SLOTS.to_string()).define("LUA_API", "extern \"C\"");
    if cfg!(debug_assertions) {
        vm.define("LUAU_ENABLE_ASSERT", None);
    }
    vm.includes(["", "../include", "../../Common/include"].map(|folder| files[0].0.with_file_name(folder)));
    for (source, object) in files {
        match patched(&source, built) {
            Some(copy) => vm.file(copy),
            None => vm.object(object),
        };
    }
    vm.compile(PATCHED_VM);
}

/// `src/syntax.cpp` needs the parser's headers, which lie beside the VM's sources.
fn build_syntax(built: &Path) {
    let vm_source = &vm_files(built)[0].0;
    let mut syntax = cc::Build::new();
    syntax.cpp(true).std("c++17").warnings(false).flags(FLAGS.split(' ')).file("src/syntax.cpp");
    syntax.includes(["../../Ast/include", "../../Common/include"].map(|folder| vm_source.with_file_name(folder)));
    syntax.compile("luausyntax");
}

#[allow(unsafe_code)]
fn main() {
    println!("cargo:rerun-if-changed=src/syntax.cpp");
    // SAFETY: there is no other thread yet.
    unsafe { std::env::set_var("LUAU_CXXFLAGS", format!("{FLAGS} -MMD")) };
    let built = luau0_src::Build::new().set_max_cstack_size(C_STACK_SLOTS).build();
    build_patched_vm(built.lib_dir());
    build_syntax(built.lib_dir());
    println!("cargo:rustc-link-search=native={}", built.lib_dir().display());
    // Whole, because `mlua-sys` may come after them on the linker's command line.
    for library in built.libs().iter().map(|library| if library == STOCK_VM { PATCHED_VM } else { library }) {
        println!("cargo:rustc-link-lib=static:+whole-archive={library}");
    }
    println!("cargo:rustc-link-lib=stdc++");
}
