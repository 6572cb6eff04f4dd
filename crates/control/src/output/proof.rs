//! Whether a file is a certain part, as its writer wrote it.

use std::collections::BTreeMap;

use lockstep_protocol::{Part, Seal, StorageFault};
use lockstep_store::{Error, Object};

use super::Output;
use super::retry::LOSS_TIMEOUT;
use crate::io::{Io, Streak};

/// Files by their paths.
pub(super) type Listing = BTreeMap<String, Object>;

/// Returns `None` if a look has missed a file that was listed, which calls for another listing.
pub(super) fn unless_vanished<T>(look: Result<T, Error>) -> Result<Option<T>, Error> {
    match look {
        Err(Error::NotFound(_)) => Ok(None),
        look => look.map(Some),
    }
}

pub(super) fn vanished(output: &Output, path: &str) -> Error {
    Error::unavailable(format!("{} has gone since it was listed", output.url_of(path)))
}

/// Machines may see different versions of one file, so that alone proves nothing. Returns `None` if the file has vanished.
pub(super) async fn is_altered(
    io: &Io,
    output: &Output,
    found: &Object,
    seal: Option<&Seal>,
) -> Result<Option<bool>, Error> {
    let Some(seal) = seal.filter(|seal| seal.version != found.version) else { return Ok(Some(false)) };
    unless_vanished(has_other_checksum(io, output, found, seal.checksum).await)
}

/// A bad checksum may be the reader's fault, so it counts only if a second reading gives the same. While the readings
/// differ from each other, this machine cannot judge the file, and that is an outage. A file that its disk keeps failing to
/// read is as good as damaged.
async fn has_other_checksum(io: &Io, output: &Output, found: &Object, expected: u64) -> Result<bool, Error> {
    let read = || async {
        match output.parent(io).checksum(&found.path).await {
            Err(Error::Changed(why)) => Err(Error::unavailable(why)),
            checksum => checksum,
        }
    };
    let judge = || async {
        let first = read().await?;
        if first == expected {
            return Ok(false);
        }
        match read().await? {
            second if second == first || second == expected => Ok(second == first),
            _ => {
                Err(Error::unavailable(format!("{} reads differently each time", output.url_of(&found.path))))
            }
        }
    };
    let (mut failures, is_bad) =
        (Streak::default(), |error: &Error| error.fault() == StorageFault::BadSector);
    let is_final = |error: &Error| {
        failures.exceeds(io, is_bad(error), LOSS_TIMEOUT) || !matches!(error, Error::Unavailable(_))
    };
    io.retry_unless(is_final, judge).await.or_else(|error| if is_bad(&error) { Ok(true) } else { Err(error) })
}

/// Whether a file in the output is the published copy of a part whose staged file is lost. Its content does not prove that,
/// since another job may have the same answer. Only a part without an origin goes by its checksum. Gives
/// [`Error::NotFound`] if the file has vanished.
pub(super) async fn is_copy_of(io: &Io, output: &Output, found: &Object, part: &Part) -> Result<bool, Error> {
    let Some(expected) = &part.origin else { return has_content_of(io, output, found, part).await };
    // On a disk the origin is the version, which the writer and the leader may have seen differently.
    let is_expected =
        |it: String| it == *expected || part.seal.as_ref().is_some_and(|seal| seal.version == it);
    let has_origin = output.parent(io).origin(&found.path).await?.is_some_and(is_expected);
    let is_proof = !output.is_on_a_disk() || part.seal.is_none();
    Ok(has_origin && (is_proof || has_content_of(io, output, found, part).await?))
}

/// On a disk it always reads the file, since another may have been written in the same tick of a coarse clock.
pub(super) async fn has_content_of(
    io: &Io,
    output: &Output,
    found: &Object,
    part: &Part,
) -> Result<bool, Error> {
    let Some(checksum) = part.checksum().filter(|_| found.bytes == part.bytes) else { return Ok(false) };
    let has_version =
        !output.is_on_a_disk() && part.seal.as_ref().is_some_and(|it| it.version == found.version);
    Ok(has_version || !has_other_checksum(io, output, found, checksum).await?)
}

/// Whether a published file has a part's content, whoever has put it there. Returns `None` if the file has vanished.
pub(super) async fn is_as_written(
    io: &Io,
    output: &Output,
    found: &Object,
    part: &Part,
) -> Result<Option<bool>, Error> {
    if found.bytes != part.bytes {
        return Ok(Some(false));
    }
    if output.is_on_a_disk() || part.origin.is_none() {
        return Ok(is_altered(io, output, found, part.seal.as_ref()).await?.map(|is_altered| !is_altered));
    }
    match unless_vanished(is_copy_of(io, output, found, part).await)? {
        Some(false) => unless_vanished(has_content_of(io, output, found, part).await),
        is_copy => Ok(is_copy),
    }
}

pub(super) fn altered(output: &Output, found: &Object) -> String {
    format!("{} has been altered since it was written", output.url_of(&found.path))
}

pub(super) fn by_path(objects: Vec<Object>) -> Listing {
    objects.into_iter().map(|object| (object.path.clone(), object)).collect()
}
