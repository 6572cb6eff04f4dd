//! Properties: named, typed columns of the vertices' and the edges' tables.

use std::marker::PhantomData;
use std::rc::Rc;

use crate::{Array, Number, VertexId};

/// The columns that a program reads from its input. See [`Program::properties`](crate::Program::properties).
///
/// ```
/// use lockstep_program::{
///     EdgeProperty, Harness, Messages, Parameters, Program, Properties, Sum, Vertex, VertexProperty,
/// };
///
/// /// Each road carries its town's cars, divided by its toll.
/// struct Traffic {
///     cars: VertexProperty<u64>,
///     toll: EdgeProperty<f64>,
///     properties: Properties,
/// }
///
/// impl Program for Traffic {
///     type Value = f64;
///     type Message = f64;
///     type Combiner = Sum<f64>;
///     type Aggregator = ();
///
///     const SENDS_BY_ID: bool = true;
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         let mut properties = Properties::default();
///         Ok(Traffic { cars: properties.of_vertices("cars"), toll: properties.of_edges("toll"), properties })
///     }
///
///     fn properties(&self) -> Properties {
///         self.properties.clone()
///     }
///
///     fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
///         *vertex.value = messages.combined();
///         if let (0, Some(cars)) = (vertex.superstep(), vertex.property(self.cars)) {
///             for edge in vertex.edge_properties() {
///                 vertex.send(edge.target, cars as f64 / edge.get(self.toll));
///             }
///         }
///         vertex.vote_to_halt();
///     }
/// }
///
/// let harness = Harness::<Traffic>::from_options(&[])?.vertex_with(1, &[60u64.into()]);
/// let report = harness.edge_with(1, 2, &[2.0.into()]).edge_with(1, 2, &[3.0.into()]).edge_with(2, 1, &[1.0.into()]).run()?;
/// assert_eq!(report.values, [(1, 0.0), (2, 50.0)].into());
/// # Ok::<(), String>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Properties {
    pub vertex: Vec<Property>,
    pub edge: Vec<Property>,
}

/// The table that a property is a column of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PropertyOwner {
    /// A row has the words of the properties.
    Vertex,
    /// A row has the target, and then the words of the properties.
    Edge,
}

/// One column. Each of its numbers is kept in a word of 64 bits.
#[derive(Clone, Debug, PartialEq)]
pub struct Property {
    pub name: String,
    pub kind: NumberKind,
    /// If there is one, each cell is a list of so many numbers.
    pub length: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NumberKind {
    F64,
    I64,
    U64,
    Bool,
}

impl Properties {
    /// Adds a column of the job's `--vertices`, and returns the key that reads it.
    pub fn of_vertices<T: PropertyType>(&mut self, name: &str) -> VertexProperty<T> {
        let first_word = self.row_words(PropertyOwner::Vertex);
        self.vertex.push(Property { name: name.into(), kind: T::KIND, length: T::LENGTH });
        VertexProperty(first_word, PhantomData)
    }

    /// Adds a column of the job's `--input`, and returns the key that reads it.
    pub fn of_edges<T: PropertyType>(&mut self, name: &str) -> EdgeProperty<T> {
        let first_word = self.row_words(PropertyOwner::Edge);
        self.edge.push(Property { name: name.into(), kind: T::KIND, length: T::LENGTH });
        EdgeProperty(first_word, PhantomData)
    }

    pub fn is_empty(&self) -> bool {
        self.vertex.is_empty() && self.edge.is_empty()
    }

    pub fn of(&self, owner: PropertyOwner) -> &[Property] {
        if owner == PropertyOwner::Edge { &self.edge } else { &self.vertex }
    }

    pub fn row_words(&self, owner: PropertyOwner) -> usize {
        usize::from(owner == PropertyOwner::Edge) + self.of(owner).iter().map(Property::words).sum::<usize>()
    }
}

impl Property {
    pub fn words(&self) -> usize {
        self.length.unwrap_or(1)
    }
}

impl NumberKind {
    /// Returns the word that keeps a `number` as this kind. Only a float may be rounded.
    #[inline]
    pub fn word_of(self, number: Number) -> Result<u64, String> {
        match self {
            NumberKind::F64 => Ok(f64::from(number).to_bits()),
            NumberKind::I64 => i64::try_from(number).map(i64::cast_unsigned),
            NumberKind::U64 => u64::try_from(number),
            NumberKind::Bool => (u64::try_from(number).ok().filter(|&word| word < 2))
                .ok_or_else(|| format!("{} is neither 0 nor 1", f64::from(number))),
        }
    }
}

/// A type that a column can be read as.
pub trait PropertyType {
    const KIND: NumberKind;
    const LENGTH: Option<usize> = None;

    /// Reads the first of the `words`, or as many as its length.
    fn from_words(words: &[u64]) -> Self;
}

macro_rules! numbers {
    ($($number:ty: $kind:ident, $from_word:expr;)*) => {$(
        impl PropertyType for $number {
            const KIND: NumberKind = NumberKind::$kind;

            #[inline]
            fn from_words(words: &[u64]) -> Self {
                $from_word(words[0])
            }
        }

        impl<const N: usize> PropertyType for Array<$number, N> {
            const KIND: NumberKind = NumberKind::$kind;
            const LENGTH: Option<usize> = {
                assert!(N > 0, "a list has at least one number");
                Some(N)
            };

            #[inline]
            fn from_words(words: &[u64]) -> Self {
                Array(std::array::from_fn(|nth| $from_word(words[nth])))
            }
        }
    )*};
}

numbers! {
    f64: F64, f64::from_bits;
    i64: I64, u64::cast_signed;
    u64: U64, std::convert::identity;
    bool: Bool, (|word| word != 0);
}

/// The key for [`Vertex::property`](crate::Vertex::property).
#[derive(Clone, Copy, Debug)]
pub struct VertexProperty<T>(pub(crate) usize, PhantomData<fn() -> T>);

/// The key for [`EdgeProperties::get`].
#[derive(Clone, Copy, Debug)]
pub struct EdgeProperty<T>(usize, PhantomData<fn() -> T>);

/// A host's rows of properties.
pub trait PropertySource {
    /// Hands `take` the `nth` row of a vertex, if it has so many. `vertex` is the host's own index.
    fn with_row(&self, owner: PropertyOwner, vertex: usize, nth: u64, take: &mut dyn FnMut(&[u64]));
}

impl dyn PropertySource {
    #[inline]
    pub(crate) fn get<T: PropertyType>(
        &self,
        owner: PropertyOwner,
        (vertex, nth): (usize, u64),
        first_word: usize,
    ) -> Option<T> {
        let mut found = None;
        self.with_row(owner, vertex, nth, &mut |row| found = Some(T::from_words(&row[first_word..])));
        found
    }
}

/// One out-edge with its properties.
pub struct EdgeProperties {
    pub target: VertexId,
    source: Rc<dyn PropertySource>,
    row: (usize, u64),
}

impl EdgeProperties {
    pub(crate) fn new(source: &Rc<dyn PropertySource>, row: (usize, u64)) -> Option<Self> {
        Some(EdgeProperties { target: source.get(PropertyOwner::Edge, row, 0)?, source: source.clone(), row })
    }

    #[inline]
    pub fn get<T: PropertyType>(&self, property: EdgeProperty<T>) -> T {
        self.source.get(PropertyOwner::Edge, self.row, property.0).expect("its target was read from that row")
    }
}
