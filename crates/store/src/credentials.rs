//! Keeps credentials out of text that others may read.
//!
//! They get there in the URL of an endpoint or a proxy, in a signed query, and in a server's complaint, which
//! may quote the request.

use std::collections::VecDeque;
use std::env;
use std::sync::LazyLock;

use parking_lot::RwLock;

const MASK: &str = "***";

/// A shorter value is no real secret, and masking it would garble ordinary words.
const SHORTEST_SECRET_BYTES: usize = 16;

/// A parameter of a query may hold a credential if its name has one of these in it.
const SECRET_PARAMETERS: [&str; 8] = ["sig", "key", "token", "secret", "pass", "pwd", "credential", "auth"];

static SECRETS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let variables =
        env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    variables.flat_map(|(name, value)| secrets_in(&name, &value)).collect()
});

/// Temporary credentials are renewed for as long as a process lives. One that is still in use is noted again by its next request.
const MOST_OBTAINED_SECRETS: usize = 64;

/// The oldest is first.
static OBTAINED_SECRETS: RwLock<VecDeque<String>> = RwLock::new(VecDeque::new());

/// Has a secret masked that a request is about to use.
pub(crate) fn note_secret(secret: &str) {
    if secret.len() >= SHORTEST_SECRET_BYTES && !OBTAINED_SECRETS.read().iter().any(|it| it == secret) {
        let mut secrets = OBTAINED_SECRETS.write();
        if secrets.len() == MOST_OBTAINED_SECRETS {
            secrets.pop_front();
        }
        secrets.push_back(secret.to_owned());
    }
}

/// Masks each URL's user and password, a query that may be signed, and the keys to buckets that this process has. JSON stays valid, since no
/// quote or escape is touched.
///
/// ```
/// let masked = lockstep_store::mask_credentials("no answer from http://ann:p@ss@host/a?sig=1 for s3://b/c?");
/// assert_eq!(masked, "no answer from http://***@host/a?*** for s3://b/c?");
/// ```
pub fn mask_credentials(text: &str) -> String {
    let mask = |text: String, secret: &String| text.replace(secret, MASK);
    let text = SECRETS.iter().chain(&*OBTAINED_SECRETS.read()).fold(text.to_owned(), mask);
    let (mut safe, mut rest) = (String::with_capacity(text.len()), text.as_str());
    // How much of the text follows the present word. A word may hold very many URLs, so its end is sought only once.
    let mut beyond_word = usize::MAX;
    while let Some((before, after)) = rest.split_once("://") {
        safe += before;
        let is_http = safe.ends_with("http") || safe.ends_with("https");
        if beyond_word > after.len() {
            beyond_word =
                after.trim_start_matches(|it: char| !it.is_whitespace() && !"\\\"".contains(it)).len();
        }
        let end = after.len() - beyond_word;
        // In a list of URLs the next one starts within this one. Within a query, it is a parameter's value.
        let is_in_query = |next: usize| after[..next].split_once('?').is_some_and(|(_, it)| it.contains('='));
        let end = after[..end].find("://").filter(|&next| !is_in_query(next)).unwrap_or(end);
        safe += "://";
        let place = after_login(&after[..end], is_http).inspect(|_| safe += MASK).unwrap_or(&after[..end]);
        let (address, query) = split_off_query(place, is_http);
        let has_login = place.len() < end;
        safe.extend([
            address,
            query.map_or("", |query| if has_login || may_be_signed(query) { MASK } else { query }),
        ]);
        rest = &after[end - place.len() + address.len() + query.map_or(0, str::len)..];
    }
    safe + rest
}

/// Other queries are kept, since URLs are also the ids of vertices and the names of outputs.
fn may_be_signed(query: &str) -> bool {
    let names_a_secret =
        |name: &str| SECRET_PARAMETERS.iter().any(|word| name.to_ascii_lowercase().contains(word));
    query.contains("://")
        || query.split('&').any(|it| it.split_once('=').is_none_or(|(name, _)| names_a_secret(name)))
}

fn secrets_in(name: &str, value: &str) -> Vec<String> {
    if name != "AZURE_STORAGE_CONNECTION_STRING" {
        return Vec::from_iter(is_secret(name, value).then(|| value.to_owned()));
    }
    let fields = value.split(';').filter_map(|field| field.split_once('='));
    let is_key =
        |key: &str| ["accountkey", "sharedaccesssignature"].contains(&key.trim().to_lowercase().as_str());
    let keys = fields.filter(|(key, value)| is_key(key) && value.len() >= SHORTEST_SECRET_BYTES);
    keys.map(|(_, value)| value.trim().to_owned()).collect()
}

fn is_secret(name: &str, value: &str) -> bool {
    ["AWS_", "AZURE_", "GOOGLE_"].iter().any(|provider| name.starts_with(provider))
        && ["_KEY", "_SECRET", "_TOKEN"].iter().any(|kind| name.ends_with(kind))
        && value.len() >= SHORTEST_SECRET_BYTES
}

/// From the `@` that ends the login, if there is one. `url` comes without its scheme.
fn after_login(url: &str, is_http: bool) -> Option<&str> {
    // A password may hold anything, as Amazon's do slashes. A host has no colon but that before its port,
    // and a bucket has none.
    let authority = url.split(['/', '?']).next()?;
    let is_port = |text: &str| is_http && text.bytes().all(|it| it.is_ascii_digit());
    let has_password = authority.rsplit_once(':').is_some_and(|(_, after)| !is_port(after));
    let first = url.find('@').filter(|_| has_password || authority.contains('@'))?;
    let query = url[first..].find('?').map_or(url.len(), |query| first + query);
    Some(&url[url[..query].rfind('@')?..])
}

/// Returns all up to the query, and the query without any punctuation that the text goes on with.
fn split_off_query(place: &str, is_http: bool) -> (&str, Option<&str>) {
    // In a bucket's URL, a question mark with no parameter after it belongs to a glob.
    let Some(mark) = place.find('?').filter(|&mark| is_http || place[mark..].contains('=')) else {
        return (place, None);
    };
    let (address, rest) = place.split_at(mark + 1);
    (address, rest.split(['<', '>']).next().map(|query| query.trim_end_matches(['\'', ')', ',', ':', ';'])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logins_and_queries_are_masked() {
        for (text, masked) in [
            ("'s3://id:se/cr+et@bucket/path' is wrong", "'s3://***@bucket/path' is wrong"),
            ("no s3://key:se/c+r@t@bucket/edges here", "no s3://***@bucket/edges here"),
            ("s3://key:p@ss/w'rd@bucket s3://key:se?cret@b?c=d@e&f", "s3://***@bucket s3://***@b?***"),
            ("https://token@host/a", "https://***@host/a"),
            ("url (https://host/blob?sv=1&sig=abc): no", "url (https://host/blob?***): no"),
            ("<a>http://host?abc</a><b>az://box?sig=x</b>", "<a>http://host?***</a><b>az://box?***</b>"),
            (r#"{"a":"\"az://box/a?sv=1&sig=x\"\n"}"#, r#"{"a":"\"az://box/a?***\"\n"}"#),
            ("http://host/?next=http://other&key=x gs://a:b@c?d=e", "http://host/?*** gs://***@c?***"),
            ("['s3://one/a?','s3://key:123/abc@two']", "['s3://one/a?','s3://***@two']"),
            ("s3://one/a,s3://key:secret@two/b", "s3://one/a,s3://***@two/b"),
        ] {
            assert_eq!(mask_credentials(text), masked);
        }
    }

    /// In quadratic time this would take hours.
    #[test]
    fn a_word_of_a_million_urls_is_masked() {
        let word = "a://".repeat(1 << 20);
        assert!(mask_credentials(&format!("{word}b:c@d {word}")) == format!("{word}***@d {word}"));
    }

    #[test]
    fn other_text_is_kept() {
        let urls = [
            "https://x.org/?p=1&q=2",
            "s3://bucket/ranks?day=1",
            "s3://bucket/part-?.tsv",
            "s3://bucket/me@home",
            "http://host:80/ann@home a@b why?x=é",
        ];
        for text in ["", "://"].into_iter().chain(urls) {
            assert_eq!(mask_credentials(text), text);
        }
    }
}
