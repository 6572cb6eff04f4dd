//! What is mounted on this machine, and which of its folders a path depends on.

#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::fs;
use std::path::{Path, PathBuf};

use lockstep_protocol::{InputSpec, JobSpec};
use lockstep_store::fstab::{self, MissingDisks};
pub(crate) use lockstep_store::mounts::{mounted, unescape};
use lockstep_store::{calls, real_url};

/// Refuses a job whose store, output or input needs a disk that `/etc/fstab` lists and that is not mounted.
pub(crate) fn check_job(store_url: &str, spec: &JobSpec) -> Result<(), String> {
    check_folder("store", store_url)?;
    check_folder("output", &spec.output)?;
    if fstab::is_ignored() { Ok(()) } else { check_input(&MissingDisks::of_this_machine(), &spec.input) }
}

/// Refuses a folder that needs such a disk. The refusal calls it by its `role`, such as "output".
pub fn check_folder(role: &str, url: &str) -> Result<(), String> {
    if fstab::is_ignored() {
        Ok(())
    } else {
        MissingDisks::of_this_machine().check(role, &Reach::of_folder(url))
    }
}

pub(crate) fn check_input(missing: &MissingDisks, input: &InputSpec) -> Result<(), String> {
    lockstep_formats::urls_of(input).iter().try_for_each(|url| missing.check("input", &Reach::of_input(url)))
}

/// The places from which a URL takes its files. Links are followed only once somebody asks.
pub(crate) struct Reach {
    url: String,
    /// Whether the URL is an input, which also takes the files in the folders below it.
    is_input: bool,
    /// The URL's real path, and those of the links on the way to it.
    way: OnceCell<Vec<PathBuf>>,
    /// The real targets of the links within an input.
    targets: OnceCell<Vec<PathBuf>>,
}

impl Reach {
    pub fn of_folder(url: &str) -> Reach {
        Reach { url: url.to_owned(), is_input: false, way: OnceCell::new(), targets: OnceCell::new() }
    }

    pub fn of_input(url: &str) -> Reach {
        Reach { is_input: true, ..Reach::of_folder(url) }
    }

    fn targets(&self) -> &[PathBuf] {
        self.targets.get_or_init(|| match self.is_input {
            true => lockstep_formats::linked_from(&self.url).into_iter().map(PathBuf::from).collect(),
            false => Vec::new(),
        })
    }
}

impl fstab::Reach for Reach {
    fn url(&self) -> &str {
        &self.url
    }

    fn tops(&self) -> impl Iterator<Item = &PathBuf> {
        let find = || {
            let real = real_url(&self.url).ok().map(PathBuf::from);
            links_on_the_way(self.url.as_ref()).into_iter().chain(real).collect()
        };
        self.way.get_or_init(find).iter().chain(self.targets())
    }

    fn enters(&self, folder: &Path) -> bool {
        self.is_input
            && (lockstep_formats::reaches_into(&self.url, &folder.to_string_lossy())
                || self.targets().iter().any(|target| folder.starts_with(target)))
    }
}

/// Returns the real path of each link that is followed on the way to `path`.
fn links_on_the_way(path: &Path) -> Vec<PathBuf> {
    let _call = calls::begin_if_folder(&path.to_string_lossy().into());
    let (mut links, mut paths) = (Vec::new(), vec![path.to_owned()]);
    while let Some(path) = paths.pop() {
        for step in path.ancestors().filter(|it| it.is_symlink()) {
            let Some(folder) = step.parent().and_then(|it| it.canonicalize().ok()) else { continue };
            let link = folder.join(step.file_name().unwrap_or_default());
            if !links.contains(&link) {
                // Collecting the components drops a final slash, with which a link would not show as one.
                paths.extend(fs::read_link(&link).map(|target| folder.join(target).components().collect()));
                links.push(link);
            }
        }
    }
    links
}
