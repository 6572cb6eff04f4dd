//! Sparse square matrices in the Matrix Market format (Boisvert, Pozo and Remington, NISTIR 5935): a banner,
//! comments `%`, one line `ROWS COLUMNS ENTRIES`, and then the entries `ROW COLUMN [VALUE]`.
//!
//! Every stored entry, even a zero, is an edge from its row to its column. In a symmetric or skew-symmetric
//! matrix an entry off the diagonal also stands for the reverse edge. An undirected job adds that edge itself,
//! so it is given the stored entries alone.

use super::syntax::{Entry, Sizes, Syntax, Wanted, skip_lines_while, whole_number, words};
use crate::reader::batch::Weights;
use crate::text::grammar::parse_weight;
use crate::text::lines::{Lines, Stop};
use crate::text::marks::is_banner;
use crate::text::portable::number;
use crate::text::problem::LineProblem;

const BANNER: &str = "a banner such as %%MatrixMarket matrix coordinate real general";
const COMPLEX: &str =
    "the matrix is complex, and a weight must be real; write its real part or absolute value";
const DENSE: &str = "the matrix is a dense array, which does not say whether a zero is an edge; write it in \
                     coordinate format, for example with scipy.io.mmwrite(path, scipy.sparse.coo_array(matrix))";
const SKEW_NEGATIVE: &str = "a skew-symmetric matrix has negative entries, and this program needs weights of 0 \
                             or more; write the absolute values as a symmetric matrix";
const SKEW_UNDIRECTED: &str = "the two directions of an edge have opposite weights in a skew-symmetric matrix, \
                               so it is not undirected; leave out --undirected, and use a program that keeps \
                               to the direction of edges";

pub(super) struct MatrixMarket {
    has_values: bool,
    is_symmetric: bool,
    mirror_factor: Option<f64>,
    weights: Weights,
}

impl MatrixMarket {
    fn from_banner(
        line: &[u8],
        Wanted { weights, is_undirected, .. }: Wanted,
    ) -> Result<MatrixMarket, LineProblem> {
        if !is_banner(line) {
            let advice = "if this is a plain list of edges, rename it so that it does not end in .mtx";
            return Err(LineProblem::unexpected(BANNER, line, advice));
        }
        let malformed = || LineProblem::unexpected(BANNER, line, "correct the line");
        let lowered = line.to_ascii_lowercase();
        let [_, b"matrix", layout, field, symmetry] = words(&lowered).collect::<Vec<_>>()[..] else {
            return Err(malformed());
        };
        let has_values = match (layout, field) {
            (b"array", _) => return Err(LineProblem::Unsuitable(DENSE)),
            (_, b"complex") => return Err(LineProblem::Unsuitable(COMPLEX)),
            (b"coordinate", b"pattern") => false,
            (b"coordinate", b"real" | b"double" | b"integer" | b"unsigned-integer") => true,
            _ => return Err(malformed()),
        };
        let mirror_factor = match (symmetry, weights) {
            (b"general", _) => None,
            // A Hermitian matrix without imaginary parts is symmetric.
            (b"symmetric" | b"hermitian", _) | (b"skew-symmetric", Weights::Ignored) => Some(1.0),
            (b"skew-symmetric", Weights::NonNegative) => {
                return Err(LineProblem::Unsuitable(SKEW_NEGATIVE));
            }
            (b"skew-symmetric", _) if is_undirected => {
                return Err(LineProblem::Unsuitable(SKEW_UNDIRECTED));
            }
            (b"skew-symmetric", _) => Some(-1.0),
            _ => return Err(malformed()),
        };
        Ok(MatrixMarket {
            has_values,
            is_symmetric: mirror_factor.is_some(),
            mirror_factor: mirror_factor.filter(|_| !is_undirected),
            weights,
        })
    }

    /// An entry of a pattern has the value 1, which needs storing only if its mirror image is to be -1.
    fn weight(&self, value: Option<&[u8]>) -> Result<Option<f64>, LineProblem> {
        match value {
            _ if self.weights == Weights::Ignored => Ok(None),
            Some(value) => {
                // Fortran writes the exponent of a double after a D.
                let with_e =
                    || Vec::from_iter(value.iter().map(|&it| if b"dD".contains(&it) { b'e' } else { it }));
                let as_fortran = |problem| parse_weight(&with_e(), self.weights).map_err(|_| problem);
                parse_weight(value, self.weights).or_else(as_fortran).map(Some)
            }
            None => Ok((self.mirror_factor == Some(-1.0)).then_some(1.0)),
        }
    }
}

impl Syntax for MatrixMarket {
    const ENTRIES: &str = "entries";
    const SIZE_LINE: &str = "size line";
    const COMMENT: u8 = b'%';

    fn read_preamble(lines: &mut Lines<'_>, wanted: Wanted) -> Result<MatrixMarket, Stop> {
        skip_lines_while(lines, |line| Self::is_comment(line) && !is_banner(line))?;
        let offset = lines.offset();
        MatrixMarket::from_banner(lines.peek_line()?, wanted).map_err(|problem| problem.at(offset))
    }

    fn parse_sizes(line: &[u8]) -> Result<Sizes, LineProblem> {
        match words(line).map(whole_number).collect::<Vec<_>>()[..] {
            [Some(rows), Some(columns), Some(entries)] if rows == columns => {
                Ok(Sizes { vertices: rows, entries })
            }
            [Some(rows), Some(columns), Some(_)] => Err(LineProblem::NotSquare { rows, columns }),
            _ => {
                Err(LineProblem::unexpected("the size line, ROWS COLUMNS ENTRIES", line, "add or correct it"))
            }
        }
    }

    fn parse_common_entry<'a>(&self, text: &'a [u8]) -> Option<(Entry, &'a [u8])> {
        let (row, rest) = number(text)?;
        let (column, mut rest) = number(rest.strip_prefix(b" ")?)?;
        let mut value = None;
        if self.has_values {
            let word = rest.strip_prefix(b" ")?;
            let end = word.iter().position(u8::is_ascii_whitespace).filter(|&end| end > 0)?;
            (value, rest) = (Some(&word[..end]), &word[end..]);
        }
        Some((([row, column], self.weight(value).ok()?), rest.strip_prefix(b"\n")?))
    }

    fn parse_entry(&self, line: &[u8]) -> Result<Entry, LineProblem> {
        let mut words = words(line);
        let mut index = || words.next().and_then(whole_number);
        match (index(), index(), words.next(), words.next()) {
            (Some(row), Some(column), value, None) if value.is_some() == self.has_values => {
                Ok(([row, column], self.weight(value)?))
            }
            _ => {
                let expected = if self.has_values { "ROW COLUMN VALUE" } else { "ROW COLUMN" };
                Err(LineProblem::unexpected(expected, line, "correct the line or the banner"))
            }
        }
    }

    fn starts_entry(byte: u8) -> bool {
        byte.is_ascii_digit()
    }

    fn is_symmetric(&self) -> bool {
        self.is_symmetric
    }

    fn mirror_factor(&self) -> Option<f64> {
        self.mirror_factor
    }
}

/// Whether there is a banner among the comments that open `top`, the start of a file.
pub(crate) fn has_banner(top: &[u8]) -> bool {
    top.split(|&byte| byte == b'\n').take_while(|line| MatrixMarket::is_comment(line)).any(is_banner)
}
