//! The URL of a graph that is made as it is read.
//!
//! ```text
//! generated:web?scale=24&seed=1&ids=natural&copies=17      also power-law, road and duplicates
//! generated:web?scale=24&ids=random&order=fetch            also natural
//! generated:road?side=30000&weights=spread&one-way=20       also times, zero and fractional
//! generated:chain?length=10000000&ids=scrambled
//! generated:files?scale=24&copies=17&base=s3://crawl/links
//! generated:files?scale=24&ids=random&copies=17&base=s3://crawl/links
//! ```
//!
//! `base` comes last and takes the rest of the URL, so nothing in it needs escaping. With `ids=random` the copies are
//! joined first, and the ids of the whole are then hashed.

use std::collections::BTreeMap;
use std::fmt;

use crate::{BadSpec, Graph, GraphSpec, Hashing, Ids, Kind, Lift, StreetWeights, Streets};

const SCHEME: &str = "generated:";
const FILES: &str = "files";
/// A base in files has no seed of its own.
const SEED_OF_FILES: u64 = 1;

/// A base graph and a number of copies, which are known to make a graph.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipe {
    base: Base,
    lift: Option<Lift>,
    /// Only a lift has one. Its base then has natural ids.
    hashing: Option<Hashing>,
    /// Only a generated base can be.
    is_in_fetch_order: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Base {
    Generated(GraphSpec),
    /// A graph in files, whose ids are below 2^scale.
    Files {
        url: String,
        scale: u32,
    },
}

impl Base {
    fn id_bits(&self) -> Result<u32, BadSpec> {
        match self {
            Base::Generated(spec) => Ok(Graph::new(spec)?.id_bits()),
            Base::Files { scale, .. } => Ok(*scale),
        }
    }
}

impl Recipe {
    pub fn new(base: Base, copies: u64) -> Result<Recipe, BadSpec> {
        let id_bits = match &base {
            Base::Generated(spec) if spec.ids == Ids::Random && copies != 1 => {
                return Recipe::hashed(base, copies);
            }
            base => base.id_bits()?,
        };
        Ok(Recipe {
            base,
            lift: (copies != 1).then(|| Lift::new(copies, id_bits)).transpose()?,
            hashing: None,
            is_in_fetch_order: false,
        })
    }

    /// Makes copies of the graph in the files at `url`, whose ids are below 2^`scale`.
    pub fn of_files(url: String, scale: u32, ids: Ids, copies: u64) -> Result<Recipe, BadSpec> {
        match ids {
            Ids::Natural => Recipe::new(Base::Files { url, scale }, copies),
            Ids::Random => Recipe::hashed(Base::Files { url, scale }, copies),
            Ids::Scrambled => Err(BadSpec("the ids of a base in files can be natural or random".into())),
        }
    }

    fn hashed(mut base: Base, copies: u64) -> Result<Recipe, BadSpec> {
        let mut seed = SEED_OF_FILES;
        if let Base::Generated(spec) = &mut base {
            (seed, spec.ids) = (spec.seed, Ids::Natural);
        }
        let lift = Lift::new(copies, base.id_bits()?)?;
        Ok(Recipe { base, lift: Some(lift), hashing: Some(Hashing::new(seed)), is_in_fetch_order: false })
    }

    /// Returns a recipe for the same graph in which any hashed ids come from [`Self::hashing`], even with one copy.
    pub fn with_hashing_apart(self) -> Recipe {
        match self.base {
            Base::Generated(GraphSpec { ids: Ids::Random, .. }) => {
                Recipe::hashed(self.base, 1).expect("the same graph has been checked under other ids")
            }
            _ => self,
        }
    }

    /// Respells the URL of a base in files.
    pub fn map_base_url<E>(mut self, respell: impl FnOnce(&str) -> Result<String, E>) -> Result<Recipe, E> {
        if let Base::Files { url, .. } = &mut self.base {
            *url = respell(url)?;
        }
        Ok(self)
    }

    /// `None` for the URL of ordinary files.
    pub fn from_url(url: &str) -> Result<Option<Recipe>, BadSpec> {
        Recipe::from_url_with(url, |_| Ok(None))
    }

    /// If the URL gives no scale for a base in files, this asks `find_scale` for it, with the base's URL.
    pub fn from_url_with<E: From<BadSpec>>(
        url: &str,
        find_scale: impl FnOnce(&str) -> Result<Option<u32>, E>,
    ) -> Result<Option<Recipe>, E> {
        url.strip_prefix(SCHEME).map(|text| parse(text, find_scale)).transpose()
    }

    pub fn base(&self) -> &Base {
        &self.base
    }

    /// The URL of one copy.
    pub fn base_url(&self) -> String {
        match &self.base {
            Base::Generated(_) => {
                Recipe { base: self.base.clone(), lift: None, hashing: None, is_in_fetch_order: false }
                    .to_string()
            }
            Base::Files { url, .. } => url.clone(),
        }
    }

    /// The base, unless it is in files.
    pub fn graph(&self) -> Option<Graph> {
        let Base::Generated(spec) = &self.base else { return None };
        Some(Graph::new(spec).expect("a recipe's spec has been checked"))
    }

    /// Returns `None` if the graph is its base.
    pub fn lift(&self) -> Option<Lift> {
        self.lift
    }

    /// Returns what is done to the ids of the lift, if anything.
    pub fn hashing(&self) -> Option<Hashing> {
        self.hashing
    }

    /// Whether the sources of all copies come in random order, each with its edges together.
    pub fn is_in_fetch_order(&self) -> bool {
        self.is_in_fetch_order
    }

    /// Returns the id in the whole graph of a vertex that has this `id` in the lift.
    #[inline]
    pub fn final_id(&self, id: u64) -> u64 {
        self.hashing.as_ref().map_or(id, |hashing| hashing.hash(id))
    }

    pub fn copies(&self) -> u64 {
        self.lift.map_or(1, Lift::copies)
    }

    /// The most vertices that the graph can have.
    pub fn positions(&self) -> u64 {
        let of_a_copy = match &self.base {
            Base::Generated(_) => self.graph().expect("it is generated").positions(),
            Base::Files { scale, .. } => 2u64.saturating_pow(*scale),
        };
        of_a_copy * self.copies()
    }
}

/// The URL, with the defaults spelled out.
impl fmt::Display for Recipe {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let copies = self.copies();
        match &self.base {
            Base::Files { url, scale } => {
                let ids = if self.hashing.is_some() { "&ids=random" } else { "" };
                write!(formatter, "{SCHEME}{FILES}?scale={scale}{ids}&copies={copies}&base={url}")
            }
            Base::Generated(GraphSpec { kind, scale, seed, ids, directory_links, side, streets, length }) => {
                let ids = if self.hashing.is_some() { Ids::Random } else { *ids };
                let (kind, ids) = (name_of(Kind::NAMES, *kind), name_of(Ids::NAMES, ids));
                let size = match (side, length) {
                    (Some(side), _) => format!("side={side}"),
                    (_, Some(length)) => format!("length={length}"),
                    _ => format!("scale={scale}"),
                };
                write!(formatter, "{SCHEME}{kind}?{size}&seed={seed}&ids={ids}")?;
                if let Some(links) = directory_links {
                    write!(formatter, "&directory-links={links}")?;
                }
                if *streets != Streets::USUAL {
                    let weights = name_of(StreetWeights::NAMES, streets.weights);
                    write!(formatter, "&weights={weights}&one-way={}", streets.one_way_percent)?;
                }
                let order = if self.is_in_fetch_order { "&order=fetch" } else { "" };
                write!(formatter, "{order}&copies={copies}")
            }
        }
    }
}

fn parse<E: From<BadSpec>>(
    text: &str,
    find_scale: impl FnOnce(&str) -> Result<Option<u32>, E>,
) -> Result<Recipe, E> {
    let (kind, query) = text.split_once('?').unwrap_or((text, ""));
    let mut options = Options::parse(query)?;
    let ids = options.take("ids").map_or(Ok(Ids::Natural), |name| named(Ids::NAMES, name))?;
    let base = if kind == FILES {
        let url =
            options.take("base").ok_or_else(|| BadSpec("end the URL with base=URL-OF-THE-FILES".into()))?;
        let scale = options.number("scale")?.map_or_else(|| find_scale(url), |scale| Ok(Some(scale)))?;
        let no_scale = || BadSpec("give a scale such that the ids of the base are below 2^scale".into());
        Base::Files { url: url.into(), scale: scale.ok_or_else(no_scale)? }
    } else {
        let no_scale = || BadSpec("give the size of the graph, as in generated:web?scale=24".into());
        let kind = named(Kind::NAMES, kind)?;
        let (side, length) = (options.number("side")?, options.number("length")?);
        let scale =
            if side.or(length).is_some() { 0 } else { options.number("scale")?.ok_or_else(no_scale)? };
        let default = GraphSpec::new(kind, scale);
        Base::Generated(GraphSpec {
            seed: options.number("seed")?.unwrap_or(default.seed),
            ids,
            directory_links: options.number("directory-links")?,
            side,
            streets: Streets {
                weights: options
                    .take("weights")
                    .map_or(Ok(default.streets.weights), |name| named(StreetWeights::NAMES, name))?,
                one_way_percent: options.number("one-way")?.unwrap_or(default.streets.one_way_percent),
            },
            length,
            ..default
        })
    };
    let copies = options.number("copies")?.unwrap_or(1);
    let order = if kind == FILES { None } else { options.take("order") };
    let is_in_fetch_order =
        order.map_or(Ok(false), |name| named([("natural", false), ("fetch", true)], name))?;
    match options.0.keys().next() {
        Some(name) => {
            Err(BadSpec(format!("{name:?} is not an option of this graph; see lockstep generate --help"))
                .into())
        }
        None => Ok(match base {
            Base::Files { url, scale } => Recipe::of_files(url, scale, ids, copies)?,
            generated => Recipe { is_in_fetch_order, ..Recipe::new(generated, copies)? },
        }),
    }
}

/// Those not yet taken.
struct Options<'a>(BTreeMap<&'a str, &'a str>);

impl<'a> Options<'a> {
    fn parse(mut query: &'a str) -> Result<Options<'a>, BadSpec> {
        let mut options = BTreeMap::new();
        while !query.is_empty() {
            let (name, rest) =
                query.split_once('=').ok_or_else(|| BadSpec(format!("{query:?} is not name=value")))?;
            let (value, rest) = rest.split_once('&').filter(|_| name != "base").unwrap_or((rest, ""));
            if options.insert(name, value).is_some() {
                return Err(BadSpec(format!("{name:?} is given twice")));
            }
            query = rest;
        }
        Ok(Options(options))
    }

    fn take(&mut self, name: &str) -> Option<&'a str> {
        self.0.remove(name)
    }

    fn number<T: std::str::FromStr>(&mut self, name: &str) -> Result<Option<T>, BadSpec> {
        let bad = |text| BadSpec(format!("the {name} must be a whole number, not {text:?}"));
        self.take(name).map(|text| text.parse().map_err(|_| bad(text))).transpose()
    }
}

fn named<T: Copy, const N: usize>(names: [(&str, T); N], name: &str) -> Result<T, BadSpec> {
    let found = names.iter().find(|(known, _)| *known == name).map(|&(_, value)| value);
    found.ok_or_else(|| BadSpec(format!("{name:?} is not one of {}", names.map(|(name, _)| name).join(", "))))
}

fn name_of<T: PartialEq, const N: usize>(names: [(&str, T); N], value: T) -> &str {
    names.into_iter().find(|(_, known)| *known == value).expect("every value has a name").0
}
