//! The hybrid of run-length encoding and bit-packing, which holds definition levels and indices into a dictionary.

use bytes::{Buf, Bytes};

use super::packed::unpack;
use super::take_varint;

const MOST_WIDTH: u8 = 32;

pub(crate) struct Runs {
    /// Starts at the numbers of the current run if that is packed, and otherwise at the next run.
    input: Bytes,
    width: usize,
    run: Run,
    /// The numbers of the current run that have not been read.
    left: usize,
}

enum Run {
    Repeated(u64),
    Packed { next_bit: usize },
}

impl Runs {
    pub(crate) fn of_levels(input: Bytes) -> Runs {
        Runs { input, width: 1, run: Run::Repeated(0), left: 0 }
    }

    /// Indices follow their width. A page of nulls alone may have neither.
    pub(crate) fn of_indices(mut input: Bytes) -> Option<Runs> {
        let width = input.try_get_u8().unwrap_or(0);
        (width <= MOST_WIDTH).then(|| Runs { width: width.into(), ..Runs::of_levels(input) })
    }

    /// Passes over the next `count` numbers if they are part of one run that repeats `number`.
    pub(crate) fn skip_if_all(&mut self, number: u64, count: usize) -> Option<bool> {
        self.find_run()?;
        let is_so = matches!(self.run, Run::Repeated(repeated) if repeated == number) && count <= self.left;
        if is_so {
            self.left -= count;
        }
        Some(is_so)
    }

    pub(crate) fn read(&mut self, mut into: &mut [u64]) -> Option<()> {
        while !into.is_empty() {
            self.find_run()?;
            let part = into.split_off_mut(..self.left.min(into.len()))?;
            self.left -= part.len();
            match &mut self.run {
                Run::Repeated(number) => part.fill(*number),
                Run::Packed { next_bit } => {
                    unpack(&self.input, *next_bit, self.width, part, |number| number)?;
                    *next_bit += part.len() * self.width;
                }
            }
        }
        Some(())
    }

    /// Moves on until the current run has numbers left.
    fn find_run(&mut self) -> Option<()> {
        while self.left == 0 {
            if let Run::Packed { next_bit } = self.run {
                self.input.advance(next_bit / 8);
            }
            let header = u32::try_from(take_varint(&mut self.input)?).ok()? as usize;
            (self.run, self.left) = match header & 1 {
                1 => (Run::Packed { next_bit: 0 }, header / 2 * 8),
                _ => {
                    let bytes = self.input.get(..self.width.div_ceil(8))?;
                    let number = bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
                    self.input.advance(self.width.div_ceil(8));
                    (Run::Repeated(number), header / 2)
                }
            };
        }
        Some(())
    }
}
