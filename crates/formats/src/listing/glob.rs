//! Patterns for the paths under a folder.

use globset::GlobBuilder;
use lockstep_store::Object;
use regex::{Captures, Regex};
use regex_automata::hybrid::dfa::DFA;
use regex_automata::{Anchored, Input};

use crate::{Error, Result};

/// A URL that has one of these may be a glob.
pub const GLOB_CHARACTERS: [char; 4] = ['*', '?', '[', '{'];

pub(super) struct Glob {
    pattern: String,
    regex: Regex,
}

impl Glob {
    /// The `root` is only for messages.
    pub fn new(root: &str, pattern: &str) -> Result<Glob> {
        let invalid = |why: String| Error::BadInput(format!("{root}{pattern} is not a valid glob: {why}"));
        let glob = GlobBuilder::new(pattern.trim_end_matches('/'))
            .literal_separator(true)
            .empty_alternates(true)
            .build()
            .map_err(|error| invalid(error.kind().to_string()))?;
        let regex = Regex::new(&by_characters(glob.regex())).map_err(|error| invalid(error.to_string()))?;
        Ok(Glob { pattern: pattern.to_owned(), regex })
    }

    /// Returns the text with which every match begins.
    pub fn literal_prefix(&self) -> &str {
        let end = self.pattern.find(|it| it == '\\' || GLOB_CHARACTERS.contains(&it));
        &self.pattern[..end.unwrap_or(self.pattern.len())]
    }

    /// Whether a file matches, or lies in a folder that does. As in a shell, a pattern that ends in a slash matches only
    /// folders, of which `**/` includes the one that it stands in.
    pub fn matches(&self, path: &str) -> bool {
        let matches_files = !self.pattern.ends_with('/') || self.pattern.ends_with("**/");
        let mut folders = path.match_indices('/').map(|(slash, _)| &path[..slash]);
        is_visible(path, &self.pattern)
            && (matches_files && self.regex.is_match(path)
                || folders.any(|folder| self.regex.is_match(folder)))
    }

    /// In a shell `**.csv` stays in one folder, while for gsutil it reaches into all. This fails if that makes a difference.
    pub fn check_depth(&self, root: &str, all: &[Object]) -> Result<()> {
        let deepen = |name: &str| match name.strip_prefix("**") {
            Some(rest) if !rest.is_empty() => format!("**/*{rest}"),
            _ => name.to_owned(),
        };
        let deep = Glob::new(root, &Vec::from_iter(self.pattern.split('/').map(deepen)).join("/"))?;
        if deep.pattern == self.pattern
            || all.iter().all(|it| deep.matches(&it.path) == self.matches(&it.path))
        {
            return Ok(());
        }
        Err(Error::BadInput(format!(
            "{root}{} may or may not mean the files in subfolders too; write {} if it does, and otherwise one star",
            self.pattern, deep.pattern
        )))
    }

    /// Whether `path` matches, or some file under it would.
    pub fn could_match_at_or_under(&self, path: &str) -> bool {
        let folder = format!("{path}/");
        // Some text that begins so can match unless the pattern's automaton dies on it.
        let is_dead_end = || {
            let automaton = DFA::new(self.regex.as_str()).ok()?;
            let mut cache = automaton.create_cache();
            let start =
                automaton.start_state_forward(&mut cache, &Input::new("").anchored(Anchored::Yes)).ok()?;
            let end =
                folder.bytes().try_fold(start, |state, byte| automaton.next_state(&mut cache, state, byte));
            Some(end.ok()?.is_dead())
        };
        self.matches(&folder) || (is_visible(path, &self.pattern) && is_dead_end() != Some(true))
    }
}

/// globset's regular expressions match bytes, so that `?` and `[é]` would match only half of a letter. This gives
/// one that matches characters.
fn by_characters(regex: &str) -> String {
    let escapes = Regex::new(r"\\\\|(\\x[0-9a-f]{2})+").expect("the expression is valid");
    let decoded = escapes.replace_all(regex.trim_start_matches("(?-u)"), |found: &Captures| {
        let bytes =
            found[0].split(r"\x").skip(1).map(|hex| u8::from_str_radix(hex, 16).expect("two hex digits"));
        match found.get(1) {
            Some(_) => String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned(),
            None => found[0].to_owned(),
        }
    });
    format!("(?s){decoded}")
}

/// Names that start with `_` or `.` are markers, checksums and unfinished files, unless the pattern
/// itself starts that name so. Nor are a worker's checkpoints input, if its scratch lies in the folder.
pub(super) fn is_visible(path: &str, pattern: &str) -> bool {
    let mut pattern = pattern.split('/');
    path.split('/').all(|name| {
        let wanted = pattern.next().unwrap_or("");
        ['_', '.'].iter().all(|&mark| !name.starts_with(mark) || wanted.starts_with(mark))
            && !name.starts_with(lockstep_store::cluster::STATE_PREFIX)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_workers_checkpoints_are_no_input() {
        assert!(is_visible("tmp/lockstep-edges/0.tsv", ""));
        assert!(!is_visible("tmp/lockstep-state-0123456789abcdef-0123456789abcdef/0.kept", ""));
    }
}
