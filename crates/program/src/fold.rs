//! Combiners and aggregators: ways to merge many data into one.

use std::marker::PhantomData;

use crate::{Datum, Json};

/// An associative and commutative operation, up to rounding, with an identity. The engine folds in
/// an order fixed by the graph and its placement, so even rounding repeats from run to run.
pub trait Fold: 'static {
    type Item: Datum;

    /// Whether every order of folding gives the same bits, as it does for integers. Messages to an id are then combined without
    /// being sorted first.
    // This spares a sort of each vertex's messages. It is off because it is wrong for floats. Declare it for a fold of your own if
    // it holds. See journal/addressed-messages.md.
    const IS_EXACT: bool = false;

    fn identity() -> Self::Item;
    fn fold(into: &mut Self::Item, item: Self::Item);

    /// Of an aggregator: takes over what lasts from the superstep before, ahead of the master step.
    fn carry(_earlier: &Self::Item, _into: &mut Self::Item) {}

    /// Of an aggregator: adds its value in words, or one for each of its parts if it is several.
    fn describe(item: &Self::Item, values: &mut Vec<String>) {
        values.push(item.describe());
    }

    /// Of an aggregator: adds its value for the job's report, with the same parts as [`Self::describe`].
    fn report(item: &Self::Item, values: &mut Vec<Json>) {
        values.push(item.to_json());
    }
}

/// Integer sums wrap around.
pub struct Sum<T>(PhantomData<T>);
/// If any float is NaN, so is the least, as a sum would be.
pub struct Min<T>(PhantomData<T>);
/// If any float is NaN, so is the greatest.
pub struct Max<T>(PhantomData<T>);

/// An aggregator that only the [master step](crate::Master) writes. It starts as the default and keeps its value
/// from one superstep to the next. What vertices contribute to it is ignored.
pub struct Broadcast<T>(PhantomData<T>);

impl<T: Datum> Fold for Broadcast<T> {
    type Item = T;

    #[inline]
    fn identity() -> T {
        T::default()
    }

    #[inline]
    fn fold(_: &mut T, _: T) {}

    fn carry(earlier: &T, into: &mut T) {
        into.clone_from(earlier);
    }
}

macro_rules! fold {
    ($name:ident<$number:ty>, $is_exact:literal, $identity:expr, |$a:ident, $b:ident| $result:expr) => {
        impl Fold for $name<$number> {
            type Item = $number;

            const IS_EXACT: bool = $is_exact;

            #[inline]
            fn identity() -> $number {
                $identity
            }

            #[inline]
            fn fold(into: &mut $number, $b: $number) {
                let $a = *into;
                *into = $result;
            }
        }
    };
}

macro_rules! integers {
    ($($number:ty),*) => {$(
        fold!(Sum<$number>, true, 0, |a, b| a.wrapping_add(b));
        fold!(Min<$number>, true, <$number>::MAX, |a, b| a.min(b));
        fold!(Max<$number>, true, <$number>::MIN, |a, b| a.max(b));
    )*};
}

macro_rules! floats {
    ($($number:ty),*) => {$(
        fold!(Sum<$number>, false, 0.0, |a, b| a + b);
        fold!(Min<$number>, false, <$number>::INFINITY, |a, b| if b < a || b.is_nan() { b } else { a });
        fold!(Max<$number>, false, <$number>::NEG_INFINITY, |a, b| if b > a || b.is_nan() { b } else { a });
    )*};
}

integers!(u8, u16, u32, u64, i32, i64);
floats!(f32, f64);
// By the first number and then the second, which finds the vertex that has the most of something.
fold!(Max<(u64, u64)>, true, (0, 0), |a, b| a.max(b));

macro_rules! tuples {
    ($(($($field:tt $part:ident),*))*) => {$(
        #[allow(unused_variables, clippy::unused_unit, reason = "the empty tuple has no parts")]
        impl<$($part: Fold),*> Fold for ($($part,)*) {
            type Item = ($($part::Item,)*);

            const IS_EXACT: bool = true $(&& $part::IS_EXACT)*;

            #[inline]
            fn identity() -> Self::Item {
                ($($part::identity(),)*)
            }

            #[inline]
            fn fold(into: &mut Self::Item, item: Self::Item) {
                $($part::fold(&mut into.$field, item.$field);)*
            }

            fn carry(earlier: &Self::Item, into: &mut Self::Item) {
                $($part::carry(&earlier.$field, &mut into.$field);)*
            }

            fn describe(item: &Self::Item, values: &mut Vec<String>) {
                $($part::describe(&item.$field, values);)*
            }

            fn report(item: &Self::Item, values: &mut Vec<Json>) {
                $($part::report(&item.$field, values);)*
            }
        }
    )*};
}

tuples!(() (0 A, 1 B) (0 A, 1 B, 2 C) (0 A, 1 B, 2 C, 3 D));

/// Either a [`Fold`] of messages or [`NoCombiner`]. Implement `Fold` rather than this.
pub trait Combiner<M>: 'static {
    const COMBINES: bool;
    /// See [`Fold::IS_EXACT`].
    const COMBINES_EXACTLY: bool = false;

    fn empty() -> M;
    fn combine(into: &mut M, message: M);
}

impl<F: Fold> Combiner<F::Item> for F {
    const COMBINES: bool = true;
    const COMBINES_EXACTLY: bool = F::IS_EXACT;

    #[inline]
    fn empty() -> F::Item {
        F::identity()
    }

    #[inline]
    fn combine(into: &mut F::Item, message: F::Item) {
        F::fold(into, message);
    }
}

/// Every message is delivered singly.
pub struct NoCombiner;

impl<M> Combiner<M> for NoCombiner {
    const COMBINES: bool = false;

    fn empty() -> M {
        panic!("this program has no combiner")
    }

    fn combine(_: &mut M, _: M) {
        panic!("this program has no combiner")
    }
}

/// Folds any number of messages in two levels. One running sum over a hub's hundred million
/// similar terms would drift by more than 1e-9.
pub fn combine_all<M, C: Combiner<M>>(mut messages: impl Iterator<Item = M>) -> M {
    let mut total = C::empty();
    while let Some(mut batch) = messages.next() {
        messages.by_ref().take(4095).for_each(|message| C::combine(&mut batch, message));
        C::combine(&mut total, batch);
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_aggregators_are_described_one_by_one_and_a_long_list_by_its_start() {
        type Aggregator = (Sum<f64>, (Max<(u64, u64)>, Broadcast<Vec<u32>>));
        let mut values = Vec::new();
        Aggregator::describe(&(1e-20, ((3, u64::MAX), (0..1000).collect())), &mut values);
        assert_eq!(values, ["1e-20", "(3, 18446744073709551615)", "[0, 1, 2, 3, … 1000 in all]"]);
    }

    #[test]
    fn a_nan_is_not_lost_to_the_least_or_the_greatest_in_any_order() {
        for numbers in [&[f64::NAN][..], &[f64::NAN, 1.0], &[1.0, f64::NAN, 2.0]] {
            assert!(combine_all::<f64, Min<f64>>(numbers.iter().copied()).is_nan());
            assert!(combine_all::<f64, Max<f64>>(numbers.iter().copied()).is_nan());
        }
    }

    #[test]
    fn a_long_sum_of_equal_terms_does_not_drift() {
        let terms = std::iter::repeat_n(0.1, 20_000_000);
        assert!((terms.clone().sum::<f64>() / 2e6 - 1.0).abs() > 1e-10, "the plain sum is meant to drift");
        assert!((combine_all::<f64, Sum<f64>>(terms) / 2e6 - 1.0).abs() < 1e-12);
    }
}
