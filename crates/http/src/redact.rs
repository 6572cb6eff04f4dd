//! Takes credentials out of the URLs that errors and reasons quote.

use std::fmt::Write;

const HIDDEN: &str = "***";

/// Hides each URL's user, password and query. JSON stays valid, since no quote or escape is touched.
pub(crate) fn redact(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    let mut rest = text;
    while let Some((before, after)) = rest.split_once("://") {
        let end = after.find(|c: char| c.is_whitespace() || "\"\\".contains(c)).unwrap_or(after.len());
        // In a list of URLs the next one starts within this one.
        let end = after[..end].find("://").filter(|&next| !after[..next].contains('?')).unwrap_or(end);
        // A question mark with no parameter after it belongs to a glob.
        let query = after[..end].split_once('?').filter(|(_, query)| query.contains('='));
        let address = query.map_or(&after[..end], |(address, _)| address);
        // A secret key may hold slashes, so the user's name is what tells a login from a path.
        let has_login = address.split('/').next().is_some_and(|start| start.contains([':', '@']));
        match address.rsplit_once('@').filter(|_| has_login) {
            Some((_, place)) => write!(safe, "{before}://{HIDDEN}@{place}"),
            None => write!(safe, "{before}://{address}"),
        }
        .expect("a string takes any text");
        if query.is_some() {
            safe.extend(["?", HIDDEN]);
        }
        rest = &after[end..];
    }
    safe + rest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logins_and_queries_are_hidden() {
        for (text, safe) in [
            ("no s3://key:se/c+r@t@bucket/edges here", "no s3://***@bucket/edges here"),
            ("https://token@host/a", "https://***@host/a"),
            (r#"{"a":"\"az://box/a?sv=1&sig=x\"\n"}"#, r#"{"a":"\"az://box/a?***\"\n"}"#),
            ("http://host/?next=http://other&key=x gs://a:b@c?d=e", "http://host/?*** gs://***@c?***"),
            ("s3://one/a,s3://key:secret@two/b", "s3://one/a,s3://***@two/b"),
        ] {
            assert_eq!(redact(text), safe);
        }
    }

    #[test]
    fn other_text_is_kept() {
        for text in
            ["", "://", "s3://bucket/part-?.tsv", "s3://bucket/me@home", "http://host:80/ a@b why?x=é"]
        {
            assert_eq!(redact(text), text);
        }
    }
}
