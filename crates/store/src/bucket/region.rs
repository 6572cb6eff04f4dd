//! Following a bucket on S3 to its own region.
//!
//! The environment names one region for all buckets. S3 rejects a request that is meant for another, and names the right one.
//! That request is then addressed and signed anew, as is every later one.

use object_store::aws::AwsCredentialProvider;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use object_store::signer::Url;
use parking_lot::Mutex;

use super::rewrites::{sign_again, signed_region, unsendable};

#[derive(Debug)]
pub(super) struct Region {
    credentials: AwsCredentialProvider,
    named: Mutex<Option<String>>,
}

impl Region {
    pub fn new(credentials: AwsCredentialProvider) -> Region {
        Region { credentials, named: Mutex::new(None) }
    }

    /// Returns whether `reply` rejects `request` for its region, and has named one that is worth another try.
    pub fn learn(&self, request: &HttpRequest, reply: &HttpResponse) -> bool {
        let header = reply.headers().get("x-amz-bucket-region").and_then(|it| it.to_str().ok());
        // The name becomes part of a host's.
        let named = header.filter(|it| matches!(reply.status().as_u16(), 301 | 400) && is_region(it));
        let named = named.filter(|&it| signed_region(request) != Some(it));
        named.inspect(|it| *self.named.lock() = Some((*it).to_owned())).is_some()
    }

    pub async fn direct(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let Some(region) = self.named.lock().clone() else { return Ok(()) };
        if let Some(host) = request.uri().host().and_then(|host| host_in(&region, host)) {
            let mut url = Url::parse(&request.uri().to_string()).map_err(unsendable)?;
            url.set_host(Some(&host)).map_err(unsendable)?;
            *request.uri_mut() = url.as_str().parse().map_err(unsendable)?;
        }
        sign_again(request, &self.credentials, Some(&region)).await
    }
}

fn is_region(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
}

/// Only Amazon's public endpoints have a host for each region.
fn host_in(region: &str, host: &str) -> Option<String> {
    let (service, domain) = host.split_at(host.rfind(".amazonaws.com")?);
    match service.rsplit_once('.').unwrap_or(("", service)) {
        (_, "s3") => Some(format!("{service}.{region}{domain}")),
        (before, last) if !before.is_empty() && last.ends_with(|it: char| it.is_ascii_digit()) => {
            Some(format!("{before}.{region}{domain}"))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_amazons_public_hosts_change_with_the_region() {
        for (host, moved) in [
            ("s3.eu-west-1.amazonaws.com", Some("s3.us-east-2.amazonaws.com")),
            ("s3.amazonaws.com", Some("s3.us-east-2.amazonaws.com")),
            ("a.b.s3.dualstack.eu-west-1.amazonaws.com", Some("a.b.s3.dualstack.us-east-2.amazonaws.com")),
            ("bucket.vpce-1.s3.eu-west-1.vpce.amazonaws.com", None),
            ("s3.eu-west-1.example.org", None),
        ] {
            assert_eq!(host_in("us-east-2", host).as_deref(), moved);
        }
    }
}
