//! Writes a list of saved files by front coding, for `#[serde(with)]`. Every report repeats a member's files, and
//! their paths differ only at the end.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{PartitionId, SavedFile};

pub fn serialize<S: Serializer>(files: &[SavedFile], serializer: S) -> Result<S::Ok, S::Error> {
    let paths_before = std::iter::once("").chain(files.iter().map(|file| file.path.as_str()));
    let coded = files.iter().zip(paths_before).map(|(file, before)| {
        let shared = file.path.bytes().zip(before.bytes()).take_while(|(a, b)| a == b).count();
        let shared = file.path.floor_char_boundary(shared.min(u8::MAX.into()));
        (shared as u8, &file.path[shared..], &file.partitions, file.bytes)
    });
    Vec::from_iter(coded).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<SavedFile>, D::Error> {
    let mut files = Vec::<SavedFile>::new();
    for (shared, rest, partitions, bytes) in
        Vec::<(u8, String, Vec<PartitionId>, u64)>::deserialize(deserializer)?
    {
        let start = files.last().map_or("", |before| &before.path).get(..shared.into());
        let start = start.ok_or_else(|| D::Error::custom("a path does not fit the one before it"))?;
        files.push(SavedFile { path: format!("{start}{rest}"), partitions, bytes });
    }
    Ok(files)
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
        encoded_bytes(&["é", "è", "", &long, &long]);
        let paths = ["jobs/job/graph/3-16", "jobs/job/graph/3-18"];
        assert_eq!(encoded_bytes(&paths) - encoded_bytes(&paths[..1]), 5);
    }
}
