//! Reads a job's output folder, and refuses one that is incomplete or has anything else in it.

use lockstep_formats::{self as formats, Share, Signedness};
use lockstep_store::{Object, Store};
use rayon::prelude::*;

use crate::Error;
use crate::dictionary::Dictionary;
use crate::program::Program;

/// Even on one core, so that waiting for a bucket overlaps with checking.
const LEAST_READERS: usize = 4;

/// The rows of a part, or of all parts in the order of the parts' names.
#[derive(Clone, Debug, PartialEq)]
pub struct Output {
    pub ids: Vec<u64>,
    pub values: Values,
    /// This is the third column, or empty if there is none. With `wcc --sizes` it has the sizes.
    pub predecessors: Vec<u64>,
    /// Integers are held modulo 2^64. This tells how to read those of `ids`, `values` and `predecessors`.
    pub signedness: [Signedness; 3],
}

impl Output {
    pub(crate) fn check_columns(&self, program: &Program, of_graph: Signedness) -> Result<(), Error> {
        let values = if let Values::U64(integers) = &self.values { &integers[..] } else { &[] };
        let of_values = if program.id_columns().contains(&0) { of_graph } else { Signedness::Unsigned };
        let columns = [(&self.ids[..], of_graph), (values, of_values), (&self.predecessors, of_graph)];
        for ((column, expected), found) in columns.into_iter().zip(self.signedness) {
            if let Some(&id) = column.iter().find(|&&id| found.number(id) != expected.number(id)) {
                return Err(Error::Wrong(format!(
                    "a part has {}, which the answer cannot have",
                    found.number(id)
                )));
            }
        }
        match (program.has_predecessors() || program.has_sizes(), self.predecessors.is_empty()) {
            (true, true) if !self.ids.is_empty() && program.has_sizes() => {
                Err(Error::Wrong("a part has no sizes".into()))
            }
            (true, true) if !self.ids.is_empty() => Err(Error::Wrong("a part has no predecessors".into())),
            (false, false) => Err(Error::Wrong(
                "a part has a third column; if the job had --sizes or --predecessors, pass that".into(),
            )),
            _ => Ok(()),
        }
    }
}

/// Text has no types, so its values are integers when they all look like integers.
#[derive(Clone, Debug, PartialEq)]
pub enum Values {
    F64(Vec<f64>),
    U64(Vec<u64>),
}

impl Values {
    pub fn into_floats(self) -> Vec<f64> {
        match self {
            Values::F64(floats) => floats,
            Values::U64(integers) => integers.into_iter().map(|integer| integer as f64).collect(),
        }
    }

    fn followed_by(self, more: Values) -> Values {
        match (self, more) {
            (Values::U64(mut integers), Values::U64(more)) => {
                integers.extend(more);
                Values::U64(integers)
            }
            (values, more) => {
                let mut floats = values.into_floats();
                floats.extend(more.into_floats());
                Values::F64(floats)
            }
        }
    }
}

pub fn read_output(output_url: &str) -> Result<Output, Error> {
    let parts = Parts::list(output_url)?.map(Ok)?;
    let ids = parts.iter().flat_map(|part| &part.ids).copied().collect();
    let predecessors = parts.iter().flat_map(|part| &part.predecessors).copied().collect();
    let signedness = std::array::from_fn(|column| {
        let mut all = parts.iter().map(|part| part.signedness[column]);
        all.find(|&it| it == Signedness::Signed).unwrap_or_default()
    });
    let values = parts.into_iter().map(|part| part.values).fold(Values::U64(Vec::new()), Values::followed_by);
    Ok(Output { ids, values, predecessors, signedness })
}

/// The parts of a complete output.
pub(crate) struct Parts {
    folder: Store,
    files: Vec<Object>,
    /// If ids are strings: all of them, and which columns hold some.
    strings: Option<(Dictionary, &'static [usize])>,
}

impl Parts {
    pub fn list(output_url: &str) -> Result<Parts, Error> {
        let folder = Store::open(output_url)?;
        let (markers, mut files): (Vec<_>, Vec<_>) =
            folder.list("")?.into_iter().partition(|object| object.path == "_SUCCESS");
        match markers.first() {
            None => return Err(Error::Wrong(format!("{output_url} has no _SUCCESS"))),
            Some(marker) if marker.bytes > 0 => return Err(Error::Wrong("_SUCCESS is not empty".into())),
            Some(_) => {}
        }
        files.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        match files
            .iter()
            .map(|file| &file.path)
            .find(|path| !path.starts_with("part-") || path.contains('/'))
        {
            Some(path) => Err(Error::Wrong(format!("{path} does not belong in an output folder"))),
            None => Ok(Parts { folder, files, strings: None }),
        }
    }

    pub fn with_strings(self, dictionary: Dictionary, id_columns: &'static [usize]) -> Parts {
        Parts { strings: Some((dictionary, id_columns)), ..self }
    }

    pub fn files(&self) -> &[Object] {
        &self.files
    }

    pub fn only(self, share: Share) -> Parts {
        Parts { files: self.files[share.of(self.files.len())].to_vec(), ..self }
    }

    /// Names the vertices in an error as the input does.
    pub fn spell(&self, error: Error) -> Error {
        match &self.strings {
            Some((dictionary, _)) => dictionary.spell(error),
            None => error,
        }
    }

    /// Hands each part to `take`, holding only a few at a time.
    pub fn map<T: Send>(&self, take: impl Fn(Output) -> Result<T, Error> + Sync) -> Result<Vec<T>, Error> {
        self.map_columns(|part, path| take(read_part(part, path)?))
    }

    /// As [`Self::map`], for any columns. `take` is also given the part's name.
    pub fn map_columns<T: Send>(
        &self,
        take: impl Fn(formats::Part, &str) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let read = |Object { path, .. }: &Object| {
            let bytes = self.folder.get(path)?;
            let part = match &self.strings {
                None => formats::read_part(path, bytes),
                Some((dictionary, id_columns)) => {
                    formats::read_part_with_strings(path, bytes, &|id| dictionary.number_of(id), id_columns)
                }
            };
            take(part.map_err(|error| Error::Wrong(error.to_string()))?, path)
        };
        let readers =
            rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().max(LEAST_READERS));
        readers
            .build()
            .expect("threads can be started")
            .install(|| self.files.par_iter().with_max_len(1).map(read).collect())
    }
}

fn read_part(part: formats::Part, path: &str) -> Result<Output, Error> {
    let foreign = || Error::Wrong(format!("{path} has values that no built-in program gives"));
    let mut columns = part.columns.into_iter();
    let integers = |column| match column {
        formats::Values::U64(integers) => Ok((integers, Signedness::Unsigned)),
        formats::Values::I64(integers) => Ok((bytemuck::cast_vec(integers), Signedness::Signed)),
        _ => Err(foreign()),
    };
    let (values, of_values) = match columns.next().ok_or_else(foreign)? {
        formats::Values::F64(floats) => (Values::F64(floats), Signedness::Unsigned),
        column => integers(column).map(|(integers, signedness)| (Values::U64(integers), signedness))?,
    };
    let (predecessors, of_predecessors) = match (columns.next(), columns.next()) {
        (None, _) => Default::default(),
        (Some(column), None) => integers(column)?,
        _ => return Err(foreign()),
    };
    Ok(Output {
        ids: part.ids,
        values,
        predecessors,
        signedness: [part.signedness, of_values, of_predecessors],
    })
}
