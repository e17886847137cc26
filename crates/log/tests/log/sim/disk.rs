//! A folder in memory. A power cut keeps any mix of the unsynced sectors, and any of the unsynced changes of name.

use super::Random;
use lanternfall_log::Disk;
use std::{collections::BTreeMap, io};

const SECTOR: usize = 512;

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<(usize, usize)>,
}

#[derive(Clone, Default)]
pub struct MemoryDisk {
    files: BTreeMap<u64, File>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    /// A name that went, a name that came, and the file.
    unsynced_names: Vec<(Option<String>, Option<String>, u64)>,
    next_file: u64,
    pub is_full: bool,
    /// The process dies after this many more operations.
    pub fuse: Option<u64>,
}

impl MemoryDisk {
    pub fn cut_power(&mut self, random: &mut Random) {
        for (gone, come, file) in self.unsynced_names.drain(..).filter(|_| random.chance(50)) {
            if gone.is_none_or(|name| self.durable_names.remove(&name).is_some()) {
                self.durable_names.extend(come.map(|name| (name, file)));
            }
        }
        self.names = self.durable_names.clone();
        for file in self.files.values_mut() {
            for (start, end) in file.dirty.drain(..) {
                for sector in (start / SECTOR..end.div_ceil(SECTOR)).filter(|_| random.chance(60)) {
                    let range = sector * SECTOR..file.cached.len().min((sector + 1) * SECTOR);
                    file.durable.resize(file.durable.len().max(range.end), 0);
                    file.durable[range.clone()].copy_from_slice(&file.cached[range]);
                }
            }
            file.cached = file.durable.clone();
        }
    }

    pub fn names(&self) -> Vec<String> {
        self.names.keys().cloned().collect()
    }

    pub fn bytes(&self) -> usize {
        self.names.values().map(|file| self.files[file].cached.len()).sum()
    }

    pub fn edit(&mut self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let file = self.file(name).unwrap();
        change(&mut file.cached);
        file.dirty.clear();
        file.durable = file.cached.clone();
    }

    /// Flips a bit, zeroes a block, cuts a file short or loses it.
    pub fn corrupt(&mut self, random: &mut Random) {
        if self.names.is_empty() {
            return;
        }
        let name = random.pick(&self.names());
        if random.chance(10) {
            self.remove(&name).unwrap();
            return self.sync_folder().unwrap();
        }
        self.edit(&name, |bytes| {
            let at = random.below(bytes.len().max(1) as u64) as usize;
            match random.below(3) {
                0 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 4),
                1 => bytes.iter_mut().skip(at).take(SECTOR).for_each(|byte| *byte = 0),
                _ => bytes.truncate(at),
            }
        });
    }

    fn burn(&mut self) -> io::Result<()> {
        match &mut self.fuse {
            Some(0) => return Err(io::Error::other("dead")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(self.files.get_mut(self.names.get(name).ok_or(io::ErrorKind::NotFound)?).unwrap())
    }
}

impl Disk for MemoryDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.names())
    }

    fn read(&mut self, file: &str) -> io::Result<Vec<u8>> {
        Ok(self.file(file)?.cached.clone())
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.burn()?;
        if !self.names.contains_key(name) {
            self.next_file += 1;
            self.files.insert(self.next_file, File::default());
            self.names.insert(name.into(), self.next_file);
            self.unsynced_names.push((None, Some(name.into()), self.next_file));
        }
        let is_full = self.is_full;
        let bytes = if is_full { &bytes[..bytes.len() / 2] } else { bytes };
        let (file, start, end) = (self.file(name)?, offset as usize, offset as usize + bytes.len());
        file.cached.resize(file.cached.len().max(end), 0);
        file.cached[start..end].copy_from_slice(bytes);
        file.dirty.push((start, end));
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.burn()?;
        let file = self.file(name)?;
        file.durable.resize(file.cached.len(), 0);
        for (start, end) in file.dirty.drain(..) {
            file.durable[start..end].copy_from_slice(&file.cached[start..end]);
        }
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.burn()?;
        let file = self.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.names.insert(to.into(), file);
        self.unsynced_names.push((Some(from.into()), Some(to.into()), file));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.burn()?;
        let file = self.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        self.unsynced_names.push((Some(name.into()), None, file));
        Ok(())
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        self.burn()?;
        self.unsynced_names.clear();
        self.durable_names = self.names.clone();
        self.files.retain(|file, _| self.names.values().any(|named| named == file));
        Ok(())
    }
}
