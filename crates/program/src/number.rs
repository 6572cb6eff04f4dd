//! An initial value as its file has it, before the program says what type it wants.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    U64(u64),
    I64(i64),
    F64(f64),
}

impl Number {
    /// From this size on no float has a fraction, so it cannot show whether the number that it was made from had one.
    #[doc(hidden)]
    pub const ALL_WHOLE_FROM: f64 = (1u64 << 52) as f64;

    #[doc(hidden)]
    pub fn of_integer(integer: i128) -> Option<Number> {
        integer.try_into().map(Number::U64).or_else(|_| integer.try_into().map(Number::I64)).ok()
    }

    /// For a float that a file stores as such. Nothing has rounded it, so it converts to an integer at any size.
    #[doc(hidden)]
    pub fn of_stored_float(float: f64) -> Number {
        let integer = (float.abs() >= Number::ALL_WHOLE_FROM).then(|| Number::of_integer(float as i128));
        integer.flatten().unwrap_or(Number::F64(float))
    }
}

impl From<u64> for Number {
    fn from(number: u64) -> Number {
        Number::U64(number)
    }
}

impl From<i64> for Number {
    fn from(number: i64) -> Number {
        Number::I64(number)
    }
}

impl From<f64> for Number {
    fn from(number: f64) -> Number {
        Number::F64(number)
    }
}

/// A large integer is rounded.
impl From<Number> for f64 {
    fn from(number: Number) -> f64 {
        match number {
            Number::U64(number) => number as f64,
            Number::I64(number) => number as f64,
            Number::F64(number) => number,
        }
    }
}

macro_rules! integers {
    ($($integer:ty),*) => {$(
        /// The conversion succeeds only if it is the very same number.
        impl TryFrom<Number> for $integer {
            type Error = String;

            fn try_from(number: Number) -> Result<$integer, String> {
                let whole = match number {
                    Number::U64(number) => i128::from(number),
                    Number::I64(number) => i128::from(number),
                    Number::F64(number) if number.is_finite() && number.abs() >= Number::ALL_WHOLE_FROM => {
                        return Err(format!("near {number:e} has a fraction, or does not fit in {}", stringify!($integer)));
                    }
                    Number::F64(number) if number.fract() == 0.0 => number as i128,
                    Number::F64(number) => return Err(format!("{number} is not a whole number")),
                };
                whole.try_into().map_err(|_| format!("{whole} does not fit in {}", stringify!($integer)))
            }
        }
    )*};
}

integers!(u64, i64);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_is_never_rounded_or_wrapped() {
        assert_eq!(u64::try_from(Number::F64(3.0)), Ok(3));
        assert_eq!(u64::try_from(Number::U64(u64::MAX)), Ok(u64::MAX));
        for number in [0.5, f64::INFINITY, f64::NAN, 1e300, -1.0].map(Number::F64) {
            assert!(u64::try_from(number).is_err(), "{number:?}");
        }
        assert!(i64::try_from(Number::U64(u64::MAX)).is_err());
    }
}
