//! A connection to one broker, which carries one request at a time.

use std::io::ErrorKind;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use kafka_protocol::messages::{RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, StrBytes};
use tokio::net::TcpStream;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::api::Api;
use crate::broken_frames;

/// A fetch returns its first batch whole, and by default a broker takes a request of up to 100 MiB.
const MAX_RESPONSE_BYTES: usize = 128 << 20;

/// Whether these bytes hold a whole response of that version.
type IsResponse = fn(&Connection, Bytes, i16) -> bool;

pub struct Connection {
    frames: Framed<TcpStream, LengthDelimitedCodec>,
    correlation_id: i32,
    /// While a call awaits its response, with the version of that.
    awaited: Option<(IsResponse, i16)>,
}

impl Connection {
    pub async fn open(address: SocketAddr) -> Result<Connection> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Connection {
            frames: Framed::new(
                stream,
                LengthDelimitedCodec::builder().max_frame_length(MAX_RESPONSE_BYTES).new_codec(),
            ),
            correlation_id: 0,
            awaited: None,
        })
    }

    /// A broker sends nothing unasked, so an idle connection is readable only if it has been closed.
    pub fn is_open(&self) -> bool {
        let read = self.frames.get_ref().try_read(&mut [0]);
        if matches!(read, Ok(1)) {
            broken_frames::report("a reply to no request");
        }
        read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    pub async fn call<R: Api>(&mut self, request: &R) -> Result<R::Response> {
        let version = request.version();
        self.correlation_id = self.correlation_id.wrapping_add(1);
        let mut frame = BytesMut::new();
        RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.correlation_id)
            .with_client_id(Some(StrBytes::from_static_str("faultline")))
            .encode(&mut frame, R::header_version(version))?;
        request.encode(&mut frame, version)?;
        self.frames.send(frame.freeze()).await?;

        self.awaited =
            Some((|connection, bytes, version| connection.decode::<R>(bytes, version).is_ok(), version));
        let frame = self.frames.next().await.context("the connection was closed")?;
        let frame = frame.inspect_err(|error| {
            // Only a length beyond the limit is invalid. A frame that was cut off has another kind.
            if error.kind() == ErrorKind::InvalidData {
                broken_frames::report(error);
            }
        })?;
        self.awaited = None;
        self.decode::<R>(frame.freeze(), version).inspect_err(|error| broken_frames::report(error))
    }

    fn decode<R: Api>(&self, mut frame: Bytes, version: i16) -> Result<R::Response> {
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.correlation_id, "the response is to another request");
        R::Response::decode(&mut frame, version)
    }
}

/// No prefix of a correct response can be decoded. So if an unfinished frame can, its length was damaged, and the broker has
/// not stalled.
impl Drop for Connection {
    fn drop(&mut self) {
        let unfinished = self.frames.read_buffer_mut().split().freeze();
        if self.awaited.is_some_and(|(is_response, version)| is_response(self, unfinished, version)) {
            broken_frames::report("a response is shorter than its stated length");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};
    use std::thread;

    use kafka_protocol::messages::{MetadataRequest, MetadataResponse};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::AdapterFailure;

    /// A process has one place to report to.
    static ONE_AT_A_TIME: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

    /// Other modules' tests report there too, from their own threads.
    fn own_reports() -> Receiver<AdapterFailure> {
        let (own, (report, reports)) = (thread::current().id(), channel());
        broken_frames::report_to(Box::new(move |failure| {
            if thread::current().id() == own {
                report.send(failure).ok();
            }
        }));
        reports
    }

    #[tokio::test]
    async fn a_whole_response_in_a_longer_frame_is_reported_and_no_prefix_of_one_is() {
        let _alone = ONE_AT_A_TIME.lock().await;
        let (broker, reports) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), own_reports());
        let (request, mut response) = (MetadataRequest::default(), BytesMut::new());
        let (header, version) = (ResponseHeader::default().with_correlation_id(1), request.version());
        header.encode(&mut response, MetadataResponse::header_version(version)).unwrap();
        MetadataResponse::default()
            .with_topics(vec![Default::default(); 2])
            .encode(&mut response, version)
            .unwrap();
        for sent in 0..=response.len() {
            let mut connection = Connection::open(broker.local_addr().unwrap()).await.unwrap();
            let mut socket = broker.accept().await.unwrap().0;
            socket.write_u32(response.len() as u32 + 1).await.unwrap();
            socket.write_all(&response[..sent]).await.unwrap();
            socket.shutdown().await.unwrap();
            connection.call(&request).await.unwrap_err();
            drop(connection);
            assert_eq!(reports.try_iter().count(), usize::from(sent == response.len()), "{sent}");
        }
    }

    #[tokio::test]
    async fn a_response_may_be_as_large_as_a_batch() {
        let broker = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (request, mut response) = (MetadataRequest::default(), BytesMut::new());
        let (header, version) = (ResponseHeader::default().with_correlation_id(1), request.version());
        header.encode(&mut response, MetadataResponse::header_version(version)).unwrap();
        let large = MetadataResponse::default().with_cluster_id(Some("x".repeat(9 << 20).into()));
        large.encode(&mut response, version).unwrap();
        let mut connection = Connection::open(broker.local_addr().unwrap()).await.unwrap();
        let mut socket = broker.accept().await.unwrap().0;
        let frame = [&(response.len() as u32).to_be_bytes(), &response[..]].concat();
        let _sent = tokio::spawn(async move { socket.write_all(&frame).await.map(|()| socket) });
        assert!(connection.call(&request).await.unwrap() == large);
    }

    #[tokio::test]
    async fn bytes_on_an_idle_connection_are_reported() {
        let _alone = ONE_AT_A_TIME.lock().await;
        let (broker, reports) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), own_reports());
        let connection = Connection::open(broker.local_addr().unwrap()).await.unwrap();
        broker.accept().await.unwrap().0.write_all(b"abc").await.unwrap();
        connection.frames.get_ref().readable().await.unwrap();
        assert!(!connection.is_open());
        assert!(reports.try_iter().any(|failure| failure.what.contains("a reply to no request")));
    }
}
