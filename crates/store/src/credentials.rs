//! Keeps credentials out of text that others may read.
//!
//! They get there in the URL of an endpoint or a proxy, in a signed query, and in a server's complaint, which
//! may quote the request.

use std::env;
use std::sync::LazyLock;

const MASK: &str = "***";

/// A shorter value is no real secret, and masking it would garble ordinary words.
const SHORTEST_SECRET_BYTES: usize = 16;

static SECRETS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let variables =
        env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    variables.filter(|(name, value)| is_secret(name, value)).map(|(_, value)| value).collect()
});

/// Masks each URL's user and password, the query of one for HTTP, and the environment's keys to buckets.
///
/// ```
/// let masked = lockstep_store::mask_credentials("no answer from http://ann:p@ss@host/a@b?sig=1 for s3://b/c?");
/// assert_eq!(masked, "no answer from http://***@host/a@b?*** for s3://b/c?");
/// ```
pub fn mask_credentials(text: &str) -> String {
    let text = SECRETS.iter().fold(text.to_owned(), |text, secret| text.replace(secret, MASK));
    text.split_inclusive(ends_a_url).map(mask_url).collect()
}

fn is_secret(name: &str, value: &str) -> bool {
    ["AWS_", "AZURE_", "GOOGLE_"].iter().any(|provider| name.starts_with(provider))
        && ["_KEY", "_SECRET", "_TOKEN"].iter().any(|kind| name.ends_with(kind))
        && value.len() >= SHORTEST_SECRET_BYTES
}

fn ends_a_url(character: char) -> bool {
    character.is_whitespace() || "\\\"'<>".contains(character)
}

/// `word` ends with its separator, if it has one.
fn mask_url(word: &str) -> String {
    let Some((scheme, rest)) = word.split_once("://") else { return word.to_owned() };
    // A password may have a slash in it, as Amazon's do. A host has no colon but that before its port.
    let authority = rest.split('/').next().unwrap_or(rest);
    let is_port = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
    let has_password = authority.rsplit_once(':').is_some_and(|(_, after)| !is_port(after));
    let user_end = authority.rfind('@').or_else(|| rest.find('@').filter(|_| has_password));
    let mut rest = user_end.map_or(rest.to_owned(), |end| format!("{MASK}{}", &rest[end..]));
    if let Some(query) = rest.find('?').filter(|_| scheme.ends_with("http") || scheme.ends_with("https")) {
        let end = rest.trim_end_matches(|it: char| ends_a_url(it) || "),:;".contains(it)).len();
        rest.replace_range(query + 1..end, MASK);
    }
    format!("{scheme}://{rest}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_masked_and_all_else_stays() {
        for (text, masked) in [
            ("'s3://id:se/cr+et@bucket/path' is wrong", "'s3://***@bucket/path' is wrong"),
            ("url (https://host/blob?sv=1&sig=abc): no", "url (https://host/blob?***): no"),
            ("http://host:80/ann@home and s3://bucket/a@b", "http://host:80/ann@home and s3://bucket/a@b"),
        ] {
            assert_eq!(mask_credentials(text), masked);
        }
    }
}
