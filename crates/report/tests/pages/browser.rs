//! Just enough of WebDriver to use a page with a mouse.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

const FLAGS: [&str; 10] = [
    "--headless",
    "--window-size=1280,900",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND",
];

pub struct Browser {
    driver: Child,
    http: ureq::Agent,
    session: String,
}

/// It picks a free IPv6 port, and exits if the IPv4 port of that number is taken.
fn start_driver() -> Option<(Child, u16)> {
    let driver = Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).spawn();
    let mut driver = driver.expect("chromedriver is needed; scripts/setup installs it");
    let lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let port = |line: String| line.split_once("successfully on port ")?.1.trim_end_matches('.').parse().ok();
    let Some(port) = lines.inspect(|line| println!("{line}")).find_map(port) else {
        driver.wait().unwrap();
        return None;
    };
    Some((driver, port))
}

impl Browser {
    pub fn start() -> Browser {
        let (driver, port) = (0..5).find_map(|_| start_driver()).expect("chromedriver did not start");

        let http = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let http = http.timeout_global(Some(Duration::from_secs(180))).build().into();
        let mut browser = Browser { driver, http, session: format!("http://127.0.0.1:{port}/session") };
        // Chromium refuses to run as root with its sandbox on.
        let as_root = Path::new("/proc/self").metadata().unwrap().uid() == 0;
        let args: Vec<_> = FLAGS.into_iter().chain(as_root.then_some("--no-sandbox")).collect();
        let wanted = json!({
            "goog:chromeOptions": {"args": args},
            "goog:loggingPrefs": {"browser": "ALL", "performance": "ALL"},
        });
        let session = browser.post("", json!({"capabilities": {"alwaysMatch": wanted}}));
        browser.session += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, page: &Path) {
        self.post("/url", json!({"url": format!("file://{}", page.display())}));
    }

    pub fn eval(&self, expression: &str) -> Value {
        self.post("/execute/sync", json!({"script": format!("return {expression}"), "args": []}))
    }

    /// What can be seen of the first element that matches.
    pub fn text(&self, selector: &str) -> String {
        self.eval(&format!("document.querySelector({selector:?}).innerText")).as_str().unwrap().to_owned()
    }

    pub fn is_in_view(&self, selector: &str) -> bool {
        let test = "(it, top = it.getBoundingClientRect().top) => it.checkVisibility() && top >= 0 && top < innerHeight";
        self.eval(&format!("({test})(document.querySelector({selector:?}))")) == true
    }

    pub fn click(&self, selector: &str) {
        self.drag(selector, 0, 0);
    }

    /// From and to so many pixels right of the element's middle.
    pub fn drag(&self, selector: &str, from: i32, to: i32) {
        let element = self.eval(&format!("document.querySelector({selector:?})"));
        assert!(element.is_object(), "there is no {selector}");
        self.eval(&format!("document.querySelector({selector:?}).scrollIntoView({{block: 'center'}})"));
        let go = |x| json!({"type": "pointerMove", "origin": element, "x": x, "y": 0});
        let button = |how| json!({"type": how, "button": 0});
        let actions = [go(from), button("pointerDown"), go((from + to) / 2), go(to), button("pointerUp")];
        self.post("/actions", json!({"actions": [{"type": "pointer", "id": "mouse", "actions": actions}]}));
    }

    pub fn prefer(&self, scheme: &str) {
        let params = json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]});
        self.post("/goog/cdp/execute", json!({"cmd": "Emulation.setEmulatedMedia", "params": params}));
    }

    /// All that was written to the console, and each address that was asked for, since the last call.
    pub fn complaints(&self) -> Vec<String> {
        let messages = |log| {
            let entries = self.post("/se/log", json!({"type": log})).as_array().unwrap().clone();
            entries.into_iter().map(|entry| entry["message"].as_str().unwrap().to_owned())
        };
        let address = |message: String| {
            let event: Value = serde_json::from_str(&message).unwrap();
            Some(event["message"]["params"]["request"]["url"].as_str()?.to_owned())
        };
        let is_page =
            |url: &str| url.starts_with("data:") || url.starts_with("file:") && url.ends_with(".html");
        messages("browser")
            .chain(messages("performance").filter_map(address).filter(|url| !is_page(url)))
            .collect()
    }

    fn post(&self, path: &str, body: Value) -> Value {
        let mut response = self.http.post(format!("{}{path}", self.session)).send_json(&body).unwrap();
        let mut reply: Value = response.body_mut().read_json().unwrap();
        assert!(response.status().is_success(), "{body} to {path} gave {reply}");
        reply["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        self.http.delete(&self.session).call().ok();
        self.driver.kill().ok();
        self.driver.wait().ok();
    }
}
