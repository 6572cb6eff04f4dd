//! Reads the string ids of a prepared graph.
//!
//! Everything else in the graph calls a vertex by its string's place in byte order. Each partition has one run of
//! the strings, and the runs ascend with the partitions.

use lockstep_graph::Strings;
use lockstep_protocol::PartitionId;

use super::manifest::Holds;
use super::{Bundles, Folder};
use crate::{Result, Room};

/// Reads some partitions' runs, from any number of threads.
pub struct StringReader<'a> {
    folder: &'a Folder,
    bundles: Bundles,
}

impl<'a> StringReader<'a> {
    /// Opens only the files that hold any of the `wanted`, which ascend.
    pub fn open(folder: &'a Folder, wanted: &[PartitionId]) -> Result<Self> {
        let held = |holds: &'a Holds| if let Holds::Strings(held) = holds { &held[..] } else { &[] };
        Ok(StringReader { folder, bundles: folder.open_each(wanted, held)? })
    }

    /// What [`Self::read`] reads, which is about what the run takes in memory.
    pub fn bytes(&self, id: PartitionId) -> u64 {
        self.bundles.get(&id).map_or(0, |bundle| bundle.bytes(id.0.into()))
    }

    /// The run is empty if the graph's ids are numbers, or it has no such partition. `buffer` is working memory.
    pub fn read(&self, id: PartitionId, buffer: &mut Vec<u8>) -> Result<Strings> {
        let Some(bundle) = self.bundles.get(&id) else { return Ok(Strings::default()) };
        bundle.read_piece(id.0.into(), buffer).map_err(|error| self.folder.failure(error))?;
        Strings::take(&mut &buffer[..]).ok_or_else(|| self.folder.malformed("the strings"))
    }
}

impl Folder {
    pub fn has_strings(&self) -> bool {
        self.manifest.files.iter().any(|file| matches!(file.holds, Holds::Strings(_)))
    }

    /// Hands each string id to `visit`, after its number.
    pub fn each_string(&self, mut visit: impl FnMut(u64, &str)) -> Result<()> {
        self.each_run(&Room::default(), |first, run| {
            let mut cursor = run.cursor();
            for (place, number) in (0..run.len()).zip(first..) {
                visit(number, &String::from_utf8_lossy(cursor.get(place)));
            }
            Ok(())
        })
    }

    /// Hands each run to `visit`, after the number of its first string.
    pub(super) fn each_run(
        &self,
        room: &Room,
        mut visit: impl FnMut(u64, &Strings) -> Result<()>,
    ) -> Result<()> {
        let all: Vec<PartitionId> = (0..self.graph().partitions).map(PartitionId).collect();
        let (reader, mut buffer, mut first) = (StringReader::open(self, &all)?, Vec::new(), 0);
        for id in all {
            room.admit(&self.set.url, "a partition's string ids", 2 * reader.bytes(id))?;
            let run = reader.read(id, &mut buffer)?;
            visit(first, &run)?;
            first += run.len() as u64;
        }
        Ok(())
    }

    /// Returns what the user calls the vertex `id`, for a message. It may read all of the strings.
    pub(super) fn spell(&self, id: u64) -> Result<String> {
        let mut spelling = self.manifest.ids.signedness().number(id).to_string();
        self.each_string(|number, string| {
            if number == id {
                spelling = format!("{string:?}");
            }
        })?;
        Ok(spelling)
    }
}
