//! The operator's pages found a cluster, replace a dead machine in both ways, and grow and shrink it. Each machine is an
//! address on loopback, and each start of a process gets an empty folder.

use crate::cluster::wait_for;
use crate::{blocks, printed, repository, shell};
use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Stdio};

const OPERATIONS: &str = "docs/operations.md";
const RECOVERY: &str = "docs/recovery.md";

struct Site {
    folder: tempfile::TempDir,
    /// What stands for the manual's `10.0.`. It differs between processes, since the ports are the manual's own.
    network: String,
    /// Each running `host` or `node`, by its command in the manual.
    running: BTreeMap<String, Child>,
    starts: usize,
}

impl Site {
    fn new() -> Site {
        let network = format!("127.{}.", 1 + std::process::id() % 250);
        Site { folder: tempfile::tempdir().unwrap(), network, running: BTreeMap::new(), starts: 0 }
    }

    fn on_loopback(&self, text: &str) -> String {
        text.replace("10.0.", &self.network).replace(" --bind 0.0.0.0", "")
    }

    #[track_caller]
    fn run(&mut self, commands: &str) {
        for command in commands.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let local = self.on_loopback(command);
            if command.starts_with("lanternfall host") || command.starts_with("lanternfall node") {
                self.starts += 1;
                let dir = format!("--dir data-{}", self.starts);
                let local = local.replace("--dir data", &dir).replace("--dir /var/lib/lanternfall", &dir);
                let mut start = shell(self.folder.path(), &format!("exec {local} 2>errors-{}", self.starts));
                self.running.insert(command.into(), start.stdout(Stdio::null()).spawn().unwrap());
            } else {
                let output = shell(self.folder.path(), &local).output().unwrap();
                assert!(output.status.success(), "`{command}`: {}", printed(output));
            }
        }
    }

    fn kill(&mut self, host: &str) {
        let start = format!("lanternfall host {host} ");
        let (_, mut process) = self.running.extract_if(.., |command, _| command.starts_with(&start)).next().unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
    }

    fn printed(&self, arguments: &str) -> String {
        let command = format!("lanternfall {arguments} --cluster cluster.json");
        printed(shell(self.folder.path(), &command).output().unwrap())
    }

    #[track_caller]
    fn wait_until_status_has(&self, line: &str) {
        assert!(fs::read_to_string(repository().join(RECOVERY)).unwrap().contains(line), "the manual lacks `{line}`");
        wait_for(line, || self.printed("status").lines().any(|it| it == line).then_some(()));
    }

    /// Waits until `status` counts the nodes so, and finds all those ready that are up. The world must still be whole.
    #[track_caller]
    fn settle(&self, count: &str) {
        wait_for(count, || {
            let status = self.printed("status");
            (status.starts_with(count) && !status.contains("not ready")).then_some(())
        });
        assert!(self.printed("get ada").contains("7 coins"));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for process in self.running.values_mut() {
            let _ = (process.kill(), process.wait());
        }
    }
}

#[track_caller]
fn block(page: &str, words: &str) -> String {
    blocks(page, "sh").into_iter().find(|block| block.contains(words)).expect(words)
}

#[test]
fn a_cluster_is_founded_mended_and_resized_as_the_manual_says() {
    let mut site = Site::new();
    let hosts = &blocks(OPERATIONS, "text")[0];
    fs::write(site.folder.path().join("hosts"), site.on_loopback(hosts)).unwrap();
    site.run(&block(OPERATIONS, "lanternfall credentials"));
    for host in hosts.lines().filter_map(|line| line.split_whitespace().next()) {
        site.run(&block(OPERATIONS, "host 10.0.0.1").replace("10.0.0.1", host));
    }
    site.run(&block(OPERATIONS, "lanternfall found"));
    site.run("lanternfall spawn ada --item coins=7 --cluster cluster.json");
    site.settle("10 of 10 nodes up");
    site.wait_until_status_has("no shard waits, and every node is ready");

    site.kill("10.0.0.2");
    site.settle("8 of 10 nodes up");
    site.wait_until_status_has("no shard waits for a node");
    site.run(&block(RECOVERY, "host 10.0.0.2"));
    site.settle("10 of 10 nodes up");

    site.kill("10.0.0.2");
    site.run(&block(RECOVERY, "--join"));
    site.settle("10 of 12 nodes up");
    site.run(&block(RECOVERY, "drain 3 8"));
    site.settle("10 of 10 nodes up");
    let told = fs::read_to_string(site.folder.path().join(format!("errors-{}", site.starts))).unwrap();
    assert!(told.contains(&site.on_loopback("the certificate does not name 10.0.0.3")), "{told}");
    let mut check = shell(site.folder.path(), &site.on_loopback(&block(OPERATIONS, "/readyz")));
    check.env("PATH", std::env::var_os("PATH").unwrap());
    wait_for("/readyz", || check.status().unwrap().success().then_some(()));

    site.run(&block(OPERATIONS, "host 10.0.2.2"));
    site.run(&block(OPERATIONS, "--attach"));
    site.settle("14 of 14 nodes up");
    site.run(&block(OPERATIONS, "lanternfall drain"));
    site.settle("13 of 13 nodes up");

    site.kill("10.0.1.2");
    site.settle("11 of 13 nodes up");
    // A node is declared lost only once it has been silent for a while.
    let declare = site.on_loopback(&block(RECOVERY, "--lost"));
    wait_for("the declaration", || shell(site.folder.path(), &declare).status().unwrap().success().then_some(()));
    site.settle("11 of 11 nodes up");
}
