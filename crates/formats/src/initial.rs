//! Files of initial values: rows of an id and a number, such as an earlier job wrote.
//!
//! Each row is in exactly one [`InitialSplit`]. Text is cut at lines, and a Parquet file is one split.

use std::ops::{ControlFlow, Range};

use lockstep_program::Number;
use lockstep_protocol::InputSpec;
use lockstep_store::{Object, Store};

use crate::file::encoding::Encoding;
use crate::file::{BUCKET_READ_BYTES, GLANCE_BYTES, InputFile, damaged};
use crate::listing::find::{self, FileSet};
use crate::parquet::Footer;
use crate::reader::columns::{Choice, Request, Table};
use crate::{Error, IdType, Listing, Result, Room, Stamp, Weights, parquet, text};

const TEXT_SPLIT_BYTES: u64 = BUCKET_READ_BYTES;

/// Is handed each row's id and value.
pub(crate) type TakeInitial<'a> = &'a mut dyn FnMut(i128, Number) -> ControlFlow<()>;

/// Reads the initial values of one listing, from any number of threads.
pub struct InitialReader {
    store: Store,
    set: FileSet,
    request: Request,
    room: Room,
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
    pub fn new(listing: &Listing, input: &InputSpec) -> Result<Option<InitialReader>> {
        if !matches!(input.initial_columns.len(), 0 | 2) {
            let names = &input.initial_columns;
            return Err(Error::BadInput(format!("--initial-columns takes an id and a value, not {names:?}")));
        }
        let request =
            Request::new(Table::InitialValues, input, Weights::Ignored, listing.look.initial.as_ref());
        let open = |set: &FileSet| {
            Ok(InitialReader {
                store: find::open(&set.root)?,
                set: set.clone(),
                request,
                room: Room::default(),
            })
        };
        listing.initial.as_ref().map(open).transpose()
    }

    /// Its decoders will ask `room` before they take much memory.
    pub fn within(self, room: Room) -> Self {
        Self { room, ..self }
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

    /// As [`Listing::stamp`].
    pub fn stamp(&self, split: &InitialSplit) -> Option<Stamp> {
        Stamp::of(&self.set.url_of(&self.set.files[split.file]))
    }

    /// Gives the rows whose ids a graph with these `ids` could have.
    pub fn read(&self, split: &InitialSplit, ids: IdType) -> Result<Vec<(u64, Number)>> {
        let mut rows = Vec::new();
        self.read_each(split, ids, &mut |id, value| {
            rows.push((id, value));
            ControlFlow::Continue(())
        })?;
        Ok(rows)
    }

    /// As [`Self::read`], in bounded memory. It hands the rows to `take` in the order of the file, until that breaks.
    pub fn read_each(
        &self,
        split: &InitialSplit,
        ids: IdType,
        take: &mut dyn FnMut(u64, Number) -> ControlFlow<()>,
    ) -> Result<()> {
        let (file, first_bytes, encoding) = self.open(split.file)?;
        let mut misfit = Ok(());
        let take = &mut |id, value| match ids.id_in(&file.url, id) {
            Ok(Some(id)) => take(id, value),
            Ok(None) => ControlFlow::Continue(()),
            Err(error) => {
                misfit = Err(error);
                ControlFlow::Break(())
            }
        };
        match encoding {
            Encoding::Plain => {
                text::read_initial(&file, first_bytes, split.bytes.clone(), &self.request, take)?
            }
            _ => {
                parquet::read_initial(file.clone(), &Footer::read(&file, first_bytes)?, &self.request, take)?
            }
        }
        misfit
    }

    /// Reads the top of each file until one shows its columns.
    pub(crate) fn first_choice(&self) -> Result<Option<Choice>> {
        for index in 0..self.set.files.len() {
            match self.open(index)? {
                (file, first_bytes, Encoding::Plain) => text::read_top(&file, first_bytes, &self.request)?,
                (file, first_bytes, _) => {
                    Footer::read(&file, first_bytes)?.initial_columns(&file.url, &self.request)?;
                }
            }
            if let Some(choice) = self.request.first_choice.get() {
                return Ok(Some(choice.clone()));
            }
        }
        Ok(None)
    }

    /// Gives the file with its first bytes, and whether it is plain text or Parquet.
    fn open(&self, index: usize) -> Result<(InputFile, Vec<u8>, Encoding)> {
        let (object, mut first_bytes) = (self.set.files[index].clone(), Vec::new());
        let file = InputFile {
            store: self.store.clone(),
            url: self.set.url_of(&object),
            object,
            is_glance: false,
            room: self.room.clone(),
        };
        file.read(0..GLANCE_BYTES, &mut first_bytes)?;
        let named = Encoding::from_name(&file.object.path);
        match (named, Encoding::from_first_bytes(&first_bytes)) {
            (Encoding::Plain, Encoding::Plain) | (Encoding::Parquet, Encoding::Parquet) => {
                Ok((file, first_bytes, named))
            }
            (Encoding::Parquet, _) => Err(damaged(&file.url, named, "it starts as none does")),
            _ => Err(Error::BadInput(format!(
                "{} cannot give initial values, which are plain text, or Parquet in files named *.parquet",
                file.url
            ))),
        }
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
