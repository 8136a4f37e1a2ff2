//! Archives in a bucket, also in one that is slow, fails or breaks off.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use agent::archive;
use coordination::{Role, RunId};

use crate::archives::{controller, fetched};
use crate::{Fleet, eventually, write};

/// Serves S3 with one bucket, and says where. What a file's name asks for happens to it:
/// - `held`: its first upload waits for the file `release` in the current folder, and then makes `landed`;
/// - `refused`: its first upload is refused once `refuse` is there;
/// - `broken`: each download breaks off after 1,000 bytes.
///
/// Once there is a file with an attempt's name, that attempt can't be read. A request is refused unless the guide, which is
/// the first argument, names the permission that it needs.
const S3: &str = r#"
import boto3, io, logging, os, socket, sys, threading, time
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server
logging.disable()
moto, seen = DomainDispatcherApplication(create_backend_app), {}

def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.02)

def permission(request):
    method, query = request["REQUEST_METHOD"], request["QUERY_STRING"]
    if method == "DELETE" and "uploadId" in query:
        return "s3:AbortMultipartUpload"
    if method == "DELETE" or query.startswith("delete"):
        return "s3:DeleteObject"
    if method in ("GET", "HEAD"):
        return "s3:ListBucket" if "list-type" in query else "s3:GetObject"
    return "s3:PutObject"

def serve(request, respond):
    if permission(request) not in sys.argv[1]:
        respond("403 Forbidden", [("Content-Length", "0")])
        return
    what = request["REQUEST_METHOD"], request["PATH_INFO"].rsplit("/", 1)[-1]
    is_first = seen.setdefault(what, request) is request
    if what[0] == "PUT":
        request["wsgi.input"] = io.BytesIO(request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0)))
    if what == ("PUT", "refused") and is_first:
        wait_for("refuse")
        respond("403 Forbidden", [("Content-Length", "0")])
        return
    if what[0] == "GET" and any(part.startswith("attempt-") and os.path.exists(part) for part in request["PATH_INFO"].split("/")):
        respond("403 Forbidden", [("Content-Length", "0")])
        return
    if what == ("PUT", "held") and is_first:
        open("holding", "w").close()
        wait_for("release")
        reply = b"".join(moto(request, respond))
        open("landed", "w").close()
    else:
        reply = b"".join(moto(request, respond))
    if what == ("GET", "broken") and len(reply) > 1000:
        yield reply[:1000]
        request["werkzeug.socket"].shutdown(socket.SHUT_RDWR)
    else:
        yield reply

server = make_server("127.0.0.1", 0, serve, threaded=True)
threading.Thread(target=server.serve_forever).start()
url = "http://127.0.0.1:%d" % server.port
keys = dict(aws_access_key_id="id", aws_secret_access_key="secret", region_name="us-east-1")
boto3.client("s3", endpoint_url=url, **keys).create_bucket(Bucket="runs")
print(url, flush=True)
threading.Event().wait()
"#;

/// A fleet of two machines that archive to moto.
struct Bucket {
    fleet: Fleet,
    url: String,
    server: Child,
    signals: tempfile::TempDir,
}

impl Bucket {
    fn up() -> Bucket {
        let (mut python, signals) =
            (coordination::command_tied_to_thread(&e2e::python()), tempfile::tempdir().unwrap());
        let guide = fs::read_to_string(e2e::repository("docs/guides/operating.md")).unwrap();
        python.env_clear().args(["-c", S3, &guide]).current_dir(signals.path());
        let mut server = python.stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(server.stdout.take().unwrap())
            .lines()
            .next()
            .expect("moto did not start")
            .unwrap();
        Bucket { fleet: Bucket::fleet_of(2, &url), url, server, signals }
    }

    fn fleet_of(machines: usize, url: &str) -> Fleet {
        let variables = [
            ("FAULTLINE_ARCHIVE", "s3://runs/nightly"),
            ("AWS_ENDPOINT", url),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
            ("NO_PROXY", "127.0.0.1"),
        ];
        Fleet::up_with(machines, 1, &variables)
    }

    fn signal(&self, name: &str) {
        write(&self.signals.path().join(name), "");
    }

    async fn await_signal(&self, name: &str) {
        eventually(name, async || self.signals.path().join(name).exists()).await;
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        self.server.kill().unwrap();
        self.server.wait().unwrap();
    }
}

fn folder_with(name: &str, text: &str) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    write(&folder.path().join(name), text);
    folder
}

fn append(path: &Path, text: &str) {
    std::io::Write::write_all(&mut fs::File::options().append(true).open(path).unwrap(), text.as_bytes())
        .unwrap();
}

#[tokio::test]
async fn a_run_in_a_bucket_outlives_the_fleet_and_is_still_its_teams_alone() {
    // Large enough to be sent in parts.
    let record = "frame".repeat(5_000_000);
    let (mut bucket, run, here) = (Bucket::up(), RunId::random(), folder_with("record/a", &record));
    archive::save(&bucket.fleet.access("team-red"), &run, here.path(), &[]).await.unwrap();
    bucket.fleet = Bucket::fleet_of(1, &bucket.url);
    assert!(fetched(&bucket.fleet.access("team-red"), &run, "record/a").await == Some(record));
    assert_eq!(fetched(&bucket.fleet.access("team-blue"), &run, "record/a").await, None);
}

#[tokio::test]
async fn an_upload_that_lands_after_its_machine_was_given_up_spoils_nothing() {
    let (bucket, run, here) = (Bucket::up(), RunId::random(), folder_with("held", "a log"));
    let red = bucket.fleet.access("team-red");
    write(&here.path().join("refused"), "");
    let outage = async {
        bucket.await_signal("holding").await;
        append(&here.path().join("held"), ", which grows");
        bucket.signal("refuse");
    };
    tokio::join!(archive::save(&red, &run, here.path(), &[]), outage).0.unwrap();
    bucket.signal("release");
    bucket.await_signal("landed").await;
    assert!(fetched(&red, &run, "held").await.unwrap().starts_with("a log"));
}

#[tokio::test]
async fn an_upload_of_a_replaced_controller_that_lands_late_spoils_nothing() {
    let (bucket, run) = (Bucket::up(), RunId::random());
    let (old, new) = (controller(&bucket.fleet, &run, 0).await, controller(&bucket.fleet, &run, 1).await);
    let [old_folder, new_folder] = ["old", "new"].map(|text| folder_with("held", text));
    let take_over = async {
        bucket.await_signal("holding").await;
        Role::evict(&new.store, old.kind, &old.name).await.unwrap();
        archive::save_for(&new, new_folder.path(), &[], 0).await.unwrap();
        bucket.signal("release");
        bucket.await_signal("landed").await;
    };
    assert!(tokio::join!(archive::save_for(&old, old_folder.path(), &[], 0), take_over).0.is_err());
    assert_eq!(fetched(&bucket.fleet.access("team-red"), &run, "held").await.unwrap(), "new");
}

#[tokio::test]
async fn a_fetch_fails_if_the_bucket_refuses_to_give_a_replaced_attempt() {
    let (bucket, run) = (Bucket::up(), RunId::random());
    let red = bucket.fleet.access("team-red");
    let replaced =
        archive::save(&red, &run, folder_with("result.json", "old").path(), &[]).await.unwrap().attempt;
    archive::save(&red, &run, folder_with("result.json", "new").path(), &[]).await.unwrap();
    assert_eq!(fetched(&red, &run, &format!("superseded/{replaced}/result.json")).await.unwrap(), "old");
    bucket.signal(replaced.as_str());
    let error = archive::fetch(&red, &run, tempfile::tempdir().unwrap().path()).await.unwrap_err();
    assert!(error.to_string().contains(replaced.as_str()), "{error}");
}

/// The S3 client alone resumes a download 10 times, and only in its first three minutes.
#[tokio::test]
async fn a_download_is_resumed_for_as_long_as_it_makes_progress() {
    let text = "frame".repeat(3_000);
    let (bucket, run, here) = (Bucket::up(), RunId::random(), folder_with("broken", &text));
    let red = bucket.fleet.access("team-red");
    archive::save(&red, &run, here.path(), &[]).await.unwrap();
    assert!(fetched(&red, &run, "broken").await == Some(text));
}

#[tokio::test]
async fn a_run_in_a_bucket_is_recorded_again_by_a_fleet_whose_etcd_is_empty() {
    let (mut bucket, run, here) = (Bucket::up(), RunId::random(), folder_with("record/a", "frames"));
    let saved = archive::save(&bucket.fleet.access("team-red"), &run, here.path(), &[]).await.unwrap();
    bucket.fleet = Bucket::fleet_of(1, &bucket.url);
    let archive = archive::Archive::of(&bucket.fleet.access("team-red"), &run).unwrap();
    eventually("the run has an entry", async || archive.entry().await.unwrap().is_some()).await;
    assert_eq!(archive.entry().await.unwrap().unwrap().value.manifest, saved.manifest);
}

#[tokio::test]
async fn a_run_from_before_the_fleet_had_a_bucket_is_fetched_repaired_and_deleted() {
    let (earlier, run, here) = (Fleet::up(2, 1), RunId::random(), folder_with("record/a", "frames"));
    archive::save(&earlier.access("team-red"), &run, here.path(), &[]).await.unwrap();
    let bucket = Bucket::up();
    let fleet = &bucket.fleet;
    e2e::output(Command::new("cp").arg("-a").arg(earlier.data("m1").join("archive")).arg(fleet.data("m1")));
    assert_eq!(fetched(&fleet.access("team-red"), &run, "record/a").await.unwrap(), "frames");
    let copies =
        || ["m1", "m2"].map(|machine| fleet.data(machine).join(format!("archive/red/{run}")).exists());
    eventually("the run has two copies", async || copies() == [true; 2]).await;
    e2e::output(&mut fleet.command("team-red", &["fleet", "delete", run.as_str()]));
    assert_eq!(copies(), [false; 2]);
}

#[tokio::test]
async fn a_run_is_deleted_from_a_bucket_with_the_permissions_that_the_guide_names() {
    let (bucket, run, here) = (Bucket::up(), RunId::random(), folder_with("record/a", "frames"));
    archive::save(&bucket.fleet.access("team-red"), &run, here.path(), &[]).await.unwrap();
    e2e::output(&mut bucket.fleet.command("team-red", &["fleet", "delete", run.as_str()]));
}
