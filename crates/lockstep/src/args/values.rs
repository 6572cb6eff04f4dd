//! How single values are written on the command line.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lockstep_formats::LIST_SCHEME;
use lockstep_formats::Share;
use lockstep_generate::Recipe;
use lockstep_protocol::{Compress, Exchange, Ids, JobId, JobRef, OutputFormat, Tls};

/// Makes a relative path absolute, since the processes that use it have other working directories.
pub fn url(text: &str) -> Result<String, lockstep_store::Error> {
    lockstep_store::absolute_url(text)
}

/// A folder before `..` that does not exist may be a link on a mount that is missing. The path would then be another store's.
pub fn store_url(text: &str) -> Result<String, lockstep_store::Error> {
    let absolute = url(text)?;
    let path = Path::new(text.strip_prefix("file://").unwrap_or(text));
    let mut before_dots = path.ancestors().filter(|it| it.ends_with("..")).filter_map(Path::parent);
    match before_dots
        .find(|it| absolute.starts_with('/') && matches!(Path::new(".").join(it).try_exists(), Ok(false)))
    {
        Some(folder) => Err(lockstep_store::Error::refused(format!(
            "{} does not exist, so it is not known where the .. after it leads; mount it, or name the store without ..",
            folder.display()
        ))),
        None => Ok(absolute),
    }
}

/// A glob keeps its final slash, with which it matches only folders.
pub fn files_url(text: &str) -> Result<String, lockstep_store::Error> {
    let asks_for_folders = text.ends_with('/') && text.contains(lockstep_formats::GLOB_CHARACTERS);
    Ok(url(text)? + if asks_for_folders { "/" } else { "" })
}

/// A recipe is spelled out in full, so that two spellings of one graph are the same input.
pub fn input_url(text: &str) -> anyhow::Result<String> {
    if let Some(list) = text.strip_prefix(LIST_SCHEME) {
        return Ok(format!("{LIST_SCHEME}{}", url(list)?));
    }
    let find_scale = |base: &str| anyhow::Ok(lockstep_formats::declared_scale(&url(base)?)?);
    let Some(recipe) = Recipe::from_url_with(text, find_scale)? else { return Ok(files_url(text)?) };
    Ok(recipe.map_base_url(files_url)?.to_string())
}

pub fn share(text: &str) -> Result<Share, &'static str> {
    let share =
        text.split_once('/').and_then(|(index, count)| Share::new(index.parse().ok()?, count.parse().ok()?));
    share.ok_or("expected one of N shares, from 0/N up to N-1/N, such as 3/64")
}

pub fn count(text: &str) -> Result<u32, &'static str> {
    text.parse().ok().filter(|&count| count > 0).ok_or("expected a whole number, at least 1")
}

pub fn size_bytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|ByteSize(bytes)| bytes);
    bytes.filter(|&bytes| bytes > 0).ok_or("expected a size above 0, such as 512MiB or 4GiB")
}

pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok();
    duration.filter(|duration| !duration.is_zero()).ok_or("expected a time above 0, such as 500ms or 30s")
}

/// One time, or a range of them such as `1s..5s`.
#[derive(Clone, Copy)]
pub struct FailureTimeout {
    pub least: Duration,
    pub most: Duration,
}

impl std::fmt::Display for FailureTimeout {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [least, most] = [self.least, self.most].map(humantime::format_duration);
        if self.least == self.most { write!(f, "{most}") } else { write!(f, "{least}..{most}") }
    }
}

/// Executors report every 100 ms, so a much shorter timeout than this would take every one of them for frozen.
const FAILURE_TIMEOUTS: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_hours(24);

/// Parses one time, or a range such as `1s..5s`. The interval between workers' pings follows from the end of the range, and
/// a missed ping takes about a fifth of that to notice. A range therefore may not begin any earlier.
pub fn failure_timeout(text: &str) -> Result<FailureTimeout, &'static str> {
    let (least, most) = text.split_once("..").unwrap_or((text, text));
    let (least, most) = (duration(least)?, duration(most)?);
    if !FAILURE_TIMEOUTS.contains(&most) {
        return Err("expected a timeout of at least 500ms and at most 24h");
    }
    (most / 5..=most)
        .contains(&least)
        .then_some(FailureTimeout { least, most })
        .ok_or("expected a range that begins at a fifth of its end or more, such as 2s..10s")
}

pub fn job_id(text: &str) -> Result<JobId, &'static str> {
    let is_valid = !text.is_empty() && !text.contains(char::is_control);
    is_valid.then(|| JobId(text.into())).ok_or("expected a name, on one line")
}

pub fn job_ref(text: &str) -> Result<JobRef, &'static str> {
    job_id(text).map(|_| JobRef::parse(text))
}

pub fn file_format() -> impl TypedValueParser<Value = OutputFormat> {
    one_of([OutputFormat::Parquet, OutputFormat::Tsv, OutputFormat::Csv].map(|it| (it.extension(), it)))
}

pub fn ids() -> impl TypedValueParser<Value = Ids> {
    one_of([("number", Ids::Number), ("string", Ids::String), ("binary", Ids::Binary)])
}

pub fn exchange() -> impl TypedValueParser<Value = Exchange> {
    one_of([("direct", Exchange::Direct), ("relayed", Exchange::Relayed)])
}

pub fn compress() -> impl TypedValueParser<Value = Compress> {
    one_of([("auto", Compress::Auto), ("always", Compress::Always), ("never", Compress::Never)])
}

pub fn tls() -> impl TypedValueParser<Value = Tls> {
    one_of([("auto", Tls::Auto), ("always", Tls::Always), ("never", Tls::Never)])
}

/// For the enums of crates that know nothing of the command line.
pub fn one_of<T: Copy + Send + Sync + 'static, const N: usize>(
    choices: [(&'static str, T); N],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(choices.map(|(name, _)| name))
        .map(move |chosen| choices.iter().find(|(name, _)| *name == chosen).expect("a listed name").1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_may_have_dots_after_a_folder_that_exists_with_or_without_a_scheme() {
        let site = tempfile::tempdir().unwrap();
        let root = site.path().canonicalize().unwrap().display().to_string();
        std::fs::create_dir(format!("{root}/bin")).unwrap();
        for scheme in ["", "file://"] {
            assert_eq!(store_url(&format!("{scheme}{root}/bin/../store")).unwrap(), format!("{root}/store"));
            store_url(&format!("{scheme}{root}/gone/../store")).unwrap_err();
        }
    }
}
