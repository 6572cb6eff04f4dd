//! What members send each other. The fuzzer plays all neighbours of one real member, over real sockets.
//! The seeds are what that member heard in a real run. The segments around the frames are kept sound here, and have
//! a target of their own.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;

use lockstep_engine::Result;
use lockstep_graph::{Alone, Builder, Chunk, Partitioning};
use lockstep_net::{Mesh, Routes};
use lockstep_protocol::Rank;

use crate::Seeds;
use crate::cluster::{self, JOBS, PARTITIONS, socket_pair};
use crate::pieces::{choose, join, split, tagged};

/// In two rows, so that the member under test has one neighbour on each hop, and is a relay.
const MEMBERS: usize = 4;
const TESTED: Rank = Rank(0);
const HEADER_BYTES: usize = 33;
const LENGTH_AT: usize = 21;
const SEGMENT_HEADER_BYTES: usize = 45;
const SEGMENT_LENGTH_AT: usize = 32;

type Member<'a> = &'a (dyn Fn(&Mesh) -> Result<()> + Sync);

fn neighbours(rank: Rank) -> Vec<Rank> {
    Routes::new([0; MEMBERS].into(), 2).neighbours(rank).collect()
}

/// Runs all members, and gives the stream of frames that the tested one got from each neighbour.
fn record(member: Member) -> Vec<Vec<u8>> {
    let (mut links, mut taps) = (BTreeMap::<Rank, Vec<_>>::new(), Vec::new());
    for low in (0..MEMBERS as u32).map(Rank) {
        for high in neighbours(low).into_iter().filter(|&high| low < high) {
            let [mut near, far] = socket_pair();
            if low == TESTED {
                let [tested, tap] = socket_pair();
                taps.push((std::mem::replace(&mut near, tested), tap));
            }
            links.entry(low).or_default().push((high, near));
            links.entry(high).or_default().push((low, far));
        }
    }
    let meshes: Vec<Mesh> = links.into_iter().map(|(rank, own)| cluster::mesh(rank, MEMBERS, own)).collect();
    thread::scope(|scope| {
        let mut copiers = Vec::new();
        for (peer, tested) in &taps {
            scope.spawn(move || io::copy(&mut &*tested, &mut &*peer));
            copiers.push(scope.spawn(move || copy_and_keep(peer, tested)));
        }
        let pool = || rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let members = meshes.iter().map(|mesh| scope.spawn(move || pool().install(|| member(mesh))));
        members.collect::<Vec<_>>().into_iter().for_each(|member| member.join().unwrap().unwrap());
        taps.iter()
            .flat_map(|(peer, tested)| [peer, tested])
            .for_each(|it| it.shutdown(Shutdown::Read).unwrap());
        copiers.into_iter().map(|copier| unwrap_segments(&copier.join().unwrap())).collect()
    })
}

fn copy_and_keep(mut from: &TcpStream, mut to: &TcpStream) -> Vec<u8> {
    let (mut kept, mut buffer) = (Vec::new(), [0; 4096]);
    while let bytes @ 1.. = from.read(&mut buffer).unwrap() {
        to.write_all(&buffer[..bytes]).unwrap();
        kept.extend(&buffer[..bytes]);
    }
    kept
}

/// Splits off the first segment or frame, if all of it is there.
fn split_off<'a>(bytes: &mut &'a [u8], header_bytes: usize, length_at: usize) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(*bytes.get(length_at..)?.first_chunk()?);
    bytes.split_off(..header_bytes + length as usize)
}

fn whole_frames(mut stream: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || split_off(&mut stream, HEADER_BYTES, LENGTH_AT))
}

fn unwrap_segments(mut bytes: &[u8]) -> Vec<u8> {
    let segments = std::iter::from_fn(|| split_off(&mut bytes, SEGMENT_HEADER_BYTES, SEGMENT_LENGTH_AT));
    segments.flat_map(|segment| &segment[SEGMENT_HEADER_BYTES..]).copied().collect()
}

/// Returns one segment that grants all credit, and has the stream's whole frames and then one that fits no round.
/// That stops a member which wants more. A close would not do, because the member must still be able to send.
fn wrap_in_a_segment(stream: &[u8]) -> Vec<u8> {
    let mut last = [0; HEADER_BYTES];
    last[1..9].copy_from_slice([1, u32::MAX].map(u32::to_le_bytes).as_flattened());
    let body = whole_frames(stream).chain([&last[..]]).collect::<Vec<_>>().concat();
    let offsets = [0, body.len() as u64, 0, u64::MAX].map(u64::to_le_bytes);
    [offsets.as_flattened(), &(body.len() as u32).to_le_bytes(), &[0; 9], &body].concat()
}

/// Runs the tested member on links that hold these streams of frames.
fn replay(member: Member, streams: &[impl AsRef<[u8]>]) -> Option<()> {
    let (mut links, mut far_ends) = (Vec::new(), Vec::new());
    for (index, rank) in neighbours(TESTED).into_iter().enumerate() {
        let [near, mut far] = socket_pair();
        far.write_all(&wrap_in_a_segment(streams.get(index).map_or(&[], AsRef::as_ref))).unwrap();
        links.push((rank, near));
        far_ends.push(far);
    }
    member(&cluster::mesh(TESTED, MEMBERS, links)).ok()
}

fn exchange_greetings(mesh: &Mesh) -> Result<()> {
    let round = mesh.round(&|_, _, _| Result::<()>::Ok(()));
    (0..MEMBERS as u32).try_for_each(|to| round.send(Rank(to), 1, b"hello".to_vec()))?;
    round.finish()?;
    Ok(mesh.all_gather(format!("from {}", mesh.rank())).map(drop)?)
}

pub fn frame_seeds() -> Seeds {
    vec![join(record(&exchange_greetings))]
}

/// Each piece is all the frames of one link.
pub fn frames(input: &[u8]) -> Option<()> {
    replay(&exchange_greetings, &split(input))
}

pub fn superstep_seeds() -> Seeds {
    let seed = |number: usize| {
        let mut pieces = Vec::new();
        for (link, stream) in record(&|mesh| JOBS[number].run(mesh)).iter().enumerate() {
            pieces.extend(whole_frames(stream).map(|frame| tagged(link, frame)));
        }
        tagged(number, &join(pieces))
    };
    (0..JOBS.len()).map(seed).collect()
}

/// Plans, values, requests and notes. Each piece is a link's number and a frame, whose length is put right.
pub fn supersteps(input: &[u8]) -> Option<()> {
    let (job, input) = choose(&*JOBS, input)?;
    let mut streams = [Vec::new(), Vec::new()];
    for piece in split(input) {
        let (&link, frame) = choose(&[0, 1], piece)?;
        let (length, stream) = (frame.len().checked_sub(HEADER_BYTES)? as u32, &mut streams[link]);
        stream.extend([&frame[..LENGTH_AT], &length.to_le_bytes(), &frame[LENGTH_AT + 4..]].concat());
    }
    replay(&|mesh| job.run(mesh), &streams)
}

pub fn shuffle_seeds() -> Seeds {
    let seeds = |graph: Chunk| {
        let partitioning = Alone::cut(&graph, 1, PARTITIONS, true);
        // The builder refuses the edges of another partition, so each is a seed of its own.
        let seed = |[own, from_hubs]: [Vec<Vec<u8>>; 2]| {
            join([partitioning.to_bytes(), own.concat(), from_hubs.concat()])
        };
        Vec::from_iter(Alone::route(&graph, &partitioning).into_iter().map(seed))
    };
    [seeds(cluster::graph()), seeds(Chunk { weights: Vec::new(), ..cluster::graph() })].concat()
}

/// The cuts, and then the chunks of a partition's two bins.
pub fn shuffle(input: &[u8]) -> Option<()> {
    let [partitioning, own, from_hubs] = split(input).try_into().ok()?;
    let partitioning = Partitioning::from_bytes(partitioning)?;
    assert_eq!(Partitioning::from_bytes(&partitioning.to_bytes()).as_ref(), Some(&partitioning));
    let partition =
        Builder::default().build(&partitioning, [vec![own.to_vec()], vec![from_hubs.to_vec()]]).ok()?;
    crate::saved::assert_is_saved_whole(&partition);
    for id in partition.senders.iter() {
        let home = partitioning.partition_of(id);
        assert!(partitioning.start_of(home) <= id && partitioning.end_of(home).is_none_or(|end| id < end));
        let mut number = Vec::new();
        partitioning.hubs().number(&[id], &mut number);
        assert_eq!(
            partitioning.hubs().ids().get(number[0] as usize) == Some(&id),
            partitioning.hubs().ids().contains(&id)
        );
    }
    Some(())
}
