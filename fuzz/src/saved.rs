//! What is read back from a store. The fuzzer's bytes are given right checksums, so
//! these targets also see what only a faulty or hostile writer could leave.

use std::fs;
use std::panic::{self, AssertUnwindSafe};

use lockstep_formats::prepared::{Draft, PartitionReader};
use lockstep_formats::{Listing, Weights};
use lockstep_graph::{Chunk, Partition, Partitioning, Strings};
use lockstep_protocol::{InputWeights, Layout, PartitionId, PreparedGraph};
use lockstep_store::bundle::{BundleReader, BundleWriter};
use lockstep_store::{Pace, Store};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Seeds;
use crate::cluster::{self, JOBS, lone_mesh};
use crate::inputs::{Folder, read_all};
use crate::pieces::{choose, join, split, tagged};

const RECORD_BYTES: usize = 24;
const KEYS: u64 = 4;
const GRAPH_ID: &str = "graph";
const PREPARED_FILES: [&str; 4] =
    ["manifest.prepared", "survey.prepared", "partitions-00000.prepared", "edges-00000-0.prepared"];

/// Puts right the checksums of whatever pieces and index the bytes claim to have.
fn seal(bundle: &mut [u8], label: &str) -> Option<()> {
    let number = |record: &[u8], nth: usize| u64::from_le_bytes(record.as_chunks().0[nth]) as usize;
    let (body, trailer) = bundle.split_last_chunk_mut::<RECORD_BYTES>()?;
    let index_start = body.len().checked_sub(number(trailer, 0).checked_mul(RECORD_BYTES)?)?;
    let (pieces, index) = body.split_at_mut(index_start);
    let mut pieces = &*pieces;
    for record in index.chunks_mut(RECORD_BYTES) {
        let piece = pieces.split_off(..number(record, 1)).unwrap_or_default();
        record[16..].copy_from_slice(&xxh3_64(piece).to_le_bytes());
    }
    trailer[8..16].copy_from_slice(&xxh3_64_with_seed(index, xxh3_64(label.as_bytes())).to_le_bytes());
    Some(())
}

pub fn bundle_seeds() -> Seeds {
    let folder = Folder::new();
    let mut writer =
        BundleWriter::create(&Store::open(&folder.url("")).unwrap(), "bundle", Pace::new(None)).unwrap();
    for (key, piece) in [(0, "first"), (2, ""), (0, "second"), (3, "third")] {
        writer.append(key, piece.as_bytes()).unwrap();
    }
    writer.finish().unwrap();
    vec![fs::read(folder.url("bundle")).unwrap()]
}

pub fn bundle(input: &[u8]) -> Option<()> {
    let folder = Folder::new();
    let store = Store::open(&folder.url("")).unwrap();
    let read = |bytes: &[u8]| {
        folder.write("bundle", bytes);
        let reader = BundleReader::open(&store, "bundle", Pace::new(None)).ok()?;
        let of_key = |key| {
            let (pieces, mut first) = (reader.pieces(key).collect::<Result<Vec<_>, _>>().ok()?, Vec::new());
            assert_eq!(reader.read_piece(key, &mut first).ok().map(|()| &first), pieces.first());
            assert_eq!(reader.bytes(key), pieces.concat().len() as u64);
            Some(pieces)
        };
        (0..KEYS).map(of_key).collect::<Option<Vec<_>>>()
    };
    read(input);
    let mut sealed = input.to_vec();
    seal(&mut sealed, "bundle")?;
    read(&sealed).map(drop)
}

pub fn checkpoint_seeds() -> Seeds {
    let mut seeds = Seeds::new();
    for (number, job) in JOBS.iter().enumerate() {
        let mut computation = job.start(lone_mesh()).unwrap();
        while computation.position().superstep < 3 && !computation.position().finished {
            computation.step(lone_mesh(), &|| false).unwrap();
            let (sender, saved) = std::sync::mpsc::channel();
            let keep = |id: PartitionId, pieces: &[&[u8]]| {
                pieces.iter().for_each(|piece| sender.send(tagged(id.index(), piece)).unwrap());
                Ok(())
            };
            let mut pieces = vec![computation.save(lone_mesh(), &keep).unwrap()];
            pieces.extend(saved.try_iter());
            pieces[1..].sort_by_key(|piece| piece[0]);
            seeds.push(tagged(number, &join(pieces)));
        }
    }
    seeds
}

/// The header, and then pieces that each start with their partition. The job goes on from whatever is taken up.
pub fn checkpoint(input: &[u8]) -> Option<()> {
    let (job, input) = choose(&*JOBS, input)?;
    let (pieces, mut computation) = (split(input), job.start(lone_mesh()).unwrap());
    let of = |id: PartitionId| pieces[1..].iter().filter_map(move |piece| piece.strip_prefix(&[id.0 as u8]));
    computation.restore(pieces[0], &|id, take| of(id).try_for_each(take)).ok()?;
    job.run_on(&mut *computation, lone_mesh()).ok()
}

pub fn assert_is_saved_whole(partition: &Partition) {
    let encoded = encode(partition);
    assert_eq!(Partition::take(&mut &encoded[..]).as_ref().map(encode), Some(encoded));
}

fn encode(partition: &Partition) -> Vec<u8> {
    let mut bytes = Vec::new();
    partition.put(&mut bytes);
    bytes
}

pub fn partition_seeds() -> Seeds {
    let seed = |number: usize| {
        let partition = JOBS[number].partitions[0].load().unwrap();
        let strings: Vec<String> = (10..40).map(|nth| format!("page/{nth}")).collect();
        let strings = Strings::from_sorted(strings.iter().map(String::as_bytes));
        tagged(number, &encode(&Partition { strings, ..partition }))
    };
    (0..JOBS.len() - 1).map(seed).collect()
}

/// A job then runs on it, but not the one that settles, which a cycle of negative weights would keep busy.
pub fn partition(input: &[u8]) -> Option<()> {
    let (job, mut input) = choose(&JOBS[..JOBS.len() - 1], input)?;
    let partition = Partition::take(&mut input)?;
    assert_is_saved_whole(&partition);
    contained(|| {
        let _found = partition.strings.search(b"page/33");
        job.with_partition(partition).run(lone_mesh()).ok()
    })
}

/// Runs a job on state that decodes but may contradict itself. As in an executor, a panic only fails the job.
/// A hang, a large allocation or an access out of bounds is still a finding.
fn contained(run: impl FnOnce() -> Option<()>) -> Option<()> {
    let abort = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let outcome = panic::catch_unwind(AssertUnwindSafe(run));
    panic::set_hook(abort);
    outcome.ok()?
}

pub fn prepared_seeds() -> Seeds {
    let (folder, job) = (Folder::new(), &JOBS[4]);
    let store = Store::open(&folder.url("")).unwrap();
    let draft = Draft { store: &store, folder: "draft", graph_id: GRAPH_ID };
    let mut copier = draft.copy_edges(0);
    copier.add(&Chunk { vertices: Vec::new(), ..cluster::graph() }).unwrap();
    copier.add(&Chunk { vertices: vec![300], ..Chunk::default() }).unwrap();
    let mut files = copier.finish().unwrap();
    files.push(draft.write_survey(&job.partitioning.to_bytes()).unwrap());
    let mut writer = draft.write_partitions(PartitionId(0)).unwrap();
    writer.add(PartitionId(0), &job.partitions[0].load().unwrap()).unwrap();
    files.push(writer.finish().unwrap());
    let graph = PreparedGraph {
        partitions: 1,
        layout: Layout { both_ways: false, split_hubs: true, regions: false, communities: false },
        has_hubs: true,
        is_renumbered: false,
        is_undirected: false,
        weights: InputWeights::NonNegative,
    };
    draft
        .write_manifest(
            graph,
            lockstep_formats::IdsSeen::default().decide().unwrap(),
            &Default::default(),
            files,
        )
        .unwrap();
    vec![join(PREPARED_FILES.map(|name| fs::read(folder.url(&format!("{}/{name}", draft.folder))).unwrap()))]
}

/// Each piece is one of the folder's files.
pub fn prepared(input: &[u8]) -> Option<()> {
    let folder = Folder::new();
    for (index, (name, bytes)) in PREPARED_FILES.into_iter().zip(split(input)).enumerate() {
        let mut bytes = bytes.to_vec();
        seal(&mut bytes, &if index == 0 { name.into() } else { format!("{GRAPH_ID}/{name}") });
        folder.write(name, &bytes);
    }
    folder.write("_SUCCESS", &[]);
    let input = folder.input("");
    let edges = read_all(&input, Weights::NonNegative);
    let listing = Listing::list(&input).ok()?;
    let reader = PartitionReader::open(listing.prepared_folder()?, &[PartitionId(0)]).ok()?;
    reader.survey(Partitioning::from_bytes).ok()?;
    reader.read(PartitionId(0), true, &mut Vec::new()).ok()?;
    edges.map(drop)
}
