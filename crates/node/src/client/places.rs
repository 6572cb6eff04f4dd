//! Settles which folder a job's output is before the job is submitted.
//!
//! A claim lies beside the output's name, so every job must use the folder's real name. Fixing that name
//! now also keeps the output in one place if a link is pointed elsewhere while the job runs.

use lockstep_control::sealed::FORMAT;
use lockstep_protocol::{Beacon, JobId, JobSpec, SubmittedInput, path_within};
use lockstep_store::outputs::{check_not_mounted_on, is_claims_folder};
use lockstep_store::{Owned, Store, real_url};

use crate::Error;
use crate::identity::StoreIdentity;

/// Returns the output's real URL, or refuses a place where the output could not stay as it was written.
pub(super) fn resolve_output(store_url: &str, spec: &JobSpec) -> Result<String, Error> {
    let output = real_url(&spec.output)?;
    let refuse = |why: &str| Err(Error::Refused(format!("the output {} {why}", spec.output)));
    if output.split('/').any(is_claims_folder) {
        return refuse(
            "lies where another output's files are staged and then deleted; choose another folder",
        );
    }
    // The token proves only the folder above, so the cluster would see another output than this machine does.
    check_not_mounted_on(&output)?;
    if spec.checkup.is_some() {
        return Ok(output);
    }
    if is_written_by_the_cluster(store_url, &output)? {
        return refuse(&format!(
            "is a folder where the cluster of the store {store_url} writes its own files; choose another folder"
        ));
    }
    let part = format!("{output}/part-00000.{}", spec.output_format.extension());
    let input = &spec.input;
    let mut inputs = input.urls();
    match inputs.find(|url| lockstep_formats::would_include(url, &part)) {
        Some(url) => refuse(&format!(
            "lies in the input {url}, so the next job would read it as part of that input; choose a folder \
             outside the input, or one whose name starts with '_'"
        )),
        None => Ok(output),
    }
}

/// Other places in the store are fine, since the cluster deletes only its own files.
fn is_written_by_the_cluster(store_url: &str, output: &str) -> Result<bool, Error> {
    for folder in ["log", Beacon::FOLDER, "clients", JobId::HISTORY_FOLDER, JobId::FOLDER] {
        let url = real_url(&format!("{store_url}/{folder}"))?;
        let names: Vec<&str> = match output.strip_prefix(&url) {
            Some("") => return Ok(true),
            Some(rest) if rest.starts_with('/') => rest[1..].split('/').collect(),
            _ => continue,
        };
        return Ok(match (folder, &names[..]) {
            ("log" | Beacon::FOLDER, _) | (JobId::HISTORY_FOLDER | JobId::FOLDER, [_]) => true,
            (JobId::FOLDER, [_, name, ..]) => Owned::Job { key: 0 }.has_folder(name),
            _ => false,
        });
    }
    Ok(false)
}

/// The URLs of a store that this machine mounts at another path than the cluster does.
pub(super) struct Alias {
    own_urls: [String; 2],
    clusters_url: String,
}

impl Alias {
    pub fn of(store: &Store, leader: &Beacon) -> Option<Alias> {
        let store_url = store.url();
        let clusters_url = leader.store_url.clone().filter(|url| url != store_url)?;
        let real = real_url(store_url).ok()?;
        // The leader may go by an alias itself, and the workers then by the store's first URL. An earlier release retired no URL,
        // so its store may have left that one.
        let identity = StoreIdentity::read(store).ok().flatten();
        let clusters_url = identity
            .filter(|it| it.urls.contains(&clusters_url) && (it.format == FORMAT || it.urls[0] == real))
            .map_or(clusters_url, |it| it.urls[0].clone());
        (real_url(&clusters_url).ok()? != real)
            .then(|| Alias { own_urls: [real, store_url.to_owned()], clusters_url })
    }

    /// Names a job's files in the store as the cluster sees them. The leader then lists the input, which it may do only if no
    /// part of that lies on another disk.
    pub fn translate(&self, spec: &mut JobSpec, input: &mut SubmittedInput) {
        let for_leader = |url: &str| {
            let path = self.own_urls.iter().find_map(|root| path_within(root, url))?;
            Some(format!("{}/{path}", self.clusters_url))
        };
        let translated = spec.relocated(for_leader);
        let is_elsewhere = |url: &String| url.starts_with('/') && for_leader(url).is_none();
        if translated.input == spec.input || lockstep_formats::urls_of(&spec.input).iter().any(is_elsewhere) {
            spec.output = translated.output;
        } else {
            // The store proves its own disk.
            (*spec, *input) = (translated, SubmittedInput::Unseen { ignore_fstab: true });
        }
    }

    /// Returns this machine's URL for one in the store that the leader has given.
    pub fn own_url(&self, url: &str) -> Option<String> {
        Some(format!("{}/{}", self.own_urls[0], path_within(&self.clusters_url, url)?))
    }
}
