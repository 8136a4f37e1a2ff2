//! The credentials that `docker login` saves in `config.json`.

use std::path::PathBuf;
use std::{env, fs};

use serde::Deserialize;
use serde_json::Value;

use super::reference::canonical_host;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Login {
    /// `user:password` in Base64, or empty.
    pub auth: String,
    /// An OAuth refresh token, or empty. The password is then blank.
    #[serde(rename = "identitytoken")]
    pub identity_token: String,
}

impl Login {
    pub fn saved_for(host: &str) -> Option<Login> {
        let folder = env::var_os("DOCKER_CONFIG")
            .map(PathBuf::from)
            .or_else(|| Some(env::home_dir()?.join(".docker")))?;
        Login::in_config(&serde_json::from_slice(&fs::read(folder.join("config.json")).ok()?).ok()?, host)
    }

    /// A key is a host, which takes precedence, or a URL of that host. An entry is empty if a helper has its secret.
    fn in_config(config: &Value, host: &str) -> Option<Login> {
        let is_of_host = |key: &str| {
            let of_url = key.split_once("://").and_then(|(_, rest)| rest.split('/').next());
            let bare = ["/v1/", "/v2/", "/v1", "/v2", "/"].iter().find_map(|path| key.strip_suffix(path));
            canonical_host(of_url.or(bare).unwrap_or(key)) == host
        };
        let entries = config["auths"].as_object()?.iter().filter(|(key, _)| is_of_host(key));
        let logins = entries.filter_map(|(key, entry)| Some((key, Login::deserialize(entry).ok()?)));
        let usable = logins.filter(|(_, login)| *login != Login::default());
        usable.min_by_key(|(key, _)| *key != host).map(|(_, login)| login)
    }

    pub fn basic(&self) -> Option<String> {
        (!self.auth.is_empty()).then(|| format!("Basic {}", self.auth))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_login_is_found_under_any_spelling_of_its_host_and_under_no_other() {
        for (key, host, is_found) in [
            ("r.test:5000", "r.test:5000", true),
            ("https://r.test", "r.test", true),
            ("http://r.test/v1/", "r.test", true),
            ("r.test/v2/", "r.test", true),
            ("https://index.docker.io/v1/", "registry-1.docker.io", true),
            ("docker.io", "registry-1.docker.io", true),
            ("https://r.test:5000", "r.test", false),
            ("https://r.test.example/r.test", "r.test", false),
        ] {
            let config = json!({"auths": {key: {"auth": "a"}}});
            assert_eq!(Login::in_config(&config, host).is_some(), is_found, "{key}");
        }
        let both = |own| json!({"auths": {"https://r.test": {"auth": "url"}, "r.test": own}});
        assert_eq!(Login::in_config(&both(json!({"auth": "own"})), "r.test").unwrap().auth, "own");
        assert_eq!(Login::in_config(&both(json!({})), "r.test").unwrap().auth, "url");
    }
}
