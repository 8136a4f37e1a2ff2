//! An etcd cluster on this machine, for a small fleet and for tests.

use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rpc::{Authority, Credentials, Identity};
use tokio::net::TcpSocket;

/// A running etcd cluster. The members are killed when it is dropped, or when the thread that started them
/// ends.
pub struct EtcdCluster {
    folder: PathBuf,
    members: Vec<Member>,
    _reserved: Vec<TcpSocket>,
}

struct Member {
    client: SocketAddr,
    peer: SocketAddr,
    process: Option<Child>,
}

impl EtcdCluster {
    /// In a cluster's folder: the ports at which its members know one another.
    pub const PEER_PORTS_FILE: &str = "peer-ports.json";

    /// Starts the cluster that `folder` has, or else a new one, and does not wait for it to elect a leader.
    pub fn start(authority: &Authority, folder: &Path, host: IpAddr, size: usize) -> anyhow::Result<Self> {
        let expiry = SystemTime::now() + Duration::from_secs(365 * 24 * 3600);
        authority.issue_until(&Identity::Store, expiry, &[host])?.save(folder)?;
        let mut reserved = reserve_peer_ports(folder, host, size)?;
        reserved.extend((0..size).map(|_| reserve_port(host, 0)).collect::<Result<Vec<_>, _>>()?);
        let ports: Vec<_> = reserved.iter().map(TcpSocket::local_addr).collect::<Result<_, _>>()?;
        let members =
            (0..size).map(|index| Member { client: ports[size + index], peer: ports[index], process: None });
        let mut cluster = Self { folder: folder.into(), members: members.collect(), _reserved: reserved };
        (0..size).try_for_each(|member| cluster.restart(member))?;
        Ok(cluster)
    }

    pub fn endpoints(&self) -> Vec<SocketAddr> {
        self.members.iter().map(|member| member.client).collect()
    }

    pub fn pid(&self, member: usize) -> Option<u32> {
        self.members[member].process.as_ref().map(Child::id)
    }

    pub fn kill(&mut self, member: usize) -> anyhow::Result<()> {
        if let Some(mut process) = self.members[member].process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    pub fn restart(&mut self, member: usize) -> anyhow::Result<()> {
        self.kill(member)?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.folder.join(format!("{}.log", name(member))))?;
        let mut command = command_tied_to_thread("etcd".as_ref());
        command.args(self.flags(member)).current_dir(&self.folder);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);

        self.members[member].process = Some(command.spawn().context("can't start etcd by way of setpriv")?);
        Ok(())
    }

    fn flags(&self, member: usize) -> Vec<String> {
        let Member { client, peer, .. } = &self.members[member];
        let peers = self
            .members
            .iter()
            .enumerate()
            .map(|(index, one)| format!("{}=https://{}", name(index), one.peer));
        let mut flags = vec![
            format!("--name={}", name(member)),
            format!("--initial-cluster={}", peers.collect::<Vec<_>>().join(",")),
            format!("--listen-client-urls=https://{client}"),
            format!("--advertise-client-urls=https://{client}"),
            format!("--listen-peer-urls=https://{peer}"),
            format!("--initial-advertise-peer-urls=https://{peer}"),
            format!("--client-cert-allowed-hostname={}", Identity::Agent.domain()),
            format!("--peer-cert-allowed-cn={}", Identity::Store.user()),
            "--enable-grpc-gateway=false".into(),
            "--pre-vote".into(),
        ];
        for side in ["", "peer-"] {
            flags.extend([
                format!("--{side}client-cert-auth"),
                format!("--{side}trusted-ca-file={}", Credentials::AUTHORITY_FILE),
                format!("--{side}cert-file={}", Credentials::CERTIFICATE_FILE),
                format!("--{side}key-file={}", Credentials::KEY_FILE),
            ]);
        }
        flags
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for member in 0..self.members.len() {
            if let Err(error) = self.kill(member) {
                tracing::warn!("can't stop {}: {error}", name(member));
            }
        }
    }
}

/// The members' data names their peer ports, so those can't change. Nobody dials that of an only member.
fn reserve_peer_ports(folder: &Path, host: IpAddr, size: usize) -> anyhow::Result<Vec<TcpSocket>> {
    let (file, afresh) = (folder.join(EtcdCluster::PEER_PORTS_FILE), folder.display());
    let ports: Vec<u16> = match fs::read(&file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => vec![0; size],
        json => serde_json::from_slice(&json?).with_context(|| format!("{} is damaged", file.display()))?,
    };
    let had = ports.len();
    anyhow::ensure!(
        had == size,
        "this etcd has {had} members; ask for as many, or remove {afresh} and all that it knows"
    );
    let reserve = |port| {
        reserve_port(host, if size == 1 { 0 } else { port }).with_context(|| {
            format!("can't use etcd's port {port}; try again later, or remove {afresh} and all that it knows")
        })
    };
    let reserved: Vec<_> = ports.into_iter().map(reserve).collect::<Result<_, _>>()?;
    if !file.exists() {
        let ports: Vec<_> =
            reserved.iter().map(|it| Ok(it.local_addr()?.port())).collect::<io::Result<_>>()?;
        fs::write(&file, serde_json::to_vec(&ports)?)?;
    }
    Ok(reserved)
}

/// A socket that is bound and never listens. etcd can still listen on its port, but the kernel won't hand
/// that out to anyone else while a member is starting or is down.
fn reserve_port(host: IpAddr, port: u16) -> io::Result<TcpSocket> {
    let socket = if host.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind((host, port).into())?;
    Ok(socket)
}

/// A command whose process is killed when the starting thread ends, and does not receive Ctrl-C.
pub fn command_tied_to_thread(program: &Path) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program).process_group(0);
    command
}

fn name(member: usize) -> String {
    format!("member-{}", member + 1)
}
