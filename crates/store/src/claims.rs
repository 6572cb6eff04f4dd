//! Where the claims on an output folder lie.

/// The start of a claim's name. The job's key follows it.
pub const CLAIM_PREFIX: &str = "claim-";

/// The start of the name of an *announcement*, which says that a bucket may still finish a copy into the output.
pub const ANNOUNCEMENT_PREFIX: &str = "unanswered-";

/// The start of the name of a submitter's [token](crate::outputs::token).
pub(crate) const TOKEN_PREFIX: &str = ".lockstep-token-";

/// The folder beside the output `name` that holds its claims and its staged files.
pub fn claims_folder(name: &str) -> String {
    format!(".{name}.lockstep")
}

/// Whether [`claims_folder`] gives this name for some output.
pub fn is_claims_folder(name: &str) -> bool {
    name.strip_prefix('.').is_some_and(|name| name.ends_with(".lockstep"))
}

/// The start of a staging folder's name. The job's key follows it.
pub const STAGING_PREFIX: &str = "staging-";

/// Whether this is the URL of a job's staging folder.
pub(crate) fn is_staging(url: &str) -> bool {
    let mut names = url.rsplit('/');
    names.next().is_some_and(|it| it.starts_with(STAGING_PREFIX))
        && names.next().is_some_and(is_claims_folder)
}
