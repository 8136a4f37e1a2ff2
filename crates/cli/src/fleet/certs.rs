//! `faultline fleet certs`: one authority, and a folder of credentials for each kind of holder.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rpc::{Authority, Credentials, Identity, Revocations, Team};

use crate::exit;
use crate::output::Output;

pub const DEFAULT_DAYS: u16 = 365;
const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY: &str = "authority";

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to put the certificates. An existing authority there is reused, and so is each key that is not revoked.
    folder: PathBuf,

    /// A team to issue credentials for. May be repeated.
    #[arg(long = "team", value_name = "NAME")]
    teams: Vec<Team>,

    /// The address of a machine that will run etcd. Give it once for each member.
    #[arg(long = "etcd-host", value_name = "IP")]
    etcd_hosts: Vec<IpAddr>,

    /// How many days the credentials are valid for.
    #[arg(long, default_value_t = DEFAULT_DAYS)]
    days: u16,

    /// Any `cert.pem` of a team or of the operator. Agents refuse every certificate that this holder has had so far, once they have the new `agent/revoked.pem`. May be repeated.
    #[arg(long, value_name = "FILE")]
    revoke: Vec<PathBuf>,
}

pub fn run(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    let issued = arguments.carry_out().map_err(exit::usage)?;
    output.print(&serde_json::json!({"issued": issued}), || {
        format!(
            "{}\nGive each holder its own folder, and keep the folder named authority private.\n",
            issued.join("\n")
        )
    })
}

impl Arguments {
    /// Returns the folders that have a new certificate.
    fn carry_out(&self) -> anyhow::Result<Vec<String>> {
        let Arguments { folder, teams, etcd_hosts, days, revoke } = self;
        anyhow::ensure!(
            revoke.is_empty() || folder.join(AUTHORITY).exists(),
            "{} has no authority; give the folder in which the fleet's certificates were made",
            folder.display()
        );
        let authority = authority(folder)?;
        for certificate in revoke {
            revoke_holder_of(certificate, &authority, folder)
                .with_context(|| format!("can't revoke {}", certificate.display()))?;
        }
        let mut holders = vec![Identity::Operator, Identity::Agent];
        holders.extend((!etcd_hosts.is_empty()).then_some(Identity::Store));
        holders.extend(teams.iter().cloned().map(Identity::Team));
        let issue_to = |holder: &Identity| {
            let hosts = if *holder == Identity::Store { etcd_hosts.as_slice() } else { &[] };
            issue(&authority, folder, holder, *days, hosts).map(|place| place.display().to_string())
        };
        holders.iter().map(issue_to).collect()
    }
}

/// Gives the `holder` a new certificate, and returns the folder that has it.
pub fn issue(
    authority: &Authority,
    folder: &Path,
    holder: &Identity,
    days: u16,
    hosts: &[IpAddr],
) -> anyhow::Result<PathBuf> {
    let (place, expiry) = (place_of(folder, holder), SystemTime::now() + DAY * days.into());
    authority.renew(Credentials::load(&place).ok().as_ref(), holder, expiry, hosts)?.save(&place)?;
    Ok(place)
}

fn revoke_holder_of(certificate: &Path, authority: &Authority, folder: &Path) -> anyhow::Result<()> {
    let pem = fs::read_to_string(certificate)?;
    let holder = Identity::of_pem(&pem)?;
    anyhow::ensure!(
        matches!(holder, Identity::Team(_) | Identity::Operator),
        "etcd would go on accepting that certificate of {holder}; make a new authority in a new folder"
    );
    authority.revoke(&pem)?;
    authority.save(&folder.join(AUTHORITY))?;
    let list = list_of_agents(folder);
    let append = || {
        fs::create_dir_all(place_of(folder, &Identity::Agent))?;
        let mut file = File::options().create(true).append(true).open(&list)?;
        write!(file, "\n{}\n{}", pem.trim(), authority.revocations()).and_then(|()| file.sync_all())
    };
    append().with_context(|| format!("can't write {}", list.display()))
}

fn list_of_agents(folder: &Path) -> PathBuf {
    place_of(folder, &Identity::Agent).join(Revocations::FILE)
}

/// The authority in `folder`, which is made if there is none.
pub fn authority(folder: &Path) -> anyhow::Result<Authority> {
    let place = folder.join(AUTHORITY);
    if place.exists() {
        // Only the agents' list has the single keys that were revoked, none of which may be renewed.
        let (authority, list) = (Authority::load(&place)?, list_of_agents(folder));
        match fs::read_to_string(&list) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            text => text.map_err(Into::into).and_then(|text| authority.revocations().add(&text)),
        }
        .with_context(|| format!("can't read {}", list.display()))?;
        return Ok(authority);
    }
    let is_issued = |holder| place_of(folder, &holder).join(Credentials::CERTIFICATE_FILE).exists();
    anyhow::ensure!(
        !is_issued(Identity::Operator) && !is_issued(Identity::Agent),
        "{} is missing, and a new one would replace the credentials beside it; put it back, or name a new folder",
        place.display()
    );
    let authority = Authority::generate()?;
    authority.save(&place)?;
    Ok(authority)
}

pub fn place_of(folder: &Path, holder: &Identity) -> PathBuf {
    folder.join(holder.user())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certs(folder: &Path, teams: &[&str], revoke: Option<PathBuf>) -> anyhow::Result<Vec<String>> {
        let teams = teams.iter().map(|team| team.parse().unwrap()).collect();
        let revoke = Vec::from_iter(revoke);
        Arguments { folder: folder.into(), teams, etcd_hosts: Vec::new(), days: 1, revoke }.carry_out()
    }

    #[test]
    fn only_a_revocation_replaces_a_key() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, red) = (folder.path(), folder.path().join("team-red/cert.pem"));
        let keys =
            || ["operator", "agent", "team-red"].map(|it| Credentials::load(&folder.join(it)).unwrap().key);
        let kept_after = |teams: &[&str], revoke| {
            let before = keys();
            certs(folder, teams, revoke).unwrap();
            keys().map(|key| before.contains(&key))
        };
        certs(folder, &["red"], None).unwrap();
        assert_eq!(kept_after(&["red", "blue"], None), [true; 3]);
        // As an earlier version revoked a key.
        fs::copy(&red, list_of_agents(folder)).unwrap();
        assert_eq!(kept_after(&["red"], None), [true, true, false]);
        assert_eq!(kept_after(&["red"], Some(red)), [true, true, false]);
    }

    #[test]
    fn a_certificate_is_revoked_only_in_the_folder_of_its_authority() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other, none] = ["own", "other", "none"].map(|name| folder.path().join(name));
        [&own, &other].into_iter().for_each(|folder| drop(certs(folder, &[], None).unwrap()));
        let revoke_in = |folder: &Path| certs(folder, &[], Some(own.join("operator/cert.pem"))).is_ok();
        assert_eq!([&other, &none, &own].map(|folder| revoke_in(folder)), [false, false, true]);
    }

    #[test]
    fn no_new_authority_is_made_beside_the_credentials_of_one_that_was_moved_away() {
        let folder = tempfile::tempdir().unwrap();
        let issued = authority(folder.path()).unwrap().issue(&Identity::Agent).unwrap();
        issued.save(&place_of(folder.path(), &Identity::Agent)).unwrap();
        assert!(authority(folder.path()).is_ok());
        std::fs::remove_dir_all(folder.path().join("authority")).unwrap();
        assert!(authority(folder.path()).is_err());
    }
}
