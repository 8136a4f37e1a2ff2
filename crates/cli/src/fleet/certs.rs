//! `faultline fleet certs`: one authority, and a folder of credentials for each kind of holder.

use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rpc::{Authority, Credentials, Identity, Revocations, Team};

use crate::exit;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to put the certificates. An existing authority there is reused.
    folder: PathBuf,

    /// A team to issue credentials for. May be repeated.
    #[arg(long = "team", value_name = "NAME")]
    teams: Vec<Team>,

    /// The address of a machine that will run etcd. Give it once for each member.
    #[arg(long = "etcd-host", value_name = "IP")]
    etcd_hosts: Vec<IpAddr>,

    /// How many days the credentials are valid for.
    #[arg(long, default_value_t = 365)]
    days: u16,

    /// A team's or the operator's `cert.pem`, which agents are to refuse once they have the new `agent/revoked.pem`. May be repeated.
    #[arg(long, value_name = "FILE")]
    revoke: Vec<PathBuf>,
}

pub fn run(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { folder, teams, etcd_hosts, days, revoke } = arguments;
    let authority = authority(folder).map_err(exit::usage)?;
    revoke.iter().try_for_each(|certificate| add_revoked(folder, certificate)).map_err(exit::usage)?;
    let expiry = SystemTime::now() + Duration::from_secs(u64::from(*days) * 24 * 3600);
    let mut holders = vec![Identity::Operator, Identity::Agent];
    holders.extend((!etcd_hosts.is_empty()).then_some(Identity::Store));
    holders.extend(teams.iter().cloned().map(Identity::Team));

    let mut issued = Vec::new();
    for holder in holders {
        let hosts = if holder == Identity::Store { etcd_hosts.as_slice() } else { &[] };
        let place = place_of(folder, &holder);
        authority.issue_until(&holder, expiry, hosts)?.save(&place).map_err(exit::usage)?;
        issued.push(place.display().to_string());
    }
    output.print(&serde_json::json!({"issued": issued}), || {
        format!(
            "{}\nGive each holder its own folder, and keep the folder named authority private.\n",
            issued.join("\n")
        )
    })
}

fn add_revoked(folder: &Path, certificate: &Path) -> anyhow::Result<()> {
    let pem =
        fs::read_to_string(certificate).with_context(|| format!("can't read {}", certificate.display()))?;
    let holder = Identity::of_pem(&pem).with_context(|| certificate.display().to_string())?;
    anyhow::ensure!(
        matches!(holder, Identity::Team(_) | Identity::Operator),
        "etcd would go on accepting that certificate of {holder}; make a new authority in a new folder"
    );
    let place = place_of(folder, &Identity::Agent);
    let list = place.join(Revocations::FILE);
    let append = || {
        fs::create_dir_all(&place)?;
        let mut file = File::options().create(true).append(true).open(&list)?;
        writeln!(file, "{}", pem.trim()).and_then(|()| file.sync_all())
    };
    append().with_context(|| format!("can't write {}", list.display()))
}

/// The authority in `folder`, which is made if there is none.
pub fn authority(folder: &Path) -> anyhow::Result<Authority> {
    let place = folder.join("authority");
    if place.exists() {
        return Authority::load(&place);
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
