//! How anybody can tell that a folder is a job's output, so that nothing else is written into it.
//!
//! A finished output holds [`SUCCESS`]. One that a job has claimed has a claim in its [`claims_folder`].

use std::iter::successors;

use crate::{Error, Result, Store, real_url, split_url};

/// The empty file that is published last.
pub const SUCCESS: &str = "_SUCCESS";

/// The start of a claim's name. The job's key follows it.
pub const CLAIM_PREFIX: &str = "claim-";

/// The folder beside the output `name` that holds its claims and its staged files.
pub fn claims_folder(name: &str) -> String {
    format!(".{name}.lockstep")
}

/// Whether [`claims_folder`] gives this name for some output.
pub fn is_claims_folder(name: &str) -> bool {
    name.strip_prefix('.').is_some_and(|name| name.ends_with(".lockstep"))
}

/// Gives `url` and each folder above it, except the root, as a parent's URL and a name.
fn lineage(url: &str) -> impl Iterator<Item = (String, String)> + use<> {
    successors(split_url(url), |(parent_url, _)| split_url(parent_url))
}

/// The refusal of something that lies in the finished output `outer`.
pub fn inside_finished(what: &str, outer: &str) -> Error {
    Error::Refused(format!(
        "{what} lies in {outer}, which has a {SUCCESS} and so is a finished output that must not change; \
         choose a place outside it"
    ))
}

/// Refuses to let a command write at `url` if that lies in a finished or a claimed output. `what` names
/// the place for the message. Folders that we have no right to read are passed over.
pub fn check_outside(what: &str, url: &str) -> Result<()> {
    let what = format!("{what} {url}");
    for (parent_url, name) in lineage(&real_url(url)?) {
        let parent = Store::open(&parent_url)?;
        let (outer, claims) = (parent.url_of(&name), claims_folder(&name));
        // A claim is released only after the marker is published, so this order cannot miss both.
        let claim = format!("{claims}/{CLAIM_PREFIX}");
        if if_readable(parent.list(&claims))?.iter().flatten().any(|it| it.path.starts_with(&claim)) {
            return Err(Error::Refused(format!(
                "{what} lies in {outer}, which a job has claimed as its output; choose a place outside it. \
                 If that job is gone for good, remove {}",
                parent.url_of(&claims)
            )));
        }
        if if_readable(parent.head(&format!("{name}/{SUCCESS}")))?.is_some() {
            return Err(inside_finished(&what, &outer));
        }
    }
    Ok(())
}

/// Gives `None` for what does not exist or is not ours to read. An outage stays an error.
pub fn if_readable<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        outcome => Ok(outcome.ok()),
    }
}
