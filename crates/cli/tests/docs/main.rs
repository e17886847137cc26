//! The manual's code is the examples' code, the examples pass their tests, and the manual's commands print what it
//! shows. In a `console` block, `…` stands for any text within a line.

#[path = "../cluster/mod.rs"]
mod cluster;
mod runbook;

use cluster::{Cluster, lanternfall};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The README and all of `docs`, by their paths in the repository.
fn pages() -> Vec<String> {
    let files = fs::read_dir(repository().join("docs")).unwrap();
    let paths = files.map(|file| format!("docs/{}", file.unwrap().file_name().display()));
    paths.filter(|path| path.ends_with(".md")).chain(["README.md".into()]).collect()
}

fn blocks(page: &str, language: &str) -> Vec<String> {
    let text = fs::read_to_string(repository().join(page)).unwrap();
    let opening = format!("```{language}\n");
    text.split(&opening).skip(1).map(|rest| rest.split("```").next().unwrap().into()).collect()
}

/// A shell in that folder, which finds no program but this build's.
fn shell(folder: &Path, command: &str) -> Command {
    let programs = Path::new(env!("CARGO_BIN_EXE_lanternfall")).parent().unwrap();
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).env("PATH", programs).current_dir(folder);
    shell
}

fn printed(output: Output) -> String {
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('…') else { return pattern == text };
    let Some(tail) = text.strip_prefix(start) else { return false };
    (0..=tail.find('\n').unwrap_or(tail.len())).filter_map(|at| tail.get(at..)).any(|tail| matches(rest, tail))
}

#[test]
fn the_luau_in_the_manual_is_from_the_examples() {
    let files = fs::read_dir(repository().join("examples")).unwrap();
    let examples: Vec<_> = files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    for page in pages() {
        for block in blocks(&page, "luau") {
            assert!(examples.iter().any(|example| example.contains(&block)), "{page} has untested code:\n{block}");
        }
    }
}

/// A reader keeps one demo world from page to page.
#[test]
fn no_two_pages_make_the_same_object() {
    let mut makers = BTreeMap::new();
    for page in pages() {
        let code = ["console", "sh", "python"].map(|language| blocks(&page, language).concat()).concat();
        let rests = ["lanternfall spawn ", ".create(\""].into_iter().flat_map(|start| code.split(start).skip(1));
        for id in rests.filter_map(|rest| rest.split([' ', '\n', '"']).next()) {
            assert_eq!(makers.insert(id.to_owned(), page.clone()), None, "{page} makes {id} too");
        }
    }
}

fn anchors(page: &Path) -> Vec<String> {
    let text = fs::read_to_string(page).unwrap().to_lowercase();
    let headings = text.lines().filter(|line| line.starts_with('#')).map(|line| line.trim_start_matches('#').trim());
    headings.map(|it| it.replace(' ', "-").replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), "")).collect()
}

#[test]
fn every_link_leads_somewhere() {
    let others = ["CHANGELOG.md", "journal/README.md"].map(String::from);
    let mut broken = Vec::new();
    for page in pages().into_iter().chain(others).map(|page| repository().join(page)) {
        let text = fs::read_to_string(&page).unwrap();
        let links = text.split("](").skip(1).map(|rest| rest.split(')').next().unwrap());
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !target.exists() || (!anchor.is_empty() && !anchors(&target).contains(&anchor.into())) {
                broken.push(format!("{}: {link}", page.file_name().unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_examples_are_clean_and_pass_their_tests() {
    for arguments in [&["check", "examples", "crates/cli/demo"][..], &["test", "examples"]] {
        let output = lanternfall().args(arguments).current_dir(repository()).output().unwrap();
        assert!(output.status.success(), "{}", printed(output));
    }
}

/// Runs a page's commands in a shell, in a folder where `lanternfall demo` is running. `new-cluster.json` is an empty world.
fn follow(page: &str) {
    let cluster = Cluster::start_demo();
    let folder = tempfile::tempdir().unwrap();
    for (name, target) in [
        (".lanternfall", cluster.dir().to_owned()),
        ("examples", repository().join("examples")),
        ("bell.luau", repository().join("examples/bell.luau")),
    ] {
        std::os::unix::fs::symlink(target, folder.path().join(name)).unwrap();
    }
    let blocks = blocks(page, "console");
    let empty = blocks.concat().contains("new-cluster.json").then(|| Cluster::start(4));
    if let Some(empty) = &empty {
        fs::copy(empty.path(), folder.path().join("new-cluster.json")).unwrap();
    }
    for step in blocks.iter().flat_map(|block| block.split("$ ").skip(1)) {
        let (command, expected) = step.split_once('\n').unwrap();
        let got = printed(shell(folder.path(), command).output().unwrap());
        assert!(matches(expected, &got), "{page}: `{command}` printed\n{got}and not\n{expected}");
    }
}

macro_rules! follow_pages {
    ($($test:ident: $page:literal,)*) => {
        $(#[test]
        fn $test() {
            follow($page);
        })*

        #[test]
        fn every_page_with_a_console_block_is_followed() {
            for page in pages() {
                assert_eq!([$($page),*].contains(&&*page), !blocks(&page, "console").is_empty(), "{page}");
            }
        }
    };
}

follow_pages! {
    the_readme_can_be_followed: "README.md",
    the_tutorial_can_be_followed: "docs/tutorial.md",
    the_guide_can_be_followed: "docs/guide.md",
    the_command_line_page_can_be_followed: "docs/cli.md",
    the_security_page_can_be_followed: "docs/security.md",
    the_page_on_things_can_be_followed: "docs/things.md",
    the_page_on_backups_can_be_followed: "docs/backups.md",
    the_page_on_the_archive_can_be_followed: "docs/archive.md",
    the_page_on_mending_can_be_followed: "docs/mending.md",
    the_page_on_capacity_can_be_followed: "docs/capacity.md",
    the_page_on_metrics_can_be_followed: "docs/metrics.md",
}

/// Some `sh` blocks need Kubernetes, or take hours. `--help` comes last, so any unknown option before it is an error.
#[test]
fn the_program_knows_every_command_and_option_in_a_shell_block() {
    let folder = tempfile::tempdir().unwrap();
    for page in pages() {
        let text = blocks(&page, "sh").concat();
        for line in text.lines().map(str::trim).filter(|line| line.starts_with("lanternfall ")) {
            let command = format!("{} --help", line.split(['#', '>']).next().unwrap());
            let output = shell(folder.path(), &command).output().unwrap();
            assert!(output.status.success(), "{page}: `{line}`: {}", printed(output));
        }
    }
}
