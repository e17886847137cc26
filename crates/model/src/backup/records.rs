//! Reads a backup's records for the commands that search it, and restore nothing.

use super::blocks::{Block, Extent, Scanner, map_in_parallel};
use super::file::{Header, Line, SetAside};
use std::io::{self, Read, Seek};

/// A file whose checksum has been checked.
pub struct Records<F> {
    file: F,
    blocks: Vec<Extent>,
    pub header: Header,
    /// The lines that could not be read, so far.
    pub set_aside: Vec<SetAside>,
}

/// The lines that one pass wants, by the word that they begin with.
#[derive(Clone, Copy)]
pub enum Kind {
    Object,
    Store,
    Handler,
}

impl Kind {
    /// A line that is spelt in some other way is parsed to find out.
    fn may_be(self, text: &str) -> bool {
        let word = match self {
            Kind::Object => "object\"",
            Kind::Store => "store\"",
            Kind::Handler => "handler\"",
        };
        text.strip_prefix("{\"").is_none_or(|rest| rest.starts_with(word))
    }
}

impl<F: Read + Seek + Send> Records<F> {
    pub fn check(mut file: F) -> io::Result<Records<F>> {
        file.rewind()?;
        let mut scanner = Scanner::new(&mut file);
        let blocks = (&mut scanner).map(|block| Ok(block?.extent)).collect::<io::Result<_>>()?;
        let (header, _) = scanner.finish(None)?;
        Ok(Records { file, blocks, header, set_aside: Vec::new() })
    }

    /// How many times a pass calls its `take`.
    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// `pick` runs on all cores, and may also get lines of other kinds. `take` gets what it has picked of each block, in the
    /// file's order, and says whether to go on.
    pub fn pass<T: Send>(
        &mut self,
        kind: Kind,
        pick: impl Fn(Line, &mut Vec<T>) + Sync,
        mut take: impl FnMut(Vec<T>) -> bool,
    ) -> io::Result<()> {
        let read = |block: Block| {
            let (mut picked, mut set_aside) = (Vec::new(), Vec::new());
            for line in block.lines().filter(|(_, text)| kind.may_be(text)) {
                let (line, fault) = block.parse(line).unwrap_or_else(|unread| (None, Some(unread)));
                set_aside.extend(fault.filter(|_| line.is_none()));
                line.into_iter().for_each(|line| pick(line, &mut picked));
            }
            (picked, set_aside)
        };
        for extents in self.blocks.chunks(std::thread::available_parallelism().map_or(1, usize::from)) {
            let blocks = extents.iter().map(|extent| extent.read(&mut self.file));
            for (picked, set_aside) in map_in_parallel(blocks, extents.len(), read)? {
                self.set_aside.extend(set_aside);
                if !take(picked) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
