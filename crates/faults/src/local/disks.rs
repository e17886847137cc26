//! What can happen to a stopped node's directory. Nothing here knows what its files mean.

use fastrand::Rng;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// Every file under a directory, with its contents.
pub struct Image(Vec<(PathBuf, Vec<u8>)>);

impl Image {
    pub const EMPTY: Image = Image(Vec::new());

    pub fn of(dir: &Path) -> io::Result<Image> {
        let mut files = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.is_dir() {
                files.extend(Image::of(&path)?.0);
            } else {
                files.push((path.clone(), fs::read(path)?));
            }
        }
        files.sort();
        Ok(Image(files))
    }

    /// Replaces all that `dir` holds.
    pub fn restore(&self, dir: &Path) -> io::Result<()> {
        fs::remove_dir_all(dir)?;
        fs::create_dir(dir)?;
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap_or(dir))?;
            fs::write(path, bytes)?;
        }
        Ok(())
    }

    /// Flips a bit, zeroes a block, cuts a file short or loses it, at a place where something was written.
    pub fn corrupt(&mut self, rng: &mut Rng) {
        let written = |bytes: &[u8]| bytes.iter().rposition(|byte| *byte != 0);
        let candidates: Vec<_> =
            self.0.iter().enumerate().filter_map(|(at, file)| Some((at, written(&file.1)?))).collect();
        let Some((file, last)) = rng.choice(candidates) else { return };
        let (bytes, at) = (&mut self.0[file].1, rng.usize(..=last));
        match rng.u32(..4) {
            0 => bytes[at] ^= 1 << rng.u32(..8),
            1 => bytes[at..].iter_mut().take(4096).for_each(|byte| *byte = 0),
            2 => bytes.truncate(at),
            _ => drop(self.0.remove(file)),
        }
    }
}
