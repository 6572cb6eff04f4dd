//! The names under which a cluster writes files in its store.
//!
//! Users keep their own files in a store's folders too, by accident or through a link. The cluster
//! therefore never deletes one of these folders whole. It deletes the files whose names it would have
//! chosen itself, and a new kind of file must be listed here or it stays for ever. The names of a job's
//! files end in its random key, or in `.lockstep` if its submitter writes them, so that no user's file has one by chance.

/// A kind of folder in a cluster's store. Paths are relative to that folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owned {
    /// `jobs/ID`.
    Job {
        /// The job's key.
        key: u64,
    },
    /// `jobs/ID` of a release that had no keys in its names, or had one in those of listings too.
    EarlierJob {
        /// The job's key, if the names end in it.
        key: Option<u64>,
        /// The job's last attempt. Without a key, only this tells a saved file from a user's `graph/2024-11`.
        attempts: u64,
        /// The hash of the job's program, which was once all of its name.
        code: Option<u128>,
    },
    /// `jobs/ID` of a checkup, whose id is random.
    Checkup,
    /// `jobs/ID/checkpoints/ATTEMPT-SUPERSTEP`.
    Checkpoint {
        /// The job's key.
        key: u64,
    },
    /// `history/ID`.
    History,
    /// `clients/NAME`.
    Client,
    /// `coordinators`.
    Beacons,
}

/// The two files of the first entry of the log.
pub(crate) const FIRST_ENTRY: [&str; 2] = ["log/000000000000", "log-copy/000000000000"];

const CLIENT_TABLES: [&str; 8] =
    ["edges", "vertices", "initial", "seeds", "targets", "pairs", "within", "without"];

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

    /// In a pattern, `#` is a number without leading zeros, `$` is the job's key, `?` is one
    /// digit, `%` is 16 hexadecimal digits, and `*` is the rest of a name. `~` is a dot and the number that
    /// marks a saved file's writer, or nothing in the files of an earlier version. `@` is one of the job's attempts, and `&` the hash of its program.
    /// `^` is one of a client's tables, which Spark writes as a folder.
    fn patterns(self) -> &'static [&'static str] {
        match self {
            Owned::Job { .. } => &[
                "code/lockstep-%%",
                "input-%.lockstep",
                "input-%-copy.lockstep",
                "graph/#-#~.$",
                "checkpoints/#-#/#~.$",
                "checkpoints/#-#/#-#~.$",
            ],
            Owned::EarlierJob { key: Some(_), .. } => &[
                "input-%.$",
                "input-%-copy.$",
                "graph/#-#~.$",
                "checkpoints/#-#/#~.$",
                "checkpoints/#-#/#-#~.$",
            ],
            Owned::EarlierJob { key: None, .. } => {
                &["code/&", "input-%", "graph/@-#", "checkpoints/@-#/#", "checkpoints/@-#/#-#"]
            }
            Owned::Checkup => &[
                "input-%.lockstep",
                "trials/#",
                "trials/output/_SUCCESS",
                "trials/.lockstep-token-%",
                "trials/.output.lockstep/claim-%",
                "trials/.output.lockstep/unanswered-%%",
                "trials/.output.lockstep-receipt",
                "trials/.output.lockstep/staging-%/success-%",
                "trials/.output.lockstep/staging-%/success-%.label",
                "trials/.output.lockstep/staging-%/begun.lockstep-upload-%",
                "trials/.output.lockstep/staging-%/commit-%",
                "trials/.output.lockstep/staging-%/trial-%",
                "trials/.output.lockstep/staging-%/trial-%/output/copy",
                "trials/.output.lockstep/staging-%/open",
            ],
            Owned::Checkpoint { .. } => &["#~.$", "#-#~.$"],
            Owned::History => &["0?????????"],
            Owned::Client => &[
                "in-use",
                "edges.list",
                "^.parquet",
                "^.parquet/part-*",
                "^.parquet/.part-*",
                "^.parquet/_SUCCESS",
                "^.parquet/._SUCCESS.crc",
                ".lockstep-token-%",
                "result/_SUCCESS",
                "result/part-*",
                ".result.lockstep/claim-%",
                ".result.lockstep/unanswered-%%",
                ".result.lockstep-receipt",
                ".result.lockstep-findings",
                ".result.lockstep/staging-%/success-%",
                ".result.lockstep/staging-%/success-%.label",
                ".result.lockstep/staging-%/begun.lockstep-upload-%",
                ".result.lockstep/staging-%/commit-%",
                ".result.lockstep/staging-%/eraser-%/erase*",
                ".result.lockstep/staging-%/eraser-%/begun.lockstep-upload-%",
                ".result.lockstep/staging-%/trial-%",
                ".result.lockstep/staging-%/trial-%/result/copy",
                ".result.lockstep/staging-%/open",
                ".result.lockstep/staging-%/#-#-#/part-*",
                ".result.lockstep/staging-%/#-#-#/begun.lockstep-upload-%",
                ".result.lockstep/staging-%/#-#-#/%/lockstep-uploads/begun-%%",
                ".result.lockstep/staging-%/#-#-#/%/lockstep-uploads/part-*",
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
                    let most = match self {
                        Owned::EarlierJob { attempts, .. } if symbol == '@' => attempts,
                        _ => u64::MAX,
                    };
                    let digits = &path[..run(u8::is_ascii_digit)];
                    digits
                        .parse::<u64>()
                        .is_ok_and(|it| it <= most && it.to_string() == digits)
                        .then_some(digits.len())?
                }
                '$' => {
                    let (Owned::Job { key }
                    | Owned::Checkpoint { key }
                    | Owned::EarlierJob { key: Some(key), .. }) = self
                    else {
                        return None;
                    };
                    path.starts_with(&format!("{key:016x}")).then_some(16)?
                }
                '&' => {
                    let Owned::EarlierJob { code: Some(hash), .. } = self else { return None };
                    path.starts_with(&format!("{hash:032x}")).then_some(32)?
                }
                '~' => path
                    .rfind('.')
                    .filter(|&key| key == 0 || self.remainder(".#", &path[..key]) == Some(""))?,
                '^' => CLIENT_TABLES.iter().find(|it| path.starts_with(*it))?.len(),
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

/// Whether this is the path of a beacon or of an entry of the log, whose absence from a listing would mean something.
/// Users keep all sorts of things in a store, so a listing passes over any other broken link, closed folder or odd name.
pub(crate) fn must_be_listed(path: &str) -> bool {
    let name = ["log/", "log-copy/", "coordinators/"].iter().find_map(|folder| path.strip_prefix(folder));
    name.is_some_and(|it| it.len() >= 12 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Whether this is something else in the beacons' folder, which workers and clients list before they know the store to be in use.
pub(crate) fn is_stray_among_beacons(path: &str) -> bool {
    path.starts_with("coordinators/") && !must_be_listed(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clients_table_may_be_a_folder_of_sparks() {
        for name in ["part-00000-1f.snappy.parquet", ".part-00000-1f.snappy.parquet.crc", "_SUCCESS"] {
            assert!(Owned::Client.has_file(&format!("seeds.parquet/{name}")), "{name}");
            assert!(!Owned::Client.has_file(&format!("mine.parquet/{name}")), "{name}");
        }
        assert!(Owned::Client.has_folder("edges.parquet") && Owned::Client.has_file("edges.parquet"));
        assert!(!Owned::Client.has_file("edges.parquet/notes"));
    }

    #[test]
    fn only_the_names_that_a_job_would_choose_are_its_own() {
        let job = Owned::Job { key: 0xabc };
        for name in ["graph/2-11", "graph/2-11.7", "checkpoints/1-0/15", "checkpoints/1-0/2-15.70"] {
            let (own, anothers) = (format!("{name}.0000000000000abc"), format!("{name}.0000000000000abd"));
            assert!(job.has_file(&own) && !job.has_folder(&own), "{own}");
            assert!(!job.has_file(name) && !job.has_file(&anothers), "{name}");
        }
        for name in ["input-0123456789abcdef", "input-0123456789abcdef-copy"] {
            assert!(job.has_file(&format!("{name}.lockstep")) && !job.has_file(name), "{name}");
        }
        let others = [
            "graph",
            "graph/2024-11",
            "graph/1-01",
            "graph/1-1.tsv",
            "graph/1-1/a",
            "input-1",
            "é",
            "trials/1",
        ];
        assert_eq!(others.into_iter().find(|path| job.has_file(path)), None);
        assert!(job.has_folder("graph") && job.has_folder("checkpoints/2-5") && !job.has_folder("gra"));
        assert!(Owned::History.has_file("0000000012") && !Owned::History.has_file("1700000000"));
    }
}
