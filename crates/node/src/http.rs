//! A process's HTTP port, its URL, and the token that guards it. `lockstep-http` does the serving.

use std::io;
use std::net::{IpAddr, TcpListener};

use lockstep_http::Token;
use lockstep_protocol::Beacon;
use lockstep_security::Secret;
use lockstep_store::cluster;

use crate::connection::port;
use crate::slow_calls::announcing;
use crate::{Error, identity};

/// Reads the token of the cluster that uses this store. It writes nothing, so a mistyped URL is an error.
pub fn read_token(store_url: &str) -> Result<Token, Error> {
    let read = || {
        let store = cluster::open(store_url)?;
        identity::check(&store).and_then(|()| Secret::read(&store))
    };
    match announcing(format!("the store {store_url}"), read) {
        Err(lockstep_store::Error::NotFound(_)) => Err(Error::Refused(format!(
            "no coordinator has used the store {store_url} yet; check the URL, or start one"
        ))),
        secret => Ok(token(&secret?)),
    }
}

fn token(secret: &Secret) -> Token {
    Token::from_key(secret.derive("http token"))
}

pub(crate) struct HttpPort {
    listener: TcpListener,
    pub url: String,
}

impl HttpPort {
    /// A wildcard is known by the host in `advertised`, that of the process's other port, unless that is
    /// on loopback.
    pub fn open(listen: &str, advertised: &str) -> Result<HttpPort, Error> {
        let open = || -> io::Result<HttpPort> {
            let listener = port::bind(&port::in_family_of(listen, advertised))?;
            let bound = listener.local_addr()?;
            let host =
                Some(host_of(advertised)).filter(|host| bound.ip().is_unspecified() && !is_loopback(host));
            Ok(HttpPort {
                url: format!("http://{}", port::advertised(bound, host.map(Into::into))),
                listener,
            })
        };
        open().map_err(|error| {
            Error::Refused(format!("cannot serve HTTP on {listen}: {error}; try another --http"))
        })
    }

    pub fn serve(
        self,
        secret: &Secret,
        serve: impl FnOnce(TcpListener, Token) -> io::Result<()>,
    ) -> Result<(), Error> {
        tracing::info!("serving HTTP at {}", self.url);
        serve(self.listener, token(secret))
            .map_err(|error| Error::Unavailable(format!("cannot serve HTTP at {}: {error}", self.url)))
    }
}

/// The machine on which alone a coordinator's URL leads to it, unless that seems to be this one.
pub(crate) fn confined_to(beacon: &Beacon) -> Option<&str> {
    let machine = host_of(&beacon.address);
    let is_here = || {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        is_loopback(machine)
            || interfaces.iter().any(|interface| machine.parse() == Ok(interface.ip()))
            || rustix::system::uname().nodename().to_str() == Ok(machine)
    };
    (is_loopback(host_of(beacon.url.trim_start_matches("http://"))) && !is_here()).then_some(machine)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::CoordinatorId;

    use super::*;

    #[test]
    fn a_url_names_the_advertised_host_only_if_the_port_is_open_there() {
        let url = |listen, advertised| HttpPort::open(listen, advertised).unwrap().url;
        assert!(url("0.0.0.0:0", "alpha:7000").starts_with("http://alpha:"));
        assert!(url("0.0.0.0:0", "[2001:db8::1]:7000").starts_with("http://[2001:db8::1]:"));
        assert!(url("127.0.0.1:0", "alpha:7000").starts_with("http://127.0.0.1:"));
    }

    #[test]
    fn only_a_loopback_url_of_another_machine_is_out_of_reach() {
        let beacon = |address: &str, url: &str| Beacon {
            has_left: false,
            lacks_workers: false,
            stuck_on: None,
            runs_others: false,
            most_workers: 0,
            store_url: None,
            log_length: 0,
            coordinator: CoordinatorId(1),
            address: address.into(),
            term: None,
            beat: 0,
            workers: 0,
            version: 0,
            url: url.into(),
        };
        assert_eq!(confined_to(&beacon("alpha.example:7000", "http://127.0.0.1:80")), Some("alpha.example"));
        assert_eq!(confined_to(&beacon("alpha.example:7000", "http://alpha.example:80")), None);
        assert_eq!(confined_to(&beacon("127.0.0.1:7000", "http://[::1]:80")), None);
    }
}
