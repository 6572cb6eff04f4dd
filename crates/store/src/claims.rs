//! Where the claims on an output folder lie.

/// The folder beside the output `name` that holds its claims and its staged files.
pub fn claims_folder(name: &str) -> String {
    format!(".{name}.lockstep")
}

/// Whether [`claims_folder`] gives this name for some output.
pub fn is_claims_folder(name: &str) -> bool {
    name.strip_prefix('.').is_some_and(|name| name.ends_with(".lockstep"))
}
