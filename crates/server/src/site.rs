//! Where this node runs: its machine and its folder. The log lets a node that has stayed at its site rejoin sooner.
//!
//! Two processes that could run side by side must never have the same site. To take a restart for a move only costs a wait.

use crate::disk::Folder;
use lanternfall_log::Site;
use std::os::unix::fs::MetadataExt;
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_64;

/// It outlasts a reboot, and a hypervisor gives each clone its own. Clones share `/etc/machine-id`.
const HARDWARE_UUID: &str = "/sys/class/dmi/id/product_uuid";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Boards whose makers have set no UUID share these.
const PLACEHOLDERS: [&str; 5] = [
    "00000000-0000-0000-0000-000000000000",
    "ffffffff-ffff-ffff-ffff-ffffffffffff",
    "03000200-0400-0500-0006-000700080009",
    "00020003-0004-0005-0006-000700080009",
    "12345678-1234-5678-90ab-cddeefaabbcc",
];

pub fn of(folder: &Folder) -> io::Result<Site> {
    let Some(machine) = machine(|path| fs::read_to_string(path).ok()) else { return Ok(Site(getrandom::u64()?)) };
    let locked = folder.metadata()?;
    Ok(Site(xxh3_64(format!("{machine} {} {}", locked.dev(), locked.ino()).as_bytes())))
}

fn machine(read: impl Fn(&str) -> Option<String>) -> Option<String> {
    let is_own = |id: &String| id.len() == PLACEHOLDERS[0].len() && !PLACEHOLDERS.contains(&id.as_str());
    [HARDWARE_UUID, BOOT_ID].into_iter().filter_map(read).map(|id| id.trim().to_lowercase()).find(is_own)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_site_through_a_restart_or_a_renaming_and_a_copy_in_its_place_has_another() {
        let dir = tempfile::tempdir().unwrap();
        let site = |name: &str| of(&Folder::open(&dir.path().join(name)).unwrap()).unwrap();
        let first = site("node");
        assert_eq!(site("node"), first);
        fs::rename(dir.path().join("node"), dir.path().join("renamed")).unwrap();
        assert_eq!(site("renamed"), first);
        assert_ne!(site("node"), first);
    }

    #[test]
    fn the_boot_id_names_a_machine_whose_uuid_is_hidden_or_shared() {
        let (uuid, boot_id) = ("4c4c4544-0042-3510-8052-b4c04f4e3232", "5b1f0c4e-7a52-4d0b-9a53-6c1de0a4f2b7");
        let with_uuid = |uuid: Option<&str>| {
            machine(|path| if path == BOOT_ID { Some(boot_id) } else { uuid }.map(|id| format!("{id}\n")))
        };
        assert_eq!(with_uuid(Some(uuid)).unwrap(), uuid);
        for unfit in [None, Some("Not Settable"), Some("FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF"), Some(PLACEHOLDERS[2])] {
            assert_eq!(with_uuid(unfit).unwrap(), boot_id);
        }
        assert_eq!(machine(|_| None), None);
    }
}
