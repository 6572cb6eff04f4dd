//! The part of Python's `marshal` format, in its version 2, that holds *plain data*: `None`, booleans, integers of up to
//! 64 bits, floats, strings, bytes, lists and tuples.
//!
//! Python reads and writes a whole batch of those in one call of C. That version never refers back to an earlier object, so the
//! engine can cut data out of a list, and join them into another.

use std::cmp::Ordering;

const DIGIT_BITS: usize = 15;

/// A datum, or the start of one that has parts.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Token<'a> {
    None,
    Bool(bool),
    Int(i128),
    Float(f64),
    Text(&'a [u8]),
    Bytes(&'a [u8]),
    /// So many data follow. It is written as a tuple, and a list is read as this too.
    Parts(usize),
}

impl<'a> Token<'a> {
    #[inline]
    pub fn take(input: &mut &'a [u8]) -> Option<Token<'a>> {
        Some(match input.split_off_first()? {
            b'N' => Token::None,
            b'F' => Token::Bool(false),
            b'T' => Token::Bool(true),
            b'i' => Token::Int(i32::from_le_bytes(take_array(input)?).into()),
            b'g' => Token::Float(f64::from_le_bytes(take_array(input)?)),
            b'l' => {
                let count = i32::from_le_bytes(take_array(input)?);
                let digits = input.split_off(..2 * count.unsigned_abs() as usize)?.as_chunks().0.iter();
                let size =
                    digits.rfold(0, |high, &low| high << DIGIT_BITS | i128::from(u16::from_le_bytes(low)));
                Token::Int(if count < 0 { -size } else { size })
            }
            b'u' => Token::Text(take_count(input).and_then(|bytes| input.split_off(..bytes))?),
            b's' => Token::Bytes(take_count(input).and_then(|bytes| input.split_off(..bytes))?),
            b'(' | b'[' => Token::Parts(take_count(input)?),
            _ => return None,
        })
    }

    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        match self {
            Token::None => out.push(b'N'),
            Token::Bool(flag) => out.push(if flag { b'T' } else { b'F' }),
            Token::Int(number) => match i32::try_from(number) {
                Ok(small) => put_tagged(b'i', small, out),
                Err(_) => {
                    let count = (number.unsigned_abs().ilog2() as usize + 1).div_ceil(DIGIT_BITS);
                    put_tagged(b'l', count as i32 * number.signum() as i32, out);
                    let digit = |nth| (number.unsigned_abs() >> (nth * DIGIT_BITS)) as u16 & 0x7fff;
                    out.extend((0..count).flat_map(|nth| digit(nth).to_le_bytes()));
                }
            },
            Token::Float(number) => {
                out.push(b'g');
                out.extend_from_slice(&number.to_le_bytes());
            }
            Token::Text(bytes) | Token::Bytes(bytes) => {
                put_tagged(
                    if matches!(self, Token::Text(_)) { b'u' } else { b's' },
                    length(bytes.len()),
                    out,
                );
                out.extend_from_slice(bytes);
            }
            Token::Parts(count) => put_tagged(b'(', length(count), out),
        }
    }
}

/// Writes a list, whose items `put_items` writes and counts.
#[inline]
pub fn put_list(out: &mut Vec<u8>, put_items: impl FnOnce(&mut Vec<u8>) -> usize) {
    put_tagged(b'[', 0, out);
    let start = out.len();
    let count = length(put_items(out));
    out[start - size_of::<i32>()..start].copy_from_slice(&count.to_le_bytes());
}

/// Takes one whole datum off the front of `input`.
#[inline]
pub fn take_datum<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (whole, mut owed) = (*input, 1);
    while owed > 0 {
        owed -= 1;
        if let Token::Parts(count) = Token::take(input)? {
            owed += count;
        }
    }
    Some(&whole[..whole.len() - input.len()])
}

/// Returns the parts of a list or a tuple, and none of anything else.
pub fn parts(mut datum: &[u8]) -> impl Iterator<Item = &[u8]> {
    let count = if let Some(Token::Parts(count)) = Token::take(&mut datum) { count } else { 0 };
    (0..count).map_while(move |_| take_datum(&mut datum))
}

/// Compares two data of one type as `order` in `datatypes.py` does. If they are equal, both have been taken.
pub fn order(one: &mut &[u8], other: &mut &[u8]) -> Ordering {
    match (Token::take(one), Token::take(other)) {
        (Some(Token::Parts(a)), Some(Token::Parts(b))) => {
            (0..a.min(b)).map(|_| order(one, other)).find(|order| order.is_ne()).unwrap_or(a.cmp(&b))
        }
        (Some(Token::Float(a)), Some(Token::Float(b))) if a.is_nan() || b.is_nan() => {
            a.is_nan().cmp(&b.is_nan())
        }
        (Some(Token::Float(a)), Some(Token::Float(b))) => a.total_cmp(&b),
        (a, b) => a.partial_cmp(&b).expect("only floats lack an order"),
    }
}

#[inline]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

#[inline]
fn take_count(input: &mut &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(take_array(input)?) as usize)
}

#[inline]
fn put_tagged(tag: u8, number: i32, out: &mut Vec<u8>) {
    let [a, b, c, d] = number.to_le_bytes();
    out.extend_from_slice(&[tag, a, b, c, d]);
}

#[inline]
fn length(count: usize) -> i32 {
    count.try_into().unwrap_or_else(|_| lockstep_program::fail("Python takes no list or bytes of 2^31 items"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This is `marshal.dumps((None, True, -2**63, 2**64 - 1, -7, 0.5, "é", b"\0", []), 2)`.
    const FROM_PYTHON: &[u8] = b"(\x09\0\0\0NTl\xfb\xff\xff\xff\0\0\0\0\0\0\0\0\x08\0\
        l\x05\0\0\0\xff\x7f\xff\x7f\xff\x7f\xff\x7f\x0f\0i\xf9\xff\xff\xffg\0\0\0\0\0\0\xe0?u\x02\0\0\0\xc3\xa9s\x01\0\0\0\0[\0\0\0\0";

    #[test]
    fn data_are_read_and_written_as_python_has_them_and_a_truncated_one_is_noticed() {
        let tokens = [
            Token::Parts(9),
            Token::None,
            Token::Bool(true),
            Token::Int(i64::MIN.into()),
            Token::Int(u64::MAX.into()),
            Token::Int(-7),
            Token::Float(0.5),
            Token::Text("é".as_bytes()),
            Token::Bytes(&[0]),
        ];
        let (mut input, mut out) = (FROM_PYTHON, Vec::new());
        for token in tokens {
            assert_eq!(Token::take(&mut input), Some(token));
            token.put(&mut out);
        }
        put_list(&mut out, |_| 0);
        assert_eq!((&out[..], parts(FROM_PYTHON).count()), (FROM_PYTHON, 9));
        assert!((0..FROM_PYTHON.len()).all(|length| take_datum(&mut &FROM_PYTHON[..length]).is_none()));
    }
}
