use super::Refusal::*;
use super::*;

const LOOPBACK: &str = "127.0.0.1";
const EVERYWHERE: &str = "0.0.0.0";
const READ: &str = "GET /api/cluster";
const CANCEL: &str = "POST /api/jobs/one/cancel";

fn token() -> Token {
    Token::from_key([7; 32])
}

fn bearer() -> String {
    format!("Bearer {}", token().reveal())
}

fn basic(login: &str) -> String {
    format!("Basic {}", BASE64_STANDARD.encode(login))
}

fn admit(bound: &str, line: &str, headers: &[(&str, &str)]) -> Result<(), Refusal> {
    let (method, path) = line.split_once(' ').unwrap();
    let request = hyper::Request::builder().method(method).uri(path);
    let request =
        headers.iter().fold(request, |request, (name, value)| request.header(*name, value.as_bytes()));
    Guard::new(token(), bound.parse().unwrap()).admit(&request.body(()).unwrap().into_parts().0)
}

#[test]
fn without_the_token_loopback_can_only_be_read_and_other_ports_only_probed() {
    assert_eq!(admit(LOOPBACK, READ, &[]), Ok(()));
    for line in [CANCEL, "DELETE /api/cluster", "POST /healthz"] {
        assert_eq!(admit(LOOPBACK, line, &[]), Err(NoToken), "{line}");
    }
    for line in ["GET /healthz", "GET /healthz/ready", "HEAD /healthz/leader"] {
        assert_eq!(admit(EVERYWHERE, line, &[]), Ok(()), "{line}");
    }
    for line in [READ, CANCEL, "GET /", "GET /metrics", "GET /healthz/../metrics", "GET /nothing"] {
        assert_eq!(admit(EVERYWHERE, line, &[("host", "localhost")]), Err(NoToken), "{line}");
    }
}

#[test]
fn only_the_whole_token_will_do_as_a_bearer_token_or_a_password() {
    let token = token().0;
    for right in
        [bearer(), format!("bearer {token}"), basic(&format!("me:{token}")), basic(&format!(":{token}"))]
    {
        assert_eq!(admit(EVERYWHERE, CANCEL, &[("authorization", &right)]), Ok(()), "{right}");
    }
    let others = [format!("Bearer {}", &token[..63]), format!("Bearer {token}0"), format!("Basic {token}")];
    for wrong in others.into_iter().chain(["Bearer ".into(), basic("me:"), basic(&token), token.clone()]) {
        assert_eq!(admit(EVERYWHERE, CANCEL, &[("authorization", &wrong)]), Err(NoToken), "{wrong}");
    }
    assert_eq!(admit(EVERYWHERE, &format!("{READ}?token={token}"), &[]), Err(NoToken));
}

#[test]
fn loopback_is_not_read_under_another_name_or_through_a_proxy_without_the_token() {
    for name in ["forwarded", "x-forwarded-for"] {
        assert_eq!(admit(LOOPBACK, READ, &[("host", "localhost"), (name, "192.0.2.1")]), Err(NoToken));
    }
    for host in ["localhost", "localhost:9", "127.0.0.1:7080", "[::1]:7080"] {
        assert_eq!(admit(LOOPBACK, READ, &[("host", host)]), Ok(()), "{host}");
    }
    for host in ["evil.example:7080", "localhost.evil.example", "127.0.0.1.evil.example", "0.0.0.0", "", "é"]
    {
        assert_eq!(admit(LOOPBACK, READ, &[("host", host)]), Err(NoToken), "{host}");
        assert_eq!(admit(LOOPBACK, READ, &[("host", host), ("authorization", &bearer())]), Ok(()), "{host}");
    }
}

#[test]
fn another_site_may_link_here_but_cannot_use_a_browsers_credentials() {
    let bearer = bearer();
    let from = |line, site: &[(&str, &str)]| {
        admit(EVERYWHERE, line, &[&[("host", "alpha:7080"), ("authorization", &bearer)], site].concat())
    };
    for own in [("origin", "http://alpha:7080"), ("sec-fetch-site", "same-origin")] {
        assert_eq!(from(CANCEL, &[own]), Ok(()), "{own:?}");
    }
    let origins = ["http://evil.example", "http://alpha:8000", "null"].map(|origin| ("origin", origin));
    for other in origins.into_iter().chain(["cross-site", "same-site"].map(|site| ("sec-fetch-site", site))) {
        assert_eq!(from(READ, &[other]), Err(CrossSite), "{other:?}");
        assert_eq!(from(CANCEL, &[other, ("sec-fetch-dest", "document")]), Err(CrossSite), "{other:?}");
        assert_eq!(from("GET /", &[other, ("sec-fetch-dest", "document")]), Ok(()), "{other:?}");
    }
}
