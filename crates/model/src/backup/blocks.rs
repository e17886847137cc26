//! Reads a backup's file in blocks of whole lines, which threads can parse side by side.
//!
//! The first reading goes through in order, and checks the whole file. Later ones take blocks in any order, and check each
//! against its hash from the first.

use super::file::{FORMAT, Header, Line, OLDEST_FORMAT, SetAside, Summary, parse};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::sync::Mutex;
use std::thread;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A block ends with the line that takes it past this.
pub const BLOCK_BYTES: u64 = 1 << 20;
/// Far more than any record has.
const LINE_BYTES: u64 = 256 << 20;

/// Where a block lies.
#[derive(Clone, Copy)]
pub struct Extent {
    offset: u64,
    bytes: u64,
    first_line: u64,
    format: u32,
    pub hash: u64,
}

pub struct Block {
    pub extent: Extent,
    text: String,
}

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl Extent {
    pub fn read(self, file: &mut (impl Read + Seek)) -> io::Result<Block> {
        let mut bytes = Vec::with_capacity(self.bytes as usize);
        file.seek(SeekFrom::Start(self.offset))?;
        file.take(self.bytes).read_to_end(&mut bytes)?;
        let text = String::from_utf8(bytes).ok().filter(|text| xxh3_64(text.as_bytes()) == self.hash);
        let text = text.ok_or_else(|| io::Error::other("the backup's file has changed since it was checked"))?;
        Ok(Block { extent: self, text })
    }
}

impl Block {
    /// The lines that are not blank, each with its number.
    pub fn lines(&self) -> impl Iterator<Item = (u64, &str)> {
        let lines = self.text.lines().map(|line| line.trim_start_matches('\u{feff}').trim());
        (self.extent.first_line..).zip(lines).filter(|(_, line)| !line.is_empty())
    }

    /// As much of a line as a restore can take, with what it cannot. It is an error if the line is no record at all.
    pub fn parse(&self, (number, text): (u64, &str)) -> Result<(Option<Line>, Option<SetAside>), SetAside> {
        let aside = |what, why| SetAside { what, why, record: text.into() };
        let line =
            parse(text, self.extent.format).map_err(|cause| aside(format!("line {number}"), cause.to_string()))?;
        let whose = line.object().cloned();
        let (line, checked) = line.sifted();
        Ok((line, checked.err().map(|error| aside(place(number, whose.as_ref()), error.message.to_string()))))
    }
}

/// Names a line for the operator.
pub fn place(number: u64, object: Option<&crate::Name>) -> String {
    object.map_or_else(|| format!("line {number}"), |id| format!("line {number}, of {id}"))
}

/// The first reading. It parses only the first line and the last.
pub struct Scanner<R> {
    input: BufReader<R>,
    offset: u64,
    lines: u64,
    hash: Xxh3,
    has_failed: bool,
    header: Option<Header>,
    /// The summary, and the checksum that the file gives itself.
    end: Option<(Summary, String)>,
}

impl<R: Read> Scanner<R> {
    pub fn new(input: R) -> Scanner<R> {
        let input = BufReader::new(input);
        Scanner { input, offset: 0, lines: 0, hash: Xxh3::new(), has_failed: false, header: None, end: None }
    }

    fn next_block(&mut self) -> io::Result<Option<Block>> {
        let mut bytes = Vec::with_capacity(BLOCK_BYTES as usize * 9 / 8);
        (&mut self.input).take(BLOCK_BYTES).read_to_end(&mut bytes)?;
        if (&mut self.input).take(LINE_BYTES).read_until(b'\n', &mut bytes)? as u64 == LINE_BYTES {
            return Err(invalid("the backup is damaged: it has a line that is longer than any record".into()));
        }
        if bytes.is_empty() {
            return Ok(None);
        }
        let lines_in = |bytes: &[u8]| memchr::memchr_iter(b'\n', bytes).count() as u64;
        let (offset, first_line) = (self.offset, self.lines + 1);
        let extent = Extent { offset, bytes: bytes.len() as u64, first_line, format: FORMAT, hash: xxh3_64(&bytes) };
        (self.offset, self.lines) = (offset + extent.bytes, self.lines + lines_in(&bytes));
        let text = String::from_utf8(bytes).map_err(|cause| {
            let number = first_line + lines_in(&cause.as_bytes()[..cause.utf8_error().valid_up_to()]);
            invalid(format!("line {number} of the backup cannot be read: it is not valid UTF-8"))
        })?;
        let mut block = Block { extent, text };
        block.lines().try_for_each(|(number, text)| self.scan(number, text).map_err(invalid))?;
        block.extent.format = self.header.as_ref().map_or(FORMAT, |header| header.format);
        Ok(Some(block))
    }

    fn scan(&mut self, number: u64, text: &str) -> Result<(), String> {
        if self.end.is_some() {
            return Err(format!("line {number} comes after the backup's end"));
        }
        if self.header.is_none() {
            self.header = Some(header_in(text)?);
        }
        let may_be_end = text.strip_prefix('{').is_some_and(|rest| rest.trim_start().starts_with("\"end\""));
        match may_be_end.then(|| parse(text, FORMAT)) {
            Some(Ok(Line::End { summary, checksum })) => self.end = Some((summary, checksum)),
            _ => self.hash.update(text.as_bytes()),
        }
        Ok(())
    }

    /// Only the checksum can tell a damaged line from one that was written so. `first_unread` is the first that might be.
    pub fn finish(self, first_unread: Option<u64>) -> io::Result<(Header, Summary)> {
        let Some((header, (summary, checksum))) = self.header.zip(self.end) else {
            return Err(invalid("the backup is cut short: it has no end line".into()));
        };
        if checksum != format!("{:016x}", self.hash.digest()) {
            let place = first_unread.map(|number| format!(" at line {number}")).unwrap_or_default();
            return Err(invalid(format!("the backup is damaged{place}: its checksum does not match")));
        }
        Ok((header, summary))
    }
}

impl<R: Read> Iterator for Scanner<R> {
    type Item = io::Result<Block>;

    fn next(&mut self) -> Option<io::Result<Block>> {
        let block = if self.has_failed { Ok(None) } else { self.next_block() };
        self.has_failed |= block.is_err();
        block.transpose()
    }
}

/// Reads only the start of a backup's file.
pub fn header_in_file(input: impl Read) -> Option<Header> {
    let mut scanner = Scanner::new(input);
    _ = scanner.next_block();
    scanner.header
}

fn header_in(text: &str) -> Result<Header, String> {
    match parse(text, FORMAT) {
        Ok(Line::LanternfallBackup(header @ Header { format: OLDEST_FORMAT..=FORMAT, .. })) => Ok(header),
        Ok(Line::LanternfallBackup(Header { format, .. })) => {
            Err(format!("the backup has format {format}, and this version reads formats {OLDEST_FORMAT} to {FORMAT}"))
        }
        _ => Err("the file is not one that `lanternfall backup` wrote".into()),
    }
}

/// Works on the blocks with so many threads, of which this is one. The results are in the order of the blocks.
pub fn map_in_parallel<T: Send>(
    blocks: impl Iterator<Item = io::Result<Block>> + Send,
    threads: usize,
    work: impl Fn(Block) -> T + Sync,
) -> io::Result<Vec<T>> {
    let blocks = Mutex::new(blocks.enumerate());
    let next = || blocks.lock().expect("no thread has panicked").next();
    let share = || Vec::from_iter(std::iter::from_fn(next).map(|(at, block)| (at, block.map(&work))));
    let mut results = thread::scope(|scope| {
        let others = Vec::from_iter((1..threads).map(|_| scope.spawn(share)));
        let mut results = share();
        results.extend(others.into_iter().flat_map(|other| other.join().expect("no thread has panicked")));
        results
    });
    results.sort_unstable_by_key(|(at, _)| *at);
    results.into_iter().map(|(_, result)| result).collect()
}
