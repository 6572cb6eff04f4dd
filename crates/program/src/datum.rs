//! Values, messages and aggregates as bytes, for the network and for checkpoints.

use std::borrow::Cow;
use std::cmp::Ordering;

use crate::Json;

const _: () = assert!(cfg!(target_endian = "little"), "arrays of numbers are shipped as they lie in memory");

const MOST_DESCRIBED_ITEMS: usize = 4;

/// Data that can travel and be saved. It may vary in size. Numbers, `bool`, `String`, and vectors,
/// [arrays](crate::Array) and tuples of these have it already; [`record!`](crate::record) gives it to a struct of these.
pub trait Datum: Clone + Default + Send + Sync + 'static {
    fn encode(&self, out: &mut Vec<u8>);

    /// Takes one encoded datum off the front of `input`; `None` if there is no whole one.
    fn decode(input: &mut &[u8]) -> Option<Self>;

    /// Any total order in which only identical data are equal. A vertex reads its messages in this
    /// order, which is what makes a run independent of the order in which they arrive.
    fn order(&self, other: &Self) -> Ordering;

    /// Memory owned beyond `size_of::<Self>()`, which counts towards a worker's limit.
    fn heap_bytes(&self) -> usize {
        0
    }

    /// For people to read on the job page, if it is an aggregate. Unless you say better, it is the encoding in hex.
    fn describe(&self) -> String {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        format!("{bytes:02x?}")
    }

    /// The datum as JSON, for the job's report if it is an aggregate. Unless you say better, it is the description.
    fn to_json(&self) -> Json {
        self.describe().into()
    }

    /// The same bytes as encoding each in turn.
    fn encode_all(data: &[Self], out: &mut Vec<u8>) {
        data.iter().for_each(|datum| datum.encode(out));
    }

    /// Returns the bytes that [`Self::encode_all`] appends, without a copy if the data lie in memory that way.
    fn encoded(data: &[Self]) -> Cow<'_, [u8]> {
        let mut bytes = Vec::with_capacity(size_of_val(data));
        Self::encode_all(data, &mut bytes);
        bytes.into()
    }

    /// The same as decoding each in turn.
    #[inline]
    fn decode_all(input: &mut &[u8], data: &mut [Self]) -> Option<()> {
        data.iter_mut().try_for_each(|datum| Self::decode(input).map(|decoded| *datum = decoded))
    }
}

pub(crate) fn order_items<T: Datum>(one: &[T], other: &[T]) -> Ordering {
    let first_difference = one.iter().zip(other).map(|(a, b)| a.order(b)).find(|order| order.is_ne());
    first_difference.unwrap_or(one.len().cmp(&other.len()))
}

pub(crate) fn describe_items<T: Datum>(items: &[T]) -> String {
    let first = Vec::from_iter(items.iter().take(MOST_DESCRIBED_ITEMS).map(T::describe));
    let rest =
        if items.len() > first.len() { format!(", … {} in all", items.len()) } else { String::new() };
    format!("[{}{rest}]", first.join(", "))
}

macro_rules! numbers {
    ($order:ident: $($number:ty),*) => {$(
        impl Datum for $number {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> Option<Self> {
                let (bytes, rest) = input.split_first_chunk()?;
                *input = rest;
                Some(Self::from_le_bytes(*bytes))
            }

            #[inline]
            fn order(&self, other: &Self) -> Ordering {
                self.$order(other)
            }

            fn describe(&self) -> String {
                format!("{self:?}")
            }

            /// JSON has no number for an infinity or a NaN, so those are the strings `inf`, `-inf` and `NaN`.
            fn to_json(&self) -> Json {
                Some(Json::from(*self)).filter(Json::is_number).unwrap_or_else(|| self.describe().into())
            }

            #[inline]
            fn encode_all(data: &[Self], out: &mut Vec<u8>) {
                out.extend_from_slice(bytemuck::cast_slice(data));
            }

            #[inline]
            fn encoded(data: &[Self]) -> Cow<'_, [u8]> {
                Cow::Borrowed(bytemuck::cast_slice(data))
            }

            #[inline]
            fn decode_all(input: &mut &[u8], data: &mut [Self]) -> Option<()> {
                let bytes = input.split_off(..size_of_val(data))?;
                bytemuck::cast_slice_mut(data).copy_from_slice(bytes);
                Some(())
            }
        }
    )*};
}

numbers!(cmp: u8, u16, u32, u64, i8, i16, i32, i64);
numbers!(total_cmp: f32, f64);

macro_rules! tuples {
    ($(($($field:tt $part:ident),*))*) => {$(
        #[allow(unused_variables, reason = "the empty tuple uses none")]
        impl<$($part: Datum),*> Datum for ($($part,)*) {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$field.encode(out);)*
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode(input)?,)*))
            }

            #[inline]
            fn order(&self, other: &Self) -> Ordering {
                Ordering::Equal$(.then_with(|| self.$field.order(&other.$field)))*
            }

            fn heap_bytes(&self) -> usize {
                0 $(+ self.$field.heap_bytes())*
            }

            fn describe(&self) -> String {
                let parts: &[String] = &[$(self.$field.describe()),*];
                format!("({})", parts.join(", "))
            }

            fn to_json(&self) -> Json {
                Json::Array(vec![$(self.$field.to_json()),*])
            }
        }
    )*};
}

tuples!(() (0 A, 1 B) (0 A, 1 B, 2 C) (0 A, 1 B, 2 C, 3 D));

/// Defines a struct whose fields are [`Datum`]s, and makes it one too. Records are ordered field by field.
///
/// ```
/// lockstep_program::record! {
///     #[derive(Clone, Default)]
///     struct Visit {
///         distance: f64,
///         route: Vec<u64>,
///     }
/// }
/// ```
#[macro_export]
macro_rules! record {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident $(<$($part:ident),+>)? {
            $($(#[$field_attribute:meta])* $field_visibility:vis $field:ident: $type:ty),+ $(,)?
        }
    ) => {
        $(#[$attribute])*
        $visibility struct $name $(<$($part),+>)? {
            $($(#[$field_attribute])* $field_visibility $field: $type),+
        }

        impl $(<$($part: $crate::Datum),+>)? $crate::Datum for $name $(<$($part),+>)? {
            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                $($crate::Datum::encode(&self.$field, out);)+
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> Option<Self> {
                Some($name { $($field: $crate::Datum::decode(input)?),+ })
            }

            #[inline]
            fn order(&self, other: &Self) -> std::cmp::Ordering {
                std::cmp::Ordering::Equal$(.then_with(|| $crate::Datum::order(&self.$field, &other.$field)))+
            }

            fn heap_bytes(&self) -> usize {
                0 $(+ $crate::Datum::heap_bytes(&self.$field))+
            }

            fn describe(&self) -> String {
                let fields = [$(format!("{}: {}", stringify!($field), $crate::Datum::describe(&self.$field))),+];
                format!("({})", fields.join(", "))
            }

            fn to_json(&self) -> $crate::Json {
                $crate::Json::from_iter([$((stringify!($field), $crate::Datum::to_json(&self.$field))),+])
            }
        }
    };
}

impl Datum for bool {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(u8::decode(input)? != 0)
    }

    fn order(&self, other: &Self) -> Ordering {
        self.cmp(other)
    }

    fn describe(&self) -> String {
        self.to_string()
    }

    fn to_json(&self) -> Json {
        (*self).into()
    }
}

impl<T: Datum> Datum for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.len() as u64).encode(out);
        T::encode_all(self, out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let count = u64::decode(input)? as usize;
        // The count may be damaged, so it is believed only as far as the input could bear it out.
        if count.saturating_mul(size_of::<T>()) > input.len() {
            return (0..count).map(|_| T::decode(input)).collect();
        }
        let mut items = vec![T::default(); count];
        T::decode_all(input, &mut items).map(|()| items)
    }

    fn order(&self, other: &Self) -> Ordering {
        order_items(self, other)
    }

    fn heap_bytes(&self) -> usize {
        self.capacity() * size_of::<T>() + self.iter().map(T::heap_bytes).sum::<usize>()
    }

    fn describe(&self) -> String {
        describe_items(self)
    }

    fn to_json(&self) -> Json {
        self.iter().map(T::to_json).collect()
    }
}

impl Datum for String {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.len() as u64).encode(out);
        out.extend_from_slice(self.as_bytes());
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        String::from_utf8(Vec::decode(input)?).ok()
    }

    fn order(&self, other: &Self) -> Ordering {
        self.cmp(other)
    }

    fn heap_bytes(&self) -> usize {
        self.capacity()
    }

    fn describe(&self) -> String {
        self.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_data_read_back_and_every_truncation_is_noticed() {
        let datum = (u64::MAX, vec![(1.5f64, true), (-0.0, false)], "naïve".to_owned());
        let mut bytes = Vec::new();
        datum.encode(&mut bytes);
        assert_eq!(Datum::decode(&mut &bytes[..]), Some(datum));
        for length in 0..bytes.len() {
            assert_eq!(<(u64, Vec<(f64, bool)>, String)>::decode(&mut &bytes[..length]), None);
        }
    }

    #[test]
    fn only_identical_data_are_equal_in_order() {
        assert!((-0.0f64).order(&0.0).is_lt());
        assert!(vec![1u8].order(&vec![1, 0]).is_lt());
        assert!((1u8, 3u8).order(&(1, 2)).is_gt());
    }
}
