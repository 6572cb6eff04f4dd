//! Files of initial values: rows of an id and a number, such as an earlier job wrote. Further columns are ignored.
//!
//! Each row is in exactly one [`InitialSplit`]. Text is cut at lines, and a Parquet file is one split.

use std::ops::Range;

use lockstep_program::{Number, parse_id};
use lockstep_store::{Object, Store};

use crate::file::encoding::Encoding;
use crate::file::{BUCKET_READ_BYTES, GLANCE_BYTES, InputFile, damaged};
use crate::listing::find::{self, FileSet};
use crate::output::read_parquet_part;
use crate::{Error, IdType, Listing, Part, Result, Values};

const TEXT_SPLIT_BYTES: u64 = BUCKET_READ_BYTES;

/// Reads the initial values of one listing, from any number of threads.
pub struct InitialReader {
    store: Store,
    set: FileSet,
}

pub struct InitialSplit {
    file: usize,
    /// Of text, it has the lines that start in these.
    bytes: Range<u64>,
}

impl InitialSplit {
    pub fn bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

impl InitialReader {
    /// `None` if the job has no initial values.
    pub fn new(listing: &Listing) -> Result<Option<InitialReader>> {
        let open = |set: &FileSet| Ok(InitialReader { store: find::open(&set.root)?, set: set.clone() });
        listing.initial.as_ref().map(open).transpose()
    }

    /// They depend on nothing but the listing.
    pub fn splits(&self) -> Vec<InitialSplit> {
        let mut splits = Vec::new();
        for (file, Object { path, bytes, .. }) in self.set.files.iter().enumerate() {
            let step = if Encoding::from_name(path) == Encoding::Plain { TEXT_SPLIT_BYTES } else { *bytes };
            let split = |start| InitialSplit { file, bytes: start..(start + step).min(*bytes) };
            splits.extend((0..*bytes).step_by(step.max(1) as usize).map(split));
        }
        splits
    }

    /// Gives the rows whose ids a graph with these `ids` could have.
    pub fn read(&self, split: &InitialSplit, ids: IdType) -> Result<Vec<(u64, Number)>> {
        let object = self.set.files[split.file].clone();
        let file = InputFile { store: self.store.clone(), url: self.set.url_of(&object), object };
        // From a byte earlier, which shows whether a line starts with the split.
        let (start, mut bytes) = (split.bytes.start.saturating_sub(1), Vec::new());
        file.read(start..split.bytes.end, &mut bytes)?;
        let named = Encoding::from_name(&file.object.path);
        let mut rows = Vec::new();
        let take = &mut |id, value| ids.id_in(&file.url, id).map(|id| rows.extend(id.map(|id| (id, value))));
        match (named, if split.bytes.start == 0 { Encoding::from_first_bytes(&bytes) } else { named }) {
            (Encoding::Plain, Encoding::Plain) => read_text(&file, &split.bytes, bytes, take),
            (Encoding::Parquet, Encoding::Parquet) => read_parquet(&file.url, bytes, take),
            (Encoding::Parquet, _) => Err(damaged(&file.url, named, "it starts as none does")),
            _ => Err(Error::BadInput(format!(
                "{} cannot give initial values, which are plain text, or Parquet in files named *.parquet",
                file.url
            ))),
        }?;
        Ok(rows)
    }
}

/// Refuses a folder that a job has not finished writing, which would make many vertices look new.
pub(crate) fn check_complete(set: &FileSet) -> Result<()> {
    let is_part = |file: &Object| {
        let number = file.path.strip_prefix("part-").and_then(|rest| rest.split_once('.'));
        number
            .is_some_and(|(number, _)| number.len() >= 5 && number.bytes().all(|byte| byte.is_ascii_digit()))
    };
    if set.root != set.url || !set.files.iter().all(is_part) {
        return Ok(());
    }
    match find::open(&set.root)?.head("_SUCCESS") {
        Ok(_) => Ok(()),
        Err(lockstep_store::Error::NotFound(_)) => Err(Error::BadInput(format!(
            "{0} has no _SUCCESS, so parts may be missing; to use it all the same, give --initial '{0}/part-*'",
            set.url
        ))),
        Err(error) => Err(Error::from_store(&set.url, error)),
    }
}

/// Takes an id as its file has it, and its value.
type TakeRow<'a> = &'a mut dyn FnMut(i128, Number) -> Result<()>;

fn read_parquet(url: &str, bytes: Vec<u8>, take: TakeRow) -> Result<()> {
    fn rows<T: Into<Number>>(part: Part, values: Vec<T>, take: TakeRow) -> Result<()> {
        part.ids
            .into_iter()
            .zip(values)
            .try_for_each(|(id, value)| take(part.signedness.number(id), value.into()))
    }
    let refuse = |why: &str| {
        Error::BadInput(format!(
            "{url} cannot give initial values ({why}); they need an integer id, and then an integer or a 64-bit float"
        ))
    };
    let mut part = read_parquet_part(bytes.into()).map_err(|why| refuse(&why))?;
    match part.columns.swap_remove(0) {
        Values::F64(values) => rows(part, values, take),
        Values::U64(values) => rows(part, values, take),
        Values::I64(values) => rows(part, values, take),
        Values::Text(_) => Err(refuse("its second column is text")),
    }
}

/// `bytes` are those of `range`, and the one before if there is one.
fn read_text(file: &InputFile, range: &Range<u64>, mut bytes: Vec<u8>, take: TakeRow) -> Result<()> {
    let skipped = match range.start {
        0 => 0,
        _ => memchr::memchr(b'\n', &bytes).map_or(bytes.len(), |newline| newline + 1),
    };
    if skipped == bytes.len() {
        return Ok(());
    }
    let (mut end, mut more) = (range.end, Vec::new());
    while bytes.last() != Some(&b'\n') && end < file.object.bytes {
        more.clear();
        end += file.read(end..end + GLANCE_BYTES, &mut more)?;
        bytes.extend(more.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default());
    }

    let text = String::from_utf8_lossy(&bytes[skipped..]);
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    for (nth, line) in lines.filter(|line| !line.is_empty() && !line.starts_with('#')).enumerate() {
        let is_header =
            || range.start == 0 && nth == 0 && line.starts_with(|it: char| it.is_alphabetic() || it == '"');
        match parse_row(line) {
            Some((id, value)) => take(id, value)?,
            None if is_header() => {}
            None => {
                return Err(Error::BadInput(format!(
                    "{} has the line {line:?}; initial values are an id and a number, with a tab, a comma or \
                     a space between",
                    file.url,
                    line = line.chars().take(80).collect::<String>(),
                )));
            }
        }
    }
    Ok(())
}

fn parse_row(line: &str) -> Option<(i128, Number)> {
    let (id, rest) = line.split_once(['\t', ',', ' '])?;
    let value = rest.trim_start_matches(' ').split(['\t', ',', ' ']).next()?;
    let integer = value.parse().map(Number::U64).or_else(|_| value.parse().map(Number::I64));
    Some((parse_id(id).ok()?, integer.or_else(|_| value.parse().map(Number::F64)).ok()?))
}
