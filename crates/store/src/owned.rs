//! The names under which a cluster writes files in its store.
//!
//! Users keep their own files in a store's folders too, by accident or through a link. The cluster
//! therefore never deletes one of these folders whole. It deletes the files whose names it would have
//! chosen itself, and a new kind of file must be listed here or it stays for ever.

/// A kind of folder in a cluster's store. Paths are relative to that folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owned {
    /// `jobs/ID`.
    Job {
        /// How many attempts the job has had. It tells `graph/2-11` from a user's `graph/2024-11`.
        attempts: u32,
    },
    /// `jobs/ID/checkpoints/ATTEMPT-SUPERSTEP`.
    Checkpoint,
    /// `history/ID`.
    History,
    /// `clients/NAME`.
    Client,
    /// `coordinators`.
    Beacons,
}

impl Owned {
    /// Whether the cluster writes a file at this path.
    pub fn has_file(self, path: &str) -> bool {
        self.patterns().iter().any(|pattern| self.remainder(pattern, path) == Some(""))
    }

    /// Whether the cluster writes files under this path.
    pub fn has_folder(self, path: &str) -> bool {
        let is_above = |pattern: &&str| self.remainder(pattern, path).is_some_and(|it| it.starts_with('/'));
        self.patterns().iter().any(is_above)
    }

    /// In a pattern, `#` is a number without leading zeros, `@` is the number of an attempt, `?` is one
    /// digit, `%` is 16 hexadecimal digits, and `*` is the rest of a name.
    fn patterns(self) -> &'static [&'static str] {
        match self {
            Owned::Job { .. } => &[
                "code/%%",
                "input-%",
                "graph/@-#",
                "checkpoints/@-#/#",
                "checkpoints/@-#/@-#",
                // A checkup writes these.
                "trials/#",
                "trials/output/_SUCCESS",
                "trials/.output.lockstep/claim-%",
                "trials/.output.lockstep/staging-%/success-%",
                "trials/.output.lockstep/staging-%/trial-%",
                "trials/.output.lockstep/staging-%/open",
            ],
            Owned::Checkpoint => &["#", "#-#"],
            Owned::History => &["0?????????"],
            Owned::Client => &[
                "in-use",
                "edges.parquet",
                "vertices.parquet",
                "initial.parquet",
                "result/_SUCCESS",
                "result/part-*",
                ".result.lockstep/claim-%",
                ".result.lockstep/staging-%/success-%",
                ".result.lockstep/staging-%/trial-%",
                ".result.lockstep/staging-%/open",
                ".result.lockstep/staging-%/#-#/part-*",
                ".result.lockstep/staging-%/#-#/lockstep-uploads/begun-%%",
                ".result.lockstep/staging-%/#-#/lockstep-uploads/part-*",
            ],
            Owned::Beacons => &["%"],
        }
    }

    /// Matches all of `path` against the start of `pattern`, and gives the rest of the pattern.
    fn remainder<'a>(self, mut pattern: &'a str, mut path: &str) -> Option<&'a str> {
        while !path.is_empty() {
            let symbol = pattern.chars().next()?;
            let run = |fits: fn(&u8) -> bool| path.bytes().take_while(fits).count();
            let length = match symbol {
                '#' | '@' => {
                    let digits = &path[..run(u8::is_ascii_digit)];
                    let number = digits.parse::<u64>().ok().filter(|it| it.to_string() == digits)?;
                    let is_attempt =
                        matches!(self, Owned::Job { attempts } if (1..=attempts.into()).contains(&number));
                    (symbol == '#' || is_attempt).then_some(digits.len())?
                }
                '?' => (run(u8::is_ascii_digit) >= 1).then_some(1)?,
                '%' => (run(u8::is_ascii_hexdigit) >= 16).then_some(16)?,
                '*' => run(|byte| *byte != b'/'),
                _ => path.starts_with(symbol).then_some(1)?,
            };
            (pattern, path) = (&pattern[1..], &path[length..]);
        }
        Some(pattern)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_that_a_job_would_choose_are_its_own() {
        let job = Owned::Job { attempts: 2 };
        for path in ["graph/2-11", "checkpoints/1-0/15", "input-0123456789abcdef"] {
            assert!(job.has_file(path) && !job.has_folder(path), "{path}");
        }
        let others = ["graph", "graph/2024-11", "graph/1-01", "graph/1-1.tsv", "graph/1-1/a", "input-1", "é"];
        assert_eq!(others.into_iter().find(|path| job.has_file(path)), None);
        assert!(job.has_folder("graph") && job.has_folder("checkpoints/2-5") && !job.has_folder("gra"));
        assert!(Owned::History.has_file("0000000012") && !Owned::History.has_file("1700000000"));
    }
}
