//! A disk that keeps only what POSIX promises.
//!
//! Writes stay in a cache until their file is synced, and names until the folder is. Killing a process leaves the
//! cache as it is. A power loss keeps any subset of the cached sectors, and the folder's changes up to some point. It
//! garbles some of those sectors whole, with whatever had been synced in them before.

use fastrand::Rng;
use lanternfall_log::Disk;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

const SECTOR: usize = 512;
const BLOCK: usize = 4096;

/// File contents. The zeros that a log writes ahead of itself take no room.
#[derive(Clone, Default)]
struct Content {
    head: Vec<u8>,
    len: usize,
}

impl Content {
    fn of(bytes: &[u8]) -> Content {
        let mut used = bytes.len();
        while used >= BLOCK && bytes[used - BLOCK..used] == [0; BLOCK] {
            used -= BLOCK;
        }
        Content { head: bytes[..used].to_vec(), len: bytes.len() }
    }

    fn write(&mut self, offset: usize, data: &Content) {
        let head_end = offset + data.head.len();
        if !data.head.is_empty() {
            self.head.resize(self.head.len().max(head_end), 0);
            self.head[offset..head_end].copy_from_slice(&data.head);
        }
        let zeros_end = (offset + data.len).min(self.head.len());
        self.head[head_end.min(zeros_end)..zeros_end].fill(0);
        self.len = self.len.max(offset + data.len);
    }

    fn into_bytes(mut self) -> Vec<u8> {
        self.head.resize(self.len, 0);
        self.head
    }
}

#[derive(Clone, Default)]
struct File {
    durable: Content,
    cached: Vec<(usize, Content)>,
}

impl File {
    fn len(&self) -> usize {
        self.cached.iter().map(|(offset, data)| offset + data.len).fold(self.durable.len, usize::max)
    }

    fn sync(&mut self) {
        self.cached.drain(..).for_each(|(offset, data)| self.durable.write(offset, &data));
    }

    fn lose_power(&mut self, rng: &mut Rng) {
        for (offset, data) in std::mem::take(&mut self.cached) {
            match rng.u8(..5) {
                0 => {}
                1 => self.durable.write(offset, &data),
                2 => self.durable.write(offset, &Content::of(&data.head[..rng.usize(..=data.head.len())])),
                _ => self.tear(offset, &data.head, rng),
            }
        }
    }

    fn tear(&mut self, mut offset: usize, mut bytes: &[u8], rng: &mut Rng) {
        while !bytes.is_empty() {
            let (sector, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
            match rng.u8(..16) {
                0 => self.durable.write(offset / SECTOR * SECTOR, &Content::of(&[(); SECTOR].map(|()| rng.u8(..)))),
                1..8 => self.durable.write(offset, &Content::of(sector)),
                _ => {}
            }
            (offset, bytes) = (offset + sector.len(), rest);
        }
    }
}

type Folder = BTreeMap<String, u64>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Space {
    #[default]
    Plenty,
    /// Files cannot grow.
    Full,
    /// Nothing can be written, as on a full copy-on-write file system.
    FullEvenInPlace,
    /// The log can be written, and no snapshot can.
    NoneForSnapshots,
}

#[derive(Clone, Default)]
pub struct SimDisk {
    files: BTreeMap<u64, File>,
    files_made: u64,
    folder: Folder,
    /// What the folder held before each change since it was last synced.
    earlier_folders: Vec<Folder>,
    pub space: Space,
    /// A server keeps these in its `map` file, which it replaces whole.
    pub revoked: Vec<u64>,
    /// Set to stop a job part of the way through, as a crash does.
    pub(crate) operations_left: Option<u32>,
}

impl SimDisk {
    pub fn lose_power(&mut self, rng: &mut Rng) {
        if let Some(folder) = self.earlier_folders.get(rng.usize(..=self.earlier_folders.len())) {
            self.folder = folder.clone();
        }
        self.settle_folder();
        self.files.values_mut().for_each(|file| file.lose_power(rng));
    }

    /// Flips a bit, or zeroes or garbles a block, somewhere in the written part of a file. Returns what it did.
    pub fn corrupt(&mut self, rng: &mut Rng) -> String {
        let written: Vec<_> = self.folder.iter().filter(|(_, id)| !self.files[id].durable.head.is_empty()).collect();
        let Some((name, id)) = rng.choice(written) else { return "nothing".into() };
        let bytes = &mut self.files.get_mut(id).expect("a name has a file").durable.head;
        let at = rng.usize(..bytes.len());
        let size = if rng.bool() { SECTOR } else { BLOCK };
        let block = at / size * size..bytes.len().min((at / size + 1) * size);
        match rng.u8(..3) {
            0 => {
                bytes[at] ^= 1 << rng.u8(..8);
                format!("a bit at {at} of {name}")
            }
            1 => {
                bytes[block.clone()].fill(0);
                format!("zeros at {block:?} of {name}")
            }
            _ => {
                rng.fill(&mut bytes[block.clone()]);
                format!("noise at {block:?} of {name}")
            }
        }
    }

    /// Whether these bytes would be on the disk after any power loss.
    pub fn durably_holds(&self, needle: &[u8]) -> bool {
        let holds = |id| memchr::memmem::find(&self.files[id].durable.head, needle).is_some();
        self.earlier_folders.iter().chain([&self.folder]).all(|folder| folder.values().any(holds))
    }

    fn settle_folder(&mut self) {
        self.earlier_folders.clear();
        self.files.retain(|id, _| self.folder.values().any(|named| named == id));
    }

    fn change_folder(&mut self) -> &mut Folder {
        self.earlier_folders.push(self.folder.clone());
        &mut self.folder
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the process has died"))?;
        }
        Ok(())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        let id = self.folder.get(name).ok_or(ErrorKind::NotFound)?;
        Ok(self.files.get_mut(id).expect("a name has a file"))
    }
}

impl Disk for SimDisk {
    fn block_bytes(&self) -> usize {
        SECTOR
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.folder.keys().cloned().collect())
    }

    fn read(&mut self, file: &str) -> io::Result<Vec<u8>> {
        let mut copy = self.file(file)?.clone();
        copy.sync();
        Ok(copy.durable.into_bytes())
    }

    fn write_at(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.begin_operation()?;
        if !self.folder.contains_key(file) {
            self.files_made += 1;
            let id = self.files_made;
            self.files.insert(id, File::default());
            self.change_folder().insert(file.into(), id);
        }
        let (space, offset, is_snapshot) = (self.space, offset as usize, file.contains("snapshot"));
        let file = self.file(file)?;
        let fits = match space {
            Space::NoneForSnapshots if is_snapshot => 0,
            Space::Plenty | Space::NoneForSnapshots => bytes.len(),
            Space::Full => file.len().next_multiple_of(BLOCK).saturating_sub(offset).min(bytes.len()),
            Space::FullEvenInPlace => 0,
        };
        if fits > 0 {
            file.cached.push((offset, Content::of(&bytes[..fits])));
        }
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        self.begin_operation()?;
        self.file(file).map(File::sync)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.begin_operation()?;
        self.file(from)?;
        let folder = self.change_folder();
        let id = folder.remove(from).expect("the file was just found");
        folder.insert(to.into(), id);
        Ok(())
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.begin_operation()?;
        self.file(file)?;
        self.change_folder().remove(file);
        Ok(())
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        self.begin_operation()?;
        self.settle_folder();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_loss_harms_only_the_sectors_that_were_being_written() {
        let (mut tails, mut has_harmed_synced) = (std::collections::BTreeSet::new(), false);
        for seed in 0..200 {
            let mut disk = SimDisk::default();
            disk.write_at("log", 0, &[0; 3 * BLOCK]).unwrap();
            disk.write_at("log", 0, &[1; 700]).unwrap();
            disk.sync("log").unwrap();
            disk.sync_folder().unwrap();
            disk.write_at("log", 700, &[2; 2000]).unwrap();
            assert!(disk.durably_holds(&[1; 700]) && !disk.durably_holds(&[2]));
            disk.lose_power(&mut Rng::with_seed(seed));
            let bytes = disk.read("log").unwrap();
            assert_eq!((bytes.len(), &bytes[..SECTOR]), (3 * BLOCK, &[1; SECTOR][..]));
            has_harmed_synced |= bytes[..700] != [1; 700];
            tails.insert(bytes[700..2700].to_vec());
        }
        assert!(tails.contains(&vec![0; 2000]) && tails.contains(&vec![2; 2000]) && tails.len() > 10);
        assert!(has_harmed_synced);
    }

    #[test]
    fn a_rename_may_be_lost_until_the_folder_is_synced() {
        let after_power_loss = |seed| {
            let mut disk = SimDisk::default();
            disk.write_at("a", 0, b"x").unwrap();
            disk.rename("a", "b").unwrap();
            disk.lose_power(&mut Rng::with_seed(seed));
            disk.list().unwrap().concat()
        };
        let listings: std::collections::BTreeSet<_> = (0..30).map(after_power_loss).collect();
        assert_eq!(Vec::from_iter(listings), ["", "a", "b"]);
    }

    #[test]
    fn a_full_disk_writes_part_and_fails() {
        let mut disk = SimDisk::default();
        disk.write_at("log", 0, &[1; 10]).unwrap();
        disk.space = Space::Full;
        assert_eq!(disk.write_at("log", 10, &[2; BLOCK]).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(disk.read("log").unwrap().len(), BLOCK);
    }
}
