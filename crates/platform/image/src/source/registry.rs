//! The pull half of the OCI distribution protocol, with the credentials that `docker login` saves.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::blocking::{Client, RequestBuilder, Response};
use reqwest::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use reqwest::{StatusCode, Url};
use serde_json::Value;

use super::login::Login;
use super::reference::Reference;
use super::{Source, read_verified};
use crate::Digest;
use crate::format::read_document;
use crate::retry::Transient;

const MANIFEST_TYPES: &str = "application/vnd.oci.image.index.v1+json, application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json, application/vnd.docker.distribution.manifest.v2+json";

pub struct Registry {
    client: Client,
    reference: Reference,
    authorization: Option<String>,
}

impl Registry {
    pub fn open(reference: &str, pinned: Option<Digest>) -> Result<Registry> {
        let mut reference = Reference::parse(reference)?;
        reference.digest = pinned.or(reference.digest);
        rpc::install_default_crypto();
        // The client's default timeout, 30 s, applies to each read.
        Ok(Registry { client: Client::builder().build()?, reference, authorization: None })
    }

    fn get(&mut self, path: &str) -> Result<Body> {
        let url = self.reference.url(path);
        let request = self.client.get(&url).header(ACCEPT, MANIFEST_TYPES);
        let mut response = send(request.try_clone().expect("it has no body"), self.authorization.as_deref())?;
        if response.status() == StatusCode::UNAUTHORIZED {
            let challenge =
                response.headers().get(WWW_AUTHENTICATE).context("the registry gave no way to log in")?;
            self.authorization = self.log_in(challenge.to_str()?)?;
            response = send(request, self.authorization.as_deref())?;
        }
        let status = response.status();
        ensure!(
            status != StatusCode::UNAUTHORIZED,
            "{url} answered {status}; check the name, or `docker login`"
        );
        ensure!(status.is_success(), "{url} answered {status}");
        Ok(Body(response))
    }

    /// The `Authorization` header that meets `challenge`.
    fn log_in(&self, challenge: &str) -> Result<Option<String>> {
        let login = Login::saved_for(&self.reference.host).unwrap_or_default();
        if !challenge.to_ascii_lowercase().starts_with("bearer ") {
            return Ok(login.basic());
        }
        let parameter = |name: &str| challenge.split_once(&format!("{name}=\""))?.1.split('"').next();
        let scope = format!("repository:{}:pull", self.reference.repository);
        let query =
            [("scope", scope.as_str())].into_iter().chain(parameter("service").map(|it| ("service", it)));
        let mut url = Url::parse(parameter("realm").context("the registry named no token server")?)?;
        ensure!(
            ["https", self.reference.scheme].contains(&url.scheme()),
            "the token server {url} has no TLS"
        );
        let response = if login.identity_token.is_empty() {
            url.query_pairs_mut().extend_pairs(query);
            send(self.client.get(url), login.basic().as_deref())?
        } else {
            let grant = [
                ("grant_type", "refresh_token"),
                ("refresh_token", &login.identity_token),
                ("client_id", "faultline"),
            ];
            let form =
                form_urlencoded::Serializer::new(String::new()).extend_pairs(query.chain(grant)).finish();
            send(
                self.client.post(url).header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(form),
                None,
            )?
        };
        let response = response.error_for_status().context("the token server refused; try `docker login`")?;
        let reply: Value = serde_json::from_slice(&read_document(Body(response))?)?;
        let token = reply["token"].as_str().or(reply["access_token"].as_str());
        Ok(Some(format!("Bearer {}", token.context("the token server gave no token")?)))
    }
}

impl Source for Registry {
    fn top(&mut self) -> Result<Vec<u8>> {
        match self.reference.digest {
            Some(digest) => self.manifest(digest),
            None => read_document(self.get(&format!("manifests/{}", self.reference.tag))?),
        }
    }

    fn blob(&mut self, digest: Digest) -> Result<Box<dyn Read>> {
        Ok(Box::new(self.get(&format!("blobs/{digest}"))?))
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn manifest(&mut self, digest: Digest) -> Result<Vec<u8>> {
        read_verified(self.get(&format!("manifests/{digest}"))?, digest)
    }
}

/// A host that can't be reached is usually misspelled, so that failure is not [`Transient`].
fn send(request: RequestBuilder, authorization: Option<&str>) -> Result<Response> {
    let sent = match authorization {
        Some(value) => request.header(AUTHORIZATION, value).send(),
        None => request.send(),
    };
    let response = sent.map_err(|error| match error.is_request() && !error.is_connect() {
        true => anyhow::Error::from(Transient::new(error)),
        false => error.into(),
    })?;
    let status = response.status();
    if matches!(status.as_u16(), 408 | 429 | 500 | 502 | 503 | 504) {
        let seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        // A redirection's query may hold a signature.
        let place = format!("{}{}", response.url().origin().ascii_serialization(), response.url().path());
        let why = format!("{place} answered {status}");
        return Err(Transient { why, retry_after: seconds.map(Duration::from_secs) }.into());
    }
    Ok(response)
}

/// A response whose failures are [`Transient`], unlike those of the file that it is copied to.
struct Body(Response);

impl Read for Body {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| io::Error::other(Transient::new(error)))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_token_is_fetched_when_asked_for_and_a_manifest_must_have_its_digest() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request: String = lines.take_while(|line| !line.is_empty()).collect();
                let (status, body) = match request {
                    _ if request.contains("/token?scope=repository%3Adb%3Apull&service=s") => {
                        (200, r#"{"token":"t0"}"#)
                    }
                    _ if request.contains("Bearer t0") => (200, "{}"),
                    _ => (401, ""),
                };
                let challenge =
                    format!(r#"WWW-Authenticate: Bearer realm="http://{address}/token",service="s""#);
                write!(stream, "HTTP/1.0 {status} \r\n{challenge}\r\n\r\n{body}").unwrap();
            }
        });
        let top = |digest| Registry::open(&format!("{address}/db"), digest).unwrap().top();
        assert_eq!(top(None).unwrap(), b"{}");
        assert!(top(Digest::of(&b"[]"[..]).ok()).unwrap_err().to_string().contains("has the digest"));
    }
}
