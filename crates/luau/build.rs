//! Compiles Luau in place of `mlua-sys`, which leaves its assertions on unless the environment says otherwise. Cargo
//! reads no `.cargo/config.toml` when it installs from a git URL, so only a build script can always say so.
//!
//! Then it makes the VM's library again, with [`PATCHES`] and `src/vm`, and compiles the bridge to Luau's parser.

mod patches;

use patches::PATCHES;
use std::fs;
use std::path::{Path, PathBuf};

/// Debug builds, and so the tests, still have the assertions. `-fwrapv` makes any overflow that a script can cause
/// give the same result in every build.
const FLAGS: &str = "-DNDEBUG -fwrapv -fomit-frame-pointer -fno-semantic-interposition";
/// As `mlua` expects.
const C_STACK_SLOTS: usize = 1_000_000;
const ADDITIONS: &str = "src/vm";
const STOCK_VM: &str = "luauvm";
const PATCHED_VM: &str = "luauvmpatched";

/// The folder of the VM's sources. `luau0-src` does not say where that is, but the files that `-MMD` leaves do.
fn vm_folder(built: &Path) -> PathBuf {
    let rule = files_in(built).into_iter().find(|file| file.to_string_lossy().ends_with("lvmexecute.d"));
    let rule = read(&rule.expect("the VM has been built")).replace("\\\n", "").replace("\\ ", " ");
    let (_, needs) = rule.split_once(".o: ").expect("it is a rule");
    needs.split_once("lvmexecute.cpp").expect("it names its source").0.trim_start().into()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).expect("the folder exists");
    let mut files = Vec::from_iter(entries.map(|entry| entry.expect("it can be listed").path()));
    files.sort();
    files
}

fn read(file: &Path) -> String {
    fs::read_to_string(file).expect("it was just listed")
}

fn patched(source: &Path) -> String {
    let patches = PATCHES.into_iter().flatten().filter(|(name, ..)| source.ends_with(name));
    let text = patches.fold(read(source), |text, (name, old, new)| {
        assert_eq!(text.matches(old).count(), 1, "{name} must have this once: {old}");
        text.replace(old, &new.replace("$0", old))
    });
    // No one turns on Luau's experiments, and each test of one would load a line of the processor's cache.
    let flags = text.split("LUAU_FASTFLAG").filter_map(|rest| Some(rest.split_once('(')?.1.split_once(')')?.0));
    let mut flags = Vec::from_iter(flags.map(|flag| format!("FFlag::{flag}")));
    flags.sort();
    flags.iter().rev().fold(text.clone(), |text, flag| text.replace(flag, "false"))
}

fn build_patched_vm(built: &Path) {
    let (stock, folder, mut vm) = (vm_folder(built), built.join("patched"), cc::Build::new());
    // As `luau0-src` sets them.
    vm.cpp(true).std("c++17").warnings(false).cargo_metadata(false).flags(FLAGS.split(' ')).out_dir(&folder);
    vm.define("LUAI_MAXCSTACK", &*C_STACK_SLOTS.to_string()).define("LUA_API", "extern \"C\"").flag("-fno-math-errno");
    if cfg!(debug_assertions) {
        vm.define("LUAU_ENABLE_ASSERT", None);
    }
    vm.includes(["../include", "../../Common/include"].map(|headers| stock.join(headers)));
    fs::create_dir_all(&folder).expect("the build's folder can be written");
    let core = read(&Path::new(ADDITIONS).join("additions.cpp"));
    for source in [files_in(ADDITIONS.as_ref()), files_in(&stock)].concat() {
        let name = source.file_name().expect("it is a file").to_string_lossy();
        fs::write(folder.join(&*name), patched(&source)).expect("the build's folder can be written");
        if name.ends_with(".cpp") && !core.contains(&format!("#include \"{name}\"")) {
            vm.file(folder.join(&*name));
        }
    }
    vm.compile(PATCHED_VM);
    println!("cargo:rustc-link-search=native={}", folder.display());
}

/// `src/syntax.cpp` needs the parser's headers, which lie beside the VM's sources.
fn build_syntax(built: &Path) {
    let mut syntax = cc::Build::new();
    syntax.cpp(true).std("c++17").warnings(false).flags(FLAGS.split(' ')).file("src/syntax.cpp");
    syntax.includes(["../../Ast/include", "../../Common/include"].map(|folder| vm_folder(built).join(folder)));
    syntax.compile("luausyntax");
}

#[allow(unsafe_code)]
fn main() {
    println!("cargo:rerun-if-changed=src/syntax.cpp");
    println!("cargo:rerun-if-changed={ADDITIONS}");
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
