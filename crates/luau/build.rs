//! Compiles Luau in place of `mlua-sys`, which leaves its assertions on unless the environment says otherwise. Cargo
//! reads no `.cargo/config.toml` when it installs from a git URL, so only a build script can always say so.

/// Debug builds, and so the tests, still have the assertions.
const FLAGS: &str = "-DNDEBUG -fomit-frame-pointer -fno-semantic-interposition";
/// As `mlua` expects.
const C_STACK_SLOTS: usize = 1_000_000;

#[allow(unsafe_code)]
fn main() {
    // SAFETY: there is no other thread yet.
    unsafe { std::env::set_var("LUAU_CXXFLAGS", FLAGS) };
    let built = luau0_src::Build::new().set_max_cstack_size(C_STACK_SLOTS).build();
    println!("cargo:rustc-link-search=native={}", built.lib_dir().display());
    // Whole, because `mlua-sys` may come after them on the linker's command line.
    built.libs().iter().for_each(|library| println!("cargo:rustc-link-lib=static:+whole-archive={library}"));
    println!("cargo:rustc-link-lib=stdc++");
}
