//! The names of images, with Docker's defaults for what a name leaves out.

use anyhow::Result;

use crate::Digest;

const DOCKER_HUB: &str = "registry-1.docker.io";

/// `[http://][HOST/]NAME[:TAG][@DIGEST]`
pub struct Reference {
    pub scheme: &'static str,
    pub host: String,
    pub repository: String,
    pub tag: String,
    pub digest: Option<Digest>,
}

impl Reference {
    pub fn parse(text: &str) -> Result<Reference> {
        let (prefix, text) = text.split_once("://").unwrap_or(("", text));
        let (text, digest) = text.split_once('@').map_or((text, None), |(text, digest)| (text, Some(digest)));
        let (host, path) = match text.split_once('/') {
            Some((host, path)) if host.contains(['.', ':']) || host == "localhost" => {
                (canonical_host(host), path)
            }
            _ => (DOCKER_HUB, text),
        };
        let (name, tag) = path.split_once(':').unwrap_or((path, "latest"));
        let library = if host == DOCKER_HUB && !name.contains('/') { "library/" } else { "" };
        let is_loopback = matches!(host.split(':').next(), Some("localhost" | "127.0.0.1"));
        Ok(Reference {
            scheme: if prefix == "http" || is_loopback && prefix != "https" { "http" } else { "https" },
            host: host.to_owned(),
            repository: format!("{library}{name}"),
            tag: tag.to_owned(),
            digest: digest.map(str::parse).transpose()?,
        })
    }

    pub fn url(&self, path: &str) -> String {
        format!("{}://{}/v2/{}/{path}", self.scheme, self.host, self.repository)
    }
}

pub fn canonical_host(host: &str) -> &str {
    if matches!(host, "docker.io" | "index.docker.io") { DOCKER_HUB } else { host }
}

/// The `images` that have the name `wanted`. Tools save a name in full, and podman puts a local build under `localhost`.
/// So a looser match is tried only if no image has a closer one.
pub fn named<T>(mut images: Vec<T>, wanted: &str, names: impl Fn(&T) -> Vec<&String>) -> Vec<T> {
    let in_full = |name: &str| Reference::parse(name).ok().map(|it| (it.host, it.repository, it.tag));
    let spellings = [wanted.to_owned(), format!("localhost/{wanted}")].map(|name| in_full(&name));
    let looseness = |name: &String| match name == wanted {
        true => Some(0),
        false => spellings.iter().position(|it| it.is_some() && *it == in_full(name)).map(|index| index + 1),
    };
    let of_image = |image: &T| names(image).into_iter().filter_map(looseness).min();
    let closest = images.iter().filter_map(of_image).min();
    images.retain(|image| closest.is_some() && of_image(image) == closest);
    images
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_mean_what_they_do_to_docker() {
        for (text, url) in [
            ("redis", "https://registry-1.docker.io/v2/library/redis/latest"),
            ("docker.io/bitnami/etcd:3.5", "https://registry-1.docker.io/v2/bitnami/etcd/3.5"),
            ("docker://quay.io/coreos/etcd:v3", "https://quay.io/v2/coreos/etcd/v3"),
            ("localhost:5000/db", "http://localhost:5000/v2/db/latest"),
            ("localhost.example.com/db", "https://localhost.example.com/v2/db/latest"),
            ("http://builds:5000/a/b/c:7", "http://builds:5000/v2/a/b/c/7"),
        ] {
            let reference = Reference::parse(text).unwrap();
            assert_eq!(reference.url(&reference.tag), url);
        }
    }

    #[test]
    fn a_saved_image_is_found_by_its_short_name() {
        let saved =
            ["docker.io/library/db:1", "localhost/db:1", "localhost/db:2", "db:latest", "quay.io/db:3", "7"];
        for (wanted, found) in [
            ("db:1", &saved[..1]),
            ("localhost/db:1", &saved[1..2]),
            ("db:2", &saved[2..3]),
            ("docker.io/library/db", &saved[3..4]),
            ("7", &saved[5..]),
            ("db:3", &[]),
        ] {
            assert_eq!(named(saved.map(String::from).into(), wanted, |name| vec![name]), found, "{wanted}");
        }
    }
}
