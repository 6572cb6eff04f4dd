//! Small graphs of awkward shapes. Larger and more lifelike ones come from `lockstep generate`.

use std::io::Write;

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub struct Graph(pub Vec<(u64, u64)>);

impl Graph {
    /// A vertex with an out-edge.
    pub fn source(&self) -> u64 {
        self.0[0].0
    }

    /// Lines of source, target and weight. The weights include 0, and their sums round.
    pub fn text(&self, separator: &str) -> String {
        let line = |(number, (source, target)): (usize, &(u64, u64))| {
            format!("{source}{separator}{target}{separator}{}\n", (number * 7 % 23) as f64 / 10.0)
        };
        self.0.iter().enumerate().map(line).collect()
    }

    pub fn tsv(&self) -> String {
        self.text("\t")
    }

    pub fn renamed(self, id: impl Fn(u64) -> u64) -> Graph {
        Graph(self.0.into_iter().map(|(source, target)| (id(source), id(target))).collect())
    }

    pub fn reversed(self) -> Graph {
        Graph(self.0.into_iter().map(|(source, target)| (target, source)).collect())
    }

    pub fn and(self, other: Graph) -> Graph {
        Graph([self.0, other.0].concat())
    }
}

/// Edges between ids below `ids`, the same on every call.
pub fn random(ids: u64, edges: u64) -> Graph {
    let end = |edge: u64, side| xxh3_64_with_seed(&edge.to_le_bytes(), side) % ids;
    Graph((0..edges).map(|edge| (end(edge, 0), end(edge, 1))).collect())
}

/// Edges from a centre, whose id is in the middle of the leaves'.
pub fn star(leaves: u64) -> Graph {
    let centre = leaves / 2;
    Graph((0..=leaves).filter(|&leaf| leaf != centre).map(|leaf| (centre, leaf)).collect())
}

pub fn chain(edges: u64) -> Graph {
    Graph((0..edges).map(|vertex| (vertex, vertex + 1)).collect())
}

/// One-way streets that lead away from vertex 0, in a corner.
pub fn grid(columns: u64, rows: u64) -> Graph {
    let across = (0..columns * rows).filter(|id| id % columns > 0).map(|id| (id - 1, id));
    Graph(across.chain((columns..columns * rows).map(|id| (id - columns, id))).collect())
}

/// Sites of 25 pages. Three pages in four have five links within their site, one to any page, and one to page 0.
pub fn crawl(pages: u64) -> Graph {
    let draw = |page: u64, link| xxh3_64_with_seed(&page.to_le_bytes(), link);
    let links = |page: u64| {
        let within = (0..5).map(move |link| page / 25 * 25 + draw(page, link) % (5 + 5 * link));
        within.chain([draw(page, 5) % pages, 0]).map(move |target| (page, target))
    };
    Graph((0..pages).filter(|page| page % 4 < 3).flat_map(links).collect())
}

pub fn self_loops(vertices: u64) -> Graph {
    Graph((0..vertices).map(|vertex| (vertex, vertex)).collect())
}

/// The four programs, each with the options it needs.
pub fn programs(source: u64) -> [String; 4] {
    ["pagerank".into(), format!("sssp --source {source}"), "wcc".into(), "checksum".into()]
}

/// One to one, and leaves 0 as it is.
pub fn scramble(id: u64) -> u64 {
    let product = id.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 32)
}

/// Two lanes, of which the paths from vertex 0 cross a region after another.
pub fn long_road() -> Graph {
    grid(2, 30_000).renamed(scramble)
}

/// Ten chains of 3,000 vertices, with random ids and their rows in random order, so that no reader can contract much.
pub fn shuffled_chains() -> Graph {
    let mut edges = chain(30_000).0;
    edges.retain(|&(source, _)| source % 3000 != 2999);
    edges.sort_by_key(|&(source, _)| lockstep::split_mix(!source));
    Graph(edges).renamed(scramble)
}

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

pub fn zstd(text: &str) -> Vec<u8> {
    zstd::encode_all(text.as_bytes(), 1).unwrap()
}
