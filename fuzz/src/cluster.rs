//! Small jobs on the real engine, between them using every kind of frame and of saved state.

use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lockstep_engine::{
    AnyProgram, Compression, Computation, InitialValues, Links, PagedPartition, Pager, Plan, PlanRoom,
    Result, Settings, Spill, erase, erase_component_program,
};
use lockstep_graph::{Alone, Chunk, Partition, Partitioning};
use lockstep_net::{Mesh, MeshOptions, Routes};
use lockstep_program::{Edges, Parameters, Program, Weights};
use lockstep_programs::{Clustering, PageRank, ShortestPaths, SizedComponents, StrongComponents};
use lockstep_protocol::{Attempt, Compress, Credentials, Exchange, JobKey, PartitionId, Rank, Tls};
use lockstep_security::{Identity, Stream};
use socket2::SockRef;

use self::components::Components;

#[path = "../../crates/lockstep/examples/components/program.rs"]
mod components;

pub const PARTITIONS: u32 = 4;

pub static IDENTITY: LazyLock<Identity> =
    LazyLock::new(|| Identity::new(Credentials { key_seed: [1; 32], tls: Tls::Auto }));

pub struct Job {
    program: Arc<dyn AnyProgram>,
    combine: bool,
    settle: bool,
    supersteps: usize,
    pub partitioning: Arc<Partitioning>,
    pub partitions: Vec<Arc<PagedPartition>>,
}

/// The last one settles.
pub static JOBS: LazyLock<[Job; 8]> = LazyLock::new(|| {
    let source = [("source", "3")];
    [
        Job::new::<PageRank>(&[]),
        Job { combine: false, ..Job::new::<PageRank>(&[]) },
        Job::new::<Components>(&[]),
        Job::new::<Clustering>(&[]),
        Job::new::<ShortestPaths>(&source),
        Job::new::<StrongComponents>(&[]),
        // Each stage of a contraction has frames of its own, so this job runs to its end.
        Job { supersteps: 16, ..Job::of(erase_component_program(SizedComponents::default())) },
        Job { settle: true, ..Job::new::<ShortestPaths>(&source) },
    ]
});

/// A ring with chords, a hub, and a vertex that very many point to.
pub fn graph() -> Chunk {
    let ring = (0..24).flat_map(|id| [(id, (id + 1) % 24), (id, id * 7 % 24), (id, 5)]);
    let edges = ring.chain((0..120).map(|edge| (3, edge % 30)));
    let (sources, targets, weights) = edges.map(|(from, to)| (from, to, (from + to) as f64 / 2.0)).collect();
    Chunk { sources, targets, weights, vertices: vec![300] }
}

fn paged(partition: Partition, partitioning: &Partitioning) -> Arc<PagedPartition> {
    Arc::new(PagedPartition::new(partition, partitioning, &Pager::new(Default::default())).unwrap())
}

impl Job {
    fn new<P: Program>(options: &[(&str, &str)]) -> Job {
        let options = options.iter().map(|&(name, value)| (name.into(), value.into()));
        Job::of(erase(Parameters::build::<P>(options.collect()).unwrap()))
    }

    fn of(program: Arc<dyn AnyProgram>) -> Job {
        let (program_info, mut graph) = (program.program_info(), graph());
        graph.weights.retain(|_| program_info.weights != Weights::Ignored);
        if program_info.edges == Edges::Both {
            graph.add_reversed();
        }
        let partitioning = Alone::cut(&graph, 1, PARTITIONS, program_info.edges != Edges::Own);
        let partitions =
            Alone::build(&graph, &partitioning).into_iter().map(|it| paged(it, &partitioning)).collect();
        Job {
            program,
            combine: program_info.has_combiner,
            settle: false,
            supersteps: 5,
            partitioning: Arc::new(partitioning),
            partitions,
        }
    }

    /// With the first partition replaced.
    pub fn with_partition(&self, partition: Partition) -> Job {
        let partitions = [&[paged(partition, &self.partitioning)], &self.partitions[1..]].concat();
        Job { program: self.program.clone(), partitioning: self.partitioning.clone(), partitions, ..*self }
    }

    pub fn start(&self, mesh: &Mesh) -> Result<Box<dyn Computation>> {
        let Job { combine, settle, .. } = *self;
        let owners: Vec<Rank> = (0..PARTITIONS).map(|id| Rank(id % mesh.members() as u32)).collect();
        let all = (0..).map(PartitionId).zip(self.partitions.iter().cloned());
        let own = all.filter(|(id, _)| owners[id.index()] == mesh.rank()).collect();
        let room =
            PlanRoom { pager: Pager::new(Default::default()), working_bytes: 1 << 30, wave_rows: u64::MAX };
        let (plan, links) = match self.program.program_info().contracts {
            true => self.contract(mesh, owners, &room.pager)?,
            false => (
                Plan::agree(mesh, self.partitioning.clone(), owners, own, combine && !settle, &room)?,
                Links::default(),
            ),
        };
        let spill = Arc::new(Spill::new(std::env::temp_dir()));
        spill.allow(1 << 20);
        let compression = Compression { when: Compress::Always, may_round: true, with_history: true };
        let settings = Settings {
            loader: None,
            settle,
            may_deliver_early: combine,
            combine,
            compression,
            has_memory_for_index: true,
            spill,
            initial: InitialValues::default(),
            links,
        };
        self.program.clone().start(Arc::new(plan), settings)
    }

    /// The members take turns at the edges, so that most vertices get links from several.
    fn contract(&self, mesh: &Mesh, owners: Vec<Rank>, pager: &Arc<Pager>) -> Result<(Plan, Links)> {
        let Chunk { sources, targets, vertices, .. } = graph();
        let [sources, targets] = [sources, targets]
            .map(|ids| ids.into_iter().skip(mesh.rank().index()).step_by(mesh.members()).collect());
        let share = Chunk { sources, targets, vertices, weights: Vec::new() };
        let exchange =
            lockstep_engine::Exchange { mesh, partitioning: &self.partitioning, owners: &owners, pager };
        let links = Links::from_input(exchange, &[true; PARTITIONS as usize], 0, &|take| take(&share))?;
        let own = (0..PARTITIONS).map(PartitionId).filter(|id| owners[id.index()] == mesh.rank());
        let listed = |(nth, id)| {
            Ok((
                id,
                paged(
                    Partition::without_edges(links.vertices(nth, &mut Default::default())?),
                    &self.partitioning,
                ),
            ))
        };
        let partitions = own.enumerate().map(listed).collect::<Result<_>>()?;
        Ok((Plan::agree_on_listed(mesh, self.partitioning.clone(), owners, partitions, pager)?, links))
    }

    pub fn run(&self, mesh: &Mesh) -> Result<()> {
        self.run_on(&mut *self.start(mesh)?, mesh)
    }

    pub fn run_on(&self, computation: &mut dyn Computation, mesh: &Mesh) -> Result<()> {
        for _ in 0..self.supersteps {
            if !computation.position().finished {
                computation.step(mesh, &|| false)?;
            }
        }
        computation.save(mesh, &|_, _| Ok(())).map(drop)
    }
}

/// It makes no call, sends no ping, and times nobody out.
pub fn mesh(rank: Rank, members: usize, links: Vec<(Rank, TcpStream)>) -> Mesh {
    let machines = vec![0; members];
    let options = MeshOptions {
        job: JobKey(1),
        attempt: Attempt(1),
        author: Default::default(),
        rank,
        rows: Routes::choose(machines.clone().into(), 0, Some(Exchange::Relayed)).rows() as u32,
        machines: machines.into(),
        addresses: Default::default(),
        failure_timeout: Duration::from_secs(1 << 20),
        identity: IDENTITY.clone(),
        is_ready: false,
        replaces_connections: false,
    };
    let mesh = Mesh::start(options).unwrap();
    links.into_iter().for_each(|(peer, socket)| mesh.adopt(peer, Stream::clear(socket)).unwrap());
    mesh
}

/// Of a member that has the whole graph.
pub fn lone_mesh() -> &'static Mesh {
    static MESH: LazyLock<Mesh> = LazyLock::new(|| mesh(Rank(0), 1, Vec::new()));
    &MESH
}

/// They close with a reset, or thousands a second would use up the machine's ports.
pub fn socket_pair() -> [TcpStream; 2] {
    static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
    let pair = [TcpStream::connect(LISTENER.local_addr().unwrap()).unwrap(), LISTENER.accept().unwrap().0];
    for socket in &pair {
        socket.set_nodelay(true).unwrap();
        SockRef::from(socket).set_linger(Some(Duration::ZERO)).unwrap();
    }
    pair
}
