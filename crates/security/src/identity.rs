//! The key that all processes of a cluster hold, and the TLS settings that accept no other.
//!
//! It is a raw public key (RFC 7250), not a certificate, so neither clocks nor host names play a part.
//! Sessions are never resumed: each has keys of its own, which the secret does not give away later.

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use lockstep_protocol::{Credentials, Tls};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme};

use crate::entropy::{KernelRandom, KernelX25519};
use crate::sockets::Sockets;
use crate::{Error, Secret};

/// The key, with the TLS settings for both ends of a connection. Clones are cheap.
#[derive(Clone)]
pub struct Identity {
    credentials: Credentials,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
    pub(crate) sockets: Arc<Sockets>,
}

impl Identity {
    pub fn of(secret: &Secret, tls: Tls) -> Identity {
        Identity::new(Credentials { key_seed: secret.derive("tls key"), tls })
    }

    pub fn new(credentials: Credentials) -> Identity {
        let pair =
            Ed25519KeyPair::from_seed_unchecked(&credentials.key_seed).and_then(|it| Ok(it.to_pkcs8v1()?));
        let pair = pair.expect("any 32 bytes are a seed");
        let private_key = sign::any_eddsa_type(&pair.as_ref().into()).expect("the key is Ed25519");
        let public_key = CertificateDer::from(private_key.public_key().expect("it has one").to_vec());
        let key = Arc::new(CertifiedKey::new(vec![public_key.clone()], private_key));

        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![&KernelX25519],
            secure_random: &KernelRandom,
            ..default_provider()
        });
        let verifier =
            Arc::new(OnlyKey { public_key, algorithms: provider.signature_verification_algorithms });
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the cipher suite is of TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.send_tls13_tickets = 0;
        Identity { credentials, client: client.into(), server: server.into(), sockets: Sockets::new().into() }
    }

    /// Ends every connection that was made with this identity or a clone of it, and lets no further one be made.
    pub fn revoke(&self) {
        self.sockets.close();
    }

    /// Returns what another process needs to make the same identity.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }
}

/// Accepts a peer that shows this public key, and signs the handshake with its private one.
#[derive(Debug)]
struct OnlyKey {
    public_key: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Verdict<T> = Result<T, rustls::Error>;

impl OnlyKey {
    fn check_key(&self, shown: &CertificateDer) -> Verdict<()> {
        if *shown == self.public_key { Ok(()) } else { Err(Error::OTHER_KEY.into()) }
    }
}

/// What rustls asks alike of the verifiers of both ends.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            verify_tls13_signature_with_raw_key(
                message,
                &self.public_key[..].into(),
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for OnlyKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for OnlyKey {
    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    verify_signatures!();
}
