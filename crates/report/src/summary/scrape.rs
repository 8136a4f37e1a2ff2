//! The metrics of a run under way, or of an agent, over HTTP.
//!
//! A run's endpoint belongs to the command that watches the run, and shows the last status that the command received.
//! So scraping costs the run nothing, and the address stays the same when a controller is replaced.
//!
//! Anyone may connect, and an agent is root. So a request is limited in size and in time, and a new connection displaces
//! the oldest.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use results::Status;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::summary::metrics;

const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 64;
const MAX_CONNECTIONS: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves `/metrics` until it is dropped.
pub struct Endpoint {
    address: SocketAddr,
    page: Arc<Mutex<String>>,
    _stop: oneshot::Sender<()>,
}

impl Endpoint {
    /// With a `token`, a request must present that as its bearer token.
    pub fn listen(address: SocketAddr, token: Option<String>) -> Result<Endpoint> {
        let socket = std::net::TcpListener::bind(address)
            .map_err(|error| anyhow!("can't listen on {address}: {error}"))?;
        socket.set_nonblocking(true)?;
        let (_stop, stopped) = oneshot::channel();
        let endpoint = Endpoint { address: socket.local_addr()?, page: Arc::default(), _stop };
        let page = endpoint.page.clone();
        let run = move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                tokio::select! {
                    _ = stopped => io::Result::Ok(()),
                    never = serve(TcpListener::from_std(socket)?, page, token.map(Arc::from)) => never,
                }
            })
        };
        thread::Builder::new()
            .spawn(|| run().unwrap_or_else(|error| warn!("can't serve metrics: {error}")))?;
        Ok(endpoint)
    }

    pub fn url(&self) -> String {
        format!("http://{}/metrics", self.address)
    }

    pub fn show(&self, plan: &str, status: &Status) {
        self.replace(metrics::of_progress(plan, status));
    }

    /// Serves `page` from now on. If it is an error, the last page stays.
    pub fn replace(&self, page: prometheus::Result<String>) {
        match page {
            Ok(page) => *self.page.lock() = page,
            Err(error) => warn!("the metrics are out of date: {error}"),
        }
    }
}

async fn serve(listener: TcpListener, page: Arc<Mutex<String>>, token: Option<Arc<str>>) -> ! {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTIONS {
            connections.pop_front().iter().for_each(JoinHandle::abort);
        }
        let answered = timeout(CONNECTION_TIMEOUT, answer(stream, page.clone(), token.clone()));
        connections.push_back(tokio::spawn(async {
            if let Err(error) = answered.await.unwrap_or_else(|late| Err(late.into())) {
                debug!("a scraper left without its answer: {error}");
            }
        }));
        // Otherwise a flood could displace a connection before its task has run.
        tokio::task::yield_now().await;
    }
}

/// Answers one request, and reads no body.
async fn answer(mut stream: TcpStream, page: Arc<Mutex<String>>, token: Option<Arc<str>>) -> io::Result<()> {
    let (mut head, mut length) = (vec![0; MAX_REQUEST_BYTES], 0);
    let response = loop {
        match stream.read(&mut head[length..]).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => length += read,
        }
        if let Some(response) = respond_to(&head[..length], &page, token.as_deref()) {
            break response;
        }
    };
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await
}

/// `None` if more of the request is to come.
fn respond_to(head: &[u8], page: &Mutex<String>, token: Option<&str>) -> Option<String> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    let (status, body) = match request.parse(head) {
        Ok(httparse::Status::Partial) if head.len() < MAX_REQUEST_BYTES => return None,
        Ok(httparse::Status::Partial) => {
            ("431 Request Header Fields Too Large", format!("the limit is {MAX_REQUEST_BYTES} bytes\n"))
        }
        Err(error) => ("400 Bad Request", format!("{error}\n")),
        Ok(_) if token.is_some_and(|token| !presents(&request, token)) => {
            ("401 Unauthorized\r\nWWW-Authenticate: Bearer", "send the bearer token\n".to_owned())
        }
        Ok(_) => match request.path.and_then(|path| path.split('?').next()) {
            Some("/metrics") => ("200 OK", page.lock().clone()),
            _ => ("404 Not Found", "try /metrics\n".to_owned()),
        },
    };
    let (format, length) = (prometheus::TEXT_FORMAT, body.len());
    let body = if request.method == Some("HEAD") { "" } else { &body };
    Some(format!(
        "HTTP/1.1 {status}\r\nContent-Type: {format}\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{body}"
    ))
}

/// The comparison takes as long however much of a guess is right.
fn presents(request: &httparse::Request, token: &str) -> bool {
    let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("authorization"));
    let credentials = header.and_then(|header| header.value.split_at_checked("Bearer ".len()));
    credentials.is_some_and(|(scheme, given)| {
        scheme.eq_ignore_ascii_case(b"Bearer ") && given.ct_eq(token.as_bytes()).into()
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    fn send(endpoint: &Endpoint, request: &str) -> TcpStream {
        let url = endpoint.url();
        let mut stream = TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    }

    #[test]
    fn an_endless_request_line_is_cut_off() {
        let endpoint = Endpoint::listen(([127, 0, 0, 1], 0).into(), None).unwrap();
        let (mut stream, mebibyte) = (send(&endpoint, "GET /"), vec![b'a'; 1 << 20]);
        assert!((0..64).any(|_| stream.write_all(&mebibyte).is_err()));
    }

    #[test]
    fn only_a_request_with_the_whole_token_gets_the_page() {
        let endpoint = Endpoint::listen(([127, 0, 0, 1], 0).into(), Some("secret".into())).unwrap();
        endpoint.replace(Ok("up 1\n".into()));
        for given in ["", "secret", "Bearer ", "Bearer secre", "Bearer secrets", "Bearer secret"] {
            let (request, mut page) =
                (format!("GET /metrics HTTP/1.1\r\nauthorization: {given}\r\n\r\n"), String::new());
            send(&endpoint, &request).read_to_string(&mut page).unwrap();
            let is_right = given == "Bearer secret";
            assert_eq!(
                (page.starts_with("HTTP/1.1 401"), page.contains("up 1")),
                (!is_right, is_right),
                "{page}"
            );
        }
    }

    #[test]
    fn stalled_requests_block_no_scrape() {
        let endpoint = Endpoint::listen(([127, 0, 0, 1], 0).into(), None).unwrap();
        endpoint.replace(Ok("up 1\n".into()));
        let stalls = ["", "GET /met", "GET /metrics HTTP/1.1\r\nContent-Length: 100000\r\n\r\n"];
        let _stalled: Vec<_> = stalls.iter().cycle().take(300).map(|stall| send(&endpoint, stall)).collect();
        let (request, mut page) = ("GET /metrics?a HTTP/1.1\r\nConnection: close\r\n\r\n", String::new());
        send(&endpoint, request).read_to_string(&mut page).unwrap();
        assert!(page.starts_with("HTTP/1.1 200") && page.ends_with("\r\n\r\nup 1\n"), "{page}");
    }
}
