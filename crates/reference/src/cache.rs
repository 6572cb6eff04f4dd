//! Answers kept in a folder, so that many outputs can be checked for the price of one reference run.
//!
//! An answer is a checksummed bundle. Its name is a hash of the program, the input's options and the
//! contents of the input's files, so one that is out of date is never found. The command gives each build a folder of its own.

use lockstep_formats::Signedness;
use lockstep_protocol::InputSpec;
use lockstep_store::bundle::{BundleReader, BundleWriter};
use lockstep_store::outputs::check_outside;
use lockstep_store::{Pace, Store};
use xxhash_rust::xxh3::xxh3_128;

use crate::answer::Answer;
use crate::program::Program;
use crate::vertices::Vertices;
use crate::{Error, contents};

const EDGES_KEY: u64 = 0;
const VERTICES_KEY: u64 = 1;
const VALUES_KEY: u64 = 2;
const SIGNED_KEY: u64 = 3;
const CLOSE_CALLS_KEY: u64 = 4;
const PIECE_NUMBERS: usize = 1 << 20;

pub(crate) fn get_or_compute(
    cache_url: &str,
    program: &Program,
    input: &InputSpec,
    compute: impl FnOnce() -> Result<Answer, Error>,
) -> Result<Answer, Error> {
    let contents = contents::hash(input)?;
    let question = (format!("{program:?}"), input, contents);
    let name = format!("answer-{:032x}", xxh3_128(&postcard::to_stdvec(&question).expect("plain data")));
    let folder = Store::open(cache_url)?;
    match read(&folder, &name) {
        Err(lockstep_store::Error::NotFound(_) | lockstep_store::Error::Corrupt(_)) => {
            check_outside("the cache", cache_url)?;
            let answer = compute()?;
            if contents::hash(input)? == contents {
                write(&folder, &name, &answer)?;
            }
            Ok(answer)
        }
        found => Ok(found?),
    }
}

fn write(folder: &Store, name: &str, answer: &Answer) -> lockstep_store::Result<()> {
    let mut bundle = BundleWriter::create(folder, name, Pace::new(None))?;
    let words = answer.vertices.words().as_flattened();
    let is_signed = answer.vertices.signedness == Signedness::Signed;
    for (key, numbers) in [
        (EDGES_KEY, &[answer.edges][..]),
        (VERTICES_KEY, words),
        (VALUES_KEY, &answer.values),
        (SIGNED_KEY, &[is_signed.into()]),
        (CLOSE_CALLS_KEY, &answer.close_calls),
    ] {
        numbers
            .chunks(PIECE_NUMBERS)
            .try_for_each(|piece| bundle.append(key, bytemuck::cast_slice(piece)))?;
    }
    bundle.finish().map(drop)
}

fn read(folder: &Store, name: &str) -> lockstep_store::Result<Answer> {
    let bundle = BundleReader::open(folder, name, Pace::new(None))?;
    let numbers = |key, expected: usize| {
        bundle.pieces(key).try_fold(Vec::with_capacity(expected), |mut numbers: Vec<u64>, piece| {
            numbers.extend(piece?.as_chunks().0.iter().map(|&bytes| u64::from_ne_bytes(bytes)));
            Ok::<_, lockstep_store::Error>(numbers)
        })
    };
    let signedness = if numbers(SIGNED_KEY, 1)? == [1] { Signedness::Signed } else { Signedness::Unsigned };
    let vertices = Vertices::from_words(numbers(VERTICES_KEY, 0)?.as_chunks().0.to_vec(), signedness);
    let (edges, close_calls) = (numbers(EDGES_KEY, 1)?[0], numbers(CLOSE_CALLS_KEY, 0)?);
    Ok(Answer { edges, values: numbers(VALUES_KEY, vertices.len())?, vertices, close_calls })
}
