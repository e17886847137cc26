//! Reads a file of zstd frames, and knows how much of its text has passed a frame's checksum.

use std::io::{self, BufRead, ErrorKind, Read};
use zstd::stream::raw::{Decoder, Operation};

pub struct Frames<R> {
    input: R,
    decoder: Decoder<'static>,
    is_within_frame: bool,
    text_bytes: u64,
    /// The length of the text of the frames that have ended.
    pub sound_bytes: u64,
}

impl<R: BufRead> Frames<R> {
    pub fn new(input: R) -> io::Result<Frames<R>> {
        Ok(Frames { input, decoder: Decoder::new()?, is_within_frame: false, text_bytes: 0, sound_bytes: 0 })
    }
}

impl<R: BufRead> Read for Frames<R> {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        loop {
            let input = self.input.fill_buf()?;
            let is_at_end = input.is_empty();
            if text.is_empty() || (is_at_end && !self.is_within_frame) {
                return Ok(0);
            }
            let step = self.decoder.run_on_buffers(input, text)?;
            self.input.consume(step.bytes_read);
            self.text_bytes += step.bytes_written as u64;
            self.is_within_frame = step.remaining > 0;
            if !self.is_within_frame {
                self.sound_bytes = self.text_bytes;
            }
            if step.bytes_written > 0 {
                return Ok(step.bytes_written);
            }
            if is_at_end && self.is_within_frame {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "it is cut short"));
            }
        }
    }
}
