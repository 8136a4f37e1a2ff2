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

pub struct Connection {
    frames: Framed<TcpStream, LengthDelimitedCodec>,
    correlation_id: i32,
}

impl Connection {
    pub async fn open(address: SocketAddr) -> Result<Connection> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Connection { frames: Framed::new(stream, LengthDelimitedCodec::new()), correlation_id: 0 })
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

        let frame = self.frames.next().await.context("the connection was closed")?;
        let frame = frame.inspect_err(|error| {
            // Only a length beyond the limit is invalid. A frame that was cut off has another kind.
            if error.kind() == ErrorKind::InvalidData {
                broken_frames::report(error);
            }
        })?;
        self.decode::<R>(frame.freeze(), version).inspect_err(|error| broken_frames::report(error))
    }

    fn decode<R: Api>(&self, mut frame: Bytes, version: i16) -> Result<R::Response> {
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(version))?;
        ensure!(header.correlation_id == self.correlation_id, "the response is to another request");
        R::Response::decode(&mut frame, version)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn bytes_on_an_idle_connection_are_reported() {
        let (broker, (report, reports)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), std::sync::mpsc::channel());
        broken_frames::report_to(Box::new(move |failure| drop(report.send(failure))));
        let connection = Connection::open(broker.local_addr().unwrap()).await.unwrap();
        broker.accept().await.unwrap().0.write_all(b"abc").await.unwrap();
        connection.frames.get_ref().readable().await.unwrap();
        assert!(!connection.is_open());
        assert!(reports.try_iter().any(|failure| failure.what.contains("a reply to no request")));
    }
}
