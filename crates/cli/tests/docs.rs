//! The manual's code is the examples' code, the examples pass their tests, and the manual's commands print what it
//! shows. In a `console` block, `…` stands for any text within a line.

mod cluster;

use cluster::{Cluster, lanternfall};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn blocks(page: &str, language: &str) -> Vec<String> {
    let text = fs::read_to_string(repository().join(page)).unwrap();
    let opening = format!("```{language}\n");
    let blocks: Vec<_> = text.split(&opening).skip(1).map(|rest| rest.split("```").next().unwrap().into()).collect();
    assert!(!blocks.is_empty(), "{page} has no {language} block");
    blocks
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
    for page in ["README.md", "docs/tutorial.md", "docs/guide.md", "docs/recipes.md", "docs/script-api.md"] {
        for block in blocks(page, "luau") {
            assert!(examples.iter().any(|example| example.contains(&block)), "{page} has untested code:\n{block}");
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
    let pages = fs::read_dir(repository().join("docs")).unwrap().map(|file| file.unwrap().path());
    let others = ["README.md", "CHANGELOG.md", "journal/README.md"].map(|page| repository().join(page));
    let mut broken = Vec::new();
    for page in pages.filter(|page| page.extension().is_some_and(|it| it == "md")).chain(others) {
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

/// Runs a page's commands in a shell, in a folder where `lanternfall demo` is running.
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
    let programs = Path::new(env!("CARGO_BIN_EXE_lanternfall")).parent().unwrap();
    for block in blocks(page, "console") {
        for step in block.split("$ ").skip(1) {
            let (command, expected) = step.split_once('\n').unwrap();
            let mut shell = Command::new("/bin/sh");
            let got = printed(shell.args(["-c", command]).env("PATH", programs).current_dir(&folder).output().unwrap());
            assert!(matches(expected, &got), "{page}: `{command}` printed\n{got}and not\n{expected}");
        }
    }
}

#[test]
fn the_readme_can_be_followed() {
    follow("README.md");
}

#[test]
fn the_tutorial_can_be_followed() {
    follow("docs/tutorial.md");
}

#[test]
fn the_guide_can_be_followed() {
    follow("docs/guide.md");
}

#[test]
fn the_command_line_page_can_be_followed() {
    follow("docs/cli.md");
}

#[test]
fn the_security_page_can_be_followed() {
    follow("docs/security.md");
}
