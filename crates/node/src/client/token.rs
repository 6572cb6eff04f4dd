//! The token that a submitter leaves beside its output, so that the cluster writes into the very folder that it saw.

use std::fs;
use std::path::{Path, PathBuf};

use lockstep_protocol::SubmissionKey;
use lockstep_store::outputs::{self, check_outside};
use lockstep_store::{Bytes, Error, Store, split_url};

pub(super) struct Token {
    file: PathBuf,
    /// The folders that were made for it, innermost first.
    made: Vec<PathBuf>,
}

impl Token {
    /// Makes the folder above the output, and leaves the token there. Returns `None` for a bucket, which needs none.
    /// A user who may not write there is refused, since nothing else can show the cluster which folder is meant.
    pub fn leave(output_url: &str, submission: SubmissionKey) -> Result<Option<Token>, Error> {
        let Some((parent, _)) = split_url(output_url).filter(|_| output_url.starts_with('/')) else {
            return Ok(None);
        };
        // The token itself would be a change to an output that it lay in.
        check_outside("the output's folder", &parent)?;
        let name = outputs::token(submission.0);
        let made = Path::new(&parent).ancestors().take_while(|it| !it.exists()).map(Into::into).collect();
        let token = Token { file: Path::new(&parent).join(&name), made };
        let Err(error) = Store::open(&parent)?.put(&name, Bytes::new()) else { return Ok(Some(token)) };
        token.remove();
        let Error::Refused(why) = error else { return Err(error) };
        Err(Error::Refused(format!(
            "whoever submits a job must be able to write to {parent}, the folder above its output, to mark it for the \
             cluster: {why}"
        )))
    }

    /// Takes back all that was made, for a submission that has certainly started no job. Folders that others use stay.
    pub fn remove(self) {
        fs::remove_file(self.file).ok();
        self.made.iter().for_each(|folder| _ = fs::remove_dir(folder));
    }
}
