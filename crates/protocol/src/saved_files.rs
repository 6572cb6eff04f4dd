//! Writes a list of saved files without the start and the end that each path shares with the one before, for
//! `#[serde(with)]`. Every report repeats a member's files, and their paths differ only in a few digits.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{PartitionId, SavedFile};

pub fn serialize<S: Serializer>(files: &[SavedFile], serializer: S) -> Result<S::Ok, S::Error> {
    let paths_before = std::iter::once("").chain(files.iter().map(|file| file.path.as_str()));
    let coded = files.iter().zip(paths_before).map(|(file, before)| {
        let start = count_shared(file.path.chars(), before.chars());
        let rest = &file.path[start.into()..];
        let end = count_shared(rest.chars().rev(), before.chars().rev());
        (start, end, &rest[..rest.len() - usize::from(end)], &file.partitions, file.bytes)
    });
    Vec::from_iter(coded).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SavedFile>, D::Error> {
    let mut files = Vec::<SavedFile>::new();
    for (start, end, middle, partitions, bytes) in
        Vec::<(u8, u8, String, Vec<PartitionId>, u64)>::deserialize(deserializer)?
    {
        let before = files.last().map_or("", |before| &before.path);
        let end = before.len().checked_sub(end.into()).and_then(|from| before.get(from..));
        let (start, end) = before
            .get(..start.into())
            .zip(end)
            .ok_or_else(|| D::Error::custom("a path does not fit the one before it"))?;
        files.push(SavedFile { path: format!("{start}{middle}{end}"), partitions, bytes });
    }
    Ok(files)
}

/// Returns the bytes of the first characters that are the same in both, up to 255.
fn count_shared(one: impl Iterator<Item = char>, other: impl Iterator<Item = char>) -> u8 {
    let shared = one.zip(other).take_while(|(a, b)| a == b);
    shared
        .scan(0u8, |bytes, (it, _)| bytes.checked_add(it.len_utf8() as u8).inspect(|&sum| *bytes = sum))
        .last()
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Files(#[serde(with = "super")] Vec<SavedFile>);

    #[test]
    fn any_paths_come_back_and_a_further_file_in_a_folder_takes_a_few_bytes() {
        let encoded_bytes = |paths: &[&str]| {
            let file = |path: &&str| SavedFile { path: path.to_string(), partitions: Vec::new(), bytes: 1 };
            let files = Files(paths.iter().map(file).collect());
            let bytes = postcard::to_stdvec(&files).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(files));
            bytes.len()
        };
        let long = "é".repeat(200);
        encoded_bytes(&["é", "è", "", &long, &long, "aa", "aaa", "a"]);
        let paths = ["jobs/job/graph/3-16.0123456789abcdef", "jobs/job/graph/3-18.0123456789abcdef"];
        assert_eq!(encoded_bytes(&paths) - encoded_bytes(&paths[..1]), 6);
    }
}
