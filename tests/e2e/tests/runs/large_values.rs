//! Values of up to 64 MiB, in a store of one node that keeps them in memory.

use std::fs;

use e2e::{Outcome, Setup, repository};
use verdict::Verdict;

const STORE: &str = r#"
import http.server, sys
values = {}
class Store(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        values[self.path] = self.rfile.read(int(self.headers['Content-Length']))
        self.send_response(200)
        self.end_headers()
    def do_GET(self):
        value = bytearray(values.get(self.path, b''))
        if sys.argv[1] == 'damage' and len(value) > 1_000_000:
            value[1_000_000] = 0
        self.send_response(200)
        self.end_headers()
        self.wfile.write(value)
http.server.ThreadingHTTPServer(('', 6379), Store).serve_forever()
"#;

const ADAPTER: &str = r#"
import sys, urllib.request
sys.path.append('/files')
import faultline_adapter
class Client:
    def __init__(self, host, port, timeout):
        self.url = f'http://{host}:{port}/'
    def ready(self):
        self.read('ready')
    def read(self, key):
        return dict(value=urllib.request.urlopen(self.url + key).read() or None)
    def write(self, key, value):
        urllib.request.urlopen(urllib.request.Request(self.url + key, value.encode(), method='PUT')).read()
faultline_adapter.serve(Client)
"#;

fn run(sizes: &str, behaviour: &str) -> Outcome {
    let library = repository("libraries/python/faultline_adapter.py");
    let plan = format!(
        r#"store = {{ nodes = 1, port = 6379, ship = [{library:?}], command = ["python3", "-c", {STORE:?}, "{behaviour}"], adapter = {{ kind = "program", command = ["python3", "-c", {ADAPTER:?}] }} }}
        seed = 1
        tester.skew_limit = "5s"
        [workload]
        value_size = "{sizes}"
        mix = {{ read = 50, write = 50 }}
        vary = false
        keys = 2
        workers = 2
        rate = 0
        timeout = "60s"
        duration = "4s""#
    );
    Setup::exactly(&plan).finish()
}

fn record_bytes(outcome: &Outcome) -> u64 {
    e2e::frame_files(&outcome.folder()).iter().map(|file| file.metadata().unwrap().len()).sum()
}

#[test]
fn values_of_every_size_pass_and_take_no_room_in_the_record() {
    let outcome = run("16 B..64 MiB", "sound");
    outcome.assert_pass();
    assert!(record_bytes(&outcome) < 2 << 20);
}

#[test]
fn one_wrong_byte_in_a_large_value_is_found_and_shown() {
    let outcome = run("2 MiB..4 MiB", "damage");
    assert_eq!(outcome.verdict(), Verdict::Violation);
    let page = fs::read_to_string(outcome.folder().join("report.html")).unwrap();
    assert!(page.contains("wrote, with 1 byte changed") && page.contains("From byte 1000000"));
    assert!(outcome.verify() && record_bytes(&outcome) < 2 << 20);
}
