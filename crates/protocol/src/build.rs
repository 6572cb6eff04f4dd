//! The identity of the code that a process runs.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// How many workers of one build a message names before it counts the rest.
const MOST_NAMED: usize = 5;

/// Processes of one build compute and encode everything alike. Processes of different builds may understand each
/// other's messages and still give them different meanings, so they never share a job.
///
/// The `lockstep` crate's build script derives it. It is written as two hexadecimal numbers: `1f0c93ab-77d204e1`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Build {
    /// A hash of the source of every crate that the command is made of.
    pub source: u32,
    /// A hash of the manifests, the locked versions of the dependencies, and the compiler's version.
    pub dependencies: u32,
}

/// A worker's name, and its build.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerBuild {
    pub name: String,
    pub build: Build,
}

/// Returns a clause such as `workers a, b have build X, and worker c has build Y`, or `None` if there are no workers.
pub fn describe_builds<'a>(workers: impl IntoIterator<Item = (&'a str, Build)>) -> Option<String> {
    let mut by_build: BTreeMap<Build, Vec<&str>> = BTreeMap::new();
    workers.into_iter().for_each(|(name, build)| by_build.entry(build).or_default().push(name));
    let describe = |(build, names): (Build, Vec<&str>)| match names.len() {
        1 => format!("worker {} has build {build}", names[0]),
        ..=MOST_NAMED => format!("workers {} have build {build}", names.join(", ")),
        count => {
            let (named, unnamed) = (names[..MOST_NAMED].join(", "), count - MOST_NAMED);
            format!("workers {named} and {unnamed} more have build {build}")
        }
    };
    by_build.into_iter().map(describe).reduce(|text, clause| format!("{text}, and {clause}"))
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}-{:08x}", self.source, self.dependencies)
    }
}

impl FromStr for Build {
    type Err = String;

    fn from_str(text: &str) -> Result<Build, String> {
        let number = |digits| u32::from_str_radix(digits, 16).ok();
        text.split_once('-')
            .and_then(|(left, right)| Some(Build { source: number(left)?, dependencies: number(right)? }))
            .ok_or_else(|| format!("{text:?} is not a build, such as 1f0c93ab-77d204e1"))
    }
}

/// JSON has the text that users see elsewhere. Messages and the log have the two numbers, which are shorter.
impl Serialize for Build {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => (self.source, self.dependencies).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Build {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Build, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
            false => Deserialize::deserialize(deserializer)
                .map(|(source, dependencies)| Build { source, dependencies }),
        }
    }
}
