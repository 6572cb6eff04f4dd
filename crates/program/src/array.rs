//! Arrays of a fixed size, for values, messages and aggregators.

use std::cmp::Ordering;
use std::ops::{Deref, DerefMut};

use crate::datum::{describe_items, order_items};
use crate::{Column, Datum, Fold, Json, Max, Min, NamedColumn, Output, Sum};

/// `N` items in place, with no memory on the heap. [`Sum`], [`Min`] and [`Max`] of arrays work item by item, and as a
/// value an array is written as a list. It dereferences to `[T; N]`, which has no default beyond 32 items.
///
/// ```
/// use lockstep_program::{Array, Harness, Messages, Parameters, Program, Sum, Vertex};
///
/// /// Counts each vertex's in-edges by their source's id modulo 100.
/// struct Histogram;
///
/// impl Program for Histogram {
///     type Value = Array<u64, 100>;
///     type Message = Array<u64, 100>;
///     type Combiner = Sum<Array<u64, 100>>;
///     type Aggregator = ();
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         Ok(Histogram)
///     }
///
///     fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
///         *vertex.value = messages.combined();
///         if vertex.superstep() == 0 {
///             let bin = vertex.id() as usize % 100;
///             vertex.send_to_neighbours(Array::from_fn(|nth| (nth == bin).into()));
///         }
///         vertex.vote_to_halt();
///     }
/// }
///
/// let report = Harness::new(Histogram).edges([(1, 0), (101, 0), (2, 0)]).run()?;
/// assert_eq!(report.values[&0][..4], [0, 2, 1, 0]);
/// # Ok::<(), String>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Array<T, const N: usize>(pub [T; N]);

impl<T, const N: usize> Array<T, N> {
    #[inline]
    pub fn from_fn(item: impl FnMut(usize) -> T) -> Self {
        Array(std::array::from_fn(item))
    }
}

impl<T: Default, const N: usize> Default for Array<T, N> {
    #[inline]
    fn default() -> Self {
        Array::from_fn(|_| T::default())
    }
}

impl<T, const N: usize> Deref for Array<T, N> {
    type Target = [T; N];

    #[inline]
    fn deref(&self) -> &[T; N] {
        &self.0
    }
}

impl<T, const N: usize> DerefMut for Array<T, N> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T; N] {
        &mut self.0
    }
}

impl<T: Datum, const N: usize> Datum for Array<T, N> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        T::encode_all(&self.0, out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Self> {
        let mut array = Self::default();
        T::decode_all(input, &mut array.0).map(|()| array)
    }

    fn order(&self, other: &Self) -> Ordering {
        order_items(&self.0, &other.0)
    }

    fn heap_bytes(&self) -> usize {
        self.iter().map(T::heap_bytes).sum()
    }

    fn describe(&self) -> String {
        describe_items(&self.0)
    }

    fn to_json(&self) -> Json {
        self.iter().map(T::to_json).collect()
    }
}

macro_rules! item_by_item {
    ($($fold:ident),*) => {$(
        impl<T: Datum, const N: usize> Fold for $fold<Array<T, N>>
        where
            $fold<T>: Fold<Item = T>,
        {
            type Item = Array<T, N>;

            const IS_EXACT: bool = $fold::<T>::IS_EXACT;

            #[inline]
            fn identity() -> Array<T, N> {
                Array::from_fn(|_| $fold::<T>::identity())
            }

            #[inline]
            fn fold(into: &mut Array<T, N>, items: Array<T, N>) {
                into.iter_mut().zip(&items.0).for_each(|(into, item)| $fold::<T>::fold(into, item.clone()));
            }
        }
    )*};
}

item_by_item!(Sum, Min, Max);

/// Each column of the items becomes a column of lists. An array of arrays is written as one list, row by row.
impl<T: Output + Clone, const N: usize> Output for Array<T, N> {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        const { assert!(N > 0, "an array that is written has at least one item") };
        let as_lists = |(name, column)| match column {
            Column::Lists { length, items } => (name, Column::Lists { length: N * length, items }),
            items => (name, Column::Lists { length: N, items: Box::new(items) }),
        };
        T::columns(&Vec::from_iter(values.iter().flat_map(|array| array.0.clone())))
            .into_iter()
            .map(as_lists)
            .collect()
    }
}
